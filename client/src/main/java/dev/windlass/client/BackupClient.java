package dev.windlass.client;

import java.net.HttpURLConnection;
import java.time.Duration;
import java.util.Map;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;

/**
 * The calls behind {@code windlass backup} and {@code windlass restore}, which need the role admin. A description and a
 * page are bytes that only a cluster has to understand. {@code backup} is any number that tells one backup from others.
 */
public final class BackupClient {
    /**
     * The time allowed for each call. A node waits some seconds for a partition, and for a deny-list to be in
     * force.
     */
    private static final Duration CALL_TIME = Duration.ofSeconds(8);

    private record Wanted(long position) {}

    private record Progress(boolean restoring) {}

    private final Transport transport;

    BackupClient(Transport transport) {
        this.transport = transport;
    }

    /** Describes a kept window, or else the latest. */
    public byte[] describe(@Nullable Long window) {
        return transport.bytes(Call.get("/v1/backup").with("window", window).taking(CALL_TIME));
    }

    public byte[] page(long window, int partition, long position) {
        return transport.bytes(Call.get("/v1/backup/partitions/" + partition)
                .with("window", window)
                .with("position", position));
    }

    /** Returns one of the lists that a description names under {@code saved_watchlists}. One that has been deleted since is a 404. */
    public byte[] watchlist(String name) {
        return transport.provenBytes(Call.get("/v1/backup/watchlists/" + Call.escape(name)));
    }

    /** Tells whether a restore has begun and not ended. Any role may ask. */
    public boolean isRestoring() {
        return transport.json(Call.get("/v1/status"), Progress.class).restoring();
    }

    /**
     * Returns the Kafka sources' progress that a restored cluster's backup has stored under a name. It needs the
     * role ingest.
     */
    public Turn savedTurn(String name) {
        return transport.json(Call.get("/v1/keys/" + Call.escape(name)).with("of", "backup"), Turn.class);
    }

    /** Begins a restore. The cluster refuses with a 409 if it may have the same credentials as the cluster that was backed up. */
    public void beginRestore(long backup, byte[] description) {
        transport.json(post("/v1/restore", backup, "application/json", description), Object.class);
    }

    /**
     * Like {@link #beginRestore}, but also allows the backed-up cluster's credentials. The caller vouches that none of their tokens
     * was revoked after the backup.
     */
    public void beginRestoreKeepingTokens(long backup, byte[] description) {
        transport.json(
                post("/v1/restore", backup, "application/json", description).with("tokens", "keep"), Object.class);
    }

    /** Returns the position of the page that a partition needs, or -1 once it has stored them all. */
    public long wanted(long backup, int partition) {
        Call call = Call.get("/v1/restore/partitions/" + partition).with("backup", backup);
        return transport.json(call.taking(CALL_TIME), Wanted.class).position();
    }

    /** Uploads one page of a backup, and returns the position that its partition has {@link #wanted} since. */
    public long load(long backup, byte[] page) {
        return transport
                .json(post("/v1/restore/pages", backup, "application/octet-stream", page), Wanted.class)
                .position();
    }

    public void loadWatchlist(long backup, byte[] watchlist) {
        transport.json(post("/v1/restore/watchlists", backup, "application/octet-stream", watchlist), Object.class);
    }

    /** Publishes the backup's window. */
    public void finishRestore(long backup, byte[] description) {
        transport.json(post("/v1/restore/finish", backup, "application/json", description), Object.class);
    }

    private static Call post(String path, long backup, String mediaType, byte[] body) {
        return new Call("POST", path, Map.of("Content-Type", mediaType), body, CALL_TIME).with("backup", backup);
    }

    /** Returns the window of the backup that the cluster started from, if it did. It throws a 503 while that is not published. */
    public OptionalLong restoredWindow() {
        Origin origin = transport.json(Call.get("/v1/status"), Origin.class);
        if (origin.restored() && origin.restoredWindow() == null) {
            throw new WindlassException(HttpURLConnection.HTTP_UNAVAILABLE, "The restore has not finished", null);
        }
        return origin.restoredWindow() == null ? OptionalLong.empty() : OptionalLong.of(origin.restoredWindow());
    }

    private record Origin(boolean restored, @Nullable Long restoredWindow) {}
}
