package dev.windlass.engine.wire;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.windlass.api.Rows;
import dev.windlass.engine.ClockMode;
import dev.windlass.engine.log.Attachment;
import dev.windlass.engine.log.Span;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class StoredFormatTest {
    private static final StoredFormat<Sample> FORMAT = new StoredFormat<>("sample", Sample.class, 1);

    record Sample(
            boolean flag,
            String text,
            long[] numbers,
            List<Attachment> members,
            ClockMode mode,
            Long absent,
            Span missing,
            Rows rows) {}

    @Test
    void everyKindOfComponentSurvives() {
        Rows rows = new Rows(2);
        rows.add(1, Long.MIN_VALUE);
        rows.add(2, 3);
        rows.appendBytes(new byte[] {7, 8, 9}, 1, 2);
        rows.add(4, 5);
        List<Attachment> members = List.of(new Attachment.Checkpoint(3), new Attachment.Cut(1, 2, 3));
        Sample sample = new Sample(true, "zoë", new long[] {-1, 2}, members, ClockMode.MANUAL, null, null, rows);

        Sample decoded = FORMAT.decode(FORMAT.encode(sample));

        assertThat(decoded).usingRecursiveComparison().ignoringFields("rows").isEqualTo(sample);
        assertThat(decoded.rows().get(0, 1)).isEqualTo(Long.MIN_VALUE);
        assertThat(IntStream.range(0, 3).mapToObj(decoded.rows()::copyBytes))
                .containsExactly(new byte[0], new byte[] {8, 9}, new byte[0]);
    }

    @Test
    void anOlderVersionIsUpgraded() {
        StoredFormat<Span> first = new StoredFormat<>("cut", Span.class, 1);
        StoredFormat<Attachment.Cut> second = new StoredFormat<>("cut", Attachment.Cut.class, 2)
                .orOlder(first, span -> new Attachment.Cut(span.end(), 0, 0));

        assertThat(second.decode(first.encode(new Span(1, 2)))).isEqualTo(new Attachment.Cut(2, 0, 0));
        assertThat(second.decode(second.encode(new Attachment.Cut(3, 4, 5)))).isEqualTo(new Attachment.Cut(3, 4, 5));
    }

    @Test
    void aNewerVersionIsRefusedByName() {
        byte[] newer = new StoredFormat<>("span", Span.class, 2).encode(new Span(1, 2));

        assertThatThrownBy(() -> new StoredFormat<>("span", Span.class, 1).decode(newer))
                .hasMessageContaining("The stored span has format 2");
    }
}
