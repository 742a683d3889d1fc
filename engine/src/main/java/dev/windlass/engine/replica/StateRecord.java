package dev.windlass.engine.replica;

import dev.windlass.engine.log.Attachment;
import dev.windlass.engine.log.Sieve;
import dev.windlass.engine.protocol.InputMark;
import dev.windlass.engine.state.Version;
import dev.windlass.engine.state.WindowChanges;
import dev.windlass.engine.wire.Deflated;
import dev.windlass.engine.wire.StoredFormat;
import java.util.List;
import java.util.Optional;
import java.util.zip.Deflater;
import org.jspecify.annotations.Nullable;

/**
 * One record of a state journal: what one batch did to a partition.
 *
 * <p>Changes are logged before they are committed, so a journal may hold some that never were. Each record therefore
 * names the version that it builds on, and overrides whatever came after that.
 *
 * @param pass how many passes its first window had had before; a record of a later pass than 0 has no other
 *     window
 * @param taken where the pass over its last window stopped, if the job has passes and this one took any input
 *     here
 * @param bytesBefore about how many bytes the journal has ever had before it, which tells how far behind an image
 *     is. Earlier releases wrote 0.
 */
public record StateRecord(
        Version after,
        int pass,
        List<WindowChanges> windows,
        @Nullable InputMark taken,
        long bytesBefore) {
    private static final StoredFormat<StateRecord> PLAIN =
            new StoredFormat<>("state", StateRecord.class, "StateRecord");

    /** The format of each page of a checkpoint, which stands in for the records about the windows up to its own. */
    public static final StoredFormat<WindowChanges> CHECKPOINT_PAGE =
            new StoredFormat<>("state checkpoint", WindowChanges.class, "WindowChanges");

    /**
     * A record with at least this many windows is compressed, since it then consists mostly of the same tables' names and lengths,
     * over and over.
     */
    private static final int LEAST_WINDOWS_TO_DEFLATE = 8;

    private static final int MOST_BYTES_OF_SMALL_WINDOW = 2 << 10;

    static StateRecord decode(byte[] stored) {
        return PLAIN.decode(Deflated.plainOf(stored));
    }

    public byte[] encode() {
        byte[] plain = PLAIN.encode(this);
        return windows.size() >= LEAST_WINDOWS_TO_DEFLATE && plain.length / windows.size() <= MOST_BYTES_OF_SMALL_WINDOW
                ? Deflated.of(plain, Deflater.BEST_SPEED)
                : plain;
    }

    long firstWindow() {
        return windows.isEmpty() ? lastWindow() : windows.getFirst().window();
    }

    /**
     * Returns the version of the state after this record. An empty record only drops what came after the version that
     * it builds on.
     */
    Version version() {
        return windows.isEmpty() && taken == null ? after : Version.afterPass(lastWindow(), pass);
    }

    long lastWindow() {
        if (taken != null) {
            return taken.window();
        }
        return windows.isEmpty() ? after.window() : windows.getLast().window();
    }

    /** Returns the size of the sorted runs of entries that the record adds to sets. */
    public long runBytes() {
        return windows.stream().mapToLong(WindowChanges::runBytes).sum();
    }

    /**
     * Tells whether some of the sets' sorted runs have been stripped from this record, because the journal's {@link Attachment.Sets}
     * holds them instead.
     */
    boolean lacksRuns() {
        return windows.stream()
                .flatMap(changes -> changes.sets().stream())
                .anyMatch(WindowChanges.SetsChanges::lacksRun);
    }

    /**
     * Returns a sieve that removes the sets' runs up to a window from journal records. It never drops a whole record, so its filler
     * is empty.
     */
    public static Sieve sieveOfRuns(long window, double mostKeptShare) {
        return new Sieve(stored -> Optional.of(withoutRuns(window, stored)), new byte[0], mostKeptShare);
    }

    private static byte[] withoutRuns(long window, byte[] stored) {
        StateRecord record = decode(stored);
        if (record.runBytes() == 0) {
            return stored;
        }
        List<WindowChanges> windows = record.windows.stream()
                .map(changes -> changes.window() <= window ? changes.withoutRuns() : changes)
                .toList();
        return new StateRecord(record.after, record.pass, windows, record.taken, record.bytesBefore).encode();
    }

    Version versionAfter(WindowChanges changes) {
        return Version.afterPass(changes.window(), pass);
    }
}
