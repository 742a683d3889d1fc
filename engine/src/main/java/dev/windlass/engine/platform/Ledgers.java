package dev.windlass.engine.platform;

import dev.windlass.engine.Limit;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/**
 * Replicated append-only logs, each written by one node, once.
 *
 * <p>Every future completes within a few seconds, and fails if too few copies can be reached. The store replaces lost
 * and damaged copies by itself, and may seal a ledger under its writer to do so. If a ledger has only one copy, and
 * that has lost confirmed entries, sealing or reading fails with a {@link DataLoss}.
 */
public interface Ledgers {
    /** The largest entry that the engine appends. */
    int MAX_ENTRY_BYTES = Limit.LEDGER_ENTRY_BYTES.standard();

    /**
     * Creates an empty ledger. Fails if too few nodes can take copies now, because they are down or full. A call that
     * fails may create one all the same, even later.
     *
     * @param owner a name like a {@link Metadata} key, by which the ledger can be found if its id is never learned
     */
    CompletableFuture<Writer> create(String owner);

    /**
     * Lists the ledgers that were created for an owner and are not deleted. The list may miss the latest creations and
     * deletions.
     */
    CompletableFuture<List<Long>> ownedBy(String owner);

    /**
     * Seals a ledger, unless it is sealed already, and opens it for reading. Its writer gets no further confirmation.
     * Every confirmed entry is in it, and everyone who seals it sees the same entries.
     */
    CompletableFuture<Reader> seal(long ledgerId);

    /**
     * Opens a ledger's first entries for reading, and leaves its writer alone. That writer must have had them confirmed.
     * A ledger that this process has lately peeked at opens at once, and without the metadata store. Any thread may call this.
     */
    CompletableFuture<Reader> peek(long ledgerId, int entries);

    /** Removes a ledger, if it is there, and frees its space. */
    CompletableFuture<Void> delete(long ledgerId);

    /** Tells whether a node's store answers this node at all, be it with a refusal. It never fails. */
    default CompletableFuture<Boolean> reaches(int node) {
        return CompletableFuture.completedFuture(true);
    }

    /**
     * Tells whether several nodes' stores that count as healthy have just failed to answer this node. That shows
     * trouble early, since a call may try other stores for long before it fails.
     */
    default boolean meetsSilence() {
        return false;
    }

    /** Names the nodes that seem to be down, so that no time is lost on them. It replaces the last such hint. */
    void avoid(Set<Integer> nodes);

    /**
     * Names the nodes that are slow, and replaces the last such hint. Open ledgers go on with other nodes in their place, if
     * there are enough. What they hold already stays, and is read from them only if no other copy answers.
     */
    void avoidSlow(Set<Integer> nodes);

    /** Says whether this node's store is to spend much work on freeing a little more of the deleted ledgers' space. */
    void setThrifty(boolean thrifty);

    /**
     * Says whether the engine is restoring state or running windows, which is assumed at first. The check of the disk's
     * copies after a start gives way to that work.
     */
    void setCatchingUp(boolean catchingUp);

    /** Tells what is known now about the copies that this node looks after. */
    Copies copies();

    /** Returns how many ledgers have a copy on this node and another in its zone, while some zone has none. */
    default int crowdedLedgers() {
        return 0;
    }

    /**
     * The state of a node's copies of ledgers. The cluster can afford to lose another disk once every node is up and
     * reports {@link #COMPLETE}.
     */
    enum Copies {
        /** This node's disk has been checked since it started, and no copy that it knows of is missing. */
        COMPLETE,
        /** Copies are being checked or made again. */
        REPAIRING,
        /** This node's disk has no room. */
        DISK_FULL
    }

    /** The confirmed entries of one ledger, numbered from 0. */
    interface Reader {
        long id();

        /** Returns how many entries can be read. */
        int size();

        /** Reads the entries from {@code from} up to, but not including, {@code to}. Damaged bytes never come back. */
        CompletableFuture<List<byte[]>> read(int from, int to);

        /** Reads the first entry of a range that is not empty, and perhaps further ones, while all fit in {@code maxBytes}. */
        default CompletableFuture<List<byte[]>> readSome(int from, int to, int maxBytes) {
            return read(from, to).thenApply(entries -> {
                int count = 1;
                for (long bytes = entries.getFirst().length; count < entries.size(); count++) {
                    bytes += entries.get(count).length;
                    if (bytes > maxBytes) {
                        break;
                    }
                }
                return entries.subList(0, count);
            });
        }

        /** Frees this handle. Closing a writer seals the ledger, and its unconfirmed appends may go either way. */
        void close();
    }

    /** The one handle that can append to a ledger. */
    interface Writer extends Reader {
        /**
         * Appends an entry, and confirms it once it and all earlier entries are synced on three nodes, or on every node
         * of a smaller cluster. If the future fails, all later ones do too, and only sealing shows which entries exist.
         * The first that finds the ledger sealed fails with a {@link LedgerSealed}.
         */
        CompletableFuture<Void> append(byte[] entry);

        /** Appends an entry that is made of some parts, which a store need not join on the heap. */
        default CompletableFuture<Void> append(List<ByteBuffer> parts) {
            ByteBuffer entry = ByteBuffer.allocate(
                    parts.stream().mapToInt(ByteBuffer::remaining).sum());
            parts.forEach(entry::put);
            return append(entry.array());
        }
    }
}
