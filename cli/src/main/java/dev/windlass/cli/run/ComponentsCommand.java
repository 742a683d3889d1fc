package dev.windlass.cli.run;

import dev.windlass.api.JobPlan;
import dev.windlass.api.Rows;
import dev.windlass.components.ComponentsJob;
import dev.windlass.components.read.ComponentsReader;
import dev.windlass.components.read.Labels;
import dev.windlass.engine.EngineException;
import dev.windlass.engine.local.LocalRunner;
import dev.windlass.files.FileLinks;
import dev.windlass.files.FileOptions;
import dev.windlass.files.LinkFile;
import dev.windlass.files.SortedRows;
import dev.windlass.files.Tally;
import dev.windlass.files.export.LabelsCsv;
import dev.windlass.files.export.LabelsFormat;
import dev.windlass.files.export.LabelsParquet;
import dev.windlass.server.node.MemoryBudget;
import dev.windlass.text.CommandFailure;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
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
    private static final int BATCH_LINKS = 1 << 16;

    /** A larger window is run in pieces, so that memory follows the accounts and not the links. The labels are the same. */
    private static final long PIECE_BYTES =
            Math.min(64 << 20, Runtime.getRuntime().maxMemory() / 32);

    /** Each partition adds to the cost of every superstep, so a small file gets few. */
    private static final long LINKS_PER_PARTITION = 200_000;

    @Spec
    private CommandSpec spec;

    @Parameters(paramLabel = "FILE", arity = "1..*", description = LinkFile.DESCRIPTION)
    private List<String> files;

    @Option(names = "--format", paramLabel = "F", description = "Of the output: csv (the default) or parquet.")
    private LabelsFormat format = LabelsFormat.CSV;

    @Option(names = "--window", paramLabel = "D", description = "The length of a window. Default: 1d.")
    private Duration window = Duration.ofDays(1);

    @Option(
            names = "--job",
            paramLabel = "NAME",
            description = "One of: ${COMPLETION-CANDIDATES}. Default: ${DEFAULT-VALUE}.")
    private ComponentsJob job = ComponentsJob.DEFAULT;

    @Mixin
    private FileOptions options;

    @Override
    public Integer call() throws IOException {
        Tally tally = new Tally(spec.commandLine().getErr());
        try (SortedRows links = LinkFile.read(files, options, LinkFile.Timing.UNIMPORTANT, window, tally);
                LocalRunner runner = runnerFor(links.size())) {
            if (links.size() == 0 && tally.refused() > 0) {
                throw new CommandFailure(tally.summary());
            }
            long lastRun = run(links, runner, tally);
            ComponentsReader result = job.reader(runner.open(lastRun));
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
            return tally.exitCode();
        } catch (EngineException e) {
            throw new CommandFailure(String.valueOf(e.getMessage()), e);
        }
    }

    private LocalRunner runnerFor(long links) {
        int partitions =
                Math.clamp(links / LINKS_PER_PARTITION, 1, Runtime.getRuntime().availableProcessors());
        return new LocalRunner(
                JobPlan.of(job, job.withoutLinkStore()),
                LocalRunner.Options.defaults()
                        .withPartitions(partitions)
                        .withKeptWindows(1)
                        .withPageBytes(MemoryBudget.pageBytesBesideHeap()));
    }

    /** Runs the windows that hold links, numbered from 0, and returns the last number. */
    private static long run(SortedRows links, LocalRunner runner, Tally tally) {
        long number = 0;
        do {
            List<Rows> piece = links.hasNext() ? nextPiece(links) : List.of();
            piece.forEach(batch -> tally.accept(batch.size()));
            runner.run(number++, piece);
            tally.progress(() -> "Ran " + tally.accepted() + " of " + links.size() + " links");
        } while (links.hasNext());
        return number - 1;
    }

    private static List<Rows> nextPiece(SortedRows links) {
        List<Rows> batches = new ArrayList<>();
        long window = links.nextWindow();
        for (long bytes = 0; bytes < PIECE_BYTES && links.hasNext() && links.nextWindow() == window; ) {
            Rows batch = new Rows(FileLinks.WIDTH);
            links.take(batch, BATCH_LINKS);
            batches.add(FileLinks.plain(batch));
            bytes += batch.encodedBytes();
        }
        return batches;
    }
}
