package dev.windlass.simulation.cluster;

import dev.windlass.api.JobPlan;
import dev.windlass.engine.Allowances;
import dev.windlass.engine.EngineSettings;
import dev.windlass.engine.Tuning;
import dev.windlass.engine.host.Platform;
import dev.windlass.engine.memory.MemoryAccount;
import dev.windlass.engine.node.Node;
import dev.windlass.engine.page.PagePool;
import dev.windlass.simulation.platform.SimScratch;
import dev.windlass.simulation.platform.Site;
import dev.windlass.simulation.workload.Workload;
import dev.windlass.simulation.world.NodeProcess;
import dev.windlass.simulation.world.World;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/** The nodes of one cluster, all started. */
public final class Cluster {
    /** Tests shrink the heap, for the sake of small passes, below the size of the answers by which they are checked. */
    private static final long LEAST_ACCOUNT_BYTES = 16 << 20;

    /** The size of a heap region. It is so small that even little data takes whole regions. */
    private static final int REGION_BYTES = 4 << 10;

    private final Site site;
    private EngineSettings settings;
    private final Tuning tuning;
    private final Workload workload;

    private final Node[] engines;
    private final SimScratch[] scratches;
    private final Platform[] platforms;
    private long accountBytes;
    private long pageBytes = 1 << 30;
    private JobPlan plan;

    /** Starts a cluster that runs {@code plan}, which is the workload's own or one that behaves like it. */
    public Cluster(World world, EngineSettings settings, Tuning tuning, Workload workload, JobPlan plan) {
        this.site = new Site(world, settings.nodes());
        this.settings = settings;
        this.accountBytes = Math.max(LEAST_ACCOUNT_BYTES, settings.memoryBytes());
        // A test that shrinks the heap shrinks the filters with it, and leaves the state room to grow.
        this.tuning = tuning.withFilterBytes(settings.memoryBytes() / 4);
        this.workload = workload;
        this.plan = plan;
        this.engines = new Node[settings.nodes()];
        this.platforms = new Platform[settings.nodes()];
        this.scratches = new SimScratch[settings.nodes()];
        nodes().forEach(this::start);
    }

    /** Gives the nodes that start from now on another build of the job. */
    public void replaceBuild(long build) {
        replacePlan(new JobPlan(plan.input(), plan.stages(), plan.declarations(), build));
    }

    /** Gives the nodes that start from now on another job. */
    public void replacePlan(JobPlan next) {
        plan = next;
    }

    /** Starts a node, unless it is alive. */
    public void start(int node) {
        if (!process(node).isAlive()) {
            NodeProcess process = site.topology().machine(node).boot();
            scratches[node] = new SimScratch(site.meter(), process);
            MemoryAccount memory = new MemoryAccount(accountBytes, REGION_BYTES);
            platforms[node] = site.platformFor(process, scratches[node], pageBytes, memory);
            engines[node] = Node.start(node, settings, tuning, plan, platforms[node]);
        }
    }

    /** Kills a node's process on a machine that goes on, and so tells the others. A bare kill is as silent as a power cut. */
    public void crash(int node) {
        if (process(node).isAlive()) {
            process(node).kill();
            site.refuseConnections(nodes(), node);
        }
    }

    public NodeProcess process(int node) {
        return site.topology().machine(node).process();
    }

    /** Returns the engine of a node's latest process. Only that process's threads may call it. */
    public Node engine(int node) {
        return engines[node];
    }

    /** Gives the nodes that start from now on that much memory for their state. */
    public void setPageBytes(long bytes) {
        pageBytes = bytes;
    }

    /** Gives the nodes that start from now on that much heap. */
    public void setMemoryBytes(long bytes) {
        accountBytes = bytes;
        changeSettings(settings.keptWindows(), settings.keptInputWindows(), bytes);
    }

    /** Makes the nodes that start from now on keep so many windows, and their input. */
    public void setKeptWindows(long windows) {
        changeSettings(windows, windows, settings.memoryBytes());
    }

    /** Makes the nodes that start from now on ask the supplier for their allowances at each use. */
    public void setAllowances(Supplier<Allowances> allowances) {
        settings = new EngineSettings(
                settings.nodes(),
                settings.partitions(),
                settings.window(),
                settings.maxRetryWait(),
                settings.clock(),
                settings.keyRetention(),
                settings.memoryBytes(),
                allowances);
    }

    private void changeSettings(long keptWindows, long keptInputWindows, long memoryBytes) {
        settings = new EngineSettings(
                settings.nodes(),
                settings.partitions(),
                settings.window(),
                settings.grace(),
                settings.maxRetryWait(),
                settings.clock(),
                settings.futureWindows(),
                keptWindows,
                keptInputWindows,
                settings.keyRetention(),
                settings.maxSupersteps(),
                memoryBytes);
    }

    public PagePool pages(int node) {
        return platforms[node].pages();
    }

    public MemoryAccount memory(int node) {
        return platforms[node].memory();
    }

    public long scratchBytes() {
        return nodes().stream().mapToLong(node -> scratches[node].bytesInUse()).sum();
    }

    public List<Integer> nodes() {
        return IntStream.range(0, settings.nodes()).boxed().toList();
    }

    public int anyNode() {
        return world().random().nextInt(settings.nodes());
    }

    public World world() {
        return site.world();
    }

    public Site site() {
        return site;
    }

    public EngineSettings settings() {
        return settings;
    }

    public Workload workload() {
        return workload;
    }

    public JobPlan plan() {
        return plan;
    }
}
