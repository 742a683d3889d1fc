package dev.windlass.cluster.ledgers;

import dev.windlass.cluster.ledgers.Entries.Entry;
import dev.windlass.engine.platform.Crowding;
import io.netty.buffer.ByteBuf;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import org.apache.bookkeeper.client.api.BKException.Code;
import org.apache.bookkeeper.proto.BookieClient;
import org.apache.bookkeeper.proto.BookieProtocol;
import org.jspecify.annotations.Nullable;

/** Asks every copy of a ledger for one entry, and has each refuse the ledger's writer before it answers. */
final class Survey {
    private static final Duration LOOK_AGAIN_AFTER = Duration.ofMillis(50);

    /** An entry, and the last one that had been confirmed when it was written. */
    record Found(Entry entry, long lastConfirmed) {}

    /** What a bookie has said. {@link GuardedBookie#readEntry} is the other side. */
    enum Answer {
        PENDING,
        HOLDS,
        DENIES,
        DENIES_AFTER_A_START,
        FORGOTTEN,
        UNREADABLE,
        UNREACHABLE;

        /** Reads the code of BookKeeper's protocol. */
        static Answer of(int code) {
            return switch (code) {
                case Code.OK -> HOLDS;
                case Code.NoSuchEntryException -> DENIES;
                case Code.NoSuchLedgerExistsException -> DENIES_AFTER_A_START;
                case Code.UnauthorizedAccessException -> FORGOTTEN;
                case Code.ReadException -> UNREADABLE;
                default -> UNREACHABLE;
            };
        }
    }

    private final long startNanos = System.nanoTime();
    private final long entryId;
    private final Semaphore news;
    private final Map<Integer, Answer> answers = new TreeMap<>();
    private @Nullable Found found;

    private Survey(List<Integer> nodes, long entryId, Semaphore news) {
        this.entryId = entryId;
        this.news = news;
        nodes.forEach(node -> answers.put(node, Answer.PENDING));
    }

    /**
     * Asks some nodes for one entry, and fences the ledger there. The id {@link BookieProtocol#LAST_ADD_CONFIRMED} asks for the last
     * entry that each has.
     */
    static Survey begin(BookieClient bookies, List<Integer> nodes, long ledgerId, long entryId) {
        return new Survey(nodes, entryId, new Semaphore(0)).ask(bookies, ledgerId, BookieProtocol.FLAG_DO_FENCING);
    }

    /**
     * Asks a {@link Notary} whether it has a receipt for this survey's entry. Its answer is {@linkplain #awaitNews news} here too.
     * The question itself makes the notary refuse later receipts, so it needs no flag for fencing.
     */
    Survey askForReceipt(BookieClient bookies, int notary, long ledgerId) {
        return new Survey(List.of(notary), Entries.RECEIPT_ZERO_ID + entryId, news)
                .ask(bookies, ledgerId, BookieProtocol.FLAG_NONE);
    }

    long entryId() {
        return entryId;
    }

    private Survey ask(BookieClient bookies, long ledgerId, int flags) {
        for (int node : answers().keySet()) {
            bookies.readEntry(
                    Peers.bookieOf(node),
                    ledgerId,
                    entryId,
                    (code, _, _, stored, _) -> take(node, Answer.of(code), stored),
                    null,
                    flags | BookieProtocol.FLAG_HIGH_PRIORITY,
                    Entries.key());
        }
        return this;
    }

    synchronized Map<Integer, Answer> answers() {
        return new TreeMap<>(answers);
    }

    /** Returns the entry as the first holder sent it. */
    synchronized Optional<Found> found() {
        return Optional.ofNullable(found);
    }

    Duration age() {
        return Duration.ofNanos(System.nanoTime() - startNanos);
    }

    /** Returns at the next answer, or after a while. */
    void awaitNews() throws InterruptedException {
        var _ = news.tryAcquire(Crowding.stretch(LOOK_AGAIN_AFTER).toNanos(), TimeUnit.NANOSECONDS);
    }

    Map<Integer, Answer> awaitAll() throws InterruptedException {
        while (answers().containsValue(Answer.PENDING)) {
            awaitNews();
        }
        return answers();
    }

    private synchronized void take(int node, Answer answer, ByteBuf stored) {
        boolean garbled = answer == Answer.HOLDS && !Entries.isIntact(stored);
        if (answer == Answer.HOLDS && !garbled && found == null) {
            found = new Found(Entry.copyOf(stored), Entries.lastConfirmedOf(stored));
        }
        answers.put(node, garbled ? Answer.UNREACHABLE : answer);
        news.release();
    }
}
