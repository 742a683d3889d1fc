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
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;

/**
 * Makes small entries of many ledgers durable with one sync, by holding a second copy of each until its ledger's own file has been
 * synced. It also knows which ledgers have changed since the last checkpoint.
 */
final class StoreJournal {
    static final String SUFFIX = ".journal";

    private final Path directory;
    private final Syncer syncer;
    private final KnownEnds ends;
    private final List<Path> leftOver;
    private List<ByteBuf> unwritten = new ArrayList<>();
    private CompletableFuture<Void> nextDurable = new CompletableFuture<>();
    private long number;
    private RecordFile file;
    private Set<StoredLedger> changed = new HashSet<>();

    StoreJournal(Path directory, Syncer syncer, KnownEnds ends) throws IOException {
        this.ends = ends;
        this.directory = directory;
        this.syncer = syncer;
        leftOver = DurableFiles.list(directory).stream()
                .filter(path -> path.toString().endsWith(SUFFIX))
                .toList();
        file = nextFile();
    }

    /** Puts back the entries in the files of earlier runs, and deletes those. One that is torn was never confirmed. */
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
     * Copies an entry that has just been added to its ledger, and completes once the copy is durable. All that come before {@code writer} gets
     * to it share one write, and one sync.
     */
    synchronized CompletableFuture<Void> append(StoredLedger ledger, ByteBuf entry, Executor writer) {
        noteChange(ledger);
        return append(entry, writer);
    }

    /** Does the same for receipts, which the {@link KnownEnds} have just taken. */
    synchronized CompletableFuture<Void> append(ByteBuf entry, Executor writer) {
        CompletableFuture<Void> durable = nextDurable;
        unwritten.add(entry.retainedSlice());
        if (unwritten.size() == 1) {
            writer.execute(this::writeAll);
        }
        return durable;
    }

    private synchronized void writeAll() {
        CompletableFuture<Void> durable = nextDurable;
        List<ByteBuf> entries = unwritten;
        nextDurable = new CompletableFuture<>();
        unwritten = new ArrayList<>();
        try {
            file.append(entries);
            var _ = file.sync()
                    .handle((_, failure) ->
                            failure == null ? durable.complete(null) : durable.completeExceptionally(failure));
        } catch (IOException | RuntimeException e) {
            durable.completeExceptionally(e);
        } finally {
            entries.forEach(ByteBuf::release);
        }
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
