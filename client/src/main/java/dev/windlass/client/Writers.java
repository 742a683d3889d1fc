package dev.windlass.client;

import java.time.Duration;
import java.util.List;
import java.util.Map;

/**
 * The calls of named writers, for a program that knows by itself how far it has come. It names its writer in each batch with {@link
 * Batch#fromWriter}. Other programs need none of this, since their client is a writer by itself.
 */
public final class Writers {
    private final Transport transport;

    /** A writer that is registered. Each of its links before {@code mark} has its verdict. */
    public record Writer(String name, long mark) {}

    /**
     * The cluster's reply to a mark.
     *
     * @param registered whether this call has registered the writer
     * @param promisedFromWindow the first window in which its links cannot be late. If that changes, the writer had lapsed.
     * @param replaying whether it is sending what a restored cluster's backup lacks. It then does not lapse, and must not move the watermark.
     * @param awaitingSenders whether no window closes until an admin has said that all senders are there
     */
    public record Receipt(
            long mark,
            long firstOpenWindow,
            boolean registered,
            long promisedFromWindow,
            long clusterTime,
            long windowMs,
            long graceMs,
            boolean replaying,
            boolean awaitingSenders) {}

    private record Listing(List<Writer> writers) {}

    Writers(Transport transport) {
        this.transport = transport;
    }

    /**
     * Says that each of a writer's links before a time has its verdict, and registers the writer if it is new. A mark never moves back.
     *
     * @param timeout how long windows wait for the writer's next call, up to an hour
     */
    public Receipt mark(String name, long time, Duration timeout) {
        return transport.json(markCall(name, time, timeout, /* sole= */ false), Receipt.class);
    }

    /** Sends a mark for a writer that does not lapse until another sender's batch has been accepted since its last call. */
    public Receipt markAsSole(String name, long time, Duration timeout) {
        return transport.json(markCall(name, time, timeout, /* sole= */ true), Receipt.class);
    }

    /**
     * Sends a mark for a sole writer, and also says that it has just sent all that it had. A restored cluster can then go live, even
     * if long windows or a long grace keep the mark over a minute behind the present.
     */
    public Receipt markAsCaughtUp(String name, long time, Duration timeout) {
        return transport.json(caughtUpCall(name, time, timeout, /* sole= */ true), Receipt.class);
    }

    /**
     * Tells a restored cluster that all its senders have registered, and returns the registered writers. From then on their marks
     * close its windows. It needs the role admin.
     */
    public List<Writer> confirmAll() {
        return transport.json(Call.post("/v1/replay"), Listing.class).writers();
    }

    /** Ends a writer, if there is one of that name, so that no window waits for it. */
    public void end(String name) {
        transport.json(endCall(name), Object.class);
    }

    public List<Writer> list() {
        return transport.json(Call.get("/v1/writers"), Listing.class).writers();
    }

    static Call markCall(String name, long time, Duration timeout, boolean sole) {
        return Call.postJson(
                Call.WRITERS + Call.escape(name),
                Map.of("mark", time, "timeout", timeout.toMillis() + "ms", "sole", sole));
    }

    static Call caughtUpCall(String name, long time, Duration timeout, boolean sole) {
        return Call.postJson(
                Call.WRITERS + Call.escape(name),
                Map.of("mark", time, "timeout", timeout.toMillis() + "ms", "sole", sole, "caught_up", true));
    }

    static Call endCall(String name) {
        return Call.delete(Call.WRITERS + Call.escape(name));
    }
}
