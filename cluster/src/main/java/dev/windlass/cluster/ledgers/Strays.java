package dev.windlass.cluster.ledgers;

import com.google.common.collect.Lists;
import dev.windlass.cluster.disk.DurableFiles;
import dev.windlass.cluster.ledgers.Entries.Entry;
import dev.windlass.cluster.ledgers.Survey.Answer;
import io.netty.buffer.ByteBuf;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BooleanSupplier;
import org.apache.bookkeeper.client.api.LedgerMetadata;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Sends <em>strays</em>, entries that this store got by mistake, to the nodes that should have them. Before 0.5.0 a
 * bookie took whatever reached its address, and a store that named no node could be started by the wrong one. So the
 * nodes that a ledger lists may lack confirmed entries, and say that they were never written.
 *
 * <p>A store does this once. Open ledgers come first, since the {@link StrayBarrier} keeps those from being sealed
 * meanwhile.
 */
final class Strays {
    private static final Logger LOG = LoggerFactory.getLogger(Strays.class);
    private static final String DONE = "strays-returned";

    /** How many entries of a ledger are handled at once, which bounds the memory. */
    private static final int ENTRIES_IN_FLIGHT = 4;

    private final Peers peers;
    private final Catalog catalog;
    private final LedgerClient client;
    private final LedgerStore store;
    private final Path directory;
    private final DueLedgers unseen = new DueLedgers();
    private final DueLedgers closed = new DueLedgers();
    private boolean announced;
    private volatile boolean done;

    /** Takes a store that has been recovered, and its directory. */
    Strays(Peers peers, Catalog catalog, LedgerClient client, LedgerStore store, Path directory) {
        this.peers = peers;
        this.catalog = catalog;
        this.client = client;
        this.store = store;
        this.directory = directory;
        done = Files.exists(directory.resolve(DONE));
        if (!done) {
            store.ledgerIds().forEach(unseen::add);
        }
    }

    boolean areAllReturned() {
        return done;
    }

    /** Does what it can of the work that is left. One thread calls it, until {@link #areAllReturned}. */
    void round(BooleanSupplier stop) throws IOException, InterruptedException {
        if (done) {
            return;
        }
        unseen.workOff(this::returnIfOpen, stop);
        if (unseen.isEmpty() && !announced) {
            Futures.await(catalog.noteStraysReturned(peers.self()));
            announced = true;
        }
        closed.workOff(ledgerId -> returnEntries(recordOf(ledgerId)), stop);
        if (announced && closed.isEmpty()) {
            Files.write(directory.resolve(DONE), new byte[0]);
            DurableFiles.sync(directory);
            done = true;
        }
    }

    private void returnIfOpen(long ledgerId) throws IOException, InterruptedException {
        LedgerMetadata ledger = recordOf(ledgerId);
        if (!LedgerRecords.mayHaveStrays(ledger)) {
            return;
        }
        if (ledger.isClosed()) {
            closed.add(ledgerId);
        } else {
            returnEntries(ledger);
        }
    }

    /**
     * Sends a ledger's stray entries to the nodes that it lists. One of those may miss them, as when it is down, and
     * fetches them from the others in the check after its start.
     */
    private void returnEntries(LedgerMetadata ledger) throws IOException, InterruptedException {
        long ledgerId = ledger.getLedgerId();
        Set<Integer> failed = new HashSet<>();
        int copies = 0;
        for (List<Long> some : Lists.partition(strayEntriesOf(ledger), ENTRIES_IN_FLIGHT)) {
            List<Survey> surveys = some.stream()
                    .map(entryId -> client.survey(nodesFor(ledger, entryId, failed), ledgerId, entryId))
                    .toList();
            for (int i = 0; i < some.size(); i++) {
                copies += fillIn(ledgerId, some.get(i), surveys.get(i), failed);
            }
        }
        failed.removeAll(peers.retiring());
        if (failed.size() > 1) {
            throw new IOException("nodes " + failed + " do not take the entries that this node has in their place");
        }
        if (copies > 0) {
            LOG.warn(
                    "The nodes of ledger {} lacked {} copies of entries, and got them from this node",
                    ledgerId,
                    copies);
        }
    }

    /** Stores an entry on the nodes that lack it, and returns how many took it. */
    private int fillIn(long ledgerId, long entryId, Survey survey, Set<Integer> failed)
            throws IOException, InterruptedException {
        int copies = 0;
        for (Map.Entry<Integer, Answer> copy : survey.awaitAll().entrySet()) {
            if (copy.getValue() == Answer.UNREACHABLE) {
                failed.add(copy.getKey());
            } else if (copy.getValue() != Answer.HOLDS) {
                Survey.Found own = read(ledgerId, entryId);
                try {
                    Futures.awaitTransfer(client.store(copy.getKey(), ledgerId, own.entry(), own.lastConfirmed()));
                    copies++;
                } catch (IOException _) {
                    failed.add(copy.getKey());
                }
            }
        }
        return copies;
    }

    /** Returns, in order, the intact entries of this store that belong to the ledger, and for which it lists other nodes. */
    private List<Long> strayEntriesOf(LedgerMetadata ledger) throws IOException {
        long ledgerId = ledger.getLedgerId();
        List<Long> strays = new ArrayList<>();
        long confirmed = -1;
        for (long entryId = store.lastEntryBefore(ledgerId, Long.MAX_VALUE);
                entryId >= 0;
                entryId = store.lastEntryBefore(ledgerId, entryId)) {
            if (!ledger.getEnsembleAt(entryId).contains(Peers.bookieOf(peers.self()))) {
                try {
                    confirmed = Math.max(confirmed, read(ledgerId, entryId).lastConfirmed());
                    if (!ledger.isClosed() || entryId <= ledger.getLastEntryId()) {
                        strays.add(entryId);
                    }
                } catch (DamagedEntryException _) {
                    // Skip an unreadable entry. Any other copy of it is sent by the node that has that.
                }
            }
        }
        if (ledger.isClosed() && confirmed > ledger.getLastEntryId()) {
            LOG.error(
                    "An earlier release ended ledger {} of {} at entry {}, though entry {} had been confirmed. Links that were"
                            + " acknowledged just before a node failed may be in no window. Send them again",
                    ledgerId,
                    LedgerRecords.owner(ledger).orElse("an unknown owner"),
                    ledger.getLastEntryId(),
                    confirmed);
        }
        return strays.reversed();
    }

    private Survey.Found read(long ledgerId, long entryId) throws IOException {
        ByteBuf stored = store.read(ledgerId, entryId);
        try {
            return new Survey.Found(Entry.copyOf(stored), Entries.lastConfirmedOf(stored));
        } finally {
            stored.release();
        }
    }

    private LedgerMetadata recordOf(long ledgerId) throws IOException, InterruptedException {
        return Futures.await(catalog.read(ledgerId)).getValue();
    }

    private static List<Integer> nodesFor(LedgerMetadata ledger, long entryId, Set<Integer> except) {
        return Peers.nodesOf(ledger.getEnsembleAt(entryId)).stream()
                .filter(node -> !except.contains(node))
                .toList();
    }
}
