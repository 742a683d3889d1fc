package dev.windlass.cluster.ledgers;

import com.google.common.cache.CacheBuilder;
import com.google.common.hash.Hashing;
import com.google.common.primitives.Bytes;
import com.google.common.primitives.Ints;
import dev.windlass.cluster.disk.DurableFiles;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * How far some ledgers are known to reach, kept apart from their files. A store knows that from its own copies, and from the
 * {@link Receipts} that writers leave with it. A copy that ends earlier has lost entries.
 *
 * <p>Each checkpoint saves them in a new file {@code N.ends}, and deletes the one before. That holds pairs of longs, a ledger's id and an
 * entry's, and then a CRC-32C of those. The store's journal has the receipts that have come since.
 */
final class KnownEnds {
    private static final Logger LOG = LoggerFactory.getLogger(KnownEnds.class);
    private static final String SUFFIX = ".ends";
    private static final int PAIR_BYTES = 2 * Long.BYTES;

    /**
     * The most {@linkplain #fence fenced} ledgers that are remembered. A ledger is closed for good right after it is fenced, so only
     * the latest fences matter.
     */
    private static final int MAX_FENCES = 1 << 14;

    private final Path directory;
    private final Syncer syncer;
    private final Map<Long, Long> lastEntries = new HashMap<>();
    private final Set<Long> fenced = Collections.newSetFromMap(CacheBuilder.newBuilder()
            .maximumSize(MAX_FENCES)
            .<Long, Boolean>build()
            .asMap());
    private final List<Path> files = new ArrayList<>();
    private long number;
    private boolean isSaved = true;

    KnownEnds(Path directory, Syncer syncer) {
        this.directory = directory;
        this.syncer = syncer;
    }

    /** Encodes a map from ledger ids to their last entries' ids as pairs of longs, the form in which it is sent and stored. */
    static byte[] encode(Map<Long, Long> lastEntries) {
        ByteBuffer pairs = ByteBuffer.allocate(lastEntries.size() * PAIR_BYTES);
        lastEntries.forEach((ledgerId, entryId) -> pairs.putLong(ledgerId).putLong(entryId));
        return pairs.array();
    }

    /**
     * Reads the ends that earlier runs of this process have saved. They are only an extra safeguard, so a torn or damaged file is
     * skipped.
     */
    void load() throws IOException {
        DurableFiles.list(directory).stream()
                .filter(file -> file.toString().endsWith(SUFFIX))
                .forEach(files::add);
        for (Path file : files) {
            try {
                byte[] bytes = Files.readAllBytes(file);
                int length = bytes.length - Integer.BYTES;
                if (length < 0 || ByteBuffer.wrap(bytes).getInt(length) != checksum(bytes, length)) {
                    throw new IOException("it fails its checksum");
                }
                var _ = take(ByteBuffer.wrap(bytes, 0, length));
            } catch (IOException e) {
                LOG.info("{} is passed over: {}", file, e.getMessage());
            }
        }
    }

    /**
     * Records {@linkplain #encode encoded} {@link Receipts}, and returns false if any is for a ledger that has already
     * been {@linkplain #fence fenced}.
     */
    synchronized boolean take(ByteBuffer pairs) {
        boolean isInTime = true;
        while (pairs.remaining() >= PAIR_BYTES) {
            long ledgerId = pairs.getLong();
            note(ledgerId, pairs.getLong());
            isInTime &= !fenced.contains(ledgerId);
        }
        return isInTime;
    }

    synchronized void note(long ledgerId, long entryId) {
        if (entryId > lastEntryOf(ledgerId)) {
            lastEntries.put(ledgerId, entryId);
            isSaved = false;
        }
    }

    /** Returns the last entry that a ledger is known to have, or -1. */
    synchronized long lastEntryOf(long ledgerId) {
        return lastEntries.getOrDefault(ledgerId, -1L);
    }

    /**
     * Returns {@link #lastEntryOf} to a node that is sealing the ledger, and refuses all later receipts for it. So the ledger's
     * writer can confirm no entry beyond the result.
     */
    synchronized long fence(long ledgerId) {
        fenced.add(ledgerId);
        return lastEntryOf(ledgerId);
    }

    /** Drops the known end of a ledger. Call it once the ledger is closed or deleted. */
    synchronized void forget(long ledgerId) {
        isSaved &= lastEntries.remove(ledgerId) == null;
    }

    synchronized List<Long> ledgerIds() {
        return List.copyOf(lastEntries.keySet());
    }

    synchronized boolean isSaved() {
        return isSaved;
    }

    /** Makes all that is known so far durable. One thread calls it at a time. */
    void save() throws IOException {
        byte[] pairs;
        synchronized (this) {
            if (isSaved) {
                return;
            }
            pairs = encode(lastEntries);
            isSaved = true;
        }
        byte[] contents = Bytes.concat(pairs, Ints.toByteArray(checksum(pairs, pairs.length)));
        Path next = nextFile();
        syncer.guard(() -> {
            syncer.sync(Files.write(next, contents));
            syncer.sync(directory);
        });
        files.add(next);
        while (files.size() > 1) {
            Files.deleteIfExists(files.removeFirst());
        }
    }

    private Path nextFile() {
        Path file;
        do {
            file = directory.resolve(++number + SUFFIX);
        } while (files.contains(file));
        return file;
    }

    private static int checksum(byte[] bytes, int length) {
        return Hashing.crc32c().hashBytes(bytes, 0, length).asInt();
    }
}
