package dev.windlass.engine.exchange;

import dev.windlass.engine.Limit;
import dev.windlass.engine.fiber.Scope;
import dev.windlass.engine.fiber.Signal;
import dev.windlass.engine.protocol.NodeContext;
import dev.windlass.engine.protocol.TimeLimits;
import java.io.UncheckedIOException;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.function.IntFunction;

/**
 * Gets frames to their targets, over a network that may lose them.
 *
 * <p>A large frame waits for the acknowledgement of the one before it. A small one that travels alone is sent without
 * asking for any, because passing the next barrier proves that it arrived. It is sent again only if that takes long.
 */
final class Courier {
    private static final long MIN_PROOF_MILLIS = 250;

    /**
     * How long a small frame waits for the next barrier before it is sent again, for each member. Barriers take longer
     * in a large cluster, and repeating every frame would triple their cost.
     */
    private static final long PROOF_MILLIS_PER_NODE = 2;

    private static final long ON_ITS_WAY_MILLIS = 15;

    private final NodeContext node;
    private final Scope scope;
    private final Signal sent;
    private final long proofMillis;
    private final Deque<Unproven> unproven = new ArrayDeque<>();

    private record Unproven(int target, Frame frame, long sentAt) {}

    /** Frames are sent again until they arrive or {@code scope} is cancelled. */
    Courier(NodeContext node, int members, Scope scope) {
        this.node = node;
        this.scope = scope;
        this.sent = new Signal(node.fibers());
        this.proofMillis = Math.max(MIN_PROOF_MILLIS, PROOF_MILLIS_PER_NODE * members);
        scope.spawn(this::resendUnproven);
    }

    /** Starts sending a node one hop's frames, each of which is made only when the one before it has arrived. */
    void send(int target, IntFunction<Frame> frameByIndex) {
        Frame first = frameByIndex.apply(0);
        if (first.isLast() && first.loadBytes() <= node.tuning().limit(Limit.UNACKNOWLEDGED_FRAME_BYTES)) {
            node.rpc().tell(target, first);
            unproven.add(new Unproven(target, first, node.fibers().now()));
            sent.raise();
            return;
        }
        scope.spawn(() -> {
            Frame frame = first;
            deliver(target, frame);
            while (!frame.isLast()) {
                try {
                    frame = frameByIndex.apply(frame.index() + 1);
                } catch (UncheckedIOException _) {
                    // The failure of scratch space has been reported already, and ends the attempt.
                    return;
                }
                deliver(target, frame);
            }
        });
    }

    /** Sends a small frame once more, through a third node. One that has not left yet, or only just, is left alone. */
    void sendRound(int through, int target, MissingFrame missing) {
        for (Unproven small : unproven) {
            if (small.target() == target
                    && small.frame().hop() == missing.hop()
                    && small.frame().barrier().equals(missing.barrier())
                    && node.fibers().now() - small.sentAt() >= ON_ITS_WAY_MILLIS) {
                node.rpc().tell(through, new Detour(target, small.frame()));
                // Have the direct connection checked too, so that sending through other nodes does not hide one that is
                // broken for good.
                node.rpc().doubt(target);
            }
        }
    }

    /** Forgets the frames of all earlier barriers, which every member has passed. */
    void notePassed(Barrier barrier) {
        while (!unproven.isEmpty() && unproven.element().frame().barrier().compareTo(barrier) < 0) {
            unproven.remove();
        }
    }

    private void resendUnproven() {
        while (true) {
            sent.await(() -> !unproven.isEmpty());
            long remainingMillis =
                    unproven.element().sentAt() + proofMillis - node.fibers().now();
            if (remainingMillis > 0) {
                node.fibers().sleep(remainingMillis);
            } else {
                Unproven overdue = unproven.remove();
                scope.spawn(() -> deliver(overdue.target(), overdue.frame()));
            }
        }
    }

    private void deliver(int target, Frame frame) {
        node.fibers()
                .retry(
                        () -> node.rpc().transfer(target, frame, TimeLimits.RESEND_MILLIS / 2, () -> true, _ -> {}),
                        _ -> {});
    }
}
