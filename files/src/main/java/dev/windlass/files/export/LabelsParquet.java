package dev.windlass.files.export;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.hardwood.OutputFile;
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
import java.io.IOException;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.nio.channels.Channels;
import java.nio.channels.WritableByteChannel;
import java.util.Arrays;
import java.util.Iterator;

/** Writes pages of labels as Parquet, with the columns {@code account} and {@code label}. Ids are text, as in every reply. */
public final class LabelsParquet {
    public static final String MEDIA_TYPE = "application/vnd.apache.parquet";

    private static final int ROW_GROUP_BYTES = 4 << 20;

    /** What a writer holds: a row group in arrays that double, and its pages before and after they are compressed. */
    public static final int HELD_BYTES = 4 * ROW_GROUP_BYTES;

    /** Few enough that their ids as objects take under 1 MiB. */
    private static final int BATCH_ROWS = 2_048;

    private static final FileSchema SCHEMA = FileSchema.builder("labels")
            .addColumn("account", PhysicalType.BYTE_ARRAY, RepetitionType.REQUIRED, LogicalType.string())
            .addColumn("label", PhysicalType.BYTE_ARRAY, RepetitionType.REQUIRED, LogicalType.string())
            .build();

    /** No account comes twice, so a dictionary of them would only cost time. */
    private static final WriterConfig CONFIG = WriterConfig.builder()
            .rowGroupBufferTargetBytes(ROW_GROUP_BYTES)
            .encoding("account", ColumnEncoding.PLAIN)
            .codec(CompressionCodec.ZSTD)
            .build();

    private LabelsParquet() {}

    /** If this fails, it has written no footer, without which no program reads the file. */
    public static void write(Iterator<Labels> pages, OutputStream out) throws IOException {
        ParquetFileWriter writer = ParquetFileWriter.create(new Output(out), SCHEMA, CONFIG);
        try {
            while (pages.hasNext()) {
                write(pages.next(), writer);
            }
        } catch (IOException | RuntimeException e) {
            writer.abort();
            throw e;
        }
        writer.close();
    }

    private static void write(Labels page, ParquetFileWriter writer) throws IOException {
        for (int from = 0; from < page.accounts().size(); from += BATCH_ROWS) {
            byte[][] accounts = texts(page.accounts(), from);
            byte[][] labels = texts(page.labels(), from);
            writer.columnWriter().writeBatch(batch -> batch.bytes(0, accounts).bytes(1, labels));
        }
    }

    private static byte[][] texts(AccountIds ids, int from) {
        byte[][] texts = new byte[Math.min(BATCH_ROWS, ids.size() - from)][];
        Arrays.setAll(texts, row -> ids.get(from + row).toString().getBytes(UTF_8));
        return texts;
    }

    /** A file is written from its start to its end, so a stream will do. It is left open. */
    private static final class Output implements OutputFile {
        private final WritableByteChannel channel;
        private long position;

        Output(OutputStream out) {
            channel = Channels.newChannel(out);
        }

        @Override
        public void write(ByteBuffer bytes) throws IOException {
            position += channel.write(bytes);
        }

        @Override
        public long position() {
            return position;
        }

        @Override
        public void create() {}

        @Override
        public void close() {}

        @Override
        public void discard() {}
    }
}
