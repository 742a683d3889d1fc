package dev.windlass.files;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.windlass.api.Rows;
import dev.windlass.text.CommandFailure;
import java.io.IOException;
import java.io.InputStream;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import picocli.CommandLine;

/** Reads the tables that the Python package's frames are tested with too. Their file explains the cases. */
class TableCasesTest {
    private static final long NOON = 1_709_294_400_000L;
    private static final Map<String, String> OPTIONS =
            Map.of("link", "--link=", "prefix", "--id-prefix=", "allow", "--allow-id=", "unit", "--time-unit=");

    record Case(List<String> lines) {
        List<String> said(String word) {
            return lines.stream()
                    .filter(line -> line.startsWith(word + " "))
                    .map(line -> line.substring(word.length() + 1))
                    .toList();
        }

        String table() {
            return lines.stream()
                    .filter(line -> !line.matches("(case|link|prefix|allow|unit|gives|refuses|stops|asks|tags) .*"))
                    .map(line -> line.replaceAll("(?<=,)T(?=,|$)", "2024-03-01T12:00:00Z") + "\n")
                    .collect(joining());
        }

        String[] options() {
            return OPTIONS.entrySet().stream()
                    .flatMap(option -> said(option.getKey()).stream().map(value -> option.getValue() + value))
                    .toArray(String[]::new);
        }

        List<String> links() {
            return List.of(
                    said("gives").getFirst().replace("|T|", "|" + NOON + "|").split(" ", -1));
        }

        @Override
        public String toString() {
            return lines.getFirst();
        }
    }

    static Stream<Case> cases() throws IOException {
        try (InputStream file = TableCasesTest.class.getResourceAsStream("/table-cases.txt")) {
            return Stream.of(new String(file.readAllBytes(), UTF_8).split("\n\n", -1))
                    .filter(block -> block.startsWith("case "))
                    .map(block -> new Case(block.lines().toList()));
        }
    }

    static Stream<Case> casesOfTags() throws IOException {
        return cases().filter(each -> !each.said("tags").isEmpty());
    }

    @ParameterizedTest
    @MethodSource("cases")
    void asAFileOfLinks(Case given) throws IOException {
        if (given.said("stops").isEmpty()) {
            Reading reading = Reading.timed(given.table(), given.options());

            assertThat(reading.links()).containsExactlyInAnyOrderElementsOf(given.links());
            assertThat(reading.told())
                    .contains(" " + given.said("refuses").stream().findFirst().orElse("0") + " refused");
        } else {
            assertThatThrownBy(() -> Reading.timed(given.table(), given.options()))
                    .isInstanceOf(CommandFailure.class)
                    .hasMessageContaining(given.said("stops").getFirst());
        }
    }

    @ParameterizedTest
    @MethodSource("casesOfTags")
    void asAFileOfTags(Case given, @TempDir Path folder) throws IOException {
        Path file =
                Files.writeString(folder.resolve("tags.csv"), given.table().replaceFirst("src,dst", "account,note"));
        if (given.said("stops").isEmpty()) {
            assertThat(tagsIn(file, given.options()))
                    .containsExactlyInAnyOrderElementsOf(given.links().stream()
                            .map(link -> link.split("\\|", -1))
                            .map(link -> link[0] + "|" + link[2])
                            .toList());
        } else {
            assertThatThrownBy(() -> tagsIn(file, given.options()))
                    .isInstanceOf(CommandFailure.class)
                    .hasMessageContaining(given.said("stops").getFirst());
        }
    }

    private static List<String> tagsIn(Path file, String[] arguments) {
        FileOptions options = new FileOptions();
        new CommandLine(options).setCaseInsensitiveEnumValuesAllowed(true).parseArgs(arguments);
        Tally tally = new Tally(new PrintWriter(new StringWriter()));
        Rows rows = new Rows(TagFile.WIDTH);
        try (SortedRows sorted =
                TagFile.read("fraud", file.toString(), options, NOON, Duration.ofDays(100_000), tally)) {
            while (sorted.hasNext()) {
                sorted.take(rows, Integer.MAX_VALUE);
            }
        }
        return IntStream.range(0, rows.size())
                .mapToObj(row -> TagFile.account(rows, row) + "|" + TagFile.time(rows, row))
                .toList();
    }
}
