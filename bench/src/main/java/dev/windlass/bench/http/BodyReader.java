package dev.windlass.bench.http;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;

/** Reduces a stream of bytes to a value. */
@FunctionalInterface
public interface BodyReader<T> {
    T read(InputStream body) throws IOException;

    /** Reads one line, and not a byte more. */
    static String line(InputStream body) throws IOException {
        ByteArrayOutputStream line = new ByteArrayOutputStream();
        for (int next = body.read(); next >= 0 && next != '\n'; next = body.read()) {
            line.write(next);
        }
        return line.toString(UTF_8);
    }
}
