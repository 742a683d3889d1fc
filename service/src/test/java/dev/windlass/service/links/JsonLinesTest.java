package dev.windlass.service.links;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import dev.windlass.components.link.Link;
import dev.windlass.engine.Verdict;
import dev.windlass.server.input.Batch;
import dev.windlass.server.input.Encoding;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A line by itself always goes to the parser, which is the reference here. */
class JsonLinesTest {
    private static final List<String> SHAPES = List.of(
            "{\"src\":@,\"dst\":@,\"time\":@}",
            "{\"time\": @, \"kind\": @, \"dst\": @, \"src\": @}\r",
            "{ \"src\" : @ , \"op\":@,\"dst\":@,\"amount\":@,\"time\":@ }",
            "{\"src\":@,\"SRC\":@,\"dst\":@,\"time\":@,\"__deleted\":@}");

    private static final List<String> VALUES = List.of(
            "0",
            "-0",
            "7",
            "-7",
            "007",
            "1.5",
            "1.",
            ".5",
            "1e3",
            "-",
            "",
            "9223372036854775807",
            "9223372036854775808",
            "null",
            "nul",
            "nullx",
            "true",
            "false",
            "NaN",
            "[]",
            "{}",
            "\"\"",
            "\"7\"",
            "\"-0\"",
            "\"d\"",
            "\"ann\"",
            "\"a b,c}\"",
            "\"a\\\"b\"",
            "\"\\u0041\"",
            "\"a\tb\"",
            "\"\u007f\"",
            "\"\u00c3\u00a9\"",
            "\"\u00ff\"",
            "\"open",
            "\"2026-01-31T12:00:00Z\"",
            "\"0b1c6f0e-5a52-4d7e-9d0c-3f4f1f1f0a77\"",
            "1,\"src\":2",
            "\"" + "x".repeat(129) + "\"",
            "1".repeat(1_001));

    @Test
    void aLineReadsTheSameAfterOthersOfItsShape() {
        Random random = new Random(1);
        for (int round = 0; round < 400; round++) {
            String shape = SHAPES.get(round % SHAPES.size());
            double oddShare = random.nextDouble(0.3);
            List<String> lines = IntStream.range(0, 40)
                    .mapToObj(line -> lineOf(shape, line == 0 ? 0 : oddShare, random))
                    .toList();

            Batch together = decode(String.join("\n", lines));

            List<Batch> apart = lines.stream().map(JsonLinesTest::decode).toList();
            assertThat(outcomes(together))
                    .isEqualTo(apart.stream()
                            .flatMap(line -> outcomes(line).stream())
                            .toList());
            assertThat(isPlain(together)).isEqualTo(apart.stream().allMatch(JsonLinesTest::isPlain));
        }
    }

    private static String lineOf(String shape, double oddShare, Random random) {
        StringBuilder line = new StringBuilder();
        shape.chars()
                .forEach(next -> line.append(
                        next != '@'
                                ? Character.toString(next)
                                : random.nextDouble() < oddShare
                                        ? VALUES.get(random.nextInt(VALUES.size()))
                                        : line.toString().endsWith("\"kind\": ")
                                                ? "\"card\""
                                                : Integer.toString(2 + random.nextInt(1_000))));
        if (random.nextDouble() < oddShare) {
            line.setCharAt(random.nextInt(line.length()), (char) random.nextInt(256));
        }
        return random.nextDouble() < oddShare / 4 ? line.substring(0, random.nextInt(line.length())) : line.toString();
    }

    private static Batch decode(String bytes) {
        return LinkBodies.decode(Encoding.JSON_LINES, bytes.getBytes(ISO_8859_1));
    }

    private static List<Object> outcomes(Batch batch) {
        List<Object> all = new ArrayList<>();
        IntStream.range(0, batch.rows().size()).forEach(row -> all.add(Link.FORMAT.read(batch.rows(), row)));
        batch.invalid().forEach(link -> all.add(link.index(), link.detail()));
        return all;
    }

    private static boolean isPlain(Batch batch) {
        return batch.isCoveredBy(new Verdict(0, 0, new byte[0], Verdict.READING_OF_FIRST_RELEASES));
    }
}
