package dev.windlass.engine.loop;

import dev.windlass.api.Headroom;
import dev.windlass.api.LaterWindow;
import dev.windlass.api.Rows;
import dev.windlass.api.StateUse;
import dev.windlass.engine.EngineException;
import dev.windlass.engine.JobCode;
import dev.windlass.engine.state.CarriedState;
import dev.windlass.engine.state.WindowChanges;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BooleanSupplier;
import java.util.function.IntConsumer;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import java.util.stream.Stream;

/** One attempt at one window, over the partitions of one node. A {@link Lockstep} takes it through its supersteps. */
public final class WindowLoop {
    /** Finishing a window in one partition takes about as long as handling so many messages. */
    private static final int ROWS_PER_FINISH = 50;

    private final Catalog catalog;
    private final Limits limits;
    private final long window;
    private final List<Share> shares;
    private Position position;
    private Mailbox inbox;

    /**
     * An estimate of the next superstep's work: the messages that all nodes sent in the last superstep, or at first this node's
     * input records.
     */
    private long rowsAhead;

    /**
     * Creates a loop that is about to run its entry.
     *
     * @param inbox empty mail, into which a restored loop's feedback is posted
     * @param box tells this window's messages from those of the others that run beside it
     */
    public WindowLoop(Catalog catalog, Limits limits, long window, List<Share> shares, Mail inbox, int box) {
        this.catalog = catalog;
        this.limits = limits;
        this.window = window;
        this.shares = shares;
        this.inbox = new Mailbox(inbox, box);
        this.position = new Position(0, 0, 0, catalog.identities());
        for (Share share : shares) {
            Stream.concat(Stream.of(share), share.later().stream())
                    .forEach(each -> each.input().forEach(batch -> rowsAhead += batch.size()));
        }
    }

    public long window() {
        return window;
    }

    public Position position() {
        return position;
    }

    public boolean ended() {
        return position.stage() == catalog.job().stages().size();
    }

    /**
     * Tells whether the next superstep can do without carried state. A loop's first superstep also finishes the loop
     * before it, so that one counts too.
     */
    boolean canRunAhead() {
        int stage = position.stage();
        boolean finishesLoop = position.superstep() == 0 && stage > 0;
        return !ended()
                && stateUse(stage) != StateUse.THROUGHOUT
                && (!finishesLoop || stateUse(stage - 1) == StateUse.NEVER);
    }

    boolean usedCache() {
        return shares.stream().anyMatch(share -> share.loop().usedCache());
    }

    long rowsAhead() {
        return rowsAhead;
    }

    Step beginStep(Mail outgoing) {
        return new Step(inbox.in(outgoing));
    }

    /**
     * Copies the undelivered messages of a loop that skips a superstep into the next superstep's mail, since their own
     * is about to be freed.
     */
    void forwardInbox(Mail outgoing) {
        for (Share share : shares) {
            for (Mail.Parcel parcel : inbox.take(share.state().partition())) {
                inbox.in(outgoing)
                        .post(
                                parcel.partition(),
                                parcel.channel(),
                                parcel.contents().get());
            }
        }
    }

    void receive(Mail delivered) {
        inbox = inbox.in(delivered);
    }

    LoopTally sum(LoopTally left, LoopTally right) {
        return left.plus(right, catalog, window);
    }

    /** Moves past the barrier, given the tally of all nodes. */
    void advance(LoopTally total) {
        rowsAhead = total.messages();
        int barriers = position.barriers() + 1;
        if (!total.votedToContinue()) {
            position = new Position(position.stage() + 1, 0, barriers, total.aggregates());
        } else if (!isLastAllowed()) {
            position = new Position(position.stage(), position.superstep() + 1, barriers, total.aggregates());
        } else {
            throw EngineException.jobFailed("Window " + window + " has not converged in superstep "
                    + position.barriers() + ", and the limit is " + limits.maxSupersteps() + " supersteps");
        }
    }

    /** Finishes the last loop. Returns each share's outcome in order, for this window and then for each that has shared its loop. */
    List<List<PartitionLoop.Outcome>> finish(Threads threads) {
        int sharing = sharingWindows();
        PartitionLoop.Outcome[][] outcomes = new PartitionLoop.Outcome[1 + sharing][shares.size()];
        AtomicInteger next = new AtomicInteger();
        threads.share(
                Math.min(threads.count(), shares.size()),
                rowsAhead + (long) sharing * shares.size() * ROWS_PER_FINISH,
                goesOn -> limits.memory()
                        .run(
                                window,
                                () -> takeTurns(next, goesOn, index -> {
                                    Share share = shares.get(index);
                                    List<PartitionLoop.Outcome> own = share.loop()
                                            .finish(
                                                    share.state(),
                                                    position,
                                                    inbox.take(share.state().partition()),
                                                    sharing);
                                    for (int later = 0; later <= sharing; later++) {
                                        outcomes[later][index] = own.get(later);
                                    }
                                    limits.memory().forget(share.loop());
                                })));
        return Arrays.stream(outcomes).map(List::of).toList();
    }

    private int sharingWindows() {
        int offered = shares.getFirst().later().size();
        long agreed = offered == 0 ? 0 : position.aggregated()[catalog.numberOf(LaterWindow.SHARING)];
        return agreed == LaterWindow.SHARING.identity() ? 0 : Math.clamp(agreed, 0, offered);
    }

    /** Runs the partitions that no other thread has taken, for as long as {@code goesOn} allows. */
    private void takeTurns(AtomicInteger next, BooleanSupplier goesOn, IntConsumer turn) {
        while (next.get() < shares.size() && goesOn.getAsBoolean()) {
            int index = next.getAndIncrement();
            if (index < shares.size()) {
                turn.accept(index);
            }
        }
    }

    /** Tells whether the loop can be saved now, which is before any superstep but its first. */
    public boolean canCut() {
        return position.superstep() > 0;
    }

    /** Returns about how large the largest part of one partition's saved loop is. For compute threads. */
    public long largestPartBytes(Share share) {
        return limits.memory().call(window, () -> share.loop().largestPartBytes(share.state()));
    }

    /**
     * Returns the parts in which one partition's loop is saved. The parts must be fetched and written before the next
     * superstep. For compute threads.
     */
    public List<Supplier<CutPart>> save(Share share) {
        List<Supplier<CutPart>> parts = new ArrayList<>();
        limits.memory()
                .run(window, () -> share.loop().save(share.state(), position).forEach(part -> parts.add(() -> part)));
        for (Mail.Parcel parcel : inbox.peek(share.state().partition())) {
            parts.add(() ->
                    new CutPart.Feedback(parcel.channel(), parcel.contents().get()));
        }
        return parts;
    }

    /**
     * Takes in the next part of one partition's saved loop, before this loop's first superstep. For compute threads.
     */
    public synchronized void restore(Share share, CutPart part) {
        switch (part) {
            case CutPart.Header header -> {
                position = header.position();
                share.loop().restoreHeader(header);
            }
            case CutPart.Taken taken -> share.loop().restoreTaken(taken);
            case CutPart.Carried(WindowChanges changes) -> share.loop().restoreChanges(share.state(), changes);
            case CutPart.Input(Rows rows) -> share.loop().restoreInput(rows);
            case CutPart.LoopRows rows -> share.loop().restoreRows(rows);
            case CutPart.Feedback(int channel, Rows messages) ->
                inbox.post(share.state().partition(), channel, messages);
        }
    }

    private boolean isLastAllowed() {
        return position.superstep() + 1 >= limits.maxSupersteps();
    }

    private Headroom headroom() {
        return new Headroom(
                limits.spare().memoryBytes(),
                limits.spare().reservedBytes(),
                limits.spare().diskBytes(),
                limits.spare().heapBytes(),
                Math.min(limits.spare().heapBytes(), Long.MAX_VALUE / shares.size()) * shares.size(),
                limits.maxSupersteps() - position.superstep() - 1,
                limits.spare().superstepsAfter().applyAsInt(position.superstep()),
                limits.spare().isClosed(),
                limits.spare().isBehind(),
                limits.spare().partitionsPerThread(),
                limits.spare().retry(),
                limits.spare().awaitsHandover(),
                limits.spare().barrierMillis());
    }

    private StateUse stateUse(int stage) {
        return catalog.job().stages().get(stage).stateUse();
    }

    /**
     * Sends what a thread has still buffered. That runs the job's combiners outside any partition's call, so their failures are
     * caught here.
     */
    private LoopTally finishLane(Lane lane) {
        return JobCode.call(
                () -> "Window " + window + " failed to send in superstep " + position.barriers(), lane::finish);
    }

    /** One superstep of this window, whose partitions go to whichever thread is free. */
    final class Step {
        private final Mailbox outgoing;
        private final AtomicInteger next = new AtomicInteger();
        private final List<LoopTally> tallies = Collections.synchronizedList(new ArrayList<>());

        private Step(Mailbox outgoing) {
            this.outgoing = outgoing;
        }

        /** Runs partitions on the calling thread, until none is left. */
        void help(BooleanSupplier goesOn) {
            limits.memory().run(window, () -> giveTurns(goesOn));
        }

        private void giveTurns(BooleanSupplier goesOn) {
            Lane lane = new Lane(catalog, limits, outgoing, headroom());
            takeTurns(next, goesOn, index -> {
                Share share = shares.get(index);
                if (position.barriers() == 0) {
                    share.prepare();
                }
                share.loop()
                        .superstep(
                                share.state(),
                                position,
                                inbox.take(share.state().partition()),
                                lane);
                limits.memory().count(share.loop(), window());
            });
            tallies.add(finishLane(lane));
        }

        /** Returns this node's tally, once all calls of {@link #help} have returned. */
        LoopTally tally() {
            return tallies.stream().reduce(LoopTally.empty(catalog), WindowLoop.this::sum);
        }
    }

    /**
     * One partition's share of a pass.
     *
     * @param input may be partly prepared. A loop that is restored does not use it.
     * @param later its shares of the windows that may {@linkplain LaterWindow share} the loop
     */
    public record Share(PartitionLoop loop, CarriedState state, List<Rows> input, List<Share> later) {
        public Share(PartitionLoop loop, CarriedState state, List<Rows> input) {
            this(loop, state, input, List.of());
        }

        /**
         * Returns the first of one partition's shares of consecutive windows, with the others attached as its
         * {@code later} ones.
         */
        public static Share leading(List<Share> all) {
            Share first = all.getFirst();
            return new Share(first.loop, first.state, first.input, all.subList(1, all.size()));
        }

        private void prepare() {
            loop.prepare(input);
            later.forEach(Share::prepare);
            loop.offer(later.stream().map(Share::loop).toList());
        }
    }

    /** The sizes that a loop works within. A thread holds back up to {@code bufferBytes}, or {@code parcelBytes} for each partition. */
    public record Limits(
            int partitions,
            int maxSupersteps,
            long bufferBytes,
            long parcelBytes,
            LoopMemory memory,
            PassHeadroom spare,
            LongSupplier clock) {}
}
