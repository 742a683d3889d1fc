package dev.windlass.cli.run;

import dev.windlass.api.JobPlan;
import dev.windlass.api.PublishedWindow;
import dev.windlass.components.ComponentsJob;
import dev.windlass.components.contraction.Contraction;
import dev.windlass.components.read.ComponentsReader;
import dev.windlass.components.read.Labels;
import dev.windlass.components.read.RingReader;
import dev.windlass.engine.EngineException;
import dev.windlass.engine.local.LocalRunner;
import dev.windlass.engine.loop.PassHeadroom;
import dev.windlass.engine.platform.Folder;
import dev.windlass.files.FileOptions;
import dev.windlass.files.LinkFile;
import dev.windlass.files.SortedRows;
import dev.windlass.files.Tally;
import dev.windlass.files.export.LabelsCsv;
import dev.windlass.files.export.LabelsFormat;
import dev.windlass.files.export.LabelsParquet;
import dev.windlass.server.jobs.JobSpec;
import dev.windlass.server.node.BindingOptions;
import dev.windlass.server.node.MemoryBudget;
import dev.windlass.text.CommandFailure;
import dev.windlass.text.Durations;
import java.io.IOException;
import java.time.Duration;
import java.util.Iterator;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** Runs files through the engine inside this process, window by window, and prints the last window's labels. */
@Command(
        name = "components",
        description = "Print the connected components of files of links, as account,label rows.",
        sortOptions = false)
@SuppressWarnings("NullAway.Init") // picocli sets the fields.
public final class ComponentsCommand implements Callable<Integer> {
    /** Each partition adds to the cost of every superstep, so a small file gets few. */
    private static final long LINKS_PER_PARTITION = 200_000;

    /**
     * With caps, links wait for the end of their window, and are then joined a portion at a time. The heap divided by
     * this is the budget for those portions, and the partitions share it equally.
     */
    private static final int HEAP_PER_SPARE_BYTE = 4;

    /**
     * The fewest accounts for which a warning about one giant ring is given. In a smaller file it is no surprise that most are
     * connected.
     */
    private static final int LEAST_GIANT = 1_000;

    @Spec
    private CommandSpec spec;

    @Parameters(paramLabel = "FILE", arity = "1..*", description = LinkFile.DESCRIPTION)
    private List<String> files;

    @Option(names = "--format", paramLabel = "F", description = "Of the output: csv (the default) or parquet.")
    private LabelsFormat format = LabelsFormat.CSV;

    @Option(
            names = "--window",
            paramLabel = "D",
            description = "The length of a window, which changes the result only with --cap. Default: 1d.")
    private Duration window = Duration.ofDays(1);

    @Option(
            names = "--job",
            paramLabel = "NAME",
            description = "One of: ${COMPLETION-CANDIDATES}. Default: ${DEFAULT-VALUE}.")
    private ComponentsJob job = ComponentsJob.DEFAULT;

    @Mixin
    private BindingOptions binding;

    @Mixin
    private FileOptions options;

    @Override
    public Integer call() throws IOException {
        Tally tally = new Tally(spec.commandLine().getErr());
        JobPlan plan = plan();
        try (SortedRows links = LinkFile.read(files, options.withoutCluster(), timing(), window, tally);
                LocalRunner runner = runnerFor(plan, links.size())) {
            if (links.size() == 0 && tally.refused() > 0) {
                throw new CommandFailure(tally.summary());
            }
            WindowFeed feed = new WindowFeed(links, runner, tally);
            PublishedWindow last = runner.open(binding.hasCaps() ? feed.runWindows() : feed.runPieces());
            ComponentsReader result = job.reader(last);
            Iterator<Labels> sorted = SortedLabels.of(result.labels(0, 1));
            switch (format) {
                case CSV -> LabelsCsv.writePages(sorted, System.out);
                case PARQUET -> LabelsParquet.write(sorted, System.out);
            }
            if (System.out.checkError()) {
                throw new CommandFailure("cannot write to standard output");
            }
            tally.say(tally.summary());
            tally.say(result.accounts() + " accounts in " + result.components() + " components");
            sayHowLinksBound(last, result, tally);
            return tally.exitCode();
        } catch (EngineException e) {
            throw new CommandFailure(String.valueOf(e.getMessage()), e);
        }
    }

    /** Returns the job to run. Without caps it runs without a link store, since only caps need the stored links. */
    private JobPlan plan() {
        var plain = new JobSpec(
                job.name().toLowerCase(Locale.ROOT),
                "",
                new TreeMap<>(binding.hasCaps() ? Map.of() : job.withoutLinkStore()));
        return CommandFailure.onBadInput(
                () -> JobPlan.of(job, binding.over(plain, Map.of()).parameters()));
    }

    private LinkFile.Timing timing() {
        if (binding.hasCaps()) {
            return LinkFile.Timing.REQUIRED;
        }
        return binding.areGiven() ? LinkFile.Timing.UNIMPORTANT_BUT_FOR_KINDS : LinkFile.Timing.UNIMPORTANT;
    }

    private void sayHowLinksBound(PublishedWindow last, ComponentsReader result, Tally tally) {
        if (binding.hasCaps()) {
            long full = 0;
            for (var pages = Contraction.linkReader(last).fullAccounts(); pages.hasNext(); ) {
                full += pages.next().size();
            }
            tally.say(full + " accounts are full, with windows of " + Durations.format(window) + " (--window)");
        }
        if (!(result instanceof RingReader rings) || result.accounts() == 0) {
            return;
        }
        long largest =
                rings.top(RingReader.Order.SIZE, 1, Long.MAX_VALUE).getFirst().size();
        boolean isGiant = 2 * largest > result.accounts() && largest >= LEAST_GIANT;
        if (isGiant || (binding.areGiven() && largest > 1)) {
            tally.say(String.format(
                    Locale.ROOT,
                    "The largest component has %d accounts, which is %.2f%% of all%s",
                    largest,
                    100.0 * largest / result.accounts(),
                    isGiant ? ". If ids that strangers share hold it together, see --bind-kinds and --cap" : ""));
        } else if (binding.areGiven() && result.accounts() > 1) {
            tally.say("No link binds. Check the spelling of --bind-kinds, the column of kinds (--kind), and the caps");
        }
    }

    private LocalRunner runnerFor(JobPlan plan, long links) throws IOException {
        int partitions =
                Math.clamp(links / LINKS_PER_PARTITION, 1, Runtime.getRuntime().availableProcessors());
        LocalRunner runner = new LocalRunner(
                plan,
                LocalRunner.Options.defaults()
                        .withPartitions(partitions)
                        .withKeptWindows(1)
                        .withWindowMillis(window.toMillis())
                        .withPageBytes(MemoryBudget.pageBytesBesideHeap()),
                binding.hasCaps() ? ScratchFolders.create() : _ -> Folder.NONE);
        if (binding.hasCaps()) {
            long heapBytes = Runtime.getRuntime().maxMemory() / HEAP_PER_SPARE_BYTE / partitions;
            runner.setSpare(new PassHeadroom(
                    Long.MAX_VALUE, Long.MAX_VALUE, heapBytes, _ -> Integer.MAX_VALUE, /* isBehind= */ false));
        }
        return runner;
    }
}
