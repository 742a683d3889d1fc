package dev.windlass.server.endpoints;

import dev.windlass.engine.EngineException;
import dev.windlass.server.http.Call;
import dev.windlass.text.Numbers;
import java.util.Optional;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;

/**
 * The last window that the reader of an event stream has seen, and whether it saw that in this cluster. A window's number alone does
 * not tell: a new cluster at the same address has windows with the same numbers, and so does a restored one after its backup's
 * window. So a reader that resumes is told of a gap unless it names this cluster, in the header {@code Windlass-Cluster} or in its
 * last event id.
 *
 * <p>A browser's {@code EventSource} sends back nothing but the last id, while programs take an event's id for its window. So each
 * event is followed by a <em>stamp</em>: a block with only the id {@code WINDOW@CLUSTER}, which raises no event. Other readers may
 * parse every id as a number, so they get stamps only from a restored cluster, and only if they ask for {@code text/event-stream}. A
 * program that knows this cluster, but not which cluster its stored window is from, sends {@code WINDOW@}.
 */
final class ReaderPlace {
    private static final String LAST_ID = "Last-Event-ID";

    private final Backend backend;
    private final boolean asksForEvents;
    private final boolean isEventSource;
    private @Nullable Seen unproven;
    private boolean knowsOrigin;
    private OptionalLong restoredWindow = OptionalLong.empty();

    /**
     * The last window that a reader has seen, from an event id of the form {@code WINDOW@CLUSTER} or {@code WINDOW}. In the second
     * form, {@code cluster} is null.
     */
    private record Seen(long window, @Nullable String cluster) {
        static Seen parse(String id) {
            String[] parts = id.split("@", 2);
            long window = Numbers.parse(parts[0]);
            // A window before 0 is never published, and never worth waiting for.
            if (window < -1) {
                throw new IllegalArgumentException("it must be -1 or more");
            }
            return new Seen(window, parts.length == 2 ? parts[1] : null);
        }
    }

    ReaderPlace(Backend backend, Call call) {
        this.backend = backend;
        this.asksForEvents = call.accepts(EventStream.MEDIA_TYPE);
        this.isEventSource = asksForEvents && call.bypassesCaches();
        // If the header is there, it names this cluster: a call that names another has already been refused.
        boolean namesCluster = call.header(SameCluster.HEADER, id -> id).isPresent();
        this.unproven = call.header(LAST_ID, Seen::parse)
                .filter(seen -> seen.window() >= 0 && (seen.cluster() != null || !namesCluster))
                .map(seen -> "".equals(seen.cluster()) ? new Seen(seen.window(), null) : seen)
                .orElse(null);
    }

    static Optional<Long> lastSeen(Call call) {
        return call.header(LAST_ID, Seen::parse).map(Seen::window);
    }

    boolean isProven() {
        return unproven == null;
    }

    /**
     * Tells whether the reader's last id names a cluster ({@code WINDOW@CLUSTER}) and has yet to be checked.
     * Sending a plain id meanwhile would wipe that out.
     */
    boolean holdsUncheckedStamp() {
        return unproven != null && unproven.cluster() != null;
    }

    /** Returns the windows that the reader may have seen in another cluster. It needs a published window, since a restore may begin until then. */
    Optional<EventStream.Gap> prove() {
        Seen seen = unproven;
        if (seen == null) {
            return Optional.empty();
        }
        boolean isForeign = seen.cluster() == null || !seen.cluster().equals(clusterId());
        long restored = restoredWindow().orElse(-1);
        // A reader past the backup's window is assumed to come from the original cluster. One that is not may come from
        // any cluster, so its gap starts at window 0.
        long lastShared = seen.window() <= restored ? -1 : restored;
        unproven = null;
        return isForeign ? Optional.of(new EventStream.Gap(lastShared + 1, seen.window())) : Optional.empty();
    }

    /**
     * Returns the id {@code WINDOW@CLUSTER} to send after a window's event, if this reader gets such ids. Without
     * one, a reader that resumes gets a needless gap at worst.
     */
    Optional<String> stamp(long window) {
        try {
            return isProven()
                            && (isEventSource
                                    || (asksForEvents && restoredWindow().isPresent()))
                    ? Optional.of(window + "@" + clusterId())
                    : Optional.empty();
        } catch (EngineException _) {
            return Optional.empty();
        }
    }

    /** Returns the window of the backup that this cluster was restored from. Ask only once a window is published. */
    OptionalLong restoredWindow() {
        if (!knowsOrigin) {
            restoredWindow = backend.restoredWindow();
            knowsOrigin = true;
        }
        return restoredWindow;
    }

    private String clusterId() {
        return new SameCluster(backend)
                .id()
                .orElseThrow(() -> EngineException.unavailable("This node does not know its cluster yet"));
    }
}
