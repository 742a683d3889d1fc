package dev.windlass.files.export;

import dev.hardwood.OutputFile;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.nio.channels.Channels;
import java.nio.channels.WritableByteChannel;

/** Lets Parquet's writer write to a plain stream, which works because it never seeks. It does not close the stream. */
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
