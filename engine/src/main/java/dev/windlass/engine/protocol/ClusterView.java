package dev.windlass.engine.protocol;

import dev.windlass.engine.ClockMode;
import dev.windlass.engine.EngineException;
import dev.windlass.engine.EngineSettings;
import dev.windlass.engine.Keeping;
import dev.windlass.engine.Kept;
import dev.windlass.engine.budget.Allowance;
import dev.windlass.engine.budget.Room;
import dev.windlass.engine.fiber.Fibers;
import dev.windlass.engine.fiber.Signal;
import dev.windlass.engine.state.CarriedState;
import dev.windlass.engine.state.Version;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;

/** What this node has heard from the coordinator. It only moves forward, but may be behind. */
public final class ClusterView {

    private static final int NO_COORDINATOR = -1;

    /**
     * The last 1/8 of a window's length before its close counts as near the close, since an early pass that starts then
     * may still be running at it.
     */
    private static final int URGENT_SHARE_OF_WINDOW = 8;

    /**
     * A coordinator that has been heard for this long, with no gap as long as this, is trusted to know which nodes are
     * down.
     */
    private static final long STEADY_MILLIS = 1_000;

    /**
     * For this long after a new plan, a partition's former owner counts as its second copy. By then the
     * {@link Followers} table has caught up, even in the largest cluster.
     */
    private static final long FORMER_OWNERS_MILLIS = 15_000;

    private static final int[] NO_NODES = {};

    private final EngineSettings settings;
    private final Fibers fibers;
    private final Signal changed;
    private final LatestTime latestTime;
    private final AtomicReference<Publication> publication = new AtomicReference<>(Publication.NONE);
    private final Map<Integer, Plan> plansWhenFoundSlow = new HashMap<>();
    private volatile Plan plan;
    private volatile Map<Integer, Integer> partitionsByOwner = Map.of();
    private volatile Followers followers;
    private volatile int[] formerOwners = NO_NODES;
    private long planHeardAt;
    private int announcedFollowers;
    private volatile Progress progress;
    private volatile @Nullable Commit latest;
    private int coordinator = NO_COORDINATOR;
    private long term;
    private long sequence;
    private Directive.Starvation starvation = Directive.Starvation.NONE;
    private volatile long contactUntil = Long.MIN_VALUE;
    private long contactSince;
    private volatile long clusterTimeOffset;
    private long heardAt;
    private long steadySince;
    private volatile int[] downNodes = {};
    private int[] excludedNodes = {};
    private volatile List<SlowNode> slowNodes = List.of();
    private volatile int[] nodesSetAside = {};
    private List<Directive.Pace> paces = List.of();
    private @Nullable Batch batch;
    private @Nullable Allowance allowance;

    public ClusterView(Fibers fibers, Shape shape, EngineSettings settings) {
        this.settings = settings;
        this.fibers = fibers;
        this.changed = new Signal(fibers);
        this.latestTime = new LatestTime(fibers::now);
        this.plan = Plan.none(shape);
        this.progress = new Progress(
                0,
                settings.clock(),
                0,
                CarriedState.NO_WINDOW,
                Version.EMPTY,
                0,
                null,
                Voters.UNKNOWN,
                Kept.ALL,
                0,
                0,
                0);
        this.followers = Followers.none(settings.partitions());
    }

    /** Takes in a directive, and tells whether it is the newest so far. The caller raises {@link #changed}. */
    public boolean hear(int sender, Directive directive) {
        learn(directive.progress().publication());
        if (directive.progress().kept() == null) {
            learn(directive.progress().keptBy(Keeping.of(settings)));
        }
        if (directive.term() < term || (directive.term() == term && directive.sequence() <= sequence)) {
            return false;
        }
        if (directive.term() > term || fibers.now() - heardAt > STEADY_MILLIS) {
            steadySince = fibers.now();
        }
        heardAt = fibers.now();
        downNodes = directive.standings().down();
        excludedNodes = directive.standings().excluded();
        slowNodes = directive.standings().slow();
        nodesSetAside = directive.standings().setAside();
        plansWhenFoundSlow.keySet().removeIf(node -> !isSlow(node));
        slowNodes.forEach(slow -> plansWhenFoundSlow.putIfAbsent(slow.node(), plan));
        announcedFollowers = directive.followers();
        coordinator = sender;
        term = directive.term();
        sequence = directive.sequence();
        starvation = directive.starvation();
        paces = directive.own().paces();
        batch = directive.batch();
        allowance = directive.own().allowance() == null
                ? allowance
                : directive.own().allowance();
        Directive.Authority authority = directive.authority();
        if (authority != null) {
            contactSince = isInContact() ? contactSince : fibers.now();
            contactUntil = fibers.now() - authority.ageMillis() + TimeLimits.CONTACT_MILLIS;
            clusterTimeOffset = authority.clusterTime() - fibers.now();
            latestTime.read(authority.latestTime());
        }
        if (heardAt - planHeardAt > FORMER_OWNERS_MILLIS) {
            formerOwners = NO_NODES;
        }
        Plan offered = directive.own().plan();
        if (offered != null && offered.epoch() > plan.epoch()) {
            plan.shape().requireSameAs(offered.shape());
            formerOwners = plan.owners();
            planHeardAt = heardAt;
            plan = offered;
            partitionsByOwner = offered.partitionsByOwner();
        }
        // Take the progress only if this node has its plan. A new plan drops unfinished passes, and the progress must
        // not be used before they are dropped here.
        if (directive.progress().epoch() == plan.epoch()) {
            progress = directive.progress();
            latest = directive.latest();
        }
        return true;
    }

    /** Returns what was nearly full when all nodes were last up. */
    public List<Room> warnings() {
        return allowance == null ? List.of() : allowance.warnings();
    }

    /** Tells whether the disks are nearly full, or full. */
    public boolean isDiskScarce() {
        return allowance != null && allowance.diskIsScarce();
    }

    /**
     * Tells whether the disks are nearly full and the cluster has no room for more input. That shows sooner than a
     * shortage, which may also name another resource.
     */
    public boolean isOutOfDisk() {
        return allowance != null && allowance.diskIsScarce() && allowance.clusterBytes() == 0;
    }

    public Signal changed() {
        return changed;
    }

    /** Returns the latest plan that this node has heard of. Any thread may call this. */
    public Plan plan() {
        return plan;
    }

    /** Counts the partitions that the {@link #plan} gives a node. Any thread may call this. */
    public int partitionsOf(int node) {
        return partitionsByOwner.getOrDefault(node, 0);
    }

    /**
     * Returns the latest publication that this node has heard of from any node, which may be ahead of the
     * {@link #progress}. Any thread may call this.
     */
    public Publication publication() {
        return Objects.requireNonNull(publication.get());
    }

    /** Adds to the {@link #publication}, and returns it. Any thread may call this. */
    public Publication learn(Publication heard) {
        return publication.accumulateAndGet(heard, Publication::with);
    }

    /** Adds to what this node knows to have expired. Any thread may call this. */
    public void learn(Kept heard) {
        var _ = learn(new Publication(CarriedState.NO_WINDOW, 0, Voters.UNKNOWN, heard));
    }

    /** Returns what has not expired, as far as this node has heard. Any thread may call this. */
    public Kept kept() {
        return publication().kept();
    }

    /** Returns the table of the nodes that have a second copy of each partition in memory. Any thread may call this. */
    public Followers followers() {
        return followers;
    }

    /**
     * Returns who is likely to have a partition's second copy. If the table names the owner, it is from before a
     * handover, and the former owner is returned. Any thread may call this.
     */
    public int followerOf(int partition) {
        int listed = followers.nodes()[partition];
        int[] former = formerOwners;
        return partition < former.length && listed == plan.owners()[partition] && !isDown(former[partition])
                ? former[partition]
                : listed;
    }

    public void setFollowers(Followers fetched) {
        followers = fetched;
    }

    /** Returns the fingerprint of the coordinator's table of followers. */
    public int announcedFollowers() {
        return announcedFollowers;
    }

    public Progress progress() {
        return progress;
    }

    /** Returns a window's commit, if it is the last that this node has heard of. Any thread may call this. */
    public Optional<Commit> commitOf(long window) {
        return Optional.ofNullable(latest).filter(commit -> commit.first() <= window && window <= commit.last());
    }

    public long term() {
        return term;
    }

    public long sequence() {
        return sequence;
    }

    public Directive.Starvation starvation() {
        return starvation;
    }

    public List<Directive.Pace> paces() {
        return paces;
    }

    public List<SlowNode> slowNodes() {
        return slowNodes;
    }

    /** Returns the last plan that this node heard of before it heard that the given node is slow. */
    public Optional<Plan> planWhenFoundSlow(int node) {
        return Optional.ofNullable(plansWhenFoundSlow.get(node));
    }

    /** Tells whether the coordinator has found a node slow. Any thread may call this. */
    public boolean isSlow(int node) {
        return !slowNodes.isEmpty() && slowNodes.stream().anyMatch(slow -> slow.node() == node);
    }

    /** Returns the nodes that are set aside, in order. */
    public int[] nodesSetAside() {
        return nodesSetAside;
    }

    /**
     * Tells whether a node is set aside for being somewhat slow, so that no window should wait for it. Any thread may
     * call this.
     */
    public boolean isSetAside(int node) {
        return Arrays.binarySearch(nodesSetAside, node) >= 0;
    }

    /** Tells whether the coordinator has ordered a pass, as last heard. */
    public boolean hasBatch() {
        return batch != null;
    }

    /** Refuses a client of the given node if that is slow, since any other node will serve it sooner. Any thread may call this. */
    public void turnAwayIfSlow(int node) {
        for (SlowNode slow : slowNodes) {
            if (slow.node() == node) {
                throw EngineException.unavailable(slow.inWords() + ": ask another node");
            }
        }
    }

    public int coordinator() {
        return coordinator;
    }

    /** Tells whether the cluster is running a loop that a window waits for, or may soon. */
    public boolean isLooping() {
        if (batch == null || !batch.early() || progress.clock() == ClockMode.MANUAL) {
            return batch != null;
        }
        return isNearCloseOf(batch.windows()[0]);
    }

    /**
     * Tells whether the next window is due by the wall clock, or will be soon. A short window counts only once it is
     * overdue. Otherwise housekeeping, which runs every second, might always find itself near a close.
     */
    public boolean isNearClose() {
        long window = progress.published() + 1;
        return progress.clock() == ClockMode.WALL
                && (settings.window().toMillis() > 2 * Fibers.HOUSEKEEPING_MILLIS
                        ? isNearCloseOf(window)
                        : clusterTime() >= dueAt(window) + Fibers.HOUSEKEEPING_MILLIS);
    }

    /** Returns when a node's last directive came, if it sent the latest, and otherwise a time long ago. */
    public long lastHeardFrom(int node) {
        return node == coordinator ? heardAt : Long.MIN_VALUE / 2;
    }

    public boolean isInContact() {
        return fibers.now() < contactUntil;
    }

    /** Returns for how long this node has been in contact without a break. */
    public long contactMillis() {
        return isInContact() ? fibers.now() - contactSince : 0;
    }

    /** Tells whether the coordinator is sure to hear a node, and so is not about to move its partitions. */
    public boolean vouchesFor(int node) {
        return fibers.now() - heardAt <= STEADY_MILLIS && heardAt - steadySince >= STEADY_MILLIS && !isDown(node);
    }

    /** Tells whether the coordinator counts a node as down. Any thread may call this. */
    public boolean isDown(int node) {
        return downNodes.length > 0 && Arrays.stream(downNodes).anyMatch(down -> down == node);
    }

    /** Tells whether the last coordinator that this node has heard had a node at work, however long ago that was. */
    public boolean wasAtWork(int node) {
        return plan.epoch() > 0
                && !isDown(node)
                && !isSlow(node)
                && Arrays.stream(excludedNodes).noneMatch(excluded -> excluded == node);
    }

    /** Returns the cluster's time as last heard, which is too early if that message had been waiting. Any thread may call this. */
    public long clusterTime() {
        return fibers.now() + clusterTimeOffset;
    }

    /** Returns an upper bound on the cluster's time, allowing for delayed messages and for jumps of the clocks. */
    public long latestTime() {
        return latestTime.time();
    }

    private boolean isNearCloseOf(long window) {
        return clusterTime() >= dueAt(window) - settings.window().toMillis() / URGENT_SHARE_OF_WINDOW;
    }

    private long dueAt(long window) {
        return settings.startOf(window + 1) + settings.grace().toMillis();
    }
}
