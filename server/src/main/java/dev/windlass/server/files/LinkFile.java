package dev.windlass.server.files;

import dev.windlass.server.CommandFailure;
import java.time.Duration;
import java.util.List;

/** Reads a whole file of links, in any of the forms that the package understands. */
public final class LinkFile {
    /** How commands describe their file parameter. */
    public static final String DESCRIPTION = "Separated values or JSON lines, perhaps gzipped. - is standard input.";

    /** What times mean to a command. In a file that has none, every link has the time 0. */
    public enum Timing {
        /** The result is the same for any times, so one that cannot be read counts as 0. */
        UNIMPORTANT,
        /** A job's result depends on the windows. */
        OPTIONAL,
        /** A job or its user expects times, so a column of small numbers may well hold them. */
        EXPECTED,
        /** A file with no times is an error. */
        REQUIRED;

        boolean isForAJob() {
            return this == OPTIONAL || this == EXPECTED;
        }
    }

    private LinkFile() {}

    /**
     * Returns the file's links in the order of their windows, in the layout of {@link FileLinks}. The tally gets every row
     * that is not among them.
     *
     * @param file a path, or - for standard input
     * @throws CommandFailure if the file cannot be read to its end, or could be read in two ways
     */
    public static SortedRows read(String file, FileOptions options, Timing timing, Duration window, Tally tally) {
        return Sections.sort(file, new Header(options, List.of()), FileLinks.WIDTH, window, tally, layout -> {
            Columns columns = new Columns(layout, timing, /* weighted= */ false);
            return new LinkReader(layout, columns, new TimeColumn(columns, layout, timing, Duration.ZERO)).toLinks();
        });
    }
}
