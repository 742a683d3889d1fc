package dev.windlass.client;

import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;

/** A mark on accounts, such as known fraud, which each lookup counts for the whole component. It belongs to an id, which need not exist yet. */
public final class Tag {
    /** This many ids always fit one request. */
    private static final int ACCOUNTS_AT_ONCE = 10_000;

    /**
     * The sequence number (turn) for a call that is made only once under its key. Having a turn makes the cluster
     * keep the key for good.
     */
    public static final Turn ONLY_TURN = new Turn(1, "once");

    /** An account, and from when it has the tag, in milliseconds since 1970. */
    public record Dated(String account, long time) {}

    /**
     * The result of {@link #addDated}.
     *
     * @param window the earliest window that the change could get. Accounts with earlier times have the tag from this window on.
     * @param future the indexes of the accounts whose times are too far ahead, and which did not get the tag
     */
    public record Dating(long window, List<Integer> future) {}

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
        Call call = AccountList.post(path + (adds ? "/add" : "/remove"), accounts);
        return transport.json(inTurn(call, key, turn), Changed.class).window();
    }

    /**
     * Gives up to 100,000 accounts the tag, each from the window of its own time on, as a backfill needs. The cluster keeps the key
     * for good, so a repeat changes nothing.
     *
     * @param holding as for {@link Batch#holding}
     * @param until as for {@link Batch#acceptedUntil}
     */
    public Dating addDated(String key, List<Dated> accounts, long holding, long until) {
        return addDated(key, bodyOf(accounts, "times"), holding, until);
    }

    /**
     * Like {@link #addDated}, for the rows of a file that may be sent again with others. A row that this method or {@link #addRowsNow} has
     * sent before changes nothing, whatever its key was.
     */
    public Dating addRows(String key, List<Dated> rows, long holding, long until) {
        return addDated(key, bodyOf(rows, "times", "stamps"), holding, until);
    }

    /** Like {@link #addRows}, but the rows count as soon as possible, whatever their times. Returns that window. */
    public long addRowsNow(String key, List<Dated> rows) {
        Call call = Call.postJson(path + "/add", bodyOf(rows, "stamps"));
        return transport.json(inTurn(call, key, ONLY_TURN), Changed.class).window();
    }

    private static Map<String, List<?>> bodyOf(List<Dated> rows, String... fieldsOfTimes) {
        Map<String, List<?>> body = new LinkedHashMap<>();
        body.put("accounts", rows.stream().map(Dated::account).toList());
        for (String field : fieldsOfTimes) {
            body.put(field, rows.stream().map(Dated::time).toList());
        }
        return body;
    }

    private Dating addDated(String key, Map<String, List<?>> body, long holding, long until) {
        Call call = Call.postJson(path + "/add", body).with("until", until).withHeader("Windlass-Holding", holding);
        return transport.json(inTurn(call, key, ONLY_TURN), Dating.class);
    }

    private static Call inTurn(Call call, String key, Turn turn) {
        return call.withHeader("Idempotency-Key", key)
                .withHeader("Windlass-Turn", turn.number())
                .withHeader("Windlass-Memo", turn.memo());
    }

    /**
     * Returns the sequence number (turn) that an idempotency key of tag changes holds. All tags share one set of
     * keys, separate from the keys of links.
     */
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
