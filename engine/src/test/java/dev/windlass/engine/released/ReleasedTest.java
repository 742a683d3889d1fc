package dev.windlass.engine.released;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.Descriptors.Descriptor;
import com.google.protobuf.DynamicMessage;
import com.google.protobuf.TextFormat;
import dev.windlass.api.Rows;
import dev.windlass.engine.schema.Binding;
import dev.windlass.engine.schema.Schema;
import java.io.IOException;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

class ReleasedTest {
    private record Input(List<Part> accepted) {}

    private record Part(long firstWindow, long lastWindow, Rows rows) {}

    @ParameterizedTest(name = "{index}")
    @MethodSource("dev.windlass.engine.released.ReleasedSamples#all")
    void everyValueArrivesInItsField(ReleasedSamples.Sample sample) throws IOException {
        Descriptor message = Schema.CURRENT.message(sample.message());
        DynamicMessage.Builder expected = DynamicMessage.newBuilder(message);
        TextFormat.merge(sample.text(), expected);

        byte[] converted = new Released(message).convert(sample.stored()).orElseThrow();

        assertThat(DynamicMessage.parseFrom(message, converted)).isEqualTo(expected.build());
    }

    @Test
    void theLaterWindowsOfSparseInputAreBundled() {
        var decision = new JournalRecords.Decision("key", 0, 0, 199, new JournalRecords.Verdict(0, 0, new byte[0]));
        Record upgraded = new JournalRecords.InputRecord(
                        decision,
                        LongStream.range(0, 200)
                                .mapToObj(ReleasedTest::oneRowIn)
                                .toList())
                .upgrade();
        Descriptor message = Schema.CURRENT.message("InputRecord");

        byte[] bytes =
                Binding.of(upgraded.getClass(), message).measure(upgraded).toBytes(0);
        List<Part> parts = Binding.of(Input.class, message).decode(bytes, 0).accepted();

        assertThat(parts).hasSize(64 + 3);
        assertThat(parts.stream()
                        .flatMap(part -> LongStream.rangeClosed(part.firstWindow(), part.lastWindow())
                                .mapToObj(window -> part.rows().get((int) (window - part.firstWindow()), 0))))
                .containsExactlyElementsOf(LongStream.range(0, 200).boxed().toList());
    }

    private static JournalRecords.WindowRows oneRowIn(long window) {
        Rows rows = new Rows(1);
        rows.add(window);
        return new JournalRecords.WindowRows(window, rows);
    }
}
