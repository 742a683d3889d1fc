package dev.windlass.cluster.ledgers;

import com.google.common.collect.Sets;
import com.google.common.primitives.Longs;
import dev.windlass.cluster.NodeConfig;
import dev.windlass.cluster.OutOfStepException;
import dev.windlass.cluster.disk.DurableFiles;
import dev.windlass.cluster.disk.Mark;
import dev.windlass.engine.platform.Lineup;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.LongBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;

/**
 * A number that a store and the catalog both keep, and raise together whenever the store has changed. So each is the other's
 * witness, and neither can go back in time unseen.
 *
 * <p>A store that is behind the catalog is empty or old. It denies no entry of the ledgers that it should have had, and its number
 * stands still until it has been refilled, so that the right disk is still current if it is put back before that. A store that is
 * ahead does not start, since it would delete the ledgers that an old catalog does not list.
 *
 * <p>A running store whose catalog has a number that it never wrote has gone back with its memory, as in a snapshot of a virtual
 * machine. It denies nothing more, and is opened again.
 *
 * <pre>
 * generation.MARK   twice the number, and one more while the catalog's may have been raised already
 * forgotten-NUMBER  the ids of the ledgers that the store should have had when it was found to be behind that number
 * node-ID           whose store it is. Releases before 0.4.0 wrote none of these files
 * </pre>
 */
final class StoreGeneration {
    private static final String FORGOTTEN = "forgotten-";
    private static final String OWNER = "node-";

    private final int node;
    private final Path store;
    private final Catalog catalog;
    private final Mark mark;

    /** The highest number that this store may have given the catalog. */
    private final AtomicLong written = new AtomicLong();

    private volatile long number;
    private volatile boolean wentBack;
    private volatile boolean behind;
    private volatile Set<Long> forgotten = Set.of();

    /** Compares a store that has not been opened yet with what the catalog says of its node. */
    StoreGeneration(NodeConfig config, StoreDirectory directory, Catalog catalog, Catalog.Holdings expected)
            throws IOException, InterruptedException {
        this.node = config.id();
        this.store = directory.store();
        this.catalog = catalog;
        number = expected.generation();
        DurableFiles.createDirectories(store);
        mark = new Mark(store, "generation");
        mark.load();
        boolean hasHadMark = requireOwnStore();
        requireNotAheadOf(number);
        if (!mark.exists() && !hasHadMark && directory.hasEntries()) {
            // This store is from an earlier release, in which no store named its node and every generation was 0.
            requireOwnLedgers(expected.ledgers(), config.known().lineup());
            setMark(0);
        }
        // Without a generation file, any store with entries counts as current. An operator deletes that file to have a
        // store taken as it is.
        behind = mark.exists()
                ? (mark.get() + 1) / 2 < number || Files.exists(listOfForgotten())
                : !expected.ledgers().isEmpty() && !directory.hasEntries();
        if (mark.exists()) {
            noteOwner();
        }
        if (behind && config.known().list().size() == 1) {
            throw new OutOfStepException(whyAloneAndBehind());
        }
        if (behind) {
            forgotten = readOrNoteForgotten(expected.ledgers());
        } else {
            deleteListsOfForgotten();
        }
        if (!mark.exists()) {
            setMark(behind ? 0 : 2 * number);
            noteOwner();
        }
        written.set(Math.max(number, (mark.get() + 1) / 2));
    }

    boolean isBehind() {
        return behind || wentBack;
    }

    boolean hasForgotten(long ledgerId) {
        return wentBack || forgotten.contains(ledgerId);
    }

    /**
     * Compares with a generation that the catalog has had for this store. A higher one than it ever wrote shows that
     * this process was put back from a snapshot.
     */
    void compareWith(long inCatalog) {
        if (inCatalog > written.get()) {
            wentBack = true;
        }
    }

    void requireOwnPast() throws IOException {
        if (wentBack) {
            throw new IOException(
                    "This process has gone back in time, as after a restore from a snapshot of its memory");
        }
    }

    /**
     * Tells whether this store may take a ledger that it shares with some nodes. Not if all of them are being refilled:
     * a ledger only on temporary disks would be lost once the real ones are put back.
     */
    CompletableFuture<Boolean> mayShareWith(List<Integer> nodes) {
        long current = number;
        return behind
                ? catalog.areAllRefilling(node, current, nodes).thenApply(all -> !all)
                : CompletableFuture.completedFuture(true);
    }

    /** Fails if the voters have gone back to older metadata while this node ran. */
    synchronized void requireCurrentCatalog() throws IOException, InterruptedException {
        requireNotAheadOf(Futures.await(catalog.generationOf(node)));
    }

    /** Raises the generation, so that every earlier copy of the store, or of the catalog, can be recognised as old. */
    synchronized void advance() throws IOException, InterruptedException {
        if (!behind) {
            raise();
        }
    }

    /** Makes a store that was behind current again. Call it once the store holds all that it should. */
    synchronized void noteRefilled() throws IOException, InterruptedException {
        if (behind) {
            raise();
            forgotten = Set.of();
            deleteListsOfForgotten();
        }
    }

    private void raise() throws IOException, InterruptedException {
        requireOwnPast();
        long next = number + 1;
        setMark(2 * number + 1);
        long agreed =
                Futures.await(catalog.raiseGeneration(node, number, () -> written.accumulateAndGet(next, Math::max)));
        requireNotAheadOf(agreed);
        compareWith(agreed);
        setMark(2 * (wentBack ? number : agreed));
        requireOwnPast();
        behind = false;
        number = agreed;
    }

    private void setMark(long value) throws IOException {
        mark.set(value);
        DurableFiles.sync(store);
    }

    /**
     * Throws if the store is another node's, which would wrongly claim to lack this node's entries. Returns whether it
     * names its node at all.
     */
    private boolean requireOwnStore() throws IOException {
        List<String> owners = DurableFiles.list(store).stream()
                .map(file -> file.getFileName().toString())
                .filter(name -> name.matches(OWNER + "\\d+"))
                .toList();
        for (String owner : owners) {
            if (!owner.equals(OWNER + node)) {
                throw storeOf(owner.substring(OWNER.length()));
            }
        }
        return !owners.isEmpty();
    }

    /**
     * Throws if the store's ledgers show that it is another node's. A node's own store may lack some, and may have
     * extra ones from a failed move. So it is refused only if both are true, and more of its ledgers are another node's
     * than this one's.
     */
    private void requireOwnLedgers(Set<Long> expected, Lineup lineup) throws IOException, InterruptedException {
        Set<Long> stored = LedgerStore.ledgersIn(store);
        if (stored.containsAll(expected) || expected.containsAll(stored)) {
            return;
        }
        int owner = node;
        int most = Sets.intersection(stored, expected).size();
        for (int other : lineup.nodes().filter(id -> id != node).toArray()) {
            Set<Long> held =
                    Futures.awaitZooKeeper(() -> catalog.currentIndex(other)).ledgers();
            int shared = Sets.intersection(stored, held).size();
            if (shared > most) {
                owner = other;
                most = shared;
            }
        }
        if (owner != node) {
            throw storeOf(String.valueOf(owner));
        }
    }

    private OutOfStepException storeOf(String owner) {
        return new OutOfStepException(
                "The ledgers in %s are those of node %s. Nothing has been deleted. Give this node its own ledgers/, or an empty one"
                        .formatted(store, owner));
    }

    private void noteOwner() throws IOException {
        Path name = store.resolve(OWNER + node);
        if (Files.notExists(name)) {
            Files.createFile(name);
            DurableFiles.sync(store);
        }
    }

    private void requireNotAheadOf(long inCatalog) throws OutOfStepException {
        if (mark.get() / 2 > inCatalog) {
            throw new OutOfStepException(
                    ("The metadata is older than the ledgers in %s, or these are from a copy of the cluster that"
                                    + " has run on. Nothing has been deleted. Put back the voters' latest metadata/, or this"
                                    + " node's own ledgers/. To go on and lose what the metadata does not know, delete %s")
                            .formatted(store, mark.file().orElseThrow()));
        }
    }

    private String whyAloneAndBehind() {
        return mark.file()
                .map(file -> ("The ledgers in %s are older than the metadata. Put back the latest ledgers/. %s."
                                + " To try these ledgers all the same, delete %s")
                        .formatted(store, SoleCopies.REMEDY, file))
                .orElseGet(() ->
                        "The store in %s has lost confirmed entries: all its ledgers are missing. Is its volume mounted? %s"
                                .formatted(store, SoleCopies.REMEDY));
    }

    /**
     * Returns the ledgers that the store lacked when it was found to be behind. The list is saved, so that ledgers
     * which come during the refill are never added to it, however often the node starts.
     */
    private Set<Long> readOrNoteForgotten(Set<Long> held) throws IOException {
        if (Files.notExists(listOfForgotten())) {
            ByteBuffer ids = ByteBuffer.allocate(held.size() * Long.BYTES);
            ids.asLongBuffer().put(Longs.toArray(held));
            DurableFiles.replace(listOfForgotten(), ids.array());
        }
        Set<Long> listed = new HashSet<>();
        for (LongBuffer ids =
                        ByteBuffer.wrap(Files.readAllBytes(listOfForgotten())).asLongBuffer();
                ids.hasRemaining(); ) {
            listed.add(ids.get());
        }
        return listed;
    }

    private void deleteListsOfForgotten() throws IOException {
        for (Path file : DurableFiles.list(store)) {
            if (file.getFileName().toString().startsWith(FORGOTTEN)) {
                DurableFiles.deleteTree(file);
            }
        }
    }

    private Path listOfForgotten() {
        return store.resolve(FORGOTTEN + number);
    }
}
