package dev.windlass.client;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.io.IOException;
import java.io.InputStream;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.UUID;

/**
 * Proves a streamed reply whole. The node sends this text as the reply's last line, and only once all else is sent. HTTP's
 * own framing proves nothing, since a proxy may replace it.
 */
record EndMark(String text) {
    private static final String HEADER = "Windlass-End-Mark";
    private static final int BUFFER_BYTES = 64 << 10;

    /** Returns a random end marker, which no stored id can imitate. */
    static EndMark random() {
        return new EndMark(UUID.randomUUID().toString());
    }

    Call askedFor(Call call) {
        Map<String, String> headers = new HashMap<>(call.headers());
        headers.put(HEADER, text);
        return new Call(call.method(), call.target(), headers, call.body(), call.hold());
    }

    /** Returns the body without its end marker. Reading it throws at the end if the marker is missing. */
    InputStream checking(InputStream body) {
        return new Checked(body, (text + "\n").getBytes(US_ASCII));
    }

    /** A stream that holds back the last bytes, as many as the end marker has, to check them at the end. */
    private static final class Checked extends InputStream {
        private final InputStream body;
        private final byte[] mark;
        private final byte[] buffer = new byte[BUFFER_BYTES];
        private int start;
        private int end;

        Checked(InputStream body, byte[] mark) {
            this.body = body;
            this.mark = mark;
        }

        @Override
        public int read() throws IOException {
            return fill() ? Byte.toUnsignedInt(buffer[start++]) : -1;
        }

        @Override
        public int read(byte[] bytes, int offset, int length) throws IOException {
            if (length == 0) {
                return 0;
            }
            if (!fill()) {
                return -1;
            }
            int count = Math.min(length, end - start - mark.length);
            System.arraycopy(buffer, start, bytes, offset, count);
            start += count;
            return count;
        }

        @Override
        public void close() throws IOException {
            body.close();
        }

        /** Tells whether there is a further byte before the end marker. */
        private boolean fill() throws IOException {
            while (end - start <= mark.length) {
                System.arraycopy(buffer, start, buffer, 0, end - start);
                end -= start;
                start = 0;
                int count = body.read(buffer, end, buffer.length - end);
                if (count < 0) {
                    requireMark();
                    return false;
                }
                end += count;
            }
            return true;
        }

        private void requireMark() throws IOException {
            if (!Arrays.equals(buffer, start, end, mark, 0, mark.length)) {
                throw new IOException(
                        "its end is missing. If that happens every time, a proxy drops the header " + HEADER);
            }
        }
    }
}
