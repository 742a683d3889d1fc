package dev.windlass.kafka;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import dev.windlass.client.Link;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class LinkRecordsTest {
    @Test
    void readsTheFieldsInAnyOrderAndSkipsOthers() {
        assertThat(parse("{'more': {'src': 1}, 'time': '1970-01-01T00:00:01Z', 'dst': 'a', 'src': 7, 'kind': 'card'}"))
                .isEqualTo(new Link("7", "a", 1_000, "card"));
        assertThat(parse("{'src': 99999999999999999999, 'dst': -0, 'time': null, 'kind': null}"))
                .isEqualTo(new Link("99999999999999999999", "0", ConsumerRecord.NO_TIMESTAMP));
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '"', textBlock = """
            ""                                      | not a JSON object
            [1, 2]                                  | not a JSON object
            {'src': 1, 'dst': 2                     | not valid JSON
            {'src': 1, 'dst': 2} {'src': 3}         | more follows
            {'src': 1}                              | dst must be
            {'src': 1.5, 'dst': 2}                  | src must be
            {'src': 1, 'dst': 2, 'time': 1.5}       | time must be
            {'src': 1, 'dst': 2, 'time': {'ms': 1}} | time must be
            """)
    void namesWhatIsWrong(String value, String problem) {
        assertThatIllegalArgumentException().isThrownBy(() -> parse(value)).withMessageContaining(problem);
    }

    private static Link parse(String value) {
        return LinkRecords.parse(new ConsumerRecord<>(
                "links", 0, 0, new byte[0], value.replace('\'', '"').getBytes(UTF_8)));
    }
}
