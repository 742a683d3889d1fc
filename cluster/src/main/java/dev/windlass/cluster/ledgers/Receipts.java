package dev.windlass.cluster.ledgers;

import dev.windlass.cluster.ledgers.Entries.Entry;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;

/**
 * Sends the receipts for this node's ledgers to their notaries.
 *
 * <p>A copy whose disk has lost its last writes looks like one that never got them. So before a writer acknowledges an entry that
 * all copies have synced, it has a fourth node, the ledger's {@link Notary}, sync a <em>receipt</em>: the ids of the ledger and the
 * entry. Sealing never ends a ledger before its last receipt.
 *
 * <p>One write to each notary is under way at a time. The receipts of all ledgers that come meanwhile share the next.
 */
final class Receipts {
    private final Sealer.Store store;
    private final Executor afterBurst;
    private final Map<Integer, Round> gathering = new HashMap<>();
    private final Map<Integer, CompletableFuture<Void>> latest = new HashMap<>();

    private record Round(Map<Long, Long> lastEntries, CompletableFuture<Void> synced) {}

    /**
     * {@code afterBurst} runs a task after the network thread has handled all answers that arrived together, so that their receipts
     * share one write.
     */
    Receipts(Sealer.Store store, Executor afterBurst) {
        this.store = store;
        this.afterBurst = afterBurst;
    }

    /**
     * Sends a receipt, and completes once the notary has synced it. It fails if any ledger whose receipt shares the same write is
     * being sealed.
     */
    synchronized CompletableFuture<Void> leave(int notary, long ledgerId, long entryId) {
        Round round = gathering.get(notary);
        if (round == null) {
            CompletableFuture<Void> before = latest.getOrDefault(notary, CompletableFuture.completedFuture(null));
            round = new Round(
                    new HashMap<>(), before.exceptionally(_ -> null).thenComposeAsync(_ -> send(notary), afterBurst));
            gathering.put(notary, round);
            latest.put(notary, round.synced());
        }
        round.lastEntries().merge(ledgerId, entryId, Math::max);
        return round.synced();
    }

    private CompletableFuture<Void> send(int notary) {
        byte[] receipts;
        synchronized (this) {
            receipts = KnownEnds.encode(
                    Objects.requireNonNull(gathering.remove(notary)).lastEntries());
        }
        return store.on(notary, Entries.PROBE_LEDGER_ID, new Entry(Entries.RECEIPTS_ENTRY_ID, 0, receipts), -1);
    }
}
