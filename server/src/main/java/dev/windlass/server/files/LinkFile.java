package dev.windlass.server.files;

import dev.windlass.server.CommandFailure;
import java.io.EOFException;
import java.io.FileNotFoundException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.Objects;
import java.util.function.Supplier;

/** Reads a whole file of links, in any of the forms that the package understands. */
public final class LinkFile {
    /** How commands describe their file parameter. */
    public static final String DESCRIPTION = "Separated values or JSON lines, perhaps gzipped. - is standard input.";

    /**
     * What a command wants from a file, besides the accounts.
     *
     * @param time whether the user expects times, so that even a column of small numbers may be taken for them
     * @param refuseUntimed whether a file with no times is an error. Otherwise all its links have the time 0.
     * @param weight whether a column named weight, or the third if there is no header, is read
     */
    public record Needs(boolean time, boolean refuseUntimed, boolean weight) {}

    private LinkFile() {}

    /**
     * Returns the file's links in the order of their windows. The tally gets every row that is not among them.
     *
     * @param file a path, or - for standard input
     * @throws CommandFailure if the file cannot be read to its end, or could be read in two ways
     */
    public static SortedLinks read(String file, FileOptions options, Needs needs, Duration window, Tally tally) {
        if (window.toMillis() < 1) {
            throw new CommandFailure("a window lasts at least 1ms");
        }
        SortedLinks sorted = new SortedLinks(window.toMillis(), SortedLinks.RUN_BYTES);
        try {
            scan(file, options, (input, layout) -> {
                Supplier<LinkReader> newReader = () -> new LinkReader(layout, options, needs);
                tally.say("Reading " + nameOf(file) + ": " + newReader.get().describe());
                copy(input, newReader, sorted, tally);
            });
            return sorted;
        } catch (CommandFailure e) {
            sorted.close();
            throw e;
        }
    }

    /** Reads an open file whose layout is known. */
    @FunctionalInterface
    interface Scanner {
        void scan(TextInput input, Layout layout) throws IOException;
    }

    /** Opens a file for a scanner, and turns any trouble into a failure that names the file. */
    static void scan(String file, FileOptions options, Scanner scanner) {
        try (TextInput input = TextInput.open(file, options.encoding)) {
            scanner.scan(input, Layout.detect(input.start(), options));
        } catch (CommandFailure | IOException | UncheckedIOException e) {
            throw new CommandFailure(explain(nameOf(file), e), e);
        }
    }

    private static String nameOf(String file) {
        return file.equals(TextInput.STANDARD_INPUT) ? "standard input" : file;
    }

    private static void copy(TextInput input, Supplier<LinkReader> newReader, SortedLinks sorted, Tally tally) {
        Collector collector = new Collector(sorted, tally);
        try (Sections sections = new Sections(input, newReader)) {
            for (Section section = sections.next(); section != null; section = sections.next()) {
                collector.add(section);
                tally.progress(() -> "Read " + tally.rows() + " rows" + input.shareRead());
            }
        }
    }

    private static String explain(String name, Throwable failure) {
        return switch (failure) {
            case UncheckedIOException e -> explain(name, Objects.requireNonNull(e.getCause()));
            case FileNotFoundException e -> "cannot read " + e.getMessage();
            case EOFException _ -> name + ": the gzip data is cut short";
            default -> name + ": " + failure.getMessage();
        };
    }
}
