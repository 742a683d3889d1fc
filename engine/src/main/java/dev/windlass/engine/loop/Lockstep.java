package dev.windlass.engine.loop;

import java.util.ArrayList;
import java.util.List;

/**
 * The loops of consecutive windows, which share each superstep's threads, mail and barrier.
 *
 * <p>Only the oldest window has the carried state. A later one takes part for as long as it needs none, and then sits out
 * until it is the oldest. That follows from the loops' positions alone, so all nodes agree on it.
 *
 * <p>The driver repeats three things: {@link #superstep}, an exchange that delivers the mail and sums the tallies of all
 * nodes, and {@link #advance}. In between it adds windows, and takes out the oldest when that has ended.
 */
public final class Lockstep {
    private final Threads threads;
    private final int partitions;
    private final List<WindowLoop> oldestFirst = new ArrayList<>();

    /** {@code partitions} counts those of this node. */
    public Lockstep(Threads threads, int partitions) {
        this.threads = threads;
        this.partitions = partitions;
    }

    public void add(WindowLoop loop) {
        oldestFirst.add(loop);
    }

    public int size() {
        return oldestFirst.size();
    }

    public WindowLoop oldest() {
        return oldestFirst.getFirst();
    }

    /** Removes the oldest window, which has ended, and {@linkplain WindowLoop#finish finishes} it. */
    public List<List<PartitionLoop.Outcome>> finishOldest() {
        return oldestFirst.removeFirst().finish(threads);
    }

    /**
     * Runs one superstep on every partition, in each loop that can go on. It posts what they send, and returns this
     * node's tally.
     */
    public Tally superstep(Mail outgoing) {
        List<WindowLoop.Step> steps = new ArrayList<>();
        List<WindowLoop> waiting = new ArrayList<>();
        long rows = 0;
        for (WindowLoop loop : oldestFirst) {
            if (takesPart(loop)) {
                rows += loop.rowsAhead();
                steps.add(loop.beginStep(outgoing));
            } else {
                waiting.add(loop);
            }
        }
        threads.share(Math.min(threads.count(), partitions * steps.size()), rows, goesOn -> {
            steps.forEach(step -> step.help(goesOn));
            waiting.forEach(loop -> loop.forwardInbox(outgoing));
        });
        return new Tally(steps.stream().map(WindowLoop.Step::tally).toList(), false, oldest().usedCache(), false);
    }

    /** Adds up two tallies of the running superstep. */
    public Tally sum(Tally left, Tally right) {
        if (left.loops().size() != right.loops().size()) {
            throw Catalog.otherJob(oldest().window());
        }
        List<LoopTally> sums = new ArrayList<>();
        for (WindowLoop loop : oldestFirst) {
            if (takesPart(loop)) {
                sums.add(loop.sum(left.loops().get(sums.size()), right.loops().get(sums.size())));
            }
        }
        return new Tally(
                sums,
                left.cutWanted() || right.cutWanted(),
                left.usedCache() || right.usedCache(),
                left.cutFailed() || right.cutFailed());
    }

    /** Moves past the barrier, given the tally of all nodes and the mail that now holds this node's messages. */
    public void advance(Tally total, Mail delivered) {
        threads.noteMailed(delivered.postedRows());
        int next = 0;
        for (WindowLoop loop : oldestFirst) {
            loop.receive(delivered);
            if (takesPart(loop)) {
                loop.advance(total.loops().get(next++));
            }
        }
    }

    private boolean takesPart(WindowLoop loop) {
        return loop == oldest() || loop.canRunAhead();
    }
}
