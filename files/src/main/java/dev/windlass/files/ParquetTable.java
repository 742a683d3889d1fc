package dev.windlass.files;

import static java.util.stream.Collectors.toSet;

import dev.windlass.api.Rows;
import dev.windlass.files.folders.Part;
import dev.windlass.files.parquet.ParquetFile;
import dev.windlass.text.CommandFailure;
import dev.windlass.text.Futures;
import java.io.IOException;
import java.nio.file.Path;
import java.time.DateTimeException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.commons.lang3.StringUtils;
import org.jspecify.annotations.Nullable;

/** A Parquet file. Its values become text, so that its columns are chosen and its rows judged as any other file's are. */
final class ParquetTable implements Table {
    private static final int BATCH_ROWS = 8_192;
    private static final int SAMPLE_BATCH_ROWS = 250;
    private static final int SAMPLED_CHARS = 200;

    private final ParquetFile file;
    private final Layout layout;
    private final Queue<CompletableFuture<Section>> pending = new ArrayDeque<>();
    private ParquetFile.@Nullable Scan scan;
    private long rowsRead;

    ParquetTable(Part part, FileOptions options) throws IOException {
        file = new ParquetFile(
                Path.of(part.file()),
                name -> options.hexColumns.stream()
                        .anyMatch(given -> Role.plain(given).equals(Role.plain(name))));
        List<String> plain = file.names();
        if (plain.isEmpty()) {
            file.close();
            throw new CommandFailure(
                    "all its columns are nested. Convert it so that the accounts and the time have columns of their own");
        }
        List<String> names =
                Stream.concat(plain.stream(), file.nestedNames().stream()).toList();
        List<IntFunction<String>> firstValues = IntStream.range(0, plain.size())
                .mapToObj(this::firstValues)
                .<IntFunction<String>>map(values -> row -> row < values.size() ? values.get(row) : "")
                .toList();
        int rows = (int) Math.min(file.rows(), Sample.MAX_ROWS);
        Sample sample = Sample.of(new BatchRows(new ParquetFile.Batch(rows, firstValues), 0));
        Set<Integer> nested =
                IntStream.range(plain.size(), names.size()).boxed().collect(toSet());
        Set<Integer> untyped =
                IntStream.range(0, plain.size()).filter(file::isUntyped).boxed().collect(toSet());
        layout = Layout.ofNamed("Parquet", names, sample, nested, untyped, part, options);
    }

    /**
     * Returns a sample of a column's values. Failures are ignored, since a column that is never read may hold anything. If it is
     * read later, its fault shows then.
     */
    private List<String> firstValues(int column) {
        List<String> values = new ArrayList<>();
        if (file.isBulky(column)) {
            return values;
        }
        try (ParquetFile.Scan first = file.scan(Set.of(column), SAMPLE_BATCH_ROWS)) {
            for (ParquetFile.Batch batch; values.size() < Sample.MAX_ROWS && (batch = first.next()) != null; ) {
                for (int row = 0; row < batch.rows(); row++) {
                    values.add(StringUtils.truncate(batch.columns().get(column).apply(row), SAMPLED_CHARS));
                }
            }
        } catch (IOException | DateTimeException | ArithmeticException e) {
            values.clear();
        }
        return values;
    }

    @Override
    public boolean isBlank() {
        return false;
    }

    @Override
    public boolean hasHeader(Header finder) {
        return true;
    }

    @Override
    public Layout layout(Header finder) {
        return layout;
    }

    @Override
    public @Nullable Section next(Section.Reader reader, int width) throws IOException {
        if (scan == null) {
            Set<Integer> plain = new HashSet<>(reader.columns());
            plain.removeAll(layout.nested());
            plain.removeIf(Row::isExtra);
            // If no column of the file itself is needed, read the first one anyway, to learn the number of rows.
            scan = file.scan(plain.isEmpty() ? Set.of(0) : plain, BATCH_ROWS);
        }
        for (ParquetFile.Batch batch; pending.size() < TextTable.AHEAD && (batch = scan.next()) != null; ) {
            RowSource rows = new BatchRows(batch, rowsRead);
            Section section = new Section(new Rows(width, batch.rows()));
            pending.add(CompletableFuture.supplyAsync(() -> section.read(rows, layout, reader, null)));
            rowsRead += batch.rows();
        }
        return pending.isEmpty() ? null : Futures.resultOf(pending.remove());
    }

    @Override
    public String shareRead() {
        return " (" + 100 * rowsRead / Math.max(1, file.rows()) + "%)";
    }

    @Override
    public void close() throws IOException {
        try (file) {
            if (scan != null) {
                scan.close();
            }
        }
    }

    private static final class BatchRows implements RowSource {
        private final ParquetFile.Batch batch;
        private final long rowsAbove;
        private final Row row = new Row("If its column is binary, add --hex COLUMN");
        private int taken;

        BatchRows(ParquetFile.Batch batch, long rowsAbove) {
            this.batch = batch;
            this.rowsAbove = rowsAbove;
        }

        @Override
        public @Nullable Row next() {
            if (taken == batch.rows()) {
                return null;
            }
            row.begin(rowsAbove + taken + 1);
            for (IntFunction<String> column : batch.columns()) {
                char[] chars = column.apply(taken).toCharArray();
                row.addCell(chars, 0, chars.length);
            }
            taken++;
            return row;
        }

        @Override
        public long line() {
            return row.line();
        }
    }
}
