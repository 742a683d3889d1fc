package dev.windlass.files.parquet;

import static java.nio.charset.StandardCharsets.US_ASCII;

import dev.hardwood.HardwoodContext;
import dev.hardwood.InputFile;
import dev.hardwood.metadata.PhysicalType;
import dev.hardwood.reader.ColumnReader;
import dev.hardwood.reader.ParquetFileReader;
import dev.hardwood.schema.ColumnSchema;
import java.io.Closeable;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.IntFunction;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.apache.commons.io.IOUtils;
import org.jspecify.annotations.Nullable;

/** The top-level columns of a Parquet file. Those that hold one value a row can be read. For one thread. */
public final class ParquetFile implements Closeable {
    /** How a Parquet file starts: the format's magic, and the first byte of a page header or of the footer, which no text has. */
    private static final String START = "PAR1\u0015";

    /**
     * Some rows, which any thread may read.
     *
     * @param columns each gives a row's value as text, which is empty for a null or if the column was not asked for
     */
    public record Batch(int rows, List<IntFunction<String>> columns) {}

    interface Step<T> {
        T run() throws IOException;
    }

    /** A column whose values take more than this is bulky. No id or time takes nearly as much. */
    private static final int BULKY_VALUE_BYTES = 1_024;

    private static final int BULKY_CHUNK_BYTES = 1 << 20;

    private final HardwoodContext context = HadoopLz4.newContext();
    private final Path path;
    private final BitSet soundLeaves = new BitSet();
    private final ParquetFileReader file;
    private final List<ColumnSchema> columns;

    private final Predicate<String> asHex;

    public ParquetFile(Path path) throws IOException {
        this(path, _ -> false);
    }

    /** Opens a file. {@code asHex} tells, by a column's name, whether its {@linkplain #isUntyped untyped bytes} are read as hexadecimal. */
    public ParquetFile(Path path, Predicate<String> asHex) throws IOException {
        this.path = path;
        this.asHex = asHex;
        try {
            file = explained(() -> ParquetFileReader.open(InputFile.of(path), context));
        } catch (IOException e) {
            context.close();
            throw e;
        }
        columns = file.getFileSchema().getColumns().stream()
                .filter(ParquetFile::isPlain)
                .toList();
    }

    private static boolean isPlain(ColumnSchema column) {
        return column.fieldPath().elements().size() == 1 && column.maxRepetitionLevel() == 0;
    }

    public static boolean isStartOfOne(String text) {
        return text.startsWith(START);
    }

    /** Tells whether a path is a Parquet file. A pipe is never looked into, since that would use up its first bytes. */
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

    public List<String> nestedNames() {
        return file.getFileSchema().getColumns().stream()
                .filter(column -> !isPlain(column))
                .map(column -> column.fieldPath().elements().getFirst())
                .distinct()
                .toList();
    }

    /**
     * Tells whether a column has byte strings that are not declared as text. They may still be text, since older programs write it
     * that way.
     */
    public boolean isUntyped(int column) {
        return columns.get(column).type() == PhysicalType.BYTE_ARRAY
                && columns.get(column).logicalType() == null;
    }

    /** Tells whether a column holds documents, whose first rows alone may not fit in memory. */
    public boolean isBulky(int column) {
        return file.getFileMetaData().rowGroups().stream()
                .map(group ->
                        group.columns().get(columns.get(column).columnIndex()).metaData())
                .anyMatch(chunk -> chunk.totalUncompressedSize()
                        > Math.max(BULKY_CHUNK_BYTES, BULKY_VALUE_BYTES * chunk.numValues()));
    }

    /** Starts at the first row, and decodes only some columns, which are counted from 0 among the {@link #names}. */
    public Scan scan(Set<Integer> wanted, int batchRows) throws IOException {
        Scan scan = new Scan(asHex);
        for (int column : wanted) {
            // Columns are chosen by number, since a name may be empty or occur twice.
            scan.readers.put(
                    column, explained(() -> readerOf(columns.get(column).columnIndex(), batchRows)));
        }
        return scan;
    }

    private ColumnReader readerOf(int leaf, int batchRows) throws IOException {
        if (!soundLeaves.get(leaf)) {
            PageSizes.check(path, file, leaf);
            soundLeaves.set(leaf);
        }
        return file.buildColumnReader(leaf).batchSize(batchRows).build();
    }

    @Override
    public void close() throws IOException {
        try (context) {
            file.close();
        }
    }

    /**
     * Runs a step and turns any failure into an IOException that explains it. The library throws many kinds of exception for a
     * damaged file, or for an unsupported feature.
     */
    static <T> T explained(Step<T> step) throws IOException {
        try {
            return step.run();
        } catch (IOException | RuntimeException e) {
            throw new IOException(
                    "this Parquet file is cut short, damaged or of an unusual kind: " + e.getMessage(), e);
        }
    }

    /** One pass over the rows. */
    public static final class Scan implements Closeable {
        private final NavigableMap<Integer, ColumnReader> readers = new TreeMap<>();

        /** Each reader's batch, and how much of it is used up. The readers need not end their batches at the same rows. */
        private final Map<Integer, Rest> rests = new HashMap<>();

        private record Rest(IntFunction<String> values, int from, int to) {}

        private final Predicate<String> asHex;

        private Scan(Predicate<String> asHex) {
            this.asHex = asHex;
        }

        /** Returns null at the end. */
        public @Nullable Batch next() throws IOException {
            for (Map.Entry<Integer, ColumnReader> column : readers.entrySet()) {
                ColumnReader reader = column.getValue();
                if (!rests.containsKey(column.getKey()) && explained(reader::nextBatch)) {
                    rests.put(
                            column.getKey(),
                            new Rest(
                                    explained(() -> Values.asText(
                                            reader,
                                            asHex.test(reader.getColumnSchema().name()))),
                                    0,
                                    reader.getRecordCount()));
                }
            }
            if (rests.isEmpty()) {
                return null;
            }
            if (rests.size() < readers.size()) {
                throw new IOException("this Parquet file is damaged: its columns differ in length");
            }
            int rows = rests.values().stream()
                    .mapToInt(rest -> rest.to - rest.from)
                    .min()
                    .orElseThrow();
            List<IntFunction<String>> columns = IntStream.rangeClosed(0, readers.lastKey())
                    .mapToObj(rests::get)
                    .<IntFunction<String>>map(
                            rest -> rest == null ? _ -> "" : row -> rest.values.apply(rest.from + row))
                    .toList();
            rests.replaceAll((_, rest) -> new Rest(rest.values, rest.from + rows, rest.to));
            rests.values().removeIf(rest -> rest.from == rest.to);
            return new Batch(rows, columns);
        }

        @Override
        public void close() throws IOException {
            IOUtils.close(readers.values().toArray(Closeable[]::new));
        }
    }
}
