package dev.windlass.engine.exchange;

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
import java.util.HashMap;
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
 * One member's part in the exchanges of one epoch.
 *
 * <p>In each hop a member sends every target at least one frame, and the last carries its tally. That is the sum over
 * the sender's part of the {@link Grid}, so each hop adds up a larger block. A member that has all its last frames
 * therefore has all its messages, knows that every member has ended the superstep, and holds the global tally.
 */
public final class Exchange implements AutoCloseable {
    private static final long MAX_FRAME_BYTES = 2 << 20;

    /** A frame of twice a small array's size would take a whole region of the heap, and the last parcel may go past the limit. */
    private static final double SMALL_ARRAYS_PER_FRAME = 1.75;

    /** Three supersteps' mail can be on a node at once, and it shares the heap with state and input. */
    private static final int HEAP_PER_MAIL_BYTE = 12;

    /** A barrier that takes longer is shown in the status. */
    private static final long SLOW_MILLIS = 750;

    private final NodeContext node;
    private final Courier courier;
    private final long epoch;
    private final int[] memberNodes;
    private final int self;
    private final List<Hop> hops;
    private final long bufferBytes;
    private final Signal arrived;
    private final NavigableMap<Barrier, Round> rounds = new TreeMap<>();
    private final CompletableFuture<UncheckedIOException> scratchFailure = new CompletableFuture<>();
    private Barrier passed = new Barrier(CarriedState.NO_WINDOW, 0, 0);
    private @Nullable Wait wait;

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
        // A member that owns no partition runs no loop.
        this.hops = IntStream.range(0, self < 0 ? 0 : grid.hops())
                .mapToObj(number -> Hop.of(grid, number, self, memberOfPartition))
                .toList();
        this.bufferBytes = Math.min(node.tuning().bufferBytes(), node.settings().memoryBytes() / HEAP_PER_MAIL_BYTE);
        this.arrived = new Signal(node.fibers());
    }

    /** Returns how much of one superstep's mail is kept in memory. */
    public long bufferBytes() {
        return bufferBytes;
    }

    /** Returns the mail of the superstep that ends at a barrier. It stays open until the next barrier is passed. */
    public Mail mail(Barrier barrier) {
        return round(barrier).mail;
    }

    /** Delivers a superstep's mail, waits until every member has done the same, and returns the sum of all tallies. */
    public Tally pass(Barrier barrier, Tally own, BinaryOperator<Tally> sum) {
        requireWholeMail();
        Round round = round(barrier);
        Tally total = own;
        for (Hop hop : hops) {
            total = make(hop, barrier, total, round.arrivals.get(hop.number()), sum);
        }
        passed = barrier;
        courier.notePassed(barrier);
        // Every member has passed the earlier barriers, so nothing more is sent from their mail.
        SortedMap<Barrier, Round> earlier = rounds.headMap(barrier);
        earlier.values().forEach(old -> old.mail.close());
        earlier.clear();
        return total;
    }

    /** Completes, on any thread, once scratch space has refused or lost some mail. The attempt cannot go on then. */
    public CompletableFuture<UncheckedIOException> scratchFailure() {
        return scratchFailure;
    }

    /** Comes before anything leaves this node that a job has made of its mail, since the job may have swallowed the failure. */
    public void requireWholeMail() {
        if (scratchFailure.isDone()) {
            throw scratchFailure.join();
        }
    }

    /** Takes in a frame of this epoch. It never waits, whatever this member is doing. */
    public void receive(Frame frame) {
        if (frame.barrier().compareTo(passed) <= 0) {
            return;
        }
        Round round = round(frame.barrier());
        Arrivals arrivals = round.arrivals.get(frame.hop());
        if (arrivals.nextIndex.getOrDefault(frame.sender(), 0) != frame.index()) {
            return;
        }
        frame.loads().forEach(load -> round.mail.post(load.partition(), load.channel(), load.messages()));
        arrivals.nextIndex.put(frame.sender(), frame.index() + 1);
        if (frame.tally() != null) {
            arrivals.tallies.put(frame.sender(), frame.tally());
            arrived.raise();
        }
    }

    /** Tells whether this member has been waiting for others for a while. */
    public boolean isWaiting() {
        return wait != null && node.fibers().now() - wait.since() >= SLOW_MILLIS;
    }

    /** Says which nodes this member is waiting for, or nothing if it has not waited for long. */
    public String waitingFor() {
        Wait current = wait;
        if (current == null || !isWaiting()) {
            return "";
        }
        return "waiting for nodes "
                + Arrays.stream(current.hop().senders())
                        .filter(member -> !current.arrivals().tallies.containsKey(member))
                        .mapToObj(member -> memberNodes[member])
                        .toList();
    }

    @Override
    public void close() {
        rounds.values().forEach(round -> round.mail.close());
        rounds.clear();
    }

    private Tally make(Hop hop, Barrier barrier, Tally own, Arrivals arrivals, BinaryOperator<Tally> sum) {
        Map<Integer, Deque<Mail.Parcel>> byTarget = new TreeMap<>();
        for (int target : hop.targets()) {
            byTarget.put(target, new ArrayDeque<>());
        }
        for (Mail.Parcel parcel : mail(barrier).takeAll(partition -> hop.nextHolders()[partition] != self)) {
            Objects.requireNonNull(byTarget.get(hop.nextHolders()[parcel.partition()]))
                    .add(parcel);
        }
        byTarget.forEach((target, parcels) -> courier.send(memberNodes[target], index -> {
            List<Frame.Load> loads = takeFrameful(parcels);
            return new Frame(epoch, barrier, hop.number(), self, index, loads, parcels.isEmpty() ? own : null);
        }));
        wait = new Wait(hop, arrivals, node.fibers().now());
        arrived.await(() -> arrivals.tallies.size() == hop.senders().length);
        wait = null;
        // In the order of the members, so that all who fold the same floating-point parts round them alike.
        arrivals.tallies.put(self, own);
        return arrivals.tallies.values().stream().reduce(sum).orElseThrow();
    }

    private List<Frame.Load> takeFrameful(Deque<Mail.Parcel> parcels) {
        long fittingBytes = (long) (SMALL_ARRAYS_PER_FRAME * node.memory().smallArrayBytes());
        long frameBytes = Math.min(Math.min(MAX_FRAME_BYTES, fittingBytes), bufferBytes / 4);
        List<Frame.Load> loads = new ArrayList<>();
        for (long bytes = 0; bytes <= frameBytes && !parcels.isEmpty(); ) {
            Mail.Parcel parcel = parcels.remove();
            loads.add(new Frame.Load(
                    parcel.partition(), parcel.channel(), parcel.contents().get()));
            bytes += loads.getLast().messages().encodedBytes();
        }
        return loads;
    }

    private Round round(Barrier barrier) {
        return rounds.computeIfAbsent(
                barrier,
                _ -> new Round(
                        new Mail(bufferBytes, node.memory(), node.platform().scratch(), scratchFailure::complete),
                        hops.stream().map(_ -> new Arrivals()).toList()));
    }

    /**
     * This member's part in one hop.
     *
     * @param nextHolders for each partition, the member to which its messages go
     */
    private record Hop(int number, int[] targets, int[] senders, int[] nextHolders) {
        static Hop of(Grid grid, int number, int self, int[] memberOfPartition) {
            return new Hop(
                    number,
                    grid.targets(number, self),
                    grid.senders(number, self),
                    Arrays.stream(memberOfPartition)
                            .map(receiver -> grid.next(number, self, receiver))
                            .toArray());
        }
    }

    private record Wait(Hop hop, Arrivals arrivals, long since) {}

    private record Round(Mail mail, List<Arrivals> arrivals) {}

    /** What has come in during one hop, by sender. */
    private static final class Arrivals {
        final Map<Integer, Integer> nextIndex = new HashMap<>();
        final Map<Integer, Tally> tallies = new TreeMap<>();
    }
}
