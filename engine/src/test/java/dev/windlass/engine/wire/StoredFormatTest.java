package dev.windlass.engine.wire;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.windlass.api.Rows;
import dev.windlass.engine.log.Span;
import dev.windlass.engine.loop.CutPart;
import java.util.HexFormat;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class StoredFormatTest {
    @Test
    void rowsKeepTheirLayoutAndTheirBytes() {
        Rows rows = new Rows(1);
        rows.add(Long.MIN_VALUE);
        rows.add(2);
        rows.appendBytes(new byte[] {7, 8, 9}, 1, 2);
        rows.add(4);

        byte[] stored = CutPart.FORMAT.encode(new CutPart.Input(rows));
        Rows decoded = ((CutPart.Input) CutPart.FORMAT.decode(stored)).rows();

        assertThat(HexFormat.of().formatHex(stored))
                .isEqualTo("0a" + "2a34" + "0a32"
                        + "01000000030000000200000002000000"
                        + "000000000000008002000000000000000400000000000000"
                        + "0000000002000000" + "0809");
        assertThat(decoded.get(0, 0)).isEqualTo(Long.MIN_VALUE);
        assertThat(IntStream.range(0, 3).mapToObj(decoded::copyBytes))
                .containsExactly(new byte[0], new byte[] {8, 9}, new byte[0]);
    }

    @Test
    void aNewerVersionIsRefusedByName() {
        byte[] newer = new StoredFormat<>("span", Span.class, "Span", 11).encode(new Span(1, 2));

        assertThatThrownBy(() -> new StoredFormat<>("span", Span.class, "Span").decode(newer))
                .hasMessageContaining("The stored span has format 11");
    }
}
