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

    /** An account that is new in the window has no previous label, and the previous size 0. One that is gone has no label, and the size 0. */
    public record Change(
            String account,
            @Nullable String label,
            long size,
            @Nullable String previousLabel,
            long previousSize) {}

    /** These windows, both included, expired unread or were made again after a restore. Rings may have changed in them. */
    public record Gap(long from, long to) implements Event {}

    private final Transport transport;
    private final Call call;
    private @Nullable BufferedReader stream;
    private @Nullable Long position;
    private @Nullable String listNumber;

    /** Whether the position may still be that of a cluster which this one has replaced. */
    private boolean isInDoubt;

    WatchFeed(Transport transport, Call call, @Nullable Long fromWindow) {
        this.transport = transport;
        this.call = call;
        this.position = fromWindow;
        this.isInDoubt = fromWindow != null && fromWindow > 0;
        // A node's first block names the start and has no data. From here on, nothing can be missed.
        var _ = take();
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

    /** Returns the first window that has not been reported on. A feed that starts there continues this one. */
    public long position() {
        return Objects.requireNonNull(position);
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
                HttpResponse<InputStream> reply = transport.stream(call.with("window", position)
                        .withHeader("Last-Event-ID", isInDoubt ? (position() - 1) + "@" : null));
                stream = new BufferedReader(new InputStreamReader(reply.body(), UTF_8));
                reply.headers().firstValue("Windlass-Watchlist").ifPresent(this::requireSameList);
            }
            try {
                return parse(readBlock(stream));
            } catch (IOException _) {
                close();
            }
        }
    }

    private void requireSameList(String found) {
        if (listNumber != null && !found.equals(listNumber)) {
            close();
            throw new WindlassException(
                    HttpURLConnection.HTTP_NOT_FOUND, "The watchlist was deleted, and another has its name", null);
        }
        listNumber = found;
    }

    private Optional<Event> parse(Map<String, String> block) {
        if (block.containsKey("id")) {
            long next = Long.parseLong(block.get("id")) + 1;
            // A node repeats the start before it has judged it.
            isInDoubt = isInDoubt && next == position() && !block.containsKey("data");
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
