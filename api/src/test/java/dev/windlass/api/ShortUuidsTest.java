package dev.windlass.api;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.HexFormat;
import java.util.Random;
import java.util.UUID;
import org.junit.jupiter.api.Test;

class ShortUuidsTest {
    private final Random random = new Random(1);

    @Test
    void uuidsAndTextsThatAreNearlySuchComeBackUnchanged() {
        for (int round = 0; round < 500; round++) {
            Rows rows = new Rows(1);
            for (int row = 0; row < 30; row++) {
                byte[] text = uuid();
                if (random.nextBoolean()) {
                    text[random.nextInt(text.length)] = (byte) random.nextInt();
                }
                rows.add(row);
                rows.appendBytes(text, 0, random.nextInt(4) == 0 ? random.nextInt(text.length) : text.length);
            }

            assertThat(Rows.readFrom(rows.packedTightly()).packed()).isEqualTo(rows.packed());
        }
    }

    @Test
    void oneTakesSeventeenBytes() {
        Rows rows = new Rows(1);
        for (int row = 0; row < 1_000; row++) {
            rows.add();
            rows.appendBytes(uuid(), 0, 36);
        }

        assertThat(rows.packedTightly().limit() / 1_000).isEqualTo(17);
    }

    @Test
    void theStoredLayoutIsFixed() {
        byte[] text = new byte[38];
        byte[] stored = HexFormat.of().parseHex("0178" + "40516273" + "c8d9eafb" + "40516273" + "c8d9eafb" + "0179");

        ShortUuids.read(ByteBuffer.wrap(stored).order(ByteOrder.LITTLE_ENDIAN), text);

        assertThat(new String(text, US_ASCII)).isEqualTo("x01234567-89ab-cdef-0123-456789abcdefy");
    }

    private byte[] uuid() {
        return new UUID(random.nextLong(), random.nextLong()).toString().getBytes(US_ASCII);
    }
}
