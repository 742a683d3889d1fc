package dev.windlass.client;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStream;
import java.io.InputStreamReader;
import java.io.UncheckedIOException;
import java.net.HttpURLConnection;
import java.net.http.HttpResponse;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * A watchlist's events, in the order of their windows and each once, for one thread to read. When its node fails, it
 * goes on from the same place on another.
 */
public final class WatchFeed implements AutoCloseable {
    /** What a feed reports. */
    public sealed interface Event {}

    /** The watched accounts whose label or size changed in a window. */
    public record Changes(long window, List<Change> changes) implements Event {}

    /**
     * One watched account's change. An account that is new in the window has no previous label, and the previous size 0. One that is
     * gone has no label, and the size 0.
     */
    public record Change(
            String account,
            @Nullable String label,
            long size,
            @Nullable String previousLabel,
            long previousSize) {}

    /**
     * The feed cannot vouch for the windows from {@code from} to {@code to}, both included: they expired unread, or were perhaps
     * read from another cluster. Rings may have changed in them.
     */
    public record Gap(long from, long to) implements Event {}

    /** A cluster's id, which is empty if it is unknown, and the number that tells a list from earlier ones of its name in that cluster. */
    private record Origin(String cluster, @Nullable String list) {}

    private static final Pattern BOOKMARK = Pattern.compile("([0-9]{1,18})@([0-9a-f-]*)(?:/(-?[0-9]+))?");

    private final Transport transport;
    private final Call call;
    private @Nullable BufferedReader stream;
    private @Nullable Long position;

    /** The list that was read last, or else the one that the starting position came from. */
    private Origin origin;

    /** Where the starting position came from. It is null once a node has compared that cluster with its own. */
    private @Nullable Origin unjudgedOrigin;

    WatchFeed(Transport transport, Call call, @Nullable Long fromWindow) {
        this(transport, call, fromWindow, new Origin("", null));
    }

    private WatchFeed(Transport transport, Call call, @Nullable Long fromWindow, Origin origin) {
        this.origin = origin;
        this.transport = transport;
        this.call = call;
        this.position = fromWindow;
        this.unjudgedOrigin = fromWindow != null && fromWindow > 0 ? origin : null;
        if (fromWindow == null) {
            // Wait for the stream's first block, which has no event but names the starting window. No event after this
            // point can be missed.
            var _ = take();
        } else {
            stream = open();
        }
    }

    static WatchFeed resume(Transport transport, Call call, String bookmark) {
        Matcher parts = BOOKMARK.matcher(bookmark);
        if (!parts.matches()) {
            throw new IllegalArgumentException("This is no bookmark of a feed: " + bookmark);
        }
        return new WatchFeed(
                transport, call, Long.parseLong(parts.group(1)), new Origin(parts.group(2), parts.group(3)));
    }

    /**
     * Waits for the next event. It throws once the client is closed or out of patience, with a 404 once the list is deleted, and with a
     * 412 if another cluster has taken the address.
     */
    public Event next() {
        Optional<Event> event = take();
        while (event.isEmpty()) {
            event = take();
        }
        return event.get();
    }

    /** Returns the first window that has not been reported on. To go on after a restart, store the {@link #bookmark}. */
    public long position() {
        return Objects.requireNonNull(position);
    }

    /** Returns the position together with its cluster and its list, as a text to store and later pass to {@link Watchlist#resume}. */
    public String bookmark() {
        Origin of = Objects.requireNonNullElse(unjudgedOrigin, origin);
        return position() + "@" + of.cluster + (of.list == null ? "" : "/" + of.list);
    }

    @Override
    public void close() {
        BufferedReader open = stream;
        stream = null;
        if (open != null) {
            try {
                open.close();
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
        }
    }

    /** Takes one block of the stream, and returns its event if it has one. */
    private Optional<Event> take() {
        while (true) {
            if (stream == null) {
                stream = open();
            }
            try {
                return parse(readBlock(stream));
            } catch (IOException _) {
                close();
            }
        }
    }

    private BufferedReader open() {
        String lastId = unjudgedOrigin == null ? null : (position() - 1) + "@" + unjudgedOrigin.cluster;
        HttpResponse<InputStream> reply =
                transport.stream(call.with("window", position).withHeader("Last-Event-ID", lastId));
        BufferedReader opened = new BufferedReader(new InputStreamReader(reply.body(), UTF_8));
        stream = opened;
        requireSameList(new Origin(
                reply.headers().firstValue("Windlass-Cluster").orElse(origin.cluster),
                reply.headers().firstValue("Windlass-Watchlist").orElse(origin.list)));
        return opened;
    }

    /** A list of another cluster passes, since the node then sends a gap. */
    private void requireSameList(Origin found) {
        if (origin.list != null && found.cluster.equals(origin.cluster) && !found.equals(origin)) {
            close();
            throw new WindlassException(
                    HttpURLConnection.HTTP_NOT_FOUND, "The watchlist was deleted, and another has its name", null);
        }
        origin = found;
    }

    private Optional<Event> parse(Map<String, String> block) {
        if (block.containsKey("id")) {
            long next = Long.parseLong(block.get("id")) + 1;
            // A node first echoes the starting position, before it has checked which cluster that came from. Only a new
            // position or an event shows that it has.
            if (unjudgedOrigin != null && (next != position() || block.containsKey("data"))) {
                unjudgedOrigin = null;
            }
            position = next;
        }
        Class<? extends Event> type = "gap".equals(block.get("event")) ? Gap.class : Changes.class;
        return Optional.ofNullable(block.get("data")).map(data -> Json.MAPPER.readValue(data, type));
    }

    /** Returns the fields up to the next empty line. A block that is cut short counts for nothing. */
    private static Map<String, String> readBlock(BufferedReader stream) throws IOException {
        Map<String, String> fields = new HashMap<>();
        for (String line = stream.readLine(); line != null; line = stream.readLine()) {
            if (line.isEmpty()) {
                return fields;
            }
            String[] parts = line.split(": ", 2);
            fields.put(parts[0], parts[parts.length - 1]);
        }
        throw new IOException("The stream ended");
    }
}
