package dev.windlass.cluster.ledgers;

import dev.windlass.cluster.disk.DurableFiles;
import dev.windlass.cluster.ledgers.Records.Head;
import io.netty.buffer.ByteBuf;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/**
 * Makes small entries of many ledgers durable with one sync, by holding a second copy of each until its ledger's own file has been
 * synced. It also knows which ledgers have changed since the last checkpoint.
 *
 * <p>Two shortcuts help when the disk is otherwise idle. If all waiting entries are of one ledger, there is no sync to share, so
 * that ledger's file is synced and they are not copied. And while syncs are quick, the thread that got the entries syncs them
 * itself, which saves two hand-overs between threads.
 */
final class StoreJournal {
    static final String SUFFIX = ".journal";

    /**
     * The {@code writer} for a caller that adds many entries in a row. It writes each at once, and never makes the caller wait for a
     * sync.
     */
    static final Executor AT_ONCE = Runnable::run;

    /**
     * Entries of a single ledger skip the journal only from this size on, since a second copy of less than a disk block costs almost
     * nothing.
     */
    static final int MIN_UNCOPIED_BYTES = 4 << 10;

    private final Path directory;
    private final Syncer syncer;
    private final KnownEnds ends;
    private final List<Path> leftOver;
    private Burst open = new Burst();
    private long number;
    private RecordFile file;
    private Set<StoredLedger> changed = new HashSet<>();

    /** The entries that have arrived together. */
    private static final class Burst {
        final List<ByteBuf> entries = new ArrayList<>();
        final CompletableFuture<Void> durable = new CompletableFuture<>();
        long bytes;

        /** The ledger to which all the entries belong, or null if they are of several. */
        @Nullable
        StoredLedger soleLedger;
    }

    StoreJournal(Path directory, Syncer syncer, KnownEnds ends) throws IOException {
        this.ends = ends;
        this.directory = directory;
        this.syncer = syncer;
        leftOver = DurableFiles.list(directory).stream()
                .filter(path -> path.toString().endsWith(SUFFIX))
                .toList();
        file = nextFile();
    }

    /**
     * Puts the entries in the journal files of earlier runs back into the store, and deletes those files. A torn entry was never
     * confirmed, and is skipped.
     */
    void replayInto(LedgerStore store) throws IOException, InterruptedException {
        for (Path path : leftOver) {
            try (FileWindow earlier = new FileWindow(path)) {
                for (long position = 0; Records.fitsAt(earlier, position); ) {
                    Head head = Records.headAt(earlier, position).orElse(null);
                    Optional<ByteBuf> entry = head == null ? Optional.empty() : head.intactEntry(earlier);
                    if (entry.isPresent()) {
                        store.load(entry.get());
                    }
                    position = head == null ? Records.nextTryAfter(earlier, position) : head.end();
                }
            }
            checkpoint();
            Files.delete(path);
        }
    }

    /**
     * Completes once an entry that has just been added to its ledger is durable. All entries that arrive before {@code writer} runs
     * the write share one sync.
     */
    CompletableFuture<Void> append(StoredLedger ledger, ByteBuf entry, Executor writer) {
        noteChange(ledger);
        return add(ledger, entry, writer);
    }

    /**
     * Completes once an entry of {@link Receipts} is durable. It belongs to no ledger's file, and the {@link KnownEnds}
     * must already have recorded it.
     */
    CompletableFuture<Void> append(ByteBuf entry, Executor writer) {
        return add(null, entry, writer);
    }

    private CompletableFuture<Void> add(@Nullable StoredLedger ledger, ByteBuf entry, Executor writer) {
        Burst burst;
        boolean isFirst;
        synchronized (this) {
            burst = open;
            isFirst = burst.entries.isEmpty();
            burst.soleLedger = isFirst || Objects.equals(burst.soleLedger, ledger) ? ledger : null;
            burst.entries.add(entry.retainedSlice());
            burst.bytes += entry.readableBytes();
        }
        if (isFirst) {
            writer.execute(() -> makeDurable(!writer.equals(AT_ONCE)));
        }
        return burst.durable;
    }

    private void makeDurable(boolean mayWait) {
        Burst burst;
        synchronized (this) {
            burst = open;
            open = new Burst();
        }
        try {
            boolean isIdle = syncer.pending() == 0;
            boolean syncsHere = mayWait && isIdle && syncer.isQuick();
            CompletableFuture<Void> synced = isIdle && burst.soleLedger != null && burst.bytes >= MIN_UNCOPIED_BYTES
                    ? (syncsHere ? burst.soleLedger.syncHere() : burst.soleLedger.sync())
                    : copy(burst.entries, syncsHere);
            var _ = synced.handle((_, failure) ->
                    failure == null ? burst.durable.complete(null) : burst.durable.completeExceptionally(failure));
        } catch (IOException | RuntimeException e) {
            burst.durable.completeExceptionally(e);
        } finally {
            burst.entries.forEach(ByteBuf::release);
        }
    }

    private CompletableFuture<Void> copy(List<ByteBuf> entries, boolean syncsHere) throws IOException {
        RecordFile written;
        synchronized (this) {
            written = file;
            written.append(entries);
            if (!syncsHere) {
                return written.sync();
            }
        }
        return written.syncHere();
    }

    synchronized void noteChange(StoredLedger ledger) {
        changed.add(ledger);
    }

    synchronized long bytes() {
        return file.end();
    }

    /**
     * Begins a new file, and deletes the last once the ledgers that it covers, and the known ends, are synced. The ledgers are synced one after another, so
     * that appends find a free thread. If this fails, the file stays for the next run.
     */
    void checkpoint() throws IOException, InterruptedException {
        RecordFile full;
        Set<StoredLedger> covered;
        synchronized (this) {
            if (changed.isEmpty() && ends.isSaved()) {
                return;
            }
            full = file;
            covered = changed;
            file = nextFile();
            changed = new HashSet<>();
        }
        full.close();
        for (StoredLedger ledger : covered) {
            long lastSynced = ledger.checkpoint();
            if (ledger.id() != Entries.PROBE_LEDGER_ID) {
                ends.note(ledger.id(), lastSynced);
            }
        }
        ends.save();
        full.delete();
    }

    synchronized void close() throws IOException {
        file.close();
    }

    private RecordFile nextFile() {
        Path path;
        do {
            path = directory.resolve(++number + SUFFIX);
        } while (leftOver.contains(path));
        return new RecordFile(path, syncer);
    }
}
