package dev.windlass.server.node;

import static java.util.Objects.requireNonNullElse;

import dev.windlass.engine.ClockMode;
import dev.windlass.engine.Keeping;
import dev.windlass.server.backup.BackupFolder;
import dev.windlass.server.jobs.JobOptions;
import dev.windlass.server.jobs.JobSpec;
import java.nio.file.Path;
import java.time.Duration;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The options for {@link Settings}. A wrong value is an {@link IllegalArgumentException}. */
public final class SettingsOptions {
    private static final Duration DEFAULT_WINDOW = Duration.ofMinutes(1);
    private static final Duration DEFAULT_GRACE = Duration.ofSeconds(5);

    @Option(names = "--window", paramLabel = "DURATION", description = "Length of a window. Fixed. Default: 1m.")
    private @Nullable Duration window;

    @Option(
            names = "--grace",
            paramLabel = "DURATION",
            description = "How long a window stays open after its end, on the wall clock. Default: 5s.")
    private @Nullable Duration grace;

    // With 0s a failure costs only its failover: 2.5 s in place of 12 (journal/decisions/closing/named-writers.md). It
    // is not the
    // default, because a failure then makes a plain sender's links late. Set it once every sender is a named writer.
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
            description = "How many partitions hold the state. Fixed. Default: 8 for each node, fewer past 250 nodes.")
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
    private ExpiryOptions expiry = new ExpiryOptions();

    @Option(
            names = "--for-backup",
            paramLabel = "DIR",
            description =
                    "Gives a new cluster the job, window and partitions of a backup, ready for 'windlass restore'.")
    private @Nullable Path backup;

    private enum Switch {
        ON,
        OFF
    }

    /** Returns these options, with the defaults for those that were left out. */
    public Settings forNewCluster(int nodes) {
        if (backup != null) {
            return checked(over(Settings.forRestoring(nodes, new BackupFolder(backup).describe()), nodes));
        }
        return checked(over(
                Settings.of(nodes, requireNonNullElse(window, DEFAULT_WINDOW), DEFAULT_GRACE, JobSpec.usual()), nodes));
    }

    /** Returns these options, with a cluster's stored settings for those that were left out. */
    public Settings forResuming(Settings stored, int nodes) {
        Settings settings = over(stored, nodes);
        settings.requireCompatibleWith(stored);
        return checked(settings);
    }

    /** Returns a node's settings. An option that was left out allows no less than the cluster did. */
    Settings allowingAtLeast(Settings own, Allowances cluster) {
        Allowances most = own.allowances().or(cluster);
        return own.with(new Allowances(
                requireNonNullElse(grace, most.grace()),
                requireNonNullElse(futureWindows, most.futureWindows()),
                jobOptions.maxSupersteps(most.maxSupersteps()),
                keepingAtLeast(own, cluster.kept()),
                ids.over(most.ids())));
    }

    private Keeping keepingAtLeast(Settings own, Keeping cluster) {
        long windows = keep == null ? Math.max(own.keptWindows(), cluster.windows()) : own.keptWindows();
        long linksUnlessGiven = cluster.linkWindows() == cluster.windows()
                ? windows
                : Math.max(own.keptLinkWindows(), cluster.linkWindows());
        return new Keeping(windows, keepLinks == null ? linksUnlessGiven : own.keptLinkWindows());
    }

    private Settings over(Settings base, int nodes) {
        long keptWindows = keep == null ? base.keptWindows() : keep.windows(base.window());
        // Raw links follow the results, unless they have been set apart.
        long keptLinkWindows = base.keptLinkWindows() == base.keptWindows() ? keptWindows : base.keptLinkWindows();
        return new Settings(
                nodes,
                requireNonNullElse(partitions, base.partitions()),
                requireNonNullElse(window, base.window()),
                requireNonNullElse(grace, base.grace()),
                requireNonNullElse(maxRetryWait, base.maxRetryWait()),
                requireNonNullElse(clock, base.clock()),
                withLinkStore(jobOptions.over(
                        expiry.over(tagPrefixes.over(base.job())),
                        requireNonNullElse(job, base.job().name()))),
                jobOptions.maxSupersteps(base.maxSupersteps()),
                requireNonNullElse(futureWindows, base.futureWindows()),
                keptWindows,
                keepLinks == null ? keptLinkWindows : keepLinks.windows(base.window()),
                ids.over(base.ids()));
    }

    /** It is a parameter of the job, which is left out while it is on, as in every backup from before it existed. */
    private JobSpec withLinkStore(JobSpec spec) {
        SortedMap<String, String> parameters = new TreeMap<>(spec.parameters());
        if (linkStore != null) {
            parameters.compute("link-store", (_, _) -> linkStore == Switch.OFF ? "off" : null);
        }
        return new JobSpec(spec.name(), spec.jar(), parameters);
    }

    private static Settings checked(Settings settings) {
        var _ = settings.forEngine();
        return settings;
    }
}
