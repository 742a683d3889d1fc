package dev.windlass.server.input;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.windlass.text.InputColumns;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;

class RecordBodiesTest {
    static Stream<Arguments> anInsertAndADeletion() {
        return Stream.of(
                Arguments.of(Encoding.CSV, "op,time,name\nc,1,ann\nD,2,ann"), Arguments.of(Encoding.JSON_LINES, """
                        {"op":"c","time":1,"name":"ann"}
                        {"op":"delete","time":2,"name":"ann"}"""));
    }

    @ParameterizedTest
    @MethodSource("anInsertAndADeletion")
    void aDeletionIsInvalid(Encoding encoding, String body) {
        Batch batch = decode(List.of("name"), encoding, body);

        assertThat(batch.rows().size()).isOne();
        assertThat(batch.invalid()).singleElement().satisfies(invalid -> {
            assertThat(invalid.index()).isOne();
            assertThat(invalid.detail()).contains("deletion");
        });
    }

    @ParameterizedTest
    @MethodSource("anInsertAndADeletion")
    void aJobThatReadsOpGetsItsDeletions(Encoding encoding, String body) {
        assertThat(decode(List.of("op", "name"), encoding, body).rows().size()).isEqualTo(2);
    }

    private static Batch decode(List<String> columns, Encoding encoding, String body) {
        return new RecordBodies(InputColumns.ofTexts(columns))
                .decode(encoding, body.getBytes(UTF_8), Long.MAX_VALUE, _ -> {});
    }
}
