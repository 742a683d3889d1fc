package dev.windlass.engine.loop;

import dev.windlass.api.Rows;
import dev.windlass.engine.platform.Scratch;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.zip.CRC32C;

/**
 * Keeps batches of rows in scratch space instead of the heap. One thread at a time uses a shelf. Its methods throw
 * {@link UncheckedIOException} if the disk is full, fails or has changed the rows.
 */
public final class Shelf implements AutoCloseable {
    private final Scratch scratch;
    private Scratch.Region region;

    /** Where a batch is, and how to tell that it is unchanged. */
    public record Ticket(long position, int bytes, int checksum) {}

    public Shelf(Scratch scratch) {
        this.scratch = scratch;
        this.region = scratch.open();
    }

    /** Stores a copy of the rows, and returns a ticket for them. */
    public Ticket put(Rows rows) {
        ByteBuffer packed =
                ByteBuffer.allocate(Math.toIntExact(rows.maxPackedBytes())).order(ByteOrder.nativeOrder());
        rows.writePackedTo(packed);
        int bytes = packed.position();
        return new Ticket(region.append(packed.array(), bytes), bytes, checksum(packed.array(), bytes));
    }

    public Rows get(Ticket ticket) {
        byte[] packed = region.read(ticket.position(), ticket.bytes());
        if (checksum(packed, packed.length) != ticket.checksum()) {
            String problem = "The disk has damaged rows in scratch space";
            throw new UncheckedIOException(problem, new IOException(problem));
        }
        return Rows.readFrom(ByteBuffer.wrap(packed).order(ByteOrder.nativeOrder()));
    }

    /** Frees all batches. The shelf can be used again. */
    @Override
    public void close() {
        region.close();
        region = scratch.open();
    }

    private static int checksum(byte[] bytes, int length) {
        CRC32C crc = new CRC32C();
        crc.update(bytes, 0, length);
        return (int) crc.getValue();
    }
}
