package dev.windlass.server.node;

import dev.windlass.api.JobPlan;
import dev.windlass.engine.Allowances;
import dev.windlass.engine.EngineException;
import dev.windlass.engine.EngineSettings;
import dev.windlass.engine.Requester;
import dev.windlass.engine.platform.Metadata;
import dev.windlass.server.backup.Description;
import dev.windlass.server.endpoints.ClusterSettings;
import dev.windlass.server.input.IdRule;
import dev.windlass.server.jobs.JobSpec;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Enters one node's options in its cluster's {@link SettingsRecord}, and gives the node the settings that follow from that record. */
final class NodeSettings implements ClusterSettings {
    private static final Logger LOG = LoggerFactory.getLogger(NodeSettings.class);

    /**
     * How long to wait for all nodes to start. It covers starting them by hand, but a node that stays down must not
     * keep the others from working.
     */
    private static final Duration LONGEST_WAIT_FOR_ALL = Duration.ofMinutes(1);

    private static final long LEAST_PERIOD_MILLIS = 250;

    /**
     * How often a node reads the settings, for each node in the cluster. All nodes together then ask the voters at most 200 times a
     * second.
     */
    private static final long PERIOD_MILLIS_PER_NODE = 5;

    /**
     * How many periods a change takes to reach all nodes. In one, every running node confirms it, and in the next they all learn
     * that it is stored. The rest is slack.
     */
    private static final int PERIODS_TO_SETTLE = 4;

    private record Known(SettingsRecord record, int version) {
        Known(Metadata.Versioned stored) {
            this(SettingsRecord.fromJson(stored.value()), stored.version());
        }
    }

    private record InForce(Known source, Settings settings, Allowances allowances, JobPlan plan) {}

    private final Metadata metadata;
    private final int node;
    private final SettingsOptions options;
    private final Supplier<Set<Integer>> members;
    private final boolean isForRestore;
    private volatile InForce inForce;
    private volatile List<Choice> inherited = List.of();
    private int reportedVersion;

    /**
     * Waits for the voters, and refuses options that do not suit the cluster. It stores none of them yet, since the
     * node may never be admitted.
     */
    NodeSettings(Metadata metadata, int node, SettingsOptions options, Supplier<Set<Integer>> members)
            throws InterruptedException {
        this.metadata = metadata;
        this.node = node;
        this.options = options;
        this.members = members;
        Known first = SettingsRegister.insist(
                () -> readOrBegin(metadata, options, members.get().size()));
        isForRestore = SettingsRegister.insist(() -> Optional.of(FirstSettings.areForRestore(metadata)));
        Settings wanted =
                options.forNode(first.record.settings(), first.record.settings().nodes());
        JobPlan plan = wanted.job().load();
        SettingsRegister.requireFit(metadata, wanted, plan);
        inForce = new InForce(first, wanted, wanted.allowances(), plan);
    }

    private static Optional<Known> readOrBegin(Metadata metadata, SettingsOptions options, int nodes)
            throws ExecutionException, InterruptedException {
        if (!FirstSettings.followEarlierRelease(metadata, options)) {
            return Optional.empty();
        }
        Optional<Known> stored = metadata.read(SettingsRecord.KEY).get().map(Known::new);
        if (stored.isPresent()) {
            return stored;
        }
        Optional<SettingsRecord> first = FirstSettings.find(metadata, options, nodes);
        return first.isPresent()
                        && metadata.compareAndSet(
                                        SettingsRecord.KEY,
                                        Metadata.ABSENT,
                                        first.get().toJson())
                                .get()
                ? Optional.of(new Known(first.get(), Metadata.ABSENT + 1))
                : Optional.empty();
    }

    /**
     * Releases up to 0.5.0 took the job's parameters from {@code --for-backup} at every start. So they count as an upgraded node's
     * options, from its first start until all nodes have agreed. During the upgrade, so do the parameters of its last start, since none are stored yet.
     */
    private void inheritParameters() {
        List<Choice> proposed = record().proposedAtUpgradeBy(node);
        if (record().awaitsUpgradeOf(node)) {
            inherited = options.parametersOfBackup();
        } else if (record().isUpgrading()) {
            inherited = proposed.stream().filter(Choice::isPlainParameter).toList();
        } else if (!proposed.isEmpty()) {
            inherited = options.parametersOfBackup().stream()
                    .filter(proposed::contains)
                    .toList();
        }
    }

    /**
     * Records this node's options in the cluster's settings. Call it before the engine starts, and before any other
     * method.
     */
    void enter() throws InterruptedException {
        inheritParameters();
        boolean turnsStoreOn = record().settings().lacksLinkStore() && !wanted().lacksLinkStore();
        enter(turnsStoreOn);
        if (turnsStoreOn && record().settings().lacksLinkStore()) {
            awaitLinkStore();
            enter(/* waits= */ false);
        }
    }

    private void enter(boolean waits) throws InterruptedException {
        learn(SettingsRegister.insist(() -> tryChange(record -> withOwnOptions(record, waits))));
    }

    /**
     * Waits a limited time for all nodes to start with the link store on. It stops early if a coordinator renews
     * the control record, which shows that some engine is running without the store.
     */
    private void awaitLinkStore() throws InterruptedException {
        LOG.info("Waiting for all nodes to start with --link-store on");
        SettingsRegister.Try<Integer> control = () -> {
            glance();
            return Optional.of(metadata.version(Metadata.CONTROL_KEY).get());
        };
        int atFirst = SettingsRegister.insist(control);
        long start = System.nanoTime();
        while (SettingsRegister.insist(control) == atFirst
                && record().settings().lacksLinkStore()
                && System.nanoTime() - start < LONGEST_WAIT_FOR_ALL.toNanos()) {
            Thread.sleep(period());
        }
    }

    /**
     * Keeps reading the cluster's settings until the process ends, and passes them to the listener with this node's
     * options applied.
     */
    void follow(Consumer<Settings> listener) {
        listener.accept(wanted());
        Thread.ofPlatform().name("settings").daemon().start(() -> {
            try {
                while (true) {
                    Thread.sleep(period());
                    if (refresh()) {
                        listener.accept(wanted());
                    }
                }
            } catch (InterruptedException _) {
                // Nothing interrupts this thread.
            }
        });
    }

    /**
     * Waits briefly for the other nodes to confirm a change of settings that this node was the last to ask for, so
     * that it is in force once this node is up.
     */
    void awaitConfirmations() throws InterruptedException {
        long end = System.nanoTime() + period().multipliedBy(PERIODS_TO_SETTLE).toNanos();
        while (record().awaitsConfirmation() && end - System.nanoTime() > 0) {
            Thread.sleep(period().dividedBy(10));
        }
    }

    /**
     * Reads the cluster's record of settings again, and tells whether it has changed. A restore, or a node that has
     * left, may call for another change.
     */
    boolean refresh() throws InterruptedException {
        try {
            glance();
            if (members.get().contains(node)
                    && !withOwnOptions(record(), /* waits= */ false).equals(record())) {
                enter(/* waits= */ false);
            }
        } catch (ExecutionException e) {
            LOG.debug("The voters do not answer, so the settings stay as they are", e);
        }
        int before = reportedVersion;
        reportedVersion = inForce.source.version;
        return reportedVersion != before;
    }

    /** Returns the stored settings with this node's options over them. */
    Settings wanted() {
        return wantedOver(record());
    }

    Settings inForce() {
        return inForce.settings;
    }

    EngineSettings forEngine() {
        return inForce().forEngine(() -> inForce.allowances);
    }

    /** Returns a plan whose every loop has the parameters that are in force when it begins. */
    JobPlan plan() {
        JobPlan first = inForce.plan;
        List<JobPlan.Stage> stages = IntStream.range(0, first.stages().size())
                .mapToObj(stage -> first.stages()
                        .get(stage)
                        .withLoop(context ->
                                inForce.plan.stages().get(stage).loop().create(context)))
                .toList();
        return new JobPlan(first.input(), stages, first.declarations(), first.build());
    }

    @Override
    public JobSpec job() {
        return inForce().job();
    }

    @Override
    public IdRule ids() {
        return inForce().ids();
    }

    @Override
    public List<String> differences() {
        return record().differences(members.get());
    }

    @Override
    public SortedMap<String, String> parametersOfMost() {
        return record().ofMost(members.get()).job().parameters();
    }

    @Override
    public SortedMap<String, String> fixedAmong(SortedMap<String, String> parameters) {
        return job().builtIn().isPresent() ? ExpiryOptions.leftOutOf(parameters) : parameters;
    }

    @Override
    public SortedMap<String, String> parametersToSave() {
        // Release 0.5.0 did not store the job's parameters. After an upgrade they are missing until every node has
        // started and reported its own.
        if (record().isUpgrading()) {
            return record().relaxed(wanted()).job().parameters();
        }
        // A built-in job has the same parameters on all nodes. A user's job may differ, so save those that most nodes
        // have.
        return job().builtIn().isPresent() ? job().parameters() : parametersOfMost();
    }

    @Override
    public SortedMap<String, Long> limits() {
        SortedMap<String, Long> limits = new TreeMap<>();
        Settings settings = inForce();
        Choice.LIMITS.forEach(
                option -> Optional.ofNullable(Choice.of(option, settings).value())
                        .ifPresent(value -> limits.put(option, Long.valueOf(value))));
        return limits;
    }

    @Override
    public boolean isForRestore() {
        return isForRestore;
    }

    @Override
    public void restore(Description backup) throws InterruptedException {
        Known before = inForce.source;
        try {
            learn(tryChange(record -> withOwnOptions(
                            SettingsRecord.of(
                                    Choice.applyAll(Choice.allOf(backup), record.settings()), record.beginning()),
                            /* waits= */ false))
                    .orElseThrow(() -> EngineException.unavailable("The cluster's settings are just being changed")));
        } catch (ExecutionException e) {
            throw EngineException.unavailable("The voters, which keep the settings, do not answer: " + e.getCause());
        }
        if (!before.equals(inForce.source)) {
            // Give the other nodes time to learn the new settings before the cluster takes links.
            Thread.sleep(period().multipliedBy(PERIODS_TO_SETTLE));
        }
    }

    private SettingsRecord record() {
        return inForce.source.record;
    }

    private Settings wantedOver(SettingsRecord record) {
        Settings stored = record.settings();
        List<Choice> unset = inherited.stream()
                .filter(choice -> Choice.of(choice.option(), stored).value() == null)
                .toList();
        return options.forNode(unset.isEmpty() ? stored : Choice.applyAll(unset, stored), stored.nodes());
    }

    private SettingsRecord withOwnOptions(SettingsRecord record, boolean waits) {
        return record.after(node, wantedOver(record), waits, members.get());
    }

    private void glance() throws ExecutionException, InterruptedException {
        metadata.glance(SettingsRecord.KEY)
                .get()
                .filter(stored -> stored.version() > inForce.source.version)
                .map(Known::new)
                .ifPresent(this::learn);
    }

    /**
     * Tries to change the cluster's record of settings. Returns nothing if another node has written first, and then
     * backs off for a while, since all may start at once.
     */
    private Optional<Known> tryChange(UnaryOperator<SettingsRecord> change)
            throws ExecutionException, InterruptedException {
        Known before = new Known(metadata.read(SettingsRecord.KEY).get().orElseThrow());
        SettingsRecord after = change.apply(before.record);
        if (after.equals(before.record)) {
            return Optional.of(before);
        }
        Requester.requireCurrentWaiting();
        if (metadata.compareAndSet(SettingsRecord.KEY, before.version, after.toJson())
                .get()) {
            return Optional.of(new Known(after, before.version + 1));
        }
        Thread.sleep(ThreadLocalRandom.current()
                .nextLong(1 + 2 * PERIOD_MILLIS_PER_NODE * members.get().size()));
        return Optional.empty();
    }

    private synchronized void learn(Known known) {
        if (known.version < inForce.source.version) {
            return;
        }
        Settings wanted = wantedOver(known.record);
        Settings settings = known.record.inForce().removingNoMoreThan(wanted).waitingForRetries(wanted.maxRetryWait());
        // A user's job keeps this node's own parameters, which go with the code in its jar. BuildGuard keeps nodes that
        // differ in either out of one loop.
        if (settings.job().builtIn().isEmpty()) {
            settings = settings.with(wanted.job());
        }
        JobPlan plan =
                settings.job().equals(job()) ? inForce.plan : settings.job().load();
        inForce = new InForce(known, settings, settings.allowances(), plan);
    }

    private Duration period() {
        return Duration.ofMillis(Math.max(
                LEAST_PERIOD_MILLIS, PERIOD_MILLIS_PER_NODE * members.get().size()));
    }
}
