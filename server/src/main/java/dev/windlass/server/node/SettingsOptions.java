package dev.windlass.server.node;

import static java.util.Objects.requireNonNullElse;

import dev.windlass.engine.ClockMode;
import dev.windlass.engine.EngineSettings;
import dev.windlass.server.backup.BackupFolder;
import dev.windlass.server.jobs.JobOptions;
import dev.windlass.server.jobs.JobSpec;
import dev.windlass.text.CommandFailure;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The options for {@link Settings}. A wrong value is an {@link IllegalArgumentException}. */
public final class SettingsOptions {
    public static final String AWAIT_RESTORE = "--await-restore";

    private static final Duration DEFAULT_WINDOW = Duration.ofMinutes(1);

    @Option(names = "--window", paramLabel = "DURATION", description = "Length of a window. Fixed. Default: 1m.")
    private @Nullable Duration window;

    @Option(
            names = "--grace",
            paramLabel = "DURATION",
            description = "How long a window stays open after its end, on the wall clock. Default: 5s.")
    private @Nullable Duration grace;

    /**
     * With 0s a failure costs only its failover: 2.5 s in place of 12. That is not the default, because a failure then
     * makes a plain sender's links late. Set it once every sender is a named writer. See
     * journal/decisions/closing/named-writers.md.
     */
    @Option(
            names = "--max-retry-wait",
            paramLabel = "DURATION",
            description = "How long a due window waits for senders that are not named writers. Set 0s if all are."
                    + " Default: until 85s after the window's end.")
    private @Nullable Duration maxRetryWait;

    @Option(
            names = "--clock",
            paramLabel = "wall|manual",
            description = "The clock that the cluster starts on. Fixed. Default: wall.")
    private @Nullable ClockMode clock;

    @Option(
            names = "--job",
            paramLabel = "JOB",
            completionCandidates = JobSpec.BuiltInNames.class,
            description = "${COMPLETION-CANDIDATES}, an example, or a class. Fixed. Default: the first of these.")
    private @Nullable String job;

    @Mixin
    private JobOptions jobOptions = new JobOptions();

    @Option(
            names = "--link-store",
            paramLabel = "on|off",
            description = "Whether the cluster keeps every distinct link. It cannot be turned off later. Default: on.")
    private @Nullable Switch linkStore;

    @Option(
            names = "--partitions",
            paramLabel = "N",
            description =
                    "How many partitions hold the state. Fixed. Default: for each node 8, or one for each core; fewer past 2,000.")
    private @Nullable Integer partitions;

    @Option(
            names = "--future-windows",
            paramLabel = "N",
            description = "How many windows past the current one take links. Default: 8.")
    private @Nullable Integer futureWindows;

    @Option(
            names = "--keep",
            paramLabel = "N|DURATION",
            description = "How many windows can be read, or for how long. Default: a day, and at least 1440.")
    private @Nullable Retention keep;

    @Option(
            names = "--keep-links",
            paramLabel = "N|DURATION",
            description = "How many windows keep their raw links, or for how long. Default: as --keep.")
    private @Nullable Retention keepLinks;

    @Mixin
    private IdOptions ids = new IdOptions();

    @Mixin
    private TagPrefixOption tagPrefixes = new TagPrefixOption();

    @Mixin
    private BindingOptions binding = new BindingOptions();

    @Mixin
    private ExpiryOptions expiry = new ExpiryOptions();

    @Option(
            names = "--for-backup",
            paramLabel = "DIR",
            description = "Gives a new cluster the settings of a backup, and implies " + AWAIT_RESTORE + ".")
    private @Nullable Path backup;

    /**
     * Keeps a sender that starts too early from writing before the backup is in. It is off because a cluster that is
     * not restored would then never take a link. Turn it on for every cluster that is founded for a restore. See
     * journal/decisions/kafka/no-silent-guesses-in-a-restore.md.
     */
    @Option(names = AWAIT_RESTORE, description = "Has a new cluster refuse all writes until 'windlass restore'.")
    private boolean awaitsRestore;

    private enum Switch {
        ON,
        OFF
    }

    /** Returns these options, with the defaults for those that were left out. */
    public Settings forNewCluster(int nodes) {
        return forNewCluster(nodes, 1);
    }

    /** Returns the settings for a new cluster whose nodes {@linkplain MemoryBudget#loopCores can each use} {@code loopCores} cores. */
    public Settings forNewCluster(int nodes, int loopCores) {
        Settings base = defaults(backup, nodes, loopCores);
        jobOptions.requireValues(base.job());
        return checkedAsNew(over(base, nodes));
    }

    /** Returns these options, with a cluster's stored settings for those that were left out. */
    public Settings forResuming(Settings stored, int nodes) {
        jobOptions.requireValues(stored.job());
        return forNode(stored, nodes);
    }

    /** Tells whether a cluster that is founded with these options waits for a restore. */
    public boolean awaitsRestore() {
        return awaitsRestore || backup != null;
    }

    /** Returns the names of the settings that these options give explicitly, even if with the default value. */
    public Set<String> named() {
        Stream<String> own = Stream.of(
                        grace == null ? null : Choice.GRACE,
                        futureWindows == null ? null : Choice.FUTURE_WINDOWS,
                        keep == null ? null : Choice.KEEP,
                        keepLinks == null ? null : Choice.KEEP_LINKS,
                        linkStore == null ? null : Choice.LINK_STORE,
                        jobOptions.limitsSupersteps() ? Choice.MAX_SUPERSTEPS : null)
                .filter(Objects::nonNull);
        Stream<String> parameters = jobOptions.parameters().keySet().stream().map(name -> Choice.PARAMETER + name);
        return Stream.of(own, parameters, ids.named(), expiry.named())
                .flatMap(each -> each)
                .collect(Collectors.toSet());
    }

    /** Returns a cluster's stored settings with this node's options applied, or throws a {@link CommandFailure}. */
    Settings forNode(Settings stored, int nodes) {
        Settings settings = CommandFailure.onBadInput(() -> checked(over(stored, nodes)));
        settings.requireCompatibleWith(stored);
        return settings;
    }

    /** Returns what a node shows until it has reached the voters. Only a new cluster needs the backup, which may be gone by now. */
    Settings whileStarting(Optional<Settings> last, int nodes) {
        Settings base = last.orElseGet(() -> defaults(presentBackup(), nodes, ownLoopCores()));
        return checked(over(base.waitingForRetries(EngineSettings.DEFAULT_MAX_RETRY_WAIT), nodes));
    }

    /**
     * Returns what the first node of a new cluster stores. Its options decide only what cannot change later. The others
     * are changes like any later one, so that a slip on this node removes nothing.
     */
    Settings forFounding(int nodes) {
        Settings base = defaults(backup, nodes, ownLoopCores());
        Settings own = checkedAsNew(over(base, nodes));
        List<String> decided = own.job().builtIn().isPresent()
                ? Stream.concat(Stream.of(Choice.LINK_STORE, TagPrefixOption.CHOICE), BindingOptions.CHOICES.stream())
                        .toList()
                : List.of(Choice.JAR);
        List<Choice> undone = Choice.between(own, base).stream()
                .filter(choice -> !decided.contains(choice.option()))
                .toList();
        return Choice.applyAll(undone, own).waitingForRetries(base.maxRetryWait());
    }

    /** Returns the job's parameters in {@code --for-backup}, if that is given and still there. */
    List<Choice> parametersOfBackup() {
        Path folder = presentBackup();
        return folder == null
                ? List.of()
                : Choice.allOf(new BackupFolder(folder).describe()).stream()
                        .filter(Choice::isPlainParameter)
                        .toList();
    }

    private @Nullable Path presentBackup() {
        return backup != null && Files.exists(backup.resolve("backup.json")) ? backup : null;
    }

    private static int ownLoopCores() {
        return MemoryBudget.loopCores(
                Runtime.getRuntime().availableProcessors(), Runtime.getRuntime().maxMemory());
    }

    private Settings defaults(@Nullable Path restored, int nodes, int loopCores) {
        return restored != null
                ? Settings.forRestoring(nodes, new BackupFolder(restored).describe())
                : Settings.of(
                                nodes,
                                requireNonNullElse(window, DEFAULT_WINDOW),
                                Settings.DEFAULT_GRACE,
                                JobSpec.usual())
                        .forLoopCores(loopCores);
    }

    Settings over(Settings base, int nodes) {
        JobSpec given = jobOptions.overStored(
                base.job(), requireNonNullElse(job, base.job().name()));
        long keptWindows = keep == null ? base.keptWindows() : keep.windows(base.window());
        long keptLinkWindows = base.keepsLinksApart() ? base.keptLinkWindows() : keptWindows;
        return new Settings(
                nodes,
                requireNonNullElse(partitions, base.partitions()),
                requireNonNullElse(window, base.window()),
                requireNonNullElse(grace, base.grace()),
                requireNonNullElse(maxRetryWait, base.maxRetryWait()),
                requireNonNullElse(clock, base.clock()),
                withLinkStore(
                        expiry.over(
                                tagPrefixes.over(binding.over(given, jobOptions.parameters()), jobOptions.parameters()),
                                jobOptions.parameters()),
                        base),
                jobOptions.maxSupersteps(base.maxSupersteps()),
                requireNonNullElse(futureWindows, base.futureWindows()),
                keptWindows,
                keepLinks == null ? keptLinkWindows : keepLinks.windows(base.window()),
                keepLinks != null || base.keepsLinksApart(),
                ids.over(base.ids()));
    }

    /**
     * Applies {@code --link-store}, which is a parameter of the job. The parameter is left out while the store is on, as in every
     * backup from before the option existed.
     */
    private JobSpec withLinkStore(JobSpec spec, Settings base) {
        SortedMap<String, String> parameters = new TreeMap<>(spec.parameters());
        if (linkStore != null) {
            parameters.compute(Choice.LINK_STORE_PARAMETER, (_, _) -> linkStore == Switch.OFF ? "off" : null);
        } else if (base.lacksLinkStore()) {
            parameters.remove(Choice.LINK_STORE_PARAMETER, "on");
        }
        return new JobSpec(spec.name(), spec.jar(), parameters);
    }

    /**
     * Checks a new cluster's settings. One that awaits a restore needs the manual clock, since on the wall clock it could neither be
     * restored nor take links.
     */
    private Settings checkedAsNew(Settings settings) {
        if (awaitsRestore() && settings.clock() != ClockMode.MANUAL) {
            throw new IllegalArgumentException(
                    "A restore needs a cluster with --clock manual. Give --for-backup, or all the options that 'windlass verify-backup' prints");
        }
        return checked(settings);
    }

    private static Settings checked(Settings settings) {
        var _ = settings.forEngine();
        BindingOptions.requireLinkStore(settings);
        return settings;
    }
}
