package dev.windlass.files;

import dev.windlass.files.folders.Part;
import dev.windlass.files.parquet.ParquetFile;
import dev.windlass.text.CommandFailure;
import java.io.FileNotFoundException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BiFunction;
import java.util.function.Supplier;
import org.apache.commons.io.IOUtils;
import org.apache.commons.io.function.IORunnable;
import org.jspecify.annotations.Nullable;

/**
 * Reads files into one sequence of records. Each file has a layout of its own, but they may be the parts of one export,
 * so those with no header wait until all headers are known.
 */
final class Tables {
    /** If so many first rows are all refused, each for a different value, the file is being read wrongly. */
    private static final int HOPELESS_ROWS = 100;

    /** @param pipe the table if it cannot be opened again */
    private record Waiting(Part part, @Nullable Table pipe) {}

    private final Header header;
    private final int width;
    private final Tally tally;
    private final BiFunction<String, Layout, Section.Reader> readers;

    /** The first file under each header. */
    private final Map<List<String>, Headed> headed = new LinkedHashMap<>();

    private record Headed(String file, @Nullable Separator separator, Set<Integer> columns) {}

    private final SkippedLines skipped;
    private final Set<String> announced = new HashSet<>();
    private final List<String> untypedNames = new ArrayList<>();
    private boolean hasReadText;
    private boolean keepsOrder;

    /**
     * @param width the number of a record's fields, of which the first is its time
     * @param tally gets every row that does not become a record
     * @param readers makes the reader of a file's rows
     */
    Tables(Header header, int width, Tally tally, BiFunction<String, Layout, Section.Reader> readers) {
        this.header = header;
        this.width = width;
        this.skipped = new SkippedLines(width);
        this.tally = tally;
        this.readers = readers;
    }

    /** Returns the records in the order of their windows, unless {@code atEnd} stops the command once all are read. */
    SortedRows sort(List<Part> parts, Duration window, Runnable atEnd) {
        if (window.toMillis() < 1) {
            throw new CommandFailure("a window lasts at least 1ms");
        }
        refuseRepeats(parts.stream().map(Part::file).toList());
        SortedRows sorted = new SortedRows(width, window.toMillis(), SortedRows.RUN_BYTES);
        List<Waiting> waiting = new ArrayList<>();
        boolean several = parts.size() > 1;
        try {
            for (Part part : parts) {
                naming(part.file(), () -> {
                    Table table = open(part);
                    if (several && !keepsOrder && !table.hasHeader(finder())) {
                        waiting.add(new Waiting(part, closedUnlessAPipe(part.file(), table)));
                    } else {
                        read(part, table, several, sorted);
                    }
                });
            }
            for (Waiting next : waiting) {
                naming(
                        next.part.file(),
                        () -> read(next.part, next.pipe != null ? next.pipe : open(next.part), true, sorted));
            }
            header.options().requireHexAmong(untypedNames);
            if (!hasReadText) {
                header.options().refuseOptionsOfText();
            }
            skipped.check();
            atEnd.run();
            return sorted;
        } catch (CommandFailure e) {
            sorted.close();
            waiting.forEach(next -> IOUtils.closeQuietly(next.pipe));
            throw e;
        }
    }

    /** Like {@link #sort}, for records that keep the order of their files and lines. */
    SortedRows inOrder(List<Part> parts, Runnable atEnd) {
        keepsOrder = true;
        return sort(parts, Duration.ofMillis(Long.MAX_VALUE), atEnd);
    }

    /** Patterns that overlap name a file twice, and its rows would then count twice. */
    private static void refuseRepeats(List<String> files) {
        Map<Path, String> named = new HashMap<>();
        for (String file : files) {
            if (!file.equals(TextInput.STANDARD_INPUT) && Files.isRegularFile(Path.of(file))) {
                naming(file, () -> {
                    String earlier = named.put(Path.of(file).toRealPath(), file);
                    if (earlier != null) {
                        throw new CommandFailure("it is the same file as " + earlier + ". Name it once");
                    }
                });
            }
        }
    }

    private static void naming(String file, IORunnable work) {
        try {
            work.run();
        } catch (CommandFailure | IOException | UncheckedIOException e) {
            throw new CommandFailure(
                    (e instanceof FileNotFoundException ? "cannot read " : nameOf(file) + ": ") + e.getMessage(), e);
        }
    }

    private static String nameOf(String file) {
        return file.equals(TextInput.STANDARD_INPUT) ? "standard input" : file;
    }

    private Header finder() {
        return header.knowing(headed.keySet());
    }

    private Table open(Part part) throws IOException {
        String file = part.file();
        if (!file.equals(TextInput.STANDARD_INPUT) && ParquetFile.isAt(Path.of(file))) {
            return new ParquetTable(part, header.options());
        }
        hasReadText = true;
        return new TextTable(part, header.options());
    }

    private static @Nullable Table closedUnlessAPipe(String file, Table table) throws IOException {
        if (file.equals(TextInput.STANDARD_INPUT) || !Files.isRegularFile(Path.of(file))) {
            return table;
        }
        table.close();
        return null;
    }

    private void read(Part part, Table table, boolean isOneOfSeveral, SortedRows sorted) throws IOException {
        String file = part.file();
        try (table) {
            tally.startFile(nameOf(file), table instanceof ParquetTable ? "row" : "line", isOneOfSeveral);
            skipped.note(nameOf(file), table.lastSkipped());
            if (isOneOfSeveral && table.isBlank()) {
                if (Files.isRegularFile(Path.of(file)) && Files.size(Path.of(file)) > 0) {
                    refuseIfHeaderWasSkipped();
                }
                announce(part, "it is empty");
                return;
            }
            Layout layout = table.layout(finder());
            Supplier<Section.Reader> made = () -> readers.apply(file, layout);
            Section.Reader reader = isOneOfSeveral && layout.body().rows().isEmpty() ? ofEmptyPart(made) : made.get();
            skipped.judgeBy(layout, reader);
            if (layout.names().isEmpty()) {
                refuseIfHeaderWasSkipped();
                refuseIfAPart(layout, reader);
            } else if (!layout.body().rows().isEmpty()) {
                headed.putIfAbsent(layout.names(), new Headed(nameOf(file), layout.separator(), reader.columns()));
            }
            layout.untyped().forEach(column -> untypedNames.add(layout.names().get(column)));
            announce(part, layout.describe() + ", " + reader.description());
            copy(table, reader, sorted);
        }
    }

    /**
     * Tells the user how a file is read. A folder may have thousands of files, so one of those is mentioned only if it is read in a
     * new way.
     */
    private void announce(Part part, String how) {
        if (part.folder() == null || announced.add(part.folder() + ": " + how)) {
            tally.say(
                    "Reading " + nameOf(part.file()) + (part.folder() == null ? "" : " and any like it") + ": " + how);
        }
    }

    /**
     * Returns a reader for a file without rows. With no values to go by, its columns may be unclear, which is reported only if a row
     * does come.
     */
    private static Section.Reader ofEmptyPart(Supplier<Section.Reader> reader) {
        try {
            return reader.get();
        } catch (CommandFailure unclear) {
            return new Section.Reader("no rows", Set.of(0), Set.of(), (_, _) -> {
                throw unclear;
            });
        }
    }

    private void refuseIfHeaderWasSkipped() {
        if (header.options().skipLines > 0 && headed.values().stream().anyMatch(other -> other.separator != null)) {
            throw new CommandFailure(
                    "--skip-lines holds for all files, and leaves this one without the header that another has."
                            + " It may have skipped links. Remove the titles, and leave the option out");
        }
    }

    /** Refuses a file without a header that seems to be a later part of a split file, whose header is in the first part alone. */
    private void refuseIfAPart(Layout layout, Section.Reader reader) {
        FileOptions options = header.options();
        headed.forEach((names, other) -> {
            if (other.separator != layout.separator()
                    || names.size() != layout.body().usualLength()) {
                return;
            }
            if (options.op == null && DeletedRows.mayBeMarked(layout.body(), names)) {
                throw new CommandFailure(
                        "it has no header, and could be more of " + other.file
                                + ", which has a column that marks deletions. Give --op as a number or as none, or rewrite it with a header");
            }
            if (options.links.isEmpty()
                    && (options.src == null || options.dst == null)
                    && !other.columns.equals(reader.columns())) {
                throw new CommandFailure("it has no header, and could be more of %s, which is read by other columns."
                                .formatted(other.file)
                        + " Give --src, --dst and --time as numbers, or rewrite it with a header");
            }
        });
    }

    private void copy(Table table, Section.Reader reader, SortedRows sorted) throws IOException {
        if (!keepsOrder) {
            sorted.startFile();
        }
        long records = 0;
        long refused = 0;
        long rows = 0;
        long lastLine = 0;
        // An export that is sorted with its nulls first repeats one refusal, and then goes on well.
        Set<String> firstReasons = new HashSet<>();
        for (Section section = table.next(reader, width); section != null; section = table.next(reader, width)) {
            var read = section.records;
            sorted.add(read, row -> reader.writesFileLinks() && FileLinks.isVouchedFor(read, row));
            records += section.records.size();
            rows += section.valueRows;
            refused += section.refusals.size();
            lastLine = Math.max(lastLine, section.lastRecordLine);
            tally.count(section, table.shareRead());
            for (Section.Refusal refusal : section.refusals) {
                tally.refuse(tally.startOfFile() + refusal.line(), Tally.INVALID, refusal.detail());
                if (records == 0 && firstReasons.add(refusal.detail()) && firstReasons.size() == HOPELESS_ROWS) {
                    tally.say("Stopped at line " + refusal.line());
                    throw hopeless();
                }
            }
        }
        if (sorted.size() == 0 && refused >= HOPELESS_ROWS && !tally.hasSeveralFiles()) {
            tally.say("Stopped at the end");
            throw hopeless();
        }
        reader.atEnd().check(rows, lastLine);
    }

    private static CommandFailure hopeless() {
        return new CommandFailure("none of its first rows is valid. See --src, --dst, --time, --separator");
    }
}
