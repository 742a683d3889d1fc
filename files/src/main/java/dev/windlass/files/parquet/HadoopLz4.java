package dev.windlass.files.parquet;

import dev.hardwood.HardwoodContext;
import dev.hardwood.internal.compression.Decompressor;
import dev.hardwood.internal.compression.DecompressorFactory;
import dev.hardwood.internal.reader.HardwoodContextImpl;
import dev.hardwood.metadata.CompressionCodec;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.lang.reflect.Field;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import org.apache.commons.compress.compressors.lz4.BlockLZ4CompressorInputStream;
import org.jspecify.annotations.Nullable;

/**
 * LZ4 as Hadoop frames it: blocks that each start with their full length, and hold chunks that each start with their
 * compressed length. The Parquet library reads only blocks of one chunk, and Spark cuts a page of over 256 KiB into
 * several.
 *
 * @param library for the unframed pages that other programs write under the same codec's name
 */
record HadoopLz4(Decompressor library) implements Decompressor {
    /** Returns a context that uses this codec. The library has no setting for codecs, so its field is replaced. */
    static HardwoodContext newContext() {
        HardwoodContextImpl context = HardwoodContextImpl.create();
        DecompressorFactory usual = context.decompressorFactory();
        try {
            Field factory = HardwoodContextImpl.class.getDeclaredField("decompressorFactory");
            factory.setAccessible(true);
            factory.set(context, new DecompressorFactory(null) {
                @Override
                public Decompressor getDecompressor(CompressionCodec codec) {
                    Decompressor found = usual.getDecompressor(codec);
                    return codec == CompressionCodec.LZ4 ? new HadoopLz4(found) : found;
                }
            });
        } catch (ReflectiveOperationException e) {
            throw new LinkageError("the Parquet library has changed", e);
        }
        return context;
    }

    @Override
    public byte[] decompress(ByteBuffer compressed, int length) {
        byte[] page = unframe(compressed.duplicate().order(ByteOrder.BIG_ENDIAN), length);
        return page != null ? page : library.decompress(compressed, length);
    }

    /** Returns null if the bytes are not framed so. */
    private static byte @Nullable [] unframe(ByteBuffer in, int length) {
        byte[] page = new byte[length];
        int filled = 0;
        while (in.remaining() >= Integer.BYTES) {
            int blockLength = in.getInt();
            if (blockLength < 0 || blockLength > length - filled) {
                return null;
            }
            for (int end = filled + blockLength; filled < end; ) {
                int chunkLength = in.remaining() >= Integer.BYTES ? in.getInt() : 0;
                if (chunkLength <= 0 || chunkLength > in.remaining()) {
                    return null;
                }
                byte[] chunk = new byte[chunkLength];
                in.get(chunk);
                try (InputStream plain = new BlockLZ4CompressorInputStream(new ByteArrayInputStream(chunk))) {
                    filled += plain.readNBytes(page, filled, end - filled);
                } catch (IOException e) {
                    return null;
                }
            }
        }
        return filled == length && !in.hasRemaining() ? page : null;
    }

    @Override
    public String getName() {
        return library.getName();
    }
}
