package dev.windlass.engine.exchange;

import dev.windlass.engine.EngineException;
import dev.windlass.engine.Limit;
import dev.windlass.engine.fiber.Scope;
import dev.windlass.engine.fiber.Signal;
import dev.windlass.engine.loop.Mail;
import dev.windlass.engine.loop.Tally;
import dev.windlass.engine.protocol.NodeContext;
import dev.windlass.engine.protocol.Plan;
import dev.windlass.engine.state.CarriedState;
import java.io.UncheckedIOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.BinaryOperator;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * One member's part in exchanging the supersteps' messages, or <em>mail</em>, in one epoch.
 *
 * <p>In each hop a member sends every target at least one frame, and the last carries its {@link Tally}. That is the
 * sum over the sender's part of the {@link Grid}, so each hop adds up a larger block. A member that has all its last
 * frames therefore has all its messages, knows that every member has ended the superstep, and holds the global tally.
 *
 * <p>If the grid has several hops, a superstep that follows one with few messages goes by the {@link Stars} instead.
 * If a member has much mail all the same, it holds that back and says so in its frames. All members then make a second
 * exchange by the grid.
 */
public final class Exchange implements AutoCloseable {
    private static final long MAX_FRAME_BYTES = 2 << 20;

    /**
     * The size limit of a frame, as a multiple of the
     * {@linkplain dev.windlass.engine.memory.MemoryAccount#smallArrayBytes size of a small array}. A frame of twice
     * that size would take a whole region of the heap, and its last batch of messages may go past the limit.
     */
    private static final double SMALL_ARRAYS_PER_FRAME = 1.75;

    /**
     * One superstep's messages may take 1/12 of the heap. Those of three supersteps can be on a node at once, beside
     * state and input.
     */
    private static final int HEAP_PER_MAIL_BYTE = 12;

    /**
     * Up to this many bytes of messages are relayed by the network's thread itself, which takes well under a
     * millisecond.
     */
    private static final long LIGHT_MAIL_BYTES = 1 << 20;

    /** A frame counts as missing after this long. On busy virtual machines, 99 frames of 100 take under a third of this. */
    private static final long MISSING_AFTER_MILLIS = 40;

    /** How often a missing frame is asked for. After that its sender repeats it by itself. */
    private static final int TIMES_TO_ASK = 5;

    private static final int MOST_MISSING_FRAMES = 2;

    /** A barrier that takes longer is shown in the status. */
    private static final long SLOW_MILLIS = 750;

    private final NodeContext node;
    private final Courier courier;
    private final long epoch;
    private final int[] memberNodes;
    private final int self;
    private final List<Hop> gridHops;
    private final List<Hop> starHops;

    /** A superstep sends its messages through the {@link Stars} if it is expected to have fewer than this many. */
    private final long starMessages;

    private final boolean takesDetours;
    private final long bufferBytes;
    private final Signal arrived;
    private final NavigableMap<Barrier, Round> rounds = new TreeMap<>();
    private final CompletableFuture<UncheckedIOException> scratchFailure = new CompletableFuture<>();
    private Barrier passed = new Barrier(CarriedState.NO_WINDOW, 0, 0);
    private @Nullable Passage passage;

    // The number of all members' messages in the last superstep, and in the last one that began a batch. All members
    // have the same numbers, and so expect the same of the next superstep.
    private long lastMessages;
    private long lastEntryMessages = Long.MAX_VALUE;

    /** Frames are sent in {@code scope}, and sent again until they arrive or it is cancelled. */
    public Exchange(NodeContext node, Plan plan, Scope scope) {
        this.node = node;
        this.courier = new Courier(node, plan.members().size(), scope);
        this.epoch = plan.epoch();
        this.memberNodes = plan.ownerNodes();
        int[] memberOfPartition = Arrays.stream(plan.owners())
                .map(owner -> Arrays.binarySearch(memberNodes, owner))
                .toArray();
        this.self = Arrays.binarySearch(memberNodes, node.id());
        Grid grid = plan.grid() ? Grid.relayed(memberNodes.length) : Grid.direct(memberNodes.length);
        Stars stars = Stars.of(memberNodes.length, node.tuning().limit(Limit.STAR_MEMBERS));
        // A member that owns no partition runs no loop.
        this.gridHops = self < 0 ? List.of() : Hop.allOf(grid, 0, self, memberOfPartition);
        this.starHops = self < 0 ? List.of() : Hop.allOf(stars, grid.hops(), self, memberOfPartition);
        // Where frames go straight to their receivers, stars save nothing even on 24 machines, and a wrong guess costs
        // a barrier.
        this.starMessages = plan.grid() ? (long) stars.stars() * node.tuning().limit(Limit.STAR_MESSAGES) : 0;
        this.takesDetours = plan.grid() && memberNodes.length > 2;
        this.bufferBytes = Math.min(node.tuning().bufferBytes(), node.settings().memoryBytes() / HEAP_PER_MAIL_BYTE);
        this.arrived = new Signal(node.fibers());
    }

    /** Returns how much of one superstep's messages may be kept in memory, in bytes. */
    public long bufferBytes() {
        return bufferBytes;
    }

    /** Returns the mail of the superstep that ends at a barrier. It stays open until the next barrier is passed. */
    public Mail mail(Barrier barrier) {
        return round(barrier).mail();
    }

    /** Delivers a superstep's mail, waits until every member has done the same, and returns the sum of all tallies. */
    public Tally pass(Barrier barrier, Tally own, BinaryOperator<Tally> sum) {
        requireWholeMail();
        Round round = round(barrier);
        Tally total = own;
        boolean triesStars = (barrier.number() == 0 ? lastEntryMessages : lastMessages) < starMessages;
        if (triesStars) {
            if (round.ownBytes() > node.tuning().limit(Limit.STAR_MAIL_BYTES)) {
                round.noteMailHeldBack();
            }
            total = make(new Passage(barrier, round, /* byStars= */ true, own, sum));
        }
        if (!triesStars || round.isMailHeldBack()) {
            total = make(new Passage(barrier, round, /* byStars= */ false, own, sum));
        }
        lastMessages = total.messages();
        lastEntryMessages = barrier.number() == 0 ? lastMessages : lastEntryMessages;
        passed = barrier;
        courier.notePassed(barrier);
        // Every member has passed the earlier barriers, so their messages can be freed.
        free(rounds.headMap(barrier));
        return total;
    }

    /** Frees the mail of a batch's last superstep, once every member has finished that batch. No further barrier may come for long. */
    public void freePassedMail() {
        free(rounds.headMap(passed, true));
    }

    private static void free(SortedMap<Barrier, Round> ended) {
        ended.values().forEach(round -> round.mail().close());
        ended.clear();
    }

    /** Completes, on any thread, once scratch space has refused or lost some mail. The attempt cannot go on then. */
    public CompletableFuture<UncheckedIOException> scratchFailure() {
        return scratchFailure;
    }

    /**
     * Fails if messages could not be read from scratch space. Call it before any of the job's results leave this node,
     * since the job may have swallowed that failure.
     */
    public void requireWholeMail() {
        if (scratchFailure.isDone()) {
            throw scratchFailure.join();
        }
    }

    /** Accepts a frame of this epoch. It never blocks, whatever this member is doing. */
    public void receive(Frame frame) {
        if (frame.barrier().compareTo(passed) <= 0) {
            return;
        }
        if (round(frame.barrier()).receive(frame) && passage != null) {
            passage.relayIfLight();
            arrived.raise();
        }
    }

    /** Handles another node's notice that it is still waiting for a frame from this member. */
    public void noteMissing(int asker, MissingFrame missing) {
        if (takesDetours && missing.epoch() == epoch) {
            int through;
            do {
                through = memberNodes[node.fibers().random().nextInt(memberNodes.length)];
            } while (through == asker || through == node.id());
            courier.sendRound(through, asker, missing);
        }
    }

    /** Tells whether this member has been waiting for others for a while. */
    public boolean isWaiting() {
        return passage != null && passage.awaitsOthers() && node.fibers().now() - passage.sentAt >= SLOW_MILLIS;
    }

    /** Says which nodes this member is waiting for, or nothing if it has not waited for long. */
    public String waitingFor() {
        Passage current = passage;
        if (current == null || !isWaiting()) {
            return "";
        }
        return "waiting for nodes "
                + current.awaited().mapToObj(member -> memberNodes[member]).toList();
    }

    @Override
    public void close() {
        free(rounds);
    }

    private Tally make(Passage current) {
        passage = current;
        try {
            while (!current.goOn()) {
                awaitOthers(current);
            }
            return current.total;
        } finally {
            passage = null;
        }
    }

    /**
     * Waits for the other members' frames, and asks for those that are missing. Among thousands of connections, one often holds a
     * frame for 0.2 s or more, as after the loss of a last packet, and all members would wait for it.
     */
    private void awaitOthers(Passage current) {
        for (int asked = 0; takesDetours && asked < TIMES_TO_ASK; asked++) {
            if (arrived.await(() -> !current.awaitsOthers(), MISSING_AFTER_MILLIS)) {
                return;
            }
            current.askForMissingFrames();
        }
        arrived.await(() -> !current.awaitsOthers());
    }

    private List<Frame.Load> takeFrameful(Deque<Mail.Parcel> parcels) {
        long fittingBytes = (long) (SMALL_ARRAYS_PER_FRAME * node.memory().smallArrayBytes());
        long frameBytes = Math.min(Math.min(MAX_FRAME_BYTES, fittingBytes), bufferBytes / 4);
        List<Frame.Load> loads = new ArrayList<>();
        for (long bytes = 0; bytes <= frameBytes && !parcels.isEmpty(); ) {
            Mail.Parcel parcel = parcels.remove();
            loads.add(Frame.Load.of(
                    parcel.partition(), parcel.channel(), parcel.contents().get(), /* mayPack= */ gridHops.size() > 1));
            bytes += loads.getLast().messages().encodedBytes();
        }
        return loads;
    }

    private Round round(Barrier barrier) {
        return rounds.computeIfAbsent(
                barrier,
                _ -> new Round(
                        new Mail(bufferBytes, node.memory(), node.platform().scratch(), scratchFailure::complete)));
    }

    /**
     * This member's way through the hops of one barrier, by one kind of {@link Routes}. In each hop it sends, awaits
     * the others, and adds up their tallies.
     */
    private final class Passage {
        private final Barrier barrier;
        private final Round round;
        private final boolean byStars;
        private final Deque<Hop> hopsLeft;
        private final BinaryOperator<Tally> sum;
        private Tally total;
        private boolean hasSent;
        private long sentAt;

        /** A failure that happened on another fiber, kept for the loop to report. */
        private @Nullable EngineException failure;

        Passage(Barrier barrier, Round round, boolean byStars, Tally own, BinaryOperator<Tally> sum) {
            this.barrier = barrier;
            this.round = round;
            this.byStars = byStars;
            this.hopsLeft = new ArrayDeque<>(byStars ? starHops : gridHops);
            this.total = own;
            this.sum = sum;
        }

        /** Goes as far as it can without waiting, and tells whether that is to the end. */
        boolean goOn() {
            if (failure != null) {
                throw failure;
            }
            while (!hopsLeft.isEmpty() && !awaitsOthers()) {
                if (hasSent) {
                    addUp(hopsLeft.element());
                    hopsLeft.remove();
                } else {
                    send(hopsLeft.element());
                }
                hasSent = !hasSent;
            }
            return hopsLeft.isEmpty();
        }

        /**
         * Relays on the thread that has just brought a frame, if there are few messages. That spares waking the loop's
         * thread, and then the network's again.
         */
        void relayIfLight() {
            if (round.mail().postedBytes() <= LIGHT_MAIL_BYTES) {
                try {
                    var _ = goOn();
                } catch (EngineException e) {
                    failure = e;
                }
            }
        }

        boolean awaitsOthers() {
            return hasSent
                    && round.talliesOf(hopsLeft.element()).size()
                            < hopsLeft.element().senders().length;
        }

        IntStream awaited() {
            Hop hop = hopsLeft.element();
            return Arrays.stream(hop.senders())
                    .filter(member -> !round.talliesOf(hop).containsKey(member));
        }

        /** Asks for missing frames, unless many are missing: then their senders are late, and not their connections. */
        void askForMissingFrames() {
            if (awaited().count() <= MOST_MISSING_FRAMES) {
                MissingFrame missing =
                        new MissingFrame(epoch, barrier, hopsLeft.element().number());
                awaited().forEach(member -> node.rpc().tell(memberNodes[member], missing));
            }
        }

        private void send(Hop hop) {
            Map<Integer, Deque<Mail.Parcel>> byTarget = new TreeMap<>();
            for (int target : hop.targets()) {
                byTarget.put(target, new ArrayDeque<>());
            }
            // Send no messages through the stars if some member has too many. An exchange by the grid follows then, and
            // takes each message on from wherever it is.
            boolean holdsBack = byStars && round.isMailHeldBack();
            if (!holdsBack && !byTarget.isEmpty()) {
                for (Mail.Parcel parcel : round.mail().takeAll(partition -> hop.nextHolders()[partition] != self)) {
                    Objects.requireNonNull(byTarget.get(hop.nextHolders()[parcel.partition()]))
                            .add(parcel);
                }
            }
            Tally told = total;
            byTarget.forEach((target, parcels) -> courier.send(memberNodes[target], index -> {
                List<Frame.Load> loads = takeFrameful(parcels);
                return new Frame(
                        epoch, barrier, hop.number(), self, index, loads, parcels.isEmpty() ? told : null, holdsBack);
            }));
            sentAt = node.fibers().now();
        }

        /**
         * Adds the members' tallies up in the order of the members, so that all who fold the same floating-point parts round them
         * alike.
         */
        private void addUp(Hop hop) {
            SortedMap<Integer, Tally> parts = new TreeMap<>(round.talliesOf(hop));
            if (!hop.bringsTotal()) {
                parts.put(self, total);
            }
            total = parts.values().stream().reduce(sum).orElseThrow();
        }
    }
}
