package dev.windlass.components.contraction;

import static org.assertj.core.api.Assertions.assertThat;

import dev.windlass.api.Finish;
import dev.windlass.api.Job;
import dev.windlass.api.JobPlan;
import dev.windlass.api.Query;
import dev.windlass.api.Retry;
import dev.windlass.api.Routing;
import dev.windlass.api.Rows;
import dev.windlass.components.contraction.removal.Expiry;
import dev.windlass.components.contraction.split.Effort;
import dev.windlass.components.contraction.split.Rebuild;
import dev.windlass.components.contraction.store.ForestView;
import dev.windlass.components.contraction.store.HeightParts;
import dev.windlass.components.link.AccountId;
import dev.windlass.components.link.LinkRows;
import dev.windlass.engine.local.LocalRunner;
import dev.windlass.engine.loop.PassHeadroom;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** Heights leave the memory alone that a removal needs in order to take effect. */
class ReserveTest {
    private static final int BYTES_PER_DENSE_ROW = 8;
    private static final int BYTES_PER_SPARSE_ROW = 48;

    private static final Query HEIGHT_BYTES = new Query("bytes-of-heights", Routing.BY_ADDRESS, (_, state) -> {
        Rows bytes = new Rows(1);
        bytes.add((long) state.table(HeightParts.ROWS).size() * BYTES_PER_DENSE_ROW
                + (long) state.table(HeightParts.SPARSE_ROWS).size() * BYTES_PER_SPARSE_ROW);
        return bytes;
    });

    private final Job job = flow -> {
        new Contraction().with(new Effort(16, 100_000, 1_000)).define(flow);
        ForestView.declare(flow, HEIGHT_BYTES);
    };
    private final RetractingRun run =
            new RetractingRun(job, LocalRunner.Options.defaults().withPartitions(1));
    private final Random random = new Random(1);

    @AfterEach
    void close() {
        run.close();
    }

    @Test
    void heightsTakeNothingOfTheReserveForARebuild() {
        int accounts = 30_000;
        long reserve = (long) accounts * Rebuild.MEMORY_PER_ACCOUNT;
        addRing(0, accounts);
        run.close(1);
        run.retractSeen(0, 500);

        while (run.hasPending() || run.window() == 1) {
            assertThat(run.window()).isLessThan(20);
            offer(reserve, reserve);
            run.close(10);
            assertThat(heightBytes()).isLessThan(reserve / 4);
        }
        SplitChecks.assertExact(run, run.window() - 1, random);
    }

    @Test
    void aFloodLeavesTheMemoryToMoveThePieceThatItIsFor() {
        int accounts = 60_000;
        long spare = 7L * accounts;
        addRing(0, accounts);
        addRing(accounts, 2_000);
        run.link(999, accounts + 5);
        // This gives the giant a tree, whose flood then rests.
        offer(spare, 0);
        run.retractPair(run.links.get(accounts).src(), run.links.get(accounts).dst(), null);
        applyAll();
        run.retractPair(AccountId.of(999), AccountId.of(accounts + 5), null);

        do {
            assertThat(run.window()).as("The retraction is pending").isLessThan(8);
            offer(Math.max(0, spare - heightBytes()), 0);
            run.close(1);
        } while (run.hasPending());
        assertThat(heightBytes()).isLessThan(spare * 2 / 3);
        SplitChecks.assertExact(run, run.window() - 1, random);
    }

    @Test
    void aRemovalInASmallRingDoesNotMakeAGiantsFloodGoOn() {
        int accounts = 70_000;
        int cycle = 300;
        addRing(0, accounts);
        LongStream.range(0, cycle).forEach(step -> run.link(accounts + step, accounts + (step + 1) % cycle));
        // That is too little for all heights beside a rebuild, so the giant's flood rests.
        offer(16L * accounts, 0);
        run.retractPair(run.links.get(accounts).src(), run.links.get(accounts).dst(), null);
        applyAll();
        long before = heightBytes();

        run.retractPair(AccountId.of(accounts), AccountId.of(accounts + 1), null);
        applyAll();

        assertThat(heightBytes()).isLessThanOrEqualTo(before + (long) cycle * BYTES_PER_SPARSE_ROW);
    }

    @Test
    void lessDiskIsReservedOnceAllRowsAreFreed() {
        JobPlan plan = JobPlan.of(
                new Contraction(), Map.of(Expiry.AGES, "%2A=60000", Expiry.EVERY, "60000", Expiry.FORGETS, "true"));
        try (var runner = new LocalRunner(plan, LocalRunner.Options.defaults().withPartitions(1))) {
            Rows links = new Rows(LinkRows.WIDTH);
            LongStream.range(0, 2_000).forEach(pair -> LinkRows.add(links, 2 * pair, 2 * pair + 1, 0));
            runner.run(0, List.of(links));
            long whenFull = runner.open(0).total(Finish.RESERVED_DISK);

            LongStream.rangeClosed(1, 10).forEach(window -> runner.run(window, List.of()));

            assertThat(runner.open(10).total(Finish.RESERVED_DISK)).isBetween(1L, whenFull * 2 / 3);
        }
    }

    private void applyAll() {
        do {
            assertThat(run.window()).isLessThan(20);
            run.close(3);
        } while (run.hasPending());
    }

    private void addRing(long first, int accounts) {
        for (int account = 1; account < accounts; account++) {
            run.link(first + account, first + random.nextInt(account));
        }
        for (int link = 0; link < accounts / 3; link++) {
            run.link(first + random.nextInt(accounts), first + random.nextInt(accounts));
        }
    }

    private void offer(long memoryBytes, long reservedBytes) {
        run.runner.setSpare(new PassHeadroom(
                memoryBytes,
                reservedBytes,
                Long.MAX_VALUE,
                Long.MAX_VALUE,
                _ -> 1_000,
                /* isClosed= */ false,
                /* isBehind= */ false,
                1,
                Retry.NONE,
                /* awaitsHandover= */ false,
                /* barrierMillis= */ 0));
    }

    private long heightBytes() {
        return run.runner
                .open(run.window() - 1)
                .askAll(HEIGHT_BYTES, new Rows(1))
                .getFirst()
                .get(0, 0);
    }
}
