package dev.windlass.cli.remote.ingest;

import dev.windlass.api.Rows;
import dev.windlass.cli.remote.ingest.sending.FileBatches;
import dev.windlass.cli.remote.ingest.sending.Pipeline;
import dev.windlass.cli.remote.ingest.sending.Verdicts;
import dev.windlass.cli.remote.ingest.sending.WatermarkLimit;
import dev.windlass.client.MoveClient;
import dev.windlass.files.ExportedRows;
import dev.windlass.files.SortedRows;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.IntStream;

/** Sends an export's retracted ids, its full accounts, each for the window in which it became full, and then its accounts without a link and the stamps of its tags. */
final class ExportedAccounts implements Companions {
    private static final int MAX_ROWS = 10_000;

    private interface Sender {
        /** Returns how many rows were late. */
        int send(Rows batch, long holding);
    }

    private final MoveClient cluster;
    private final SortedRows retracted;
    private final SortedRows full;
    private final SortedRows lone;
    private final SortedRows stamps;
    private final LongAdder late = new LongAdder();

    ExportedAccounts(MoveClient cluster, SortedRows retracted, SortedRows full, SortedRows lone, SortedRows stamps) {
        this.cluster = cluster;
        this.retracted = retracted;
        this.full = full;
        this.lone = lone;
        this.stamps = stamps;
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
        addThrough(window, retracted, this::sendRetracted, pipeline);
        addThrough(window, full, (batch, holding) -> sendAccounts(batch, /* areFull= */ true, holding), pipeline);
        addThrough(window, lone, (batch, holding) -> sendAccounts(batch, /* areFull= */ false, holding), pipeline);
        addThrough(window, stamps, this::sendStamps, pipeline);
    }

    private void addThrough(long window, SortedRows rows, Sender sender, Pipeline pipeline)
            throws InterruptedException {
        while (rows.hasNext() && rows.nextWindow() <= window) {
            addNext(rows, sender, pipeline);
        }
    }

    private void addNext(SortedRows rows, Sender sender, Pipeline pipeline) throws InterruptedException {
        Rows batch = new Rows(ExportedRows.ACCOUNT_WIDTH);
        long first = rows.nextWindow();
        long last = first;
        for (int windows = 0;
                rows.hasNext() && batch.size() < MAX_ROWS && windows < FileBatches.MAX_WINDOWS;
                windows++) {
            last = rows.nextWindow();
            rows.take(batch, MAX_ROWS);
        }
        pipeline.add(
                first,
                last,
                (from, _) -> {
                    late.add(sender.send(batch, Objects.requireNonNull(from)));
                    return Verdicts.rejecting(List.of(), "", batch);
                },
                _ -> {});
    }

    private int sendAccounts(Rows batch, boolean areFull, long holding) {
        List<String> accounts = IntStream.range(0, batch.size())
                .mapToObj(row -> ExportedRows.account(batch, row))
                .toList();
        return cluster.loadAccounts(accounts, field(batch, 0), areFull, holding);
    }

    private int sendRetracted(Rows batch, long holding) {
        return cluster.loadRetractedIds(field(batch, 1), field(batch, 2), batch.get(0, 0), holding);
    }

    private int sendStamps(Rows batch, long holding) {
        return cluster.loadTagStamps(field(batch, 1), field(batch, 2), batch.get(0, 0), holding);
    }

    private static List<Long> field(Rows batch, int field) {
        return IntStream.range(0, batch.size())
                .mapToObj(row -> batch.get(row, field))
                .toList();
    }
}
