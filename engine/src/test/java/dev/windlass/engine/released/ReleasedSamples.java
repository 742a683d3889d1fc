package dev.windlass.engine.released;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.stream.Stream;

/** A record in each released format, with another value in each component. */
public final class ReleasedSamples {
    /** {@code text} is the message that it must read as, in the text format of Protocol Buffers. */
    record Sample(String message, byte[] stored, String text) {}

    private ReleasedSamples() {}

    public static byte[] stored(String message, int version) {
        return all().filter(sample -> sample.message().equals(message) && sample.stored()[0] == version)
                .findFirst()
                .orElseThrow()
                .stored();
    }

    static Stream<Sample> all() {
        try (InputStream in = ReleasedSamples.class.getResourceAsStream("samples.txt")) {
            return Arrays.stream(new String(in.readAllBytes(), UTF_8).split("\n\n"))
                    .skip(1)
                    .map(sample -> sample.lines().toList())
                    .map(lines -> new Sample(lines.get(0), HexFormat.of().parseHex(lines.get(1)), lines.get(2)));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
