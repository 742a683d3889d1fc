package dev.windlass.server.files;

import static java.util.stream.Collectors.toSet;

import dev.windlass.api.Rows;
import dev.windlass.server.CommandFailure;
import dev.windlass.server.Futures;
import dev.windlass.server.parquet.ParquetFile;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** A Parquet file. Its values become text, so that its columns are chosen and its rows judged as any other file's are. */
final class ParquetTable implements Table {
    private static final int BATCH_ROWS = 8_192;

    private final ParquetFile file;
    private final Layout layout;
    private final Queue<CompletableFuture<Section>> pending = new ArrayDeque<>();
    private ParquetFile.@Nullable Scan scan;
    private long rowsRead;

    ParquetTable(Path path, FileOptions options) throws IOException {
        file = new ParquetFile(path);
        List<String> names = file.names();
        if (names.isEmpty()) {
            throw new CommandFailure(
                    "all its columns are nested. Put the accounts and the time in columns of their own");
        }
        try (var all = file.scan(IntStream.range(0, names.size()).boxed().collect(toSet()), Sample.MAX_ROWS)) {
            ParquetFile.Batch first = all.next();
            Sample sample = Sample.of(new BatchRows(first == null ? new ParquetFile.Batch(0, List.of()) : first, 0));
            layout = Layout.ofNamed("Parquet", names, sample, options);
        }
    }

    @Override
    public Layout layout() {
        return layout;
    }

    @Override
    public @Nullable Section next(Section.Reader reader, int width) throws IOException {
        if (scan == null) {
            scan = file.scan(reader.columns(), BATCH_ROWS);
        }
        for (ParquetFile.Batch batch; pending.size() < TextTable.AHEAD && (batch = scan.next()) != null; ) {
            RowSource rows = new BatchRows(batch, rowsRead);
            Section section = new Section(new Rows(width, batch.rows()));
            pending.add(CompletableFuture.supplyAsync(() -> section.read(rows, layout, reader)));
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
        private final Row row = new Row();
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
            if (row.width() == 0) {
                row.fault = "the values that are read are all null";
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
