package dev.windlass.engine.exchange;

import dev.windlass.engine.fiber.Scope;
import dev.windlass.engine.fiber.Signal;
import dev.windlass.engine.loop.Mail;
import dev.windlass.engine.loop.Tally;
import dev.windlass.engine.protocol.NodeContext;
import dev.windlass.engine.protocol.Plan;
import dev.windlass.engine.state.CarriedState;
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
import org.jspecify.annotations.Nullable;

/**
 * One member's part in the exchanges of one epoch.
 *
 * <p>In each hop a member sends every target at least one frame, and the last carries its tally. Each member's tally so
 * reaches one member of every column, and the second hop sums each column. A member that has all its last frames
 * therefore has all its messages, knows that every member has ended the superstep, and holds the global tally.
 */
public final class Exchange implements AutoCloseable {
    private static final long MAX_FRAME_BYTES = 2 << 20;

    /** Three supersteps' mail can be on a node at once, and it shares the heap with state and input. */
    private static final int HEAP_PER_MAIL_BYTE = 12;

    /** A barrier that takes longer is shown in the status. */
    private static final long SLOW_MILLIS = 750;

    private final NodeContext node;
    private final Courier courier;
    private final long epoch;
    private final int[] memberNodes;
    private final int[] memberOfPartition;
    private final int self;
    private final Grid grid;
    private final Peers rowPeers;
    private final Peers columnPeers;
    private final long bufferBytes;
    private final Signal arrived;
    private final NavigableMap<Barrier, Round> rounds = new TreeMap<>();
    private Barrier passed = new Barrier(CarriedState.NO_WINDOW, 0, 0);
    private @Nullable Wait wait;

    /** Frames are sent in {@code scope}, and sent again until they arrive or it is cancelled. */
    public Exchange(NodeContext node, Plan plan, Scope scope) {
        this.node = node;
        this.courier = new Courier(node, scope);
        this.epoch = plan.epoch();
        this.memberNodes = plan.ownerNodes();
        this.memberOfPartition = Arrays.stream(plan.owners())
                .map(owner -> Arrays.binarySearch(memberNodes, owner))
                .toArray();
        this.self = Arrays.binarySearch(memberNodes, node.id());
        this.grid = Grid.of(memberNodes.length, plan.grid());
        this.rowPeers = peers(Grid.Hop.ALONG_ROW);
        this.columnPeers = peers(Grid.Hop.ALONG_COLUMN);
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

    /** Delivers a superstep's mail, waits until every member has done the same, and returns the tally of all. */
    public Tally pass(Barrier barrier, Tally own) {
        Round round = round(barrier);
        Tally total = hop(barrier, rowPeers, own, round.alongRow);
        total = hop(barrier, columnPeers, total, round.alongColumn);
        passed = barrier;
        courier.notePassed(barrier);
        // Every member has passed the earlier barriers, so nothing more is sent from their mail.
        SortedMap<Barrier, Round> earlier = rounds.headMap(barrier);
        earlier.values().forEach(old -> old.mail.close());
        earlier.clear();
        return total;
    }

    /** Takes in a frame of this epoch. It never waits, whatever this member is doing. */
    public void receive(Frame frame) {
        if (frame.barrier().compareTo(passed) <= 0) {
            return;
        }
        Round round = round(frame.barrier());
        Arrivals arrivals = frame.hop() == Grid.Hop.ALONG_ROW ? round.alongRow : round.alongColumn;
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

    /** Says which nodes this member is waiting for, or nothing if it has not waited for long. */
    public String waitingFor() {
        Wait current = wait;
        if (current == null || node.fibers().now() - current.since() < SLOW_MILLIS) {
            return "";
        }
        return "waiting for nodes "
                + Arrays.stream(current.peers().senders())
                        .filter(member -> !current.arrivals().tallies.containsKey(member))
                        .mapToObj(member -> memberNodes[member])
                        .toList();
    }

    @Override
    public void close() {
        rounds.values().forEach(round -> round.mail.close());
        rounds.clear();
    }

    private Tally hop(Barrier barrier, Peers peers, Tally own, Arrivals arrivals) {
        Grid.Hop hop = peers.hop();
        Map<Integer, Deque<Mail.Parcel>> byTarget = new TreeMap<>();
        for (int target : peers.targets()) {
            byTarget.put(target, new ArrayDeque<>());
        }
        for (Mail.Parcel parcel : mail(barrier).takeAll(partition -> nextHolder(hop, partition) != self)) {
            Objects.requireNonNull(byTarget.get(nextHolder(hop, parcel.partition())))
                    .add(parcel);
        }
        byTarget.forEach((target, parcels) -> courier.send(memberNodes[target], index -> {
            List<Frame.Load> loads = takeFrameful(parcels);
            return new Frame(epoch, barrier, hop, self, index, loads, parcels.isEmpty() ? own : null);
        }));
        wait = new Wait(peers, arrivals, node.fibers().now());
        arrived.await(() -> arrivals.tallies.size() == peers.senders().length);
        wait = null;
        // In the order of the members, so that all who fold the same floating-point parts round them alike.
        arrivals.tallies.put(self, own);
        return arrivals.tallies.values().stream()
                .reduce((left, right) -> left.plus(right, node.catalog()))
                .orElseThrow();
    }

    private List<Frame.Load> takeFrameful(Deque<Mail.Parcel> parcels) {
        long frameBytes = Math.min(MAX_FRAME_BYTES, bufferBytes / 4);
        List<Frame.Load> loads = new ArrayList<>();
        for (long bytes = 0; bytes <= frameBytes && !parcels.isEmpty(); ) {
            Mail.Parcel parcel = parcels.remove();
            loads.add(new Frame.Load(
                    parcel.partition(), parcel.channel(), parcel.contents().get()));
            bytes += loads.getLast().messages().encodedBytes();
        }
        return loads;
    }

    private Peers peers(Grid.Hop hop) {
        return new Peers(hop, grid.targets(hop, self), grid.senders(hop, self));
    }

    private int nextHolder(Grid.Hop hop, int partition) {
        return grid.next(hop, self, memberOfPartition[partition]);
    }

    private Round round(Barrier barrier) {
        return rounds.computeIfAbsent(
                barrier,
                _ -> new Round(new Mail(bufferBytes, node.platform().scratch()), new Arrivals(), new Arrivals()));
    }

    /** The members that this one sends to, and hears from, in one hop. */
    private record Peers(Grid.Hop hop, int[] targets, int[] senders) {}

    private record Wait(Peers peers, Arrivals arrivals, long since) {}

    private record Round(Mail mail, Arrivals alongRow, Arrivals alongColumn) {}

    /** What has come in during one hop, by sender. */
    private static final class Arrivals {
        final Map<Integer, Integer> nextIndex = new HashMap<>();
        final Map<Integer, Tally> tallies = new TreeMap<>();
    }
}
