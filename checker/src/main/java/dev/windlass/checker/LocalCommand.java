package dev.windlass.checker;

import dev.windlass.checker.faults.Backup;
import dev.windlass.checker.faults.Injector;
import dev.windlass.checker.faults.LocalKafka;
import dev.windlass.checker.faults.Scenario;
import dev.windlass.checker.faults.Stalls;
import dev.windlass.checker.history.Event;
import dev.windlass.checker.history.HistoryFile;
import dev.windlass.checker.history.Run;
import dev.windlass.checker.record.ChangesTopic;
import dev.windlass.checker.record.Clock;
import dev.windlass.checker.record.Nodes;
import dev.windlass.checker.record.Recorder;
import dev.windlass.checker.record.RestoredReader;
import dev.windlass.checker.record.Topic;
import dev.windlass.harness.LocalCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.Callable;
import java.util.function.Consumer;
import picocli.CommandLine.Command;
import picocli.CommandLine.Help.Visibility;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

@Command(name = "local", description = "Starts a cluster here, loads it, injects faults and checks the history.")
final class LocalCommand implements Callable<Integer> {
    /** Local nodes read the checker's own clock, which the checker rounds and does not step. */
    private static final Duration CLOCK_ERROR = Duration.ofSeconds(1);

    @Spec
    private CommandSpec command = CommandSpec.create();

    @Parameters(
            paramLabel = "SCENARIO",
            showDefaultValue = Visibility.NEVER,
            description =
                    "none, brief, mixed, disks, copies, slow, stalls, in-grace, resize, brief-resize, zones, pairs,"
                            + " kill-every-window, pause-every-window, lost-node or outage.")
    private Scenario scenario = Scenario.NONE;

    @Option(
            names = "--dir",
            paramLabel = "DIR",
            required = true,
            showDefaultValue = Visibility.NEVER,
            description = "A new directory for data, logs and history.")
    private Path directory = Path.of("");

    @Option(names = "--nodes", paramLabel = "N", description = "Node processes.")
    private int nodeCount = 5;

    @Option(names = "--port", paramLabel = "N", description = "The cluster's first port.")
    private int port = 7400;

    @Option(names = "--launcher", paramLabel = "COMMAND", description = "The windlass command.")
    private String launcher = System.getProperty("windlass.launcher", "windlass");

    /**
     * Also checks TLS and tokens under faults. It is off because nodes then start more slowly. Turn it on after a
     * change to either. Its cost to a check was not measured. See journal/decisions/testing/outside-checker.md and
     * journal/decisions/security/tls-between-nodes.md.
     */
    @Option(names = "--secure", description = "Runs the cluster with TLS and tokens.")
    private boolean secure;

    @Option(
            names = "--cluster-option",
            paramLabel = "OPTION",
            showDefaultValue = Visibility.NEVER,
            description = "Is handed on to 'windlass cluster', as in --cluster-option=--memory=512m. May be repeated.")
    private List<String> clusterOptions = new ArrayList<>();

    @Option(
            names = "--restore-onto",
            paramLabel = "N",
            description = "Takes a backup after the scenario, and checks it restored onto this many nodes.")
    private int restoredNodeCount;

    @Mixin
    private LoadOptions load = new LoadOptions();

    @Mixin
    private LimitOptions limits = new LimitOptions();

    private OptionalLong backedUp = OptionalLong.empty();

    @Override
    public Integer call() throws IOException, InterruptedException {
        validate();
        directory = directory.toAbsolutePath();
        List<String> start = clusterCommand(
                nodeCount,
                port,
                "--window=" + load.window.toMillis() + "ms",
                "--grace=" + load.grace.toMillis() + "ms",
                "--clock=" + load.clock.ofCluster());
        start.addAll(load.binding().options());
        if (load.usesWriters()) {
            // Turn off the waits for senders that are not registered, since those waits would hide a broken promise to
            // registered writers.
            start.add("--max-retry-wait=0s");
        }
        if (scenario == Scenario.STALLS) {
            start.addAll(0, Stalls.prepare(directory));
        }
        try (var cluster = LocalCluster.keptIn(directory, start)) {
            Run run = load.run(cluster.urls());
            try (var history = new HistoryFile(historyFile(), run);
                    var nodes = new Nodes(run.urls(), load.timeout, cluster.login(), history::add)) {
                record(cluster, nodes, run, history::add);
                if (backedUp.isPresent()) {
                    restore(cluster.takePorts(restoredNodeCount), nodes, history::add);
                }
            }
        }
        return limits.verify(historyFile(), CLOCK_ERROR);
    }

    private void validate() throws IOException {
        load.validate();
        if (nodeCount < 2 && scenario != Scenario.NONE) {
            throw new IllegalArgumentException("faults need --nodes of 2 or more");
        }
        if (scenario.resizes() && (nodeCount < 3 || load.clock.usesKafka())) {
            throw new IllegalArgumentException("a resize needs --nodes of 3 or more, and --clock wall or manual");
        }
        if (scenario == Scenario.SLOW && nodeCount < 3) {
            throw new IllegalArgumentException("a slow node is excluded only with --nodes of 3 or more");
        }
        if (scenario == Scenario.STALLS && nodeCount < 4) {
            throw new IllegalArgumentException("a cluster goes on beside a hung disk only with --nodes of 4 or more");
        }
        if ((scenario == Scenario.ZONES || scenario == Scenario.PAIRS) && nodeCount < 5) {
            throw new IllegalArgumentException(
                    "a cluster goes on without a zone or a pair only with --nodes of 5 or more");
        }
        if (secure && load.clock.usesKafka()) {
            throw new IllegalArgumentException("--secure cannot be combined with --clock kafka");
        }
        if (restoredNodeCount > 0 && scenario == Scenario.LOST_NODE) {
            throw new IllegalArgumentException("--restore-onto cannot be combined with lost-node");
        }
        if (Files.exists(directory)) {
            throw new IOException(directory + " exists, and the checker damages only what it made itself");
        }
    }

    private void record(LocalCluster cluster, Nodes nodes, Run run, Consumer<Event> history)
            throws IOException, InterruptedException {
        Injector faults = injector(cluster, nodes, history);
        if (load.clock.usesKafka()) {
            var kafka = new LocalKafka(cluster, directory, launcher, load.grace);
            try (var topic = new Topic(kafka.brokers(), run.traffic(), history)) {
                LocalKafka.Parts parts = kafka.start(topic);
                var changes = new ChangesTopic(kafka.brokers(), history);
                var recorder =
                        new Recorder(nodes, run, history.andThen(changes::overhear), load.patience, load.usesWriters());
                ChangesTopic.Load recording =
                        () -> recorder.record(load.linksPerSecond, !load.skipDenyList, load.retracts, topic, () -> {
                            scenario.runWithKafka(faults, run.traffic(), load.duration, parts);
                            backUpIfAsked(faults, history);
                        });
                changes.recordDuring(recording, load.patience);
            }
        } else {
            var recorder = new Recorder(nodes, run, history, load.patience, load.usesWriters());
            recorder.record(load.linksPerSecond, !load.skipDenyList, load.retracts, null, () -> {
                scenario.run(faults, run.traffic(), load.duration);
                backUpIfAsked(faults, history);
            });
        }
    }

    private void backUpIfAsked(Injector faults, Consumer<Event> history) throws IOException, InterruptedException {
        if (restoredNodeCount > 0) {
            history.accept(new Event.BackupBegan(Clock.nowUs()));
            backedUp = backup().take(faults);
        }
    }

    private void restore(int firstPort, Nodes original, Consumer<Event> history)
            throws IOException, InterruptedException {
        List<String> start = clusterCommand(restoredNodeCount, firstPort, "--for-backup=" + backup().folder());
        try (var cluster = LocalCluster.keptIn(directory.resolve("restored"), start);
                var nodes = new Nodes(cluster.urls(), load.timeout, cluster.login(), history)) {
            if (backup().restore(injector(cluster, nodes, history))) {
                new RestoredReader(original, nodes, HistoryFile.read(historyFile()), history)
                        .record(backedUp.orElseThrow(), load.patience);
            }
        }
    }

    private List<String> clusterCommand(int nodes, int firstPort, String... options) {
        var words = new ArrayList<>(
                List.of(launcher, "cluster", "--nodes=" + nodes, "--port=" + firstPort, "--secure=" + secure));
        words.addAll(List.of(options));
        if (scenario == Scenario.ZONES) {
            words.add("--zones=" + LocalCluster.ZONES);
        }
        words.addAll(clusterOptions);
        return words;
    }

    private Injector injector(LocalCluster cluster, Nodes nodes, Consumer<Event> history) {
        return new Injector(
                cluster, nodes, load.seed, history, command.commandLine().getErr(), load.patience);
    }

    private Backup backup() {
        return new Backup(launcher, directory.resolve("backup"));
    }

    private Path historyFile() {
        return directory.resolve("history.jsonl");
    }
}
