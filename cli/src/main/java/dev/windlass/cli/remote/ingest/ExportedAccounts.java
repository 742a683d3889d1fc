package dev.windlass.cli.remote.ingest;

import dev.windlass.api.Rows;
import dev.windlass.cli.remote.ingest.sending.FileBatches;
import dev.windlass.cli.remote.ingest.sending.Pipeline;
import dev.windlass.cli.remote.ingest.sending.Verdicts;
import dev.windlass.cli.remote.ingest.sending.WatermarkLimit;
import dev.windlass.client.MoveClient;
import dev.windlass.client.Verdict;
import dev.windlass.files.ExportedRows;
import dev.windlass.files.SortedRows;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.IntStream;

/** Sends an export's full accounts, each for the window in which it became full, and then its accounts without a link. */
final class ExportedAccounts implements Companions {
    private static final int MAX_ROWS = 10_000;

    private final MoveClient cluster;
    private final SortedRows full;
    private final SortedRows lone;
    private final LongAdder late = new LongAdder();

    ExportedAccounts(MoveClient cluster, SortedRows full, SortedRows lone) {
        this.cluster = cluster;
        this.full = full;
        this.lone = lone;
    }

    /** Returns how many accounts came after their windows had closed. */
    long late() {
        return late.sum();
    }

    @Override
    public boolean survey(SortedRows links, WatermarkLimit watermarkLimit) {
        return false;
    }

    @Override
    public void addThrough(long window, Pipeline pipeline, WatermarkLimit watermarkLimit) throws InterruptedException {
        while (full.hasNext() && full.nextWindow() <= window) {
            addNext(full, /* areFull= */ true, pipeline);
        }
        while (lone.hasNext() && lone.nextWindow() <= window) {
            addNext(lone, /* areFull= */ false, pipeline);
        }
    }

    private void addNext(SortedRows rows, boolean areFull, Pipeline pipeline) throws InterruptedException {
        Rows batch = new Rows(ExportedRows.ACCOUNT_WIDTH);
        long first = rows.nextWindow();
        long last = first;
        for (int windows = 0;
                rows.hasNext() && batch.size() < MAX_ROWS && windows < FileBatches.MAX_WINDOWS;
                windows++) {
            last = rows.nextWindow();
            rows.take(batch, MAX_ROWS);
        }
        pipeline.add(first, last, (from, _) -> send(batch, areFull, Objects.requireNonNull(from)), _ -> {});
    }

    private Verdict send(Rows batch, boolean areFull, long holding) {
        late.add(cluster.loadAccounts(
                IntStream.range(0, batch.size())
                        .mapToObj(row -> ExportedRows.account(batch, row))
                        .toList(),
                IntStream.range(0, batch.size())
                        .mapToObj(row -> batch.get(row, 0))
                        .toList(),
                areFull,
                holding));
        return Verdicts.rejecting(List.of(), "", batch);
    }
}
