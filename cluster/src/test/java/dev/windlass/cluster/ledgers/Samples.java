package dev.windlass.cluster.ledgers;

import static org.assertj.core.api.Assertions.assertThat;

import dev.windlass.engine.platform.Ledgers;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.zip.CRC32C;

/** Entries whose bytes follow from their ledger and position, so that a test can check any that it reads. */
final class Samples {
    static final String OWNER = "samples";

    private Samples() {}

    static byte[] entry(long ledgerId, int index) {
        SplittableRandom random = new SplittableRandom(ledgerId + index);
        byte[] entry = new byte[random.nextInt(index % 10 == 9 ? 200_000 : 500)];
        random.nextBytes(entry);
        return entry;
    }

    /** Returns the bytes that an entry starts with on a bookie's disk. */
    static byte[] storedIds(long ledgerId, long entryId) {
        return ByteBuffer.allocate(2 * Long.BYTES)
                .putLong(ledgerId)
                .putLong(entryId)
                .array();
    }

    /** Returns an entry as a bookie gets it. */
    static ByteBuf stored(long ledgerId, long entryId, int dataBytes) {
        byte[] data = new byte[dataBytes];
        new SplittableRandom(ledgerId * 31 + entryId).nextBytes(data);
        ByteBuf entry = Unpooled.buffer().writeBytes(Unpooled.copyLong(ledgerId, entryId, entryId - 1, dataBytes));
        CRC32C checksum = new CRC32C();
        checksum.update(entry.nioBuffer());
        checksum.update(data);
        return entry.writeInt((int) checksum.getValue()).writeBytes(data);
    }

    /** Appends entries without waiting between them, and then waits for all. */
    static Ledgers.Writer append(Ledgers.Writer writer, int count) {
        int first = writer.size();
        IntStream.range(first, first + count)
                .mapToObj(index -> writer.append(entry(writer.id(), index)))
                .toList()
                .forEach(CompletableFuture::join);
        return writer;
    }

    /** Returns a ledger that has entries and is still open. */
    static Ledgers.Writer write(Ledgers ledgers, int count) {
        return append(ledgers.create(OWNER).join(), count);
    }

    static void assertHolds(Ledgers.Reader reader, int count) {
        assertThat(reader.size()).isEqualTo(count);
        List<byte[]> entries = reader.read(0, count).join();
        assertThat(entries).hasSize(count);
        for (int index = 0; index < count; index++) {
            assertThat(entries.get(index)).as("entry %d", index).isEqualTo(entry(reader.id(), index));
        }
    }
}
