package dev.windlass.bench.check;

import java.io.IOException;
import java.io.InputStream;

/** Digests {@code account,label} rows of integers straight from their bytes, so that the reader is not what is timed. */
public final class IntegerLabels {
    private IntegerLabels() {}

    /** Any other text gives a digest that is wrong. */
    public static Digest digest(InputStream rows) throws IOException {
        Digest digest = Digest.EMPTY;
        byte[] buffer = new byte[1 << 16];
        long account = 0;
        long magnitude = 0;
        long sign = 1;
        for (int count = rows.read(buffer); count >= 0; count = rows.read(buffer)) {
            for (int at = 0; at < count; at++) {
                byte next = buffer[at];
                if (next >= '0') {
                    magnitude = 10 * magnitude + (next - '0');
                } else if (next == '-') {
                    sign = -1;
                } else {
                    if (next == ',') {
                        account = sign * magnitude;
                    } else {
                        digest = digest.plus(account, sign * magnitude);
                    }
                    magnitude = 0;
                    sign = 1;
                }
            }
        }
        return digest;
    }
}
