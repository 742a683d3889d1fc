package dev.windlass.client;

import java.util.Collection;
import java.util.List;
import java.util.UUID;

/** A mark on accounts, such as known fraud, which each lookup counts for the whole component. It belongs to an id, which need not exist yet. */
public final class Tag {
    /** This many ids always fit one request. */
    private static final int ACCOUNTS_AT_ONCE = 10_000;

    private record Changed(long window) {}

    private final Transport transport;
    private final String path;

    Tag(Transport transport, String name) {
        this.transport = transport;
        this.path = "/v1/tags/" + Call.escape(name);
    }

    /** Gives any number of accounts the tag. Returns, once that is durable, the first window that shows all of it. */
    public long add(Collection<String> accounts) {
        return change("/add", List.copyOf(accounts));
    }

    /** Like {@link #add}, but takes the tag away. */
    public long remove(Collection<String> accounts) {
        return change("/remove", List.copyOf(accounts));
    }

    /** Makes one change of up to 100,000 accounts under a key that lasts, as {@link Batch#inTurn} describes. Returns its window. */
    public long changeInTurn(String key, Turn turn, boolean adds, Collection<String> accounts) {
        Call call = AccountList.post(path + (adds ? "/add" : "/remove"), accounts)
                .withHeader("Idempotency-Key", key)
                .withHeader("Windlass-Turn", turn.number())
                .withHeader("Windlass-Memo", turn.memo());
        return transport.json(call, Changed.class).window();
    }

    /** Returns the turn that such a key holds. All tags share their keys, which are apart from those of links. */
    public Turn turnOf(String key) {
        return transport.json(Call.get("/v1/keys/" + Call.escape(key)).with("of", "tags"), Turn.class);
    }

    private long change(String verb, List<String> accounts) {
        long window = 0;
        for (int from = 0; from == 0 || from < accounts.size(); from += ACCOUNTS_AT_ONCE) {
            Call call = AccountList.post(
                    path + verb, accounts.subList(from, Math.min(accounts.size(), from + ACCOUNTS_AT_ONCE)));
            window = transport
                    .json(call.withHeader("Idempotency-Key", UUID.randomUUID()), Changed.class)
                    .window();
        }
        return window;
    }
}
