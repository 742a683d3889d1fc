package dev.windlass.engine.loop;

import dev.windlass.api.Rows;
import dev.windlass.engine.EngineException;
import dev.windlass.engine.state.CarriedState;
import dev.windlass.engine.state.WindowChanges;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Supplier;

/**
 * One attempt at one window, over the partitions of one node.
 *
 * <p>Until it has {@link #ended}, its driver repeats three things: {@link #superstep}, an exchange that delivers the
 * mail and sums the tallies of all nodes, and {@link #advance}. Then it calls {@link #finish}.
 */
public final class WindowLoop {
    private final Catalog catalog;
    private final Limits limits;
    private final Threads threads;
    private final long window;
    private final List<Share> shares;
    private Position position;
    private Mail inbox;

    /**
     * Creates a loop that is about to run its entry.
     *
     * @param inbox empty mail, into which a restored loop's feedback is posted
     */
    public WindowLoop(Catalog catalog, Limits limits, Threads threads, long window, List<Share> shares, Mail inbox) {
        this.catalog = catalog;
        this.limits = limits;
        this.threads = threads;
        this.window = window;
        this.shares = shares;
        this.inbox = inbox;
        this.position = new Position(0, 0, 0, catalog.identities());
    }

    public Position position() {
        return position;
    }

    public boolean ended() {
        return position.stage() == catalog.job().stages().size();
    }

    /** Gives every partition its turn, posts what they send, and returns this node's tally. */
    public Tally superstep(Mail outgoing) {
        List<Tally> tallies = Collections.synchronizedList(new ArrayList<>());
        AtomicInteger next = new AtomicInteger();
        threads.run(lanes(), () -> {
            Lane lane = new Lane(catalog, limits.partitions(), outgoing, limits.bufferBytes(), isLastAllowed());
            for (int index = next.getAndIncrement(); index < shares.size(); index = next.getAndIncrement()) {
                Share share = shares.get(index);
                if (position.barriers() == 0) {
                    share.loop().prepare(share.input());
                }
                share.loop()
                        .superstep(
                                share.state(),
                                position,
                                inbox.take(share.state().partition()),
                                lane);
            }
            tallies.add(finishLane(lane));
        });
        return tallies.stream().reduce(Tally.empty(catalog), (left, right) -> left.plus(right, catalog));
    }

    /** Moves past the barrier, given the tally of all nodes and the mail that now holds this node's messages. */
    public void advance(Tally total, Mail delivered) {
        inbox = delivered;
        int barriers = position.barriers() + 1;
        if (total.endsLoop()) {
            position = new Position(position.stage() + 1, 0, barriers, total.aggregates());
        } else if (!isLastAllowed()) {
            position = new Position(position.stage(), position.superstep() + 1, barriers, total.aggregates());
        } else {
            throw new EngineException(
                    EngineException.Reason.JOB_FAILED,
                    "Window " + window + " has not converged in superstep " + position.barriers()
                            + ", and the limit is " + limits.maxSupersteps() + " supersteps");
        }
    }

    /** Finishes the last loop, and returns each share's outcome in order. */
    public List<PartitionLoop.Outcome> finish() {
        PartitionLoop.Outcome[] outcomes = new PartitionLoop.Outcome[shares.size()];
        AtomicInteger next = new AtomicInteger();
        threads.run(lanes(), () -> {
            for (int index = next.getAndIncrement(); index < shares.size(); index = next.getAndIncrement()) {
                Share share = shares.get(index);
                outcomes[index] = share.loop()
                        .finish(
                                share.state(),
                                position,
                                inbox.take(share.state().partition()));
            }
        });
        return List.of(outcomes);
    }

    /** Tells whether the next superstep is a step, before which the loop can be saved. */
    public boolean canCut() {
        return position.superstep() > 0;
    }

    /** Returns a share's cut. The parts must be fetched and written before the next superstep. For compute threads. */
    public List<Supplier<CutPart>> save(Share share) {
        List<Supplier<CutPart>> parts = new ArrayList<>();
        share.loop().save(share.state(), position).forEach(part -> parts.add(() -> part));
        for (Mail.Parcel parcel : inbox.peek(share.state().partition())) {
            parts.add(() ->
                    new CutPart.Feedback(parcel.channel(), parcel.contents().get()));
        }
        return parts;
    }

    /** Takes in the next part of a share's cut, before this loop's first superstep. For compute threads. */
    public synchronized void restore(Share share, CutPart part) {
        switch (part) {
            case CutPart.Header header -> {
                position = header.position();
                share.loop().restoreHeader(header, share.input());
            }
            case CutPart.Carried(WindowChanges changes) -> share.state().apply(changes);
            case CutPart.Input(Rows rows) -> share.loop().restoreInput(rows);
            case CutPart.LoopRows rows -> share.loop().restoreRows(rows);
            case CutPart.Feedback(int channel, Rows messages) ->
                inbox.post(share.state().partition(), channel, messages);
        }
    }

    private boolean isLastAllowed() {
        return position.superstep() + 1 >= limits.maxSupersteps();
    }

    private int lanes() {
        return Math.min(threads.count(), shares.size());
    }

    /** The last flush runs the job's combiners outside any partition's turn. */
    private Tally finishLane(Lane lane) {
        try {
            return lane.finish();
        } catch (RuntimeException e) {
            throw EngineException.jobFailed(
                    "Window " + window + " failed to send in superstep " + position.barriers(), e);
        }
    }

    /** One partition's share of the window. {@code input} is complete, and may be partly prepared. */
    public record Share(PartitionLoop loop, CarriedState state, List<Rows> input) {}

    /** The sizes that a loop works within. {@code bufferBytes} bounds the messages that a thread holds back. */
    public record Limits(int partitions, int maxSupersteps, long bufferBytes) {}
}
