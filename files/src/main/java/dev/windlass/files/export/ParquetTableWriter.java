package dev.windlass.files.export;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.hardwood.metadata.CompressionCodec;
import dev.hardwood.metadata.LogicalType;
import dev.hardwood.metadata.PhysicalType;
import dev.hardwood.metadata.RepetitionType;
import dev.hardwood.schema.FileSchema;
import dev.hardwood.writer.ColumnBatch;
import dev.hardwood.writer.ParquetFileWriter;
import dev.hardwood.writer.WriterConfig;
import java.io.IOException;
import java.io.OutputStream;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Writes a table as Parquet. Ids stay text, so that no reader turns 007 into 7, and times are integers as in every reply. */
final class ParquetTableWriter implements TableWriter {
    private static final int BATCH_ROWS = 2_048;
    private static final WriterConfig CONFIG = WriterConfig.builder()
            .rowGroupBufferTargetBytes(LabelsParquet.ROW_GROUP_BYTES)
            .codec(CompressionCodec.ZSTD)
            .build();

    private final List<Column> columns;
    private final ParquetFileWriter writer;
    private final List<List<@Nullable Object>> rows = new ArrayList<>();

    ParquetTableWriter(List<Column> columns, OutputStream out) throws IOException {
        this.columns = columns;
        FileSchema.Builder schema = FileSchema.builder("table");
        for (Column column : columns) {
            schema = switch (column.type()) {
                case TEXT ->
                    schema.addColumn(
                            column.name(), PhysicalType.BYTE_ARRAY, RepetitionType.OPTIONAL, LogicalType.string());
                case NUMBER, TIME -> schema.addColumn(column.name(), PhysicalType.INT64, RepetitionType.OPTIONAL);
                case TRUTH -> schema.addColumn(column.name(), PhysicalType.BOOLEAN, RepetitionType.OPTIONAL);
            };
        }
        writer = ParquetFileWriter.create(new StreamOutput(out), schema.build(), CONFIG);
    }

    @Override
    public void row(List<@Nullable Object> values) throws IOException {
        rows.add(values);
        if (rows.size() == BATCH_ROWS) {
            writeBatch();
        }
    }

    @Override
    public void finish() throws IOException {
        if (!rows.isEmpty()) {
            writeBatch();
        }
        writer.close();
    }

    private void writeBatch() throws IOException {
        writer.columnWriter().writeBatch(batch -> {
            for (int column = 0; column < columns.size(); column++) {
                add(column, batch);
            }
        });
        rows.clear();
    }

    private void add(int column, ColumnBatch batch) {
        boolean[] nulls = new boolean[rows.size()];
        for (int row = 0; row < nulls.length; row++) {
            nulls[row] = rows.get(row).get(column) == null;
        }
        switch (columns.get(column).type()) {
            case TEXT -> {
                byte[][] texts = new byte[rows.size()][];
                Arrays.setAll(
                        texts,
                        row -> rows.get(row).get(column) instanceof String text ? text.getBytes(UTF_8) : new byte[0]);
                batch.bytes(column, texts, nulls);
            }
            case NUMBER, TIME -> {
                long[] numbers = new long[rows.size()];
                Arrays.setAll(numbers, row -> rows.get(row).get(column) instanceof Long number ? number : 0);
                batch.longs(column, numbers, nulls);
            }
            case TRUTH -> {
                boolean[] truths = new boolean[rows.size()];
                for (int row = 0; row < truths.length; row++) {
                    truths[row] = Boolean.TRUE.equals(rows.get(row).get(column));
                }
                batch.booleans(column, truths, nulls);
            }
        }
    }
}
