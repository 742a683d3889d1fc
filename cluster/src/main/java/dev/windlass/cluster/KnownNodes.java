package dev.windlass.cluster;

import dev.windlass.engine.platform.Lineup;
import dev.windlass.engine.platform.Zones;
import java.security.SecureRandom;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BiConsumer;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The latest {@link NodeList} that one process has heard of, and what it means for that process. */
public final class KnownNodes {
    private static final Logger LOG = LoggerFactory.getLogger(KnownNodes.class);
    private static final long WAIT_MILLIS = 1_000;
    private static final long LISTENERS_MILLIS = 3_000;

    private final ClusterIdentity identity = new ClusterIdentity();
    private final long process = new SecureRandom().nextLong() | 1;
    private final int id;
    private final NodeList configured;
    private final List<BiConsumer<NodeList, NodeList>> listeners = new CopyOnWriteArrayList<>();
    private final CompletableFuture<Departure> departure = new CompletableFuture<>();

    /** The last list that each peer has offered which it has only from its disk, and not from running voters. */
    private final Map<Integer, NodeList> unconfirmedOffers = new ConcurrentHashMap<>();

    private final AtomicLong unprovenOffers = new AtomicLong();
    private volatile int confirmedVersion;
    private volatile NodeList list;
    private volatile Lineup lineup;
    private volatile long zonesVersion = -1;
    private volatile Optional<String> ownZone = Optional.empty();
    private volatile Set<Integer> slow = Set.of();
    private volatile Set<Integer> down = Set.of();
    private volatile long pageBytes;
    private volatile boolean waiting;
    private volatile boolean served;
    private volatile boolean caughtUp;
    private volatile boolean diskRefusingWrites;
    private volatile @Nullable String votersWait;
    private volatile BooleanSupplier diskProbeFails = () -> false;

    private volatile BooleanSupplier storeIsCurrent = () -> false;

    KnownNodes(int id, NodeList configured) {
        this.id = id;
        this.configured = configured;
        this.list = configured;
        this.lineup = configured.lineup();
    }

    public ClusterIdentity identity() {
        return identity;
    }

    /** Returns a number that tells this process from any other with its node's id. */
    public long process() {
        return process;
    }

    /** Returns the list that this process was started with. */
    public NodeList configured() {
        return configured;
    }

    public NodeList list() {
        return list;
    }

    /** Returns the list once every listener has acted on it. */
    public synchronized NodeList settledList() {
        return list;
    }

    public Lineup lineup() {
        return lineup;
    }

    /** Names this process's zone, which it declares to the cluster when its store starts. */
    public void setOwnZone(String name) {
        ownZone = Optional.of(Zones.requireName(name));
    }

    public Optional<String> ownZone() {
        return ownZone;
    }

    /** Takes in the zones that the nodes have declared, if they are newer. */
    public synchronized void adoptZones(Zones declared, long version) {
        if (version > zonesVersion) {
            lineup = lineup.withZones(declared);
            zonesVersion = version;
        }
    }

    public long zonesVersion() {
        return zonesVersion;
    }

    /** Notes which nodes the coordinator has found slow. */
    public void noteSlow(Set<Integer> nodes) {
        slow = Set.copyOf(nodes);
    }

    public boolean isSlow(int node) {
        return slow.contains(node);
    }

    /** Notes which nodes the coordinator counts as down. */
    public void noteDown(Set<Integer> nodes) {
        down = Set.copyOf(nodes);
    }

    public Set<Integer> down() {
        return down;
    }

    /** Has a listener told of each change, with the lists before and after it, one change at a time. */
    public void onChange(BiConsumer<NodeList, NodeList> listener) {
        listeners.add(listener);
    }

    /**
     * Takes in a list that has been agreed, if it is newer. A process that joins was started with a list that is not its
     * cluster's first, so until it has heard one, it takes the cluster's name from that too.
     */
    public synchronized void adopt(NodeList heard) {
        NodeList before = list;
        if (heard.version() <= before.version() || (before.version() > 0 && heard.cluster() != before.cluster())) {
            return;
        }
        list = heard;
        lineup = heard.lineup().withZones(lineup.zones());
        Optional<Departure> leftOut = whyLeftOut(heard).map(reason -> new Departure(Departure.STAY_DOWN, reason));
        // Let the listeners save the list first, but do not wait long for a disk that hangs.
        leftOut.ifPresent(why -> departure.completeOnTimeout(why, LISTENERS_MILLIS, TimeUnit.MILLISECONDS));
        listeners.forEach(listener -> listener.accept(before, heard));
        leftOut.ifPresent(this::depart);
        notifyAll();
    }

    private Optional<String> whyLeftOut(NodeList heard) {
        if (heard.is(id, NodeList.State.RETIRED)) {
            return Optional.of("it has been retired. Its data is no longer needed");
        }
        if (served && isExpected()) {
            return Optional.of(
                    "it is to join the cluster, and its data directory has been in use. Start it on an empty one");
        }
        if (served && id < heard.size() && !isListed(heard)) {
            return Optional.of(
                    "it has been replaced by the node at " + heard.addressOf(id)
                            + ". Disable its service. Its data is no longer needed, and must be removed before this machine joins again");
        }
        return Optional.empty();
    }

    /** Like {@link #adopt}, for a list that running voters are known to have stored. */
    public synchronized void adoptConfirmed(NodeList agreed) {
        adopt(agreed);
        if (agreed.agreesWith(list)) {
            // Prefer the copy with more history. Release 0.3.0 drops the former hosts from a list, and 0.5.0 drops the
            // signed changes of voters.
            if (!agreed.formerHosts().isEmpty()
                    && agreed.successions().size() >= list.successions().size()) {
                list = agreed;
            }
            confirmedVersion = agreed.version();
        }
    }

    /**
     * Considers a list that a peer has only from its disk, which may come from a clone of the cluster that has changed
     * its nodes. Voters that all start during a change have no better source. So it is adopted if this node's disk is
     * new, if this node expects the change, or if as many peers as a majority of the voters offer it.
     */
    public synchronized void considerUnconfirmed(int peer, NodeList offered) {
        unconfirmedOffers.put(peer, offered);
        if (!served
                || (list.isChanging() && offered.version() == list.version() + 1)
                || unconfirmedOffers.values().stream()
                                .filter(offered::agreesWith)
                                .count()
                        > offered.electorate().voters().size() / 2) {
            adopt(offered);
            unconfirmedOffers.clear();
        }
    }

    public synchronized boolean isConfirmed(NodeList own) {
        return own.version() <= confirmedVersion;
    }

    /**
     * Tells whether a machine with these names has left the cluster. A list from an old disk may wrongly say so of one
     * that is back, so a later list that a member offers can overrule it. It takes no lock, since handshakes call it.
     */
    boolean hasLeft(List<String> names) {
        NodeList own = list;
        return own.hasLeft(names)
                && (own.version() <= confirmedVersion
                        || unconfirmedOffers.values().stream()
                                .allMatch(offered -> offered.version() <= own.version() || offered.hasLeft(names)));
    }

    /** Tells whether a machine with these names has a node or is about to, by this node's list or by a later one that a peer offers. */
    boolean hasNodeOn(List<String> names) {
        NodeList own = list;
        return own.hasNodeOn(names)
                || (!caughtUp
                        && !hasLeft(names)
                        && unconfirmedOffers.values().stream()
                                .anyMatch(offered -> offered.version() > own.version() && offered.hasNodeOn(names)));
    }

    /**
     * Notes that a host which could not prove that it belongs to the cluster has offered a list with this process in
     * it.
     */
    public void noteUnprovenOffer() {
        unprovenOffers.incrementAndGet();
    }

    public long unprovenOffers() {
        return unprovenOffers.get();
    }

    /** Notes that the running voters have given this process their list. */
    public void noteCaughtUp() {
        caughtUp = true;
    }

    /** Tells whether a list has this very process's address for its id. */
    public boolean isListed(NodeList in) {
        return in.addressOf(id).equals(configured.addressOf(id));
    }

    /**
     * Notes that this node's disk has been in use. A list without this node then means that it has left, and not that
     * it has yet to join.
     */
    public void noteServed() {
        served = true;
    }

    public boolean hasServed() {
        return served;
    }

    /** Blocks until this process is in the list. */
    public synchronized void awaitListed() throws InterruptedException {
        RareLog progress = RareLog.afterAWhile(LOG);
        waiting = true;
        while (!isListed(list)) {
            whyNotListed().ifPresent(progress::info);
            wait(WAIT_MILLIS);
        }
        waiting = false;
        noteServed();
    }

    /** Tells whether this process has been announced, and has passed all checks that come before its admission. */
    public boolean isWaitingToJoin() {
        return waiting && isExpected() && !departure.isDone();
    }

    /** Tells whether this node's disk takes no writes. The node then neither votes nor stores, and could not start again. */
    public boolean isDiskRefusingWrites() {
        return diskRefusingWrites || diskProbeFails.getAsBoolean();
    }

    public void setDiskRefusingWrites(boolean refusing) {
        diskRefusingWrites = refusing;
    }

    /** Says in words which other voters this one waits for before it may start, and what ends the wait. */
    public Optional<String> votersWait() {
        return Optional.ofNullable(votersWait);
    }

    public void setVotersWait(@Nullable String wait) {
        votersWait = wait;
    }

    /**
     * Sets a test of whether the disk fails writes. Without it, only a voter that has tried to write would find that
     * out.
     */
    public void followDiskProbe(BooleanSupplier fails) {
        diskProbeFails = fails;
    }

    /** Tells whether this node's store runs, and is neither empty nor old. It may not have been checked yet. */
    public boolean hasCurrentStore() {
        return storeIsCurrent.getAsBoolean();
    }

    /** Returns this process's memory for state. */
    public long pageBytes() {
        return pageBytes;
    }

    public void setPageBytes(long bytes) {
        pageBytes = bytes;
    }

    public void followStore(BooleanSupplier isCurrent) {
        storeIsCurrent = isCurrent;
    }

    /** Completes when this process should end. It does no harm by running on for a while. */
    public CompletableFuture<Departure> departure() {
        return departure;
    }

    public void depart(Departure why) {
        departure.complete(why);
    }

    private boolean isExpected() {
        return list.step().newcomers().contains(new NodeList.Newcomer(id, configured.addressOf(id)));
    }

    /** Says what this process waits for, unless it is in the list. */
    public Optional<String> whyNotListed() {
        NodeAddress self = configured.addressOf(id);
        if (isListed(list)) {
            return Optional.empty();
        }
        if (isExpected()) {
            return Optional.of("Node " + id + " waits to be let in. 'windlass nodes list' shows what for");
        }
        return Optional.of(
                id < list.size()
                        ? "Node %d is at %s, so this process does nothing until 'windlass nodes replace %d %s'"
                                .formatted(id, list.addressOf(id), id, self)
                        : "The cluster has no node %d, so this process does nothing until 'windlass nodes add %s' gives it that id"
                                .formatted(id, self));
    }
}
