package dev.windlass.files.parquet;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.hardwood.internal.reader.HardwoodContextImpl;
import dev.hardwood.metadata.CompressionCodec;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import org.apache.commons.compress.compressors.lz4.BlockLZ4CompressorOutputStream;
import org.junit.jupiter.api.Test;

class HadoopLz4Test {
    private static final String FIRST = "a link, ".repeat(30);
    private static final String SECOND = "and another, ".repeat(20);

    @Test
    void readsABlockOfSeveralChunks() throws IOException {
        ByteBuffer page = ByteBuffer.allocate(1_000).putInt(FIRST.length() + SECOND.length());
        for (String text : new String[] {FIRST, SECOND}) {
            byte[] chunk = compress(text);
            page.putInt(chunk.length).put(chunk);
        }

        assertThat(decompress(page.flip(), FIRST.length() + SECOND.length())).isEqualTo(FIRST + SECOND);
    }

    @Test
    void readsAPageWithNoFrame() throws IOException {
        assertThat(decompress(ByteBuffer.wrap(compress(FIRST)), FIRST.length())).isEqualTo(FIRST);
    }

    private static String decompress(ByteBuffer page, int length) {
        try (HardwoodContextImpl context = (HardwoodContextImpl) HadoopLz4.newContext()) {
            byte[] plain = context.decompressorFactory()
                    .getDecompressor(CompressionCodec.LZ4)
                    .decompress(page, length);
            return new String(plain, 0, length, UTF_8);
        }
    }

    private static byte[] compress(String text) throws IOException {
        ByteArrayOutputStream bytes = new ByteArrayOutputStream();
        try (OutputStream out = new BlockLZ4CompressorOutputStream(bytes)) {
            out.write(text.getBytes(UTF_8));
        }
        return bytes.toByteArray();
    }
}
