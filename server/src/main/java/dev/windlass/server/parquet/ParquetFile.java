package dev.windlass.server.parquet;

import static java.nio.charset.StandardCharsets.US_ASCII;

import dev.hardwood.InputFile;
import dev.hardwood.reader.ColumnReaders;
import dev.hardwood.reader.ParquetFileReader;
import dev.hardwood.schema.ColumnProjection;
import dev.hardwood.schema.ColumnSchema;
import java.io.Closeable;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The top-level columns of a Parquet file that hold one value a row. For one thread. */
public final class ParquetFile implements Closeable {
    /** The format's mark, and the first byte of a page's header or of the footer, which no text has. */
    private static final String START = "PAR1\u0015";

    /**
     * Some rows, which any thread may read.
     *
     * @param columns each gives a row's value as text, which is empty for a null or if the column was not asked for
     */
    public record Batch(int rows, List<IntFunction<String>> columns) {}

    private interface Step<T> {
        T run() throws IOException;
    }

    private final ParquetFileReader file;
    private final List<ColumnSchema> columns;

    public ParquetFile(Path path) throws IOException {
        file = explained(() -> ParquetFileReader.open(InputFile.of(path)));
        columns = file.getFileSchema().getColumns().stream()
                .filter(column -> column.fieldPath().elements().size() == 1 && column.maxRepetitionLevel() == 0)
                .toList();
    }

    public static boolean isStartOfOne(String text) {
        return text.startsWith(START);
    }

    /** A pipe is never looked into, since that would use up its first bytes. */
    public static boolean isAt(Path path) throws IOException {
        if (!Files.isRegularFile(path)) {
            return false;
        }
        try (InputStream in = Files.newInputStream(path)) {
            return isStartOfOne(new String(in.readNBytes(START.length()), US_ASCII));
        }
    }

    public List<String> names() {
        return columns.stream().map(ColumnSchema::name).toList();
    }

    public long rows() {
        return file.getFileMetaData().numRows();
    }

    /** Starts at the first row, and decodes only some columns, which are counted from 0 among the {@link #names}. */
    public Scan scan(Set<Integer> wanted, int batchRows) throws IOException {
        String[] names = wanted.stream().map(names()::get).toArray(String[]::new);
        return new Scan(
                explained(() -> file.buildColumnReaders(ColumnProjection.columns(names))
                        .batchSize(batchRows)
                        .build()),
                wanted);
    }

    @Override
    public void close() throws IOException {
        file.close();
    }

    /** The library throws many kinds of exception at a damaged file, or at one that needs what it lacks. */
    private static <T> T explained(Step<T> step) throws IOException {
        try {
            return step.run();
        } catch (IOException | RuntimeException e) {
            throw new IOException(
                    "this Parquet file is cut short, damaged or of an unusual kind: " + e.getMessage(), e);
        }
    }

    /** One pass over the rows. */
    public final class Scan implements Closeable {
        private final ColumnReaders readers;
        private final Set<Integer> wanted;

        private Scan(ColumnReaders readers, Set<Integer> wanted) {
            this.readers = readers;
            this.wanted = wanted;
        }

        /** Returns null at the end. */
        public @Nullable Batch next() throws IOException {
            return explained(readers::nextBatch) ? explained(this::current) : null;
        }

        private Batch current() {
            return new Batch(
                    readers.getRecordCount(),
                    IntStream.rangeClosed(0, Collections.max(wanted))
                            .<IntFunction<String>>mapToObj(column -> wanted.contains(column)
                                    ? Values.asText(readers.getColumnReader(
                                            columns.get(column).name()))
                                    : _ -> "")
                            .toList());
        }

        @Override
        public void close() throws IOException {
            readers.close();
        }
    }
}
