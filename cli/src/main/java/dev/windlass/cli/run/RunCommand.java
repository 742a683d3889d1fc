package dev.windlass.cli.run;

import dev.windlass.api.JobPlan;
import dev.windlass.cli.local.TemporaryCluster;
import dev.windlass.client.WindlassException;
import dev.windlass.engine.EngineException;
import dev.windlass.engine.EngineSettings;
import dev.windlass.examples.Examples;
import dev.windlass.files.FileOptions;
import dev.windlass.files.LinkFile;
import dev.windlass.files.RecordFile;
import dev.windlass.files.Tally;
import dev.windlass.server.jobs.JobOptions;
import dev.windlass.server.jobs.JobSpec;
import dev.windlass.server.jobs.StoreColumns;
import dev.windlass.server.node.Settings;
import dev.windlass.text.CommandFailure;
import dev.windlass.text.InputColumns;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** Runs any job over a file, window by window, and prints a store as the last window left it. */
@Command(name = "run", description = "Run any job over a file, and print its last window.", sortOptions = false)
@SuppressWarnings("NullAway.Init") // picocli sets the fields.
public final class RunCommand implements Callable<Integer> {
    @Spec
    private CommandSpec spec;

    @Parameters(
            index = "0",
            paramLabel = "JOB",
            description =
                    "A class, or an example: bfs and sssp (--param source=V), pagerank (rounds), wcc, growing-wcc, kmeans (k).")
    private String name;

    @Parameters(index = "1", paramLabel = "FILE", description = LinkFile.DESCRIPTION)
    private String file;

    @Mixin
    private JobOptions jobOptions;

    @Option(names = "--nodes", paramLabel = "N", description = "Runs on N node processes. Default: inside this one.")
    private @Nullable Integer nodes;

    @Option(names = "--store", paramLabel = "NAME", description = "The store to print. Default: the job's last.")
    private @Nullable String storeName;

    @Option(names = "--window", paramLabel = "D", description = "The length of a window. Default: 1d.")
    private @Nullable Duration window;

    @Mixin
    private FileOptions fileOptions;

    @Override
    public Integer call() throws IOException, InterruptedException {
        JobSpec job = jobOptions.over(JobSpec.usual(), name);
        if (job.builtIn().isPresent()) {
            throw new CommandFailure("That job is run by 'windlass components FILE --job " + name + "'");
        }
        JobPlan plan = job.load();
        StoreColumns<?, ?> store = chooseStore(plan);
        Tally tally = new Tally(spec.commandLine().getErr());
        RecordFile input =
                new RecordFile(List.of(file), fileOptions.withoutCluster(), window, new InputColumns(plan), tally);
        Settings settings = CommandFailure.onBadInput(() -> Settings.forOneRun(
                Objects.requireNonNullElse(nodes, 1),
                input.windowLength(),
                job,
                jobOptions.maxSupersteps(EngineSettings.DEFAULT_MAX_SUPERSTEPS)));

        // Write the results to a file first, so that a failure half way through prints none of them.
        Path results = Files.createTempFile("windlass-run-", ".csv");
        results.toFile().deleteOnExit();
        try (Runner runner = start(plan, settings, tally);
                OutputStream out = Files.newOutputStream(results)) {
            input.forEachWindow(runner::add);
            if (tally.accepted() == 0 && tally.refused() > 0) {
                throw new CommandFailure(tally.summary());
            }
            runner.export(store, out);
        } catch (WindlassException | EngineException e) {
            throw new CommandFailure(String.valueOf(e.getMessage()), e);
        }
        print(results, Examples.BY_NAME.containsKey(name) && store.names().equals(List.of("key", "value")));
        tally.say(tally.summary());
        return tally.exitCode();
    }

    private StoreColumns<?, ?> chooseStore(JobPlan plan) {
        String wanted = storeName;
        if (wanted != null) {
            return CommandFailure.onBadInput(() -> StoreColumns.named(plan, wanted));
        }
        List<StoreColumns<?, ?>> stores = StoreColumns.allOf(plan);
        if (stores.isEmpty()) {
            throw new CommandFailure("The job writes to no store, so there would be nothing to print");
        }
        return stores.getLast();
    }

    private Runner start(JobPlan plan, Settings settings, Tally tally) throws IOException, InterruptedException {
        if (nodes == null) {
            Path path = Path.of(file);
            return new InProcess(
                    plan, settings.maxSupersteps(), Files.isRegularFile(path) ? Files.size(path) : Long.MAX_VALUE);
        }
        TemporaryCluster cluster = TemporaryCluster.start(settings);
        tally.say("Started " + nodes + " node(s), listed in " + cluster.listing());
        return new OnCluster(new InputColumns(plan), cluster);
    }

    private static void print(Path results, boolean keysAreVertices) throws IOException {
        try (InputStream in = Files.newInputStream(results)) {
            if (keysAreVertices) {
                in.skipNBytes("key".length());
                System.out.print("vertex");
            }
            in.transferTo(System.out);
        }
        if (System.out.checkError()) {
            throw new CommandFailure("cannot write to standard output");
        }
    }
}
