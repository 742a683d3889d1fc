package dev.windlass.files.parquet;

import dev.hardwood.internal.metadata.PageHeader;
import dev.hardwood.internal.thrift.PageHeaderReader;
import dev.hardwood.internal.thrift.ThriftCompactReader;
import dev.hardwood.internal.thrift.ThriftTruncatedException;
import dev.hardwood.metadata.ColumnChunk;
import dev.hardwood.metadata.RowGroup;
import dev.hardwood.reader.ParquetFileReader;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import org.apache.commons.io.IOUtils;

/** Checks that a column's pages end within their chunks. The Parquet library would wait for ever for the bytes of one that does not. */
final class PageSizes {
    private static final int USUAL_HEADER_BYTES = 512;
    private static final int MOST_HEADER_BYTES = 16 << 20;

    private record Page(PageHeader header, long bytes) {
        long values() {
            if (header.dataPageHeaderV2() != null) {
                return header.dataPageHeaderV2().numValues();
            }
            return header.dataPageHeader() != null ? header.dataPageHeader().numValues() : 0;
        }
    }

    private PageSizes() {}

    /** Reads the headers of a column's pages, and throws if one is damaged. {@code column} counts all leaves of the schema. */
    static void check(Path path, ParquetFileReader file, int column) throws IOException {
        try (FileChannel channel = FileChannel.open(path)) {
            for (RowGroup group : file.getFileMetaData().rowGroups()) {
                check(channel, group.columns().get(column));
            }
        }
    }

    private static void check(FileChannel channel, ColumnChunk chunk) throws IOException {
        long at = chunk.chunkStartOffset();
        long end = Math.min(channel.size(), at + chunk.metaData().totalCompressedSize());
        for (long left = chunk.metaData().numValues(); left > 0 && at < end; ) {
            Page page = readPage(channel, at, end);
            at += page.bytes;
            left -= page.values();
            if (at > end) {
                throw new IOException("a page is longer than its column");
            }
        }
    }

    private static Page readPage(FileChannel channel, long at, long end) throws IOException {
        long most = Math.min(end - at, MOST_HEADER_BYTES);
        for (int size = USUAL_HEADER_BYTES; ; size *= 8) {
            ByteBuffer bytes = ByteBuffer.allocate((int) Math.min(size, most));
            IOUtils.readFully(channel.position(at), bytes);
            try {
                ThriftCompactReader reader = new ThriftCompactReader(bytes.flip());
                PageHeader header = PageHeaderReader.read(reader);
                return new Page(header, reader.getBytesRead() + Integer.toUnsignedLong(header.compressedPageSize()));
            } catch (ThriftTruncatedException e) {
                if (size >= most) {
                    throw e;
                }
            }
        }
    }
}
