package dev.windlass.files;

import dev.windlass.files.folders.Part;
import dev.windlass.files.folders.Parts;
import dev.windlass.text.CommandFailure;
import java.time.Duration;
import java.util.List;

/** Reads whole files of links, in any of the forms that the package understands. */
public final class LinkFile {
    /** How commands describe their file parameter. */
    public static final String DESCRIPTION =
            "Parquet, or separated values or JSON lines that may be gzipped, or a folder of those. - is standard input.";

    /** What times mean to a command. In a file that has none, every link has the time 0. */
    public enum Timing {
        /** The result is the same for any times, so one that cannot be read counts as 0. */
        UNIMPORTANT,
        /** Like {@link #UNIMPORTANT}, but the result depends on the links' kinds. */
        UNIMPORTANT_BUT_FOR_KINDS,
        /** A job's result depends on the windows. */
        OPTIONAL,
        /** A job or its user expects times, so a column of small numbers may well hold them. */
        EXPECTED,
        /** A file with no times is an error. */
        REQUIRED;

        boolean isImportant() {
            return this != UNIMPORTANT && this != UNIMPORTANT_BUT_FOR_KINDS;
        }

        boolean isForAJob() {
            return this == OPTIONAL || this == EXPECTED;
        }
    }

    private LinkFile() {}

    /**
     * Returns the files' links in the order of their windows, in the layout of {@link FileLinks}. The tally gets every row
     * that is not among them.
     *
     * @param files each is the path of a file or a folder, or - for standard input
     * @throws CommandFailure if a file cannot be read to its end, or could be read in two ways
     */
    public static SortedRows read(
            List<String> files, FileOptions options, Timing timing, Duration window, Tally tally) {
        Selection selection = new Selection(options);
        List<Part> parts = Parts.of(files, tally::say);
        IdKinds kinds = new IdKinds(options, parts.size() > 1);
        DateForms dates = new DateForms();
        Tables tables = new Tables(new Header(options, List.of()), FileLinks.WIDTH, tally, (file, layout) -> {
            Columns columns = new Columns(layout, timing, /* weighted= */ false);
            TimeColumn time = new TimeColumn(columns, layout, timing, Duration.ZERO);
            dates.add(file, layout, columns, time);
            return new LinkReader(file, layout, columns, time, kinds, selection).toLinks(tally.startOfFile());
        });
        return tables.sort(parts, window, () -> {
            selection.finish(tally);
            kinds.check();
        });
    }
}
