package dev.windlass.cluster.ledgers;

import dev.windlass.cluster.ledgers.Entries.Entry;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;

/**
 * Leaves this node's receipts with their notaries.
 *
 * <p>A copy that has gone back by a moment looks like one that never got the last entries. So before a writer confirms an entry that
 * all copies have synced, it has a fourth node, the ledger's {@link Notary}, sync a <em>receipt</em>: the ids of the ledger and the entry.
 * No seal ends a ledger before its last receipt.
 *
 * <p>One write to each notary is under way at a time. The receipts of all ledgers that come meanwhile share the next.
 */
final class Receipts {
    private final Sealer.Store store;
    private final Executor afterBurst;
    private final Map<Integer, Round> gathering = new HashMap<>();
    private final Map<Integer, CompletableFuture<Void>> latest = new HashMap<>();

    private record Round(Map<Long, Long> lastEntries, CompletableFuture<Void> synced) {}

    /** {@code afterBurst} runs a task once the answers that have arrived together have been dealt with. */
    Receipts(Sealer.Store store, Executor afterBurst) {
        this.store = store;
        this.afterBurst = afterBurst;
    }

    /** Completes once the notary has synced the receipt. It also fails if a seal has asked about any ledger of the same write. */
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
