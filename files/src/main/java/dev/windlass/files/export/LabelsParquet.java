package dev.windlass.files.export;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.hardwood.metadata.CompressionCodec;
import dev.hardwood.metadata.LogicalType;
import dev.hardwood.metadata.PhysicalType;
import dev.hardwood.metadata.RepetitionType;
import dev.hardwood.schema.FileSchema;
import dev.hardwood.writer.ColumnEncoding;
import dev.hardwood.writer.ParquetFileWriter;
import dev.hardwood.writer.WriterConfig;
import dev.windlass.components.link.AccountIds;
import dev.windlass.components.read.Labels;
import dev.windlass.components.read.TaggedLabels;
import java.io.IOException;
import java.io.OutputStream;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.function.BiFunction;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.apache.commons.io.function.IOBiConsumer;

/** Writes pages of labels as Parquet, whose first columns are {@code account} and {@code label}. Ids are text, as in every reply. */
public final class LabelsParquet {
    public static final String MEDIA_TYPE = "application/vnd.apache.parquet";

    static final int ROW_GROUP_BYTES = 4 << 20;

    /** The heap that a writer holds: a row group in arrays that double, and its pages before and after they are compressed. */
    public static final int HELD_BYTES = 4 * ROW_GROUP_BYTES;

    /** How many rows are written at a time: few enough that their ids as objects take under 1 MiB. */
    private static final int BATCH_ROWS = 2_048;

    /** No account comes twice, so a dictionary of them would only cost time. */
    private static final WriterConfig CONFIG = WriterConfig.builder()
            .rowGroupBufferTargetBytes(ROW_GROUP_BYTES)
            .encoding("account", ColumnEncoding.PLAIN)
            .codec(CompressionCodec.ZSTD)
            .build();

    private LabelsParquet() {}

    /** Writes labels as Parquet. If this fails, no footer is written, so no program takes the partial file for a whole one. */
    public static void write(Iterator<Labels> pages, OutputStream out) throws IOException {
        write(pages, idColumns().build(), out, (page, writer) -> write(page, writer, (_, _) -> List.of()));
    }

    /** Like {@link #write}, with the further columns {@code size}, {@code window} and {@code tag:NAME} for each tag. */
    public static void writeWindow(Iterator<TaggedLabels> pages, long window, List<String> tags, OutputStream out)
            throws IOException {
        FileSchema.Builder schema = idColumns();
        Stream.concat(Stream.of("size", "window"), tags.stream().map(tag -> "tag:" + tag))
                .forEach(name -> schema.addColumn(name, PhysicalType.INT64, RepetitionType.REQUIRED));
        write(
                pages,
                schema.build(),
                out,
                (page, writer) -> write(page.labels(), writer, (from, to) -> {
                    List<long[]> columns = new ArrayList<>();
                    columns.add(Arrays.copyOfRange(page.labels().sizes(), from, to));
                    columns.add(LongStream.range(from, to).map(_ -> window).toArray());
                    List<Map<String, Long>> counts =
                            tags.isEmpty() ? List.of() : List.copyOf(page.tags().subList(from, to));
                    tags.forEach(tag -> columns.add(counts.stream()
                            .mapToLong(ring -> ring.getOrDefault(tag, 0L))
                            .toArray()));
                    return columns;
                }));
    }

    private static FileSchema.Builder idColumns() {
        return FileSchema.builder("labels")
                .addColumn("account", PhysicalType.BYTE_ARRAY, RepetitionType.REQUIRED, LogicalType.string())
                .addColumn("label", PhysicalType.BYTE_ARRAY, RepetitionType.REQUIRED, LogicalType.string());
    }

    private static <P> void write(
            Iterator<P> pages, FileSchema schema, OutputStream out, IOBiConsumer<P, ParquetFileWriter> add)
            throws IOException {
        ParquetFileWriter writer = ParquetFileWriter.create(new StreamOutput(out), schema, CONFIG);
        try {
            while (pages.hasNext()) {
                add.accept(pages.next(), writer);
            }
        } catch (IOException | RuntimeException e) {
            writer.abort();
            throw e;
        }
        writer.close();
    }

    /** {@code numbers} gives the further columns of the rows from one index up to another. */
    private static void write(Labels page, ParquetFileWriter writer, BiFunction<Integer, Integer, List<long[]>> numbers)
            throws IOException {
        for (int from = 0; from < page.accounts().size(); from += BATCH_ROWS) {
            byte[][] accounts = texts(page.accounts(), from);
            byte[][] labels = texts(page.labels(), from);
            List<long[]> further = numbers.apply(from, from + accounts.length);
            writer.columnWriter().writeBatch(batch -> {
                batch.bytes(0, accounts).bytes(1, labels);
                for (int column = 0; column < further.size(); column++) {
                    batch.longs(2 + column, further.get(column));
                }
            });
        }
    }

    private static byte[][] texts(AccountIds ids, int from) {
        byte[][] texts = new byte[Math.min(BATCH_ROWS, ids.size() - from)][];
        Arrays.setAll(texts, row -> ids.get(from + row).toString().getBytes(UTF_8));
        return texts;
    }
}
