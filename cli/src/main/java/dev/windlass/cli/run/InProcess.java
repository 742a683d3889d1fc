package dev.windlass.cli.run;

import dev.windlass.api.JobPlan;
import dev.windlass.api.Rows;
import dev.windlass.engine.local.LocalRunner;
import dev.windlass.server.jobs.StoreColumns;
import dev.windlass.server.node.MemoryBudget;
import java.io.IOException;
import java.io.OutputStream;
import java.util.List;

/** Runs a job on this process's threads. */
final class InProcess implements Runner {
    /** Each partition adds to the cost of every superstep, so a small file gets few. */
    private static final long FILE_BYTES_PER_PARTITION = 1 << 19;

    /** Partitions for each core. Having more than one evens out partitions of unequal size. */
    private static final int PARTITIONS_PER_CORE = 2;

    private final LocalRunner runner;
    private long lastWindow;

    InProcess(JobPlan job, int maxSupersteps, long fileBytes) {
        int partitions = Math.clamp(
                fileBytes / FILE_BYTES_PER_PARTITION,
                1,
                PARTITIONS_PER_CORE * Runtime.getRuntime().availableProcessors());
        this.runner = new LocalRunner(
                job,
                LocalRunner.Options.defaults()
                        .withPartitions(partitions)
                        .withKeptWindows(1)
                        .withPageBytes(MemoryBudget.pageBytesBesideHeap())
                        .withMaxSupersteps(maxSupersteps));
    }

    @Override
    public void add(long window, List<Rows> batches) {
        runner.run(window, batches);
        lastWindow = window;
    }

    @Override
    public void export(StoreColumns<?, ?> store, OutputStream out) throws IOException {
        store.writeCsv(runner.open(lastWindow), out);
    }

    @Override
    public void close() {
        runner.close();
    }
}
