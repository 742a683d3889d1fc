package dev.windlass.client;

import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * A named list of accounts that the cluster stores. Until {@link #add} creates it, the other calls get a 404. On a
 * secured cluster it belongs to the token that created it, and a change by another gets a 403 unless that has the role
 * admin.
 */
public final class Watchlist {
    private static final String ALL = "/v1/watchlists";

    /** A node sends something this often on a stream that has nothing to report. */
    private static final Duration KEEP_ALIVE = Duration.ofSeconds(5);

    /** A watchlist's name and size. One that was made without a token has no {@code owner}. */
    public record Summary(String name, int size, @Nullable String owner) {
        public Summary(String name, int size) {
            this(name, size, null);
        }
    }

    private record Overview(List<Summary> watchlists) {}

    private final Transport transport;
    private final String path;

    Watchlist(Transport transport, String name) {
        this.transport = transport;
        this.path = ALL + "/" + Call.escape(name);
    }

    static List<Summary> all(Transport transport) {
        return transport.json(Call.get(ALL), Overview.class).watchlists();
    }

    public List<String> accounts() {
        return listFrom(Call.get(path));
    }

    /** Watches accounts in every window that is published from now on, and returns the whole list. */
    public List<String> add(Collection<String> accounts) {
        return listFrom(AccountList.post(path + "/add", accounts));
    }

    /** Stops watching accounts, and returns the whole list. */
    public List<String> remove(Collection<String> accounts) {
        return listFrom(AccountList.post(path + "/remove", accounts));
    }

    /** Makes the token of this name the list's owner. This needs the role admin. */
    public void handOver(String tokenName) {
        transport.json(Call.postJson(path + "/owner", Map.of("owner", tokenName)), Object.class);
    }

    /** Deletes the list, if it exists. */
    public void delete() {
        transport.json(Call.delete(path), Object.class);
    }

    /**
     * Starts to follow the list's events.
     *
     * @param fromWindow the first window to report on, or null for the next to be published. A bare number may come from another
     *     cluster, so the feed then begins with a {@link WatchFeed.Gap} for the windows before it. {@link #resume} avoids that.
     */
    public WatchFeed follow(@Nullable Long fromWindow) {
        return new WatchFeed(transport, events(), fromWindow);
    }

    /**
     * Goes on from a {@link WatchFeed#bookmark}. If that is from another cluster, the feed begins with a gap. It throws a 404 if the
     * list has been deleted since, even if another has its name.
     */
    public WatchFeed resume(String bookmark) {
        return WatchFeed.resume(transport, events(), bookmark);
    }

    private Call events() {
        return Call.get(path + "/events").taking(KEEP_ALIVE);
    }

    private List<String> listFrom(Call call) {
        return transport.json(call, AccountList.class).accounts();
    }
}
