package dev.windlass.files;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.windlass.api.Rows;
import dev.windlass.components.link.LinkEnd;
import dev.windlass.components.link.LinkRows;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import picocli.CommandLine;

/** What reading some bytes as a file gave: links as {@code src|dst|time|kind}, and all that the user was told. */
record Reading(List<String> links, Rows rows, String told) {
    static Reading of(String text, String... options) throws IOException {
        return of(text.getBytes(UTF_8), options);
    }

    static Reading of(byte[] bytes, String... options) throws IOException {
        return read(bytes, LinkFile.Timing.UNIMPORTANT, options);
    }

    /** Reads as a command does whose result depends on the times. */
    static Reading timed(String text, String... options) throws IOException {
        return read(text.getBytes(UTF_8), LinkFile.Timing.REQUIRED, options);
    }

    /** Reads as a job does, for which a file need have no times. */
    static Reading forAJob(String text, String... options) throws IOException {
        return read(text.getBytes(UTF_8), LinkFile.Timing.OPTIONAL, options);
    }

    private static Reading read(byte[] bytes, LinkFile.Timing timing, String... arguments) throws IOException {
        Path file = Files.write(Files.createTempFile("links", ""), bytes);
        try {
            return ofFiles(List.of(file), timing, arguments);
        } finally {
            Files.delete(file);
        }
    }

    static Reading ofFiles(List<Path> files, LinkFile.Timing timing, String... arguments) {
        FileOptions options = new FileOptions();
        new CommandLine(options).setCaseInsensitiveEnumValuesAllowed(true).parseArgs(arguments);
        StringWriter told = new StringWriter();
        Tally tally = new Tally(new PrintWriter(told));
        Rows rows = new Rows(FileLinks.WIDTH);
        try (SortedRows sorted = LinkFile.read(
                files.stream().map(Path::toString).toList(), options, timing, Duration.ofDays(100_000), tally)) {
            while (sorted.hasNext()) {
                sorted.take(rows, Integer.MAX_VALUE);
            }
        }
        tally.accept(rows.size());
        tally.say(tally.summary());
        List<String> links = new ArrayList<>();
        for (int row = 0; row < rows.size(); row++) {
            String kind =
                    new String(rows.bytes(), LinkRows.kindOffset(rows, row), LinkRows.kindLength(rows, row), UTF_8);
            links.add(LinkEnd.SRC.id(rows, row) + "|" + LinkEnd.DST.id(rows, row) + "|" + LinkRows.time(rows, row) + "|"
                    + kind);
        }
        return new Reading(links, rows, told.toString());
    }

    /** Returns the links' accounts, as {@code src-dst src-dst}. */
    String pairs() {
        return IntStream.range(0, rows.size())
                .mapToObj(row -> LinkEnd.SRC.id(rows, row) + "-" + LinkEnd.DST.id(rows, row))
                .collect(Collectors.joining(" "));
    }
}
