package dev.windlass.checker.record;

import dev.windlass.checker.history.Event;
import dev.windlass.checker.record.Nodes.Request;
import dev.windlass.checker.traffic.Accounts;
import dev.windlass.checker.traffic.Listed;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.UUID;
import java.util.function.Consumer;

/** Adds and removes one tag, several times in each window and mostly on the same accounts, so that the order of the changes shows. */
final class Tagger {
    static final String TAG = "check";

    private static final long PAUSE_MS = 300;

    private record Confirmed(Request change, long window) {}

    private final Nodes nodes;
    private final Consumer<Event> history;
    private volatile boolean stopped;
    private volatile boolean ended;

    Tagger(Nodes nodes, Consumer<Event> history) {
        this.nodes = nodes;
        this.history = history;
    }

    void run(SplittableRandom random) throws InterruptedException {
        Confirmed previous = null;
        while (!stopped) {
            boolean added = random.nextInt(3) > 0;
            List<Integer> accounts =
                    Listed.WATCHED.stream().filter(_ -> random.nextInt(4) == 0).toList();
            Request change = change(added, accounts);
            long firstTryUs = Clock.nowUs();
            long window = nodes.askUntilAnswered(change, Tagger::windowOf);
            history.accept(new Event.Logged("tags", firstTryUs, Clock.nowUs(), window));
            history.accept(new Event.TagChanged(added, accounts, window));
            if (previous != null && random.nextInt(4) == 0) {
                repeat(previous);
            }
            previous = new Confirmed(change, window);
            Thread.sleep(PAUSE_MS);
        }
        ended = true;
    }

    /** Stops it, and tells whether its last change has been confirmed. */
    boolean stop() {
        stopped = true;
        return ended;
    }

    /** Returns the change's window. */
    static long send(Nodes nodes, boolean added, List<Integer> accounts) throws InterruptedException {
        return nodes.askUntilAnswered(change(added, accounts), Tagger::windowOf);
    }

    /** A later change has been confirmed by now, so the reads would show it if the repeat took effect. */
    private void repeat(Confirmed earlier) throws InterruptedException {
        var _ = nodes.ask(nodes.any(), earlier.change(), reply -> {
            long window = windowOf(reply);
            Reply.require(window == earlier.window(), "a repeat got window " + window + ", not " + earlier.window());
            return window;
        });
    }

    private static Request change(boolean added, List<Integer> accounts) {
        return Request.postJson(
                        "/v1/tags/" + TAG + (added ? "/add" : "/remove"),
                        Map.of("accounts", accounts.stream().map(Accounts::id).toList()))
                .with("Idempotency-Key", UUID.randomUUID().toString());
    }

    private static long windowOf(Reply reply) throws IOException {
        return Replies.number(reply.json(), "window");
    }
}
