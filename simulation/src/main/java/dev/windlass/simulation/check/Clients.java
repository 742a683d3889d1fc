package dev.windlass.simulation.check;

import dev.windlass.engine.EngineSettings;
import dev.windlass.engine.calls.ClusterStatus;
import dev.windlass.simulation.cluster.Cluster;
import dev.windlass.simulation.platform.Site;
import java.time.Duration;
import java.util.Optional;
import java.util.Set;
import java.util.function.IntPredicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Everyone who uses one cluster. They share what they have been told, so that it can be checked as one history. */
public final class Clients {
    /** How long a cluster that is able to make progress may take to do so. */
    private static final long PROGRESS_MILLIS = 60_000;

    private final Cluster cluster;
    private final EngineSettings settings;
    private final Site site;
    private final Caller caller;
    private final Watermark watermark;
    private final Audit audit;
    private final Writer writer;
    private final Reader reader;

    public Clients(Cluster cluster) {
        this.cluster = cluster;
        this.settings = cluster.settings();
        this.site = cluster.site();
        this.caller = new Caller(cluster);
        this.watermark = new Watermark(cluster.world(), settings);
        this.audit = new Audit(settings, cluster.workload());
        this.writer = new Writer(cluster, caller, watermark, audit);
        this.reader = new Reader(cluster, caller, watermark, audit);
    }

    /** Has calls that may go to any node leave these out, as a load balancer would. */
    public void leaveOut(Set<Integer> nodes) {
        caller.leaveOut(nodes);
    }

    /** Has a call that gets no answer go on to a random node, perhaps the same, instead of the next. */
    public void retryAtRandom() {
        caller.retryAtRandom();
    }

    /** Has all calls avoid a node on which one has timed out, until it runs again. */
    public void avoidSilentNodes() {
        caller.avoidSilentNodes();
    }

    /** Has a call that gets no answer wait at least this long before it is made again. */
    public void retryAfter(int millis) {
        caller.retryAfter(millis);
    }

    /** Returns how many calls a node has turned away. */
    public int refusals() {
        return caller.refusals();
    }

    public Writer writer() {
        return writer;
    }

    /**
     * Returns the writer of a new client, which is as slow as one may be whose records are never to be late. It gives up on a
     * node after 4 s, avoids that node until it runs again, and waits 2 s before each retry.
     */
    public Writer newSlowestWriter() {
        return new Writer(cluster, Caller.slowest(cluster), watermark, audit);
    }

    /** Like {@link #newSlowestWriter()}, but it offers each batch to that node first. */
    public Writer newSlowestWriter(int firstNode) {
        Caller caller = Caller.slowest(cluster);
        caller.beginAt(firstNode);
        return new Writer(cluster, caller, watermark, audit);
    }

    /** Returns the writer of a new client that is as quick as {@link #writer()}, and avoids silent nodes. */
    public Writer newWriter() {
        Caller own = new Caller(cluster);
        own.avoidSilentNodes();
        return new Writer(cluster, own, watermark, audit);
    }

    /** Returns a named writer that sends its marks through the given client, once it is started. */
    public NamedWriter newNamedWriter(String name, Duration timeout, Writer client) {
        return new NamedWriter(name, timeout, cluster, watermark, client);
    }

    public Reader reader() {
        return reader;
    }

    public Watermark watermark() {
        return watermark;
    }

    public int batches() {
        return audit.batches().size();
    }

    public int reads() {
        return audit.readings();
    }

    /** Returns the status from any node that answers, without the wait for a round that would put a scenario's next step off. */
    public ClusterStatus status() {
        return caller.insist(reader::recentStatus);
    }

    /** Runs work that needs the cluster to make progress, and fails the run if it does not. */
    public void expect(String goal, Runnable work) {
        caller.within(PROGRESS_MILLIS, goal, work, this::everyStatus);
    }

    /** Closes a window if the clock is manual, and waits until it is published. */
    public void publish(long window) {
        expect("publish window " + window, () -> {
            if (!watermark.mayFollowWallClock()) {
                writer.advanceWatermark(settings.startOf(window + 1));
            }
            insist(node -> reader.latest(node).orElse(Reader.NONE) >= window);
        });
    }

    /** Waits until every node is up, ready and answering. */
    public void awaitHealth() {
        expect("get every node to report full health", () -> {
            insist(node -> isHealthy(reader.status(node)));
            site.lineup().nodes().forEach(node -> insist(_ -> isHealthy(reader.recentStatus(node))));
        });
    }

    private static boolean isHealthy(Optional<ClusterStatus> answer) {
        return answer.filter(status -> status.ready() && status.fullyReplicated())
                .isPresent();
    }

    /** Publishes all accepted input, reads the last few windows that have any, and checks every read of the run. */
    public void verify(int lastWindows) {
        var windows = audit.acceptedInput().descendingKeySet();
        publish(windows.isEmpty() ? 0 : windows.first());
        windows.stream().limit(lastWindows).forEach(this::readWhole);
        readWhole(reader.shown());
        audit.verify();
    }

    /** Reads a window's results, summary and input. */
    public void readWhole(long window) {
        expect("read window " + window, () -> {
            insist(node -> reader.results(node, window));
            insist(node -> reader.summary(node, window));
            insist(node -> reader.input(node, window));
        });
    }

    private void insist(IntPredicate attempt) {
        caller.insist(node -> Optional.of(node).filter(attempt::test));
    }

    private String everyStatus() {
        return IntStream.range(0, settings.nodes())
                .mapToObj(node -> "\n  Node " + node + ": "
                        + reader.status(node).map(ClusterStatus::toString).orElse("no answer"))
                .collect(Collectors.joining());
    }
}
