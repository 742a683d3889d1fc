package dev.windlass.files.export;

import dev.hardwood.OutputFile;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.nio.channels.Channels;
import java.nio.channels.WritableByteChannel;

/** A Parquet file is written from its start to its end, so a stream will do. It is left open. */
final class StreamOutput implements OutputFile {
    private final WritableByteChannel channel;
    private long position;

    StreamOutput(OutputStream out) {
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
