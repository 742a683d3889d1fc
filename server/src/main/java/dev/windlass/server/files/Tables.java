package dev.windlass.server.files;

import dev.windlass.server.CommandFailure;
import dev.windlass.server.parquet.ParquetFile;
import java.io.FileNotFoundException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.function.Function;

/**
 * Reads files into one sequence of records. Each file has a layout of its own.
 *
 * @param width the number of a record's fields, of which the first is its time
 * @param tally gets every row that does not become a record
 */
record Tables(Header header, int width, Tally tally, Function<Layout, Section.Reader> readerOf) {
    /** A file whose first rows are all refused is being read wrongly, and the rest would only repeat the message. */
    private static final int HOPELESS_ROWS = 100;

    /** Returns the records in the order of their windows. */
    SortedRows sort(List<String> files, Duration window) {
        if (window.toMillis() < 1) {
            throw new CommandFailure("a window lasts at least 1ms");
        }
        SortedRows sorted = new SortedRows(width, window.toMillis(), SortedRows.RUN_BYTES);
        // By name, so that a second run sends the same batches in whatever order it names the files.
        for (String file : files.stream().sorted().toList()) {
            String name = file.equals(TextInput.STANDARD_INPUT) ? "standard input" : file;
            try (Table table = open(file)) {
                tally.startFile(name, table instanceof ParquetTable ? "row" : "line", files.size() > 1);
                copy(name, table, sorted);
            } catch (CommandFailure | IOException | UncheckedIOException e) {
                sorted.close();
                throw new CommandFailure(
                        (e instanceof FileNotFoundException ? "cannot read " : name + ": ") + e.getMessage(), e);
            }
        }
        return sorted;
    }

    private Table open(String file) throws IOException {
        return !file.equals(TextInput.STANDARD_INPUT) && ParquetFile.isAt(Path.of(file))
                ? new ParquetTable(Path.of(file), header.options())
                : new TextTable(file, header);
    }

    private void copy(String name, Table table, SortedRows sorted) throws IOException {
        Section.Reader reader = readerOf.apply(table.layout());
        tally.say("Reading " + name + ": " + table.layout().describe() + ", " + reader.description());
        long sizeBefore = sorted.size();
        long refused = 0;
        for (Section section = table.next(reader, width); section != null; section = table.next(reader, width)) {
            sorted.add(section.records);
            tally.count(section, table.shareRead());
            for (Section.Refusal refusal : section.refusals) {
                tally.refuse(tally.startOfFile() + refusal.line(), Tally.INVALID, refusal.detail());
                if (++refused == HOPELESS_ROWS && sorted.size() == sizeBefore) {
                    tally.say("Stopped at line " + refusal.line());
                    throw new CommandFailure("none of its first rows is valid. See --src, --dst, --time, --separator");
                }
            }
        }
    }
}
