package dev.windlass.service.lists;

import dev.windlass.engine.EngineException;
import dev.windlass.engine.platform.Ledgers;
import dev.windlass.service.lists.WatchlistIndex.InLedger;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import org.jspecify.annotations.Nullable;

/** Keeps each version of a watchlist in a ledger of its own. A call that the store does not answer throws a 503. */
record WatchlistLedgers(Ledgers ledgers) {
    private static final String OWNER = "server.watchlists";

    /** Returns once the accounts are as durable as links. A list that is new takes its birth from its first ledger. */
    InLedger write(String name, WatchedAccounts accounts, @Nullable Long birth) {
        byte[] bytes = WatchedAccounts.FORMAT.encode(accounts);
        Ledgers.Writer writer = await(ledgers.create(OWNER));
        try {
            for (int from = 0; from < bytes.length; from += Ledgers.MAX_ENTRY_BYTES) {
                int to = Math.min(bytes.length, from + Ledgers.MAX_ENTRY_BYTES);
                await(writer.append(Arrays.copyOfRange(bytes, from, to)));
            }
        } finally {
            writer.close();
        }
        return new InLedger(
                name,
                writer.id(),
                bytes.length,
                accounts.size(),
                birth == null ? writer.id() + 1 : birth,
                WatchedAccounts.UNDATED);
    }

    WatchedAccounts read(InLedger place) {
        int entries = Math.ceilDiv(place.bytes(), Ledgers.MAX_ENTRY_BYTES);
        Ledgers.Reader reader = await(ledgers.peek(place.ledger(), entries));
        try {
            ByteBuffer bytes = ByteBuffer.allocate(place.bytes());
            await(reader.read(0, entries)).forEach(bytes::put);
            return WatchedAccounts.FORMAT.decode(bytes.array()).datedAt(place.changedFrom());
        } finally {
            reader.close();
        }
    }

    List<Long> all() {
        return await(ledgers.ownedBy(OWNER));
    }

    /** Does not wait. What it fails to delete is found by a later sweep. */
    void discard(long ledger) {
        var _ = ledgers.delete(ledger);
    }

    private static <T> T await(CompletableFuture<T> answer) {
        try {
            return answer.join();
        } catch (CompletionException e) {
            throw EngineException.unavailable(
                    "Too few of the nodes that keep watchlists answer, or have room on their disks: " + e.getCause());
        }
    }
}
