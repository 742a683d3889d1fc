package dev.windlass.kafka.source;

import static org.assertj.core.api.Assertions.assertThat;

import dev.windlass.client.Batch;
import dev.windlass.kafka.source.delivery.Delivery;
import dev.windlass.kafka.source.time.RecordsAfterLeap;
import java.time.Duration;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.LongConsumer;
import org.apache.kafka.common.errors.TimeoutException;
import org.junit.jupiter.api.Test;

/** A history stands in window 5, and leaps to window 900. The links for window 6 behind that are refused at first, so they stay undelivered. */
class FastClockTest extends SourceFixture {
    private static final int RUN = 4 * Batch.SAFE_LINKS;

    private static final int LONG_RUN = 8 * RUN;

    private final CompletableFuture<Void> checkMayEnd = new CompletableFuture<>();
    private int links;

    @Test
    void aRunFromAFastClockMakesNoneOfTheFewLinksBehindItLate() throws Exception {
        append(RUN, 5_000);
        append(RUN, 900_000);
        append(2, 6_000);
        append(RUN, 901_000);

        assertThatWindowSixWaitsForItsLinks(RUN + RUN / 2);
    }

    @Test
    void aRunThatIsLongerThanWhatIsAlwaysReadMakesNothingLate() throws Exception {
        append(RUN, 5_000);
        append(3 * RecordsAfterLeap.NEAR_OFFSETS, 900_000);
        append(RecordsAfterLeap.NEAR_OFFSETS, 6_000);

        assertThatWindowSixWaitsForItsLinks(3 * RecordsAfterLeap.NEAR_OFFSETS);
    }

    @Test
    void aRunAtTheStartOfAPartitionMakesNothingLate() throws Exception {
        append(RUN, 900_000);
        append(RUN, 6_000);

        assertThatWindowSixWaitsForItsLinks(RUN / 2);
    }

    /** The cluster refuses the far part of the run, so the links behind it stay undelivered. */
    @Test
    void aFewLinksBehindAVeryLongRunFromAFastClockHoldTheirWindow() throws Exception {
        int part = 4 * Batch.SAFE_LINKS;
        int runEnd = 2 * part + 2 * RecordsAfterLeap.NEAR_OFFSETS;
        produce(0, 0, part, 5_000);
        produce(0, part, 2 * part, 900_000);
        produce(0, 2 * part, runEnd, 900_001);
        produce(0, runEnd, runEnd + 20, 6_000);
        cluster.refusesTime = time -> time == 900_001;

        start(Duration.ZERO, NEVER);

        await(() -> cluster.firstOpenWindow() > 5);
        assertThat(cluster.firstOpenWindow()).as("the first open window").isEqualTo(6);
    }

    /** The cluster does not take the far part of the run, so the links behind it stay undelivered. */
    @Test
    void aFewLinksInsideAVeryLongRunAtAPartitionsStartHoldTheirWindow() throws Exception {
        int part = 4 * Batch.SAFE_LINKS;
        int runEnd = 2 * part + 2 * RecordsAfterLeap.NEAR_OFFSETS;
        produce(0, 0, 2 * part, 900_000);
        produce(0, 2 * part, runEnd, 900_001);
        produce(0, runEnd, runEnd + 20, 6_000);
        produce(0, runEnd + 20, runEnd + part, 900_001);
        cluster.refusesTime = time -> time == 900_001;

        start(Duration.ZERO, NEVER);

        await(() -> cluster.firstOpenWindow() > 5);
        assertThat(cluster.firstOpenWindow()).as("the first open window").isEqualTo(6);
    }

    @Test
    void soDoTwoThatLaterLinksFollow() throws Exception {
        append(RUN, 5_000);
        append(3 * RecordsAfterLeap.NEAR_OFFSETS, 900_000);
        append(2, 6_000);
        append(RUN, 901_000);

        assertThatWindowSixWaitsForItsLinks(2 * RecordsAfterLeap.NEAR_OFFSETS);
    }

    @Test
    void soDoTwoBehindARunAtTheStartOfAPartition() throws Exception {
        append(RUN, 900_000);
        append(2, 6_000);
        append(RUN, 901_000);

        assertThatWindowSixWaitsForItsLinks(RUN / 2);
    }

    @Test
    void andAFewAtTheEndHoweverLongThatRunIs() throws Exception {
        append(3 * RecordsAfterLeap.NEAR_OFFSETS, 900_000);
        append(20, 6_000);

        assertThatWindowSixWaitsForItsLinks(2 * RecordsAfterLeap.NEAR_OFFSETS);
    }

    @Test
    void aSourceThatTakesOverInTheRunMakesNothingLate() throws Exception {
        append(RUN, 5_000);
        append(RUN, 900_000);
        // A batch of any size ends within a share of this window's first link.
        append(RUN, 901_000);
        append(20, 6_000);
        append(RUN, 902_000);
        cluster.refusesTime = time -> time == 901_000 || time == 6_000;
        Running first = start(Duration.ZERO, NEVER);
        await(() -> committedOffsets() >= RUN + RUN / 2);
        first.stop();

        assertThatWindowSixWaitsForItsLinks(2 * RUN + RUN / 2);
    }

    @Test
    void aRunThatOnlyALookAheadHasSeenMakesNothingLate() throws Exception {
        append(RUN, 5_000);
        readUpTo(RUN);
        append(2 * RUN, 900_000);
        append(20, 6_000);
        cluster.isOutOfMemory = true;

        assertThatWindowSixWaitsForItsLinks(RUN);
    }

    @Test
    void windowsCloseAfterAQuietPeriodThoughAStragglerIsUndelivered() throws Exception {
        append(RUN, 5_000);
        append(RUN, 900_000);
        append(1, 6_000);
        append(RUN, 901_000);
        cluster.refusesTime = time -> time == 6_000;

        start(Duration.ZERO, NEVER);

        await(() -> cluster.firstOpenWindow() > 6);
        assertThat(cluster.firstOpenWindow()).isBetween(900L, 901L);
    }

    @Test
    void aPartitionSendsNoMoreUntilItsLeapIsChecked() throws Exception {
        try {
            startWithASlowCheck(NEVER);
            Thread.sleep(3_000);
            assertThat(cluster.accepted().size()).isLessThanOrEqualTo(Batch.SAFE_LINKS + Delivery.MAX_BATCH_RECORDS);
        } finally {
            checkMayEnd.complete(null);
        }

        await(() -> committedOffsets() == links);
        assertThat(cluster.accepted().size()).isEqualTo(links);
    }

    @Test
    void theWaitForACheckDoesNotUseUpTheLongestHold() throws Exception {
        try {
            startWithASlowCheck(Duration.ofSeconds(1));
            produce(1, links, links + 2, 950_000);
            await(() -> cluster.accepted().contains(Integer.toString(links + 1)));
            Thread.sleep(3_000);
            assertThat(cluster.firstOpenWindow()).isLessThanOrEqualTo(900);
        } finally {
            checkMayEnd.complete(null);
        }
    }

    @Test
    void anotherSourceDoesNotCountThatWaitEither() throws Exception {
        append(LONG_RUN, 900_000);
        inEachCheck(_ -> checkMayEnd.join());
        try {
            cluster.refusesTime = _ -> true;
            start(Duration.ZERO, Duration.ofSeconds(1));
            start(Duration.ZERO, Duration.ofSeconds(1));
            await(() -> sources.stream()
                    .allMatch(running -> running.source().stats().partitions() > 0));
            cluster.refusesTime = _ -> false;
            await(() -> checkMayEnd.getNumberOfDependents() > 0);
            produce(1, links, links + 2, 950_000);

            await(() -> cluster.accepted().contains(Integer.toString(links + 1)));
            Thread.sleep(4_000);

            assertThat(cluster.accepted().size()).isLessThan(links);
            assertThat(cluster.firstOpenWindow()).as("the first open window").isLessThanOrEqualTo(900);
        } finally {
            checkMayEnd.complete(null);
        }
    }

    @Test
    void aPartitionWhoseChecksFailGoesOnAndItsLeapIsNotTaken() throws Exception {
        append(LONG_RUN, 900_000);
        append(RUN, 6_000);
        AtomicInteger failures = new AtomicInteger();
        inEachCheck(_ -> {
            failures.incrementAndGet();
            throw new TimeoutException("No broker answers");
        });
        cluster.refusesTime = time -> time == 6_000;
        start(Duration.ZERO, NEVER);

        await(() -> committedOffsets() > LONG_RUN - Batch.SAFE_LINKS && failures.get() > 1);
        assertThat(cluster.firstOpenWindow()).isLessThanOrEqualTo(6);

        checkMayEnd.complete(null);
        await(() -> cluster.firstOpenWindow() >= 6);
        cluster.refusesTime = _ -> false;
        await(() -> committedOffsets() == links);
        assertThat(cluster.accepted().size()).isEqualTo(links);
    }

    @Test
    void partitionsWhoseChecksFailLeaveTurnsForTheOthers() throws Exception {
        int partitions = 8;
        producer.close();
        topic += "-wide";
        partitionCount = partitions;
        createTopicAndProducer();
        for (int partition = 0; partition < partitions; partition++) {
            produce(partition, 0, RUN, 900_000 + partition);
        }
        Set<Long> tried = ConcurrentHashMap.newKeySet();
        inEachCheck(time -> {
            tried.add(time);
            throw new TimeoutException("No broker answers");
        });
        // Scouts find the leaps, and the checks always have undelivered records to read.
        cluster.refusesTime = _ -> true;

        start(Duration.ZERO, NEVER);

        awaitAtMostAMinute(() -> tried.size() == partitions);
        assertThat(tried).hasSize(partitions);
    }

    @Test
    void aPartitionWaitsForItsCheckThoughAnEarlierOneHasFailed() throws Exception {
        append(2 * LONG_RUN, 900_000);
        AtomicBoolean hasFailed = new AtomicBoolean();
        inEachCheck(_ -> {
            if (!hasFailed.getAndSet(true)) {
                throw new TimeoutException("No broker answers");
            }
            checkMayEnd.join();
        });
        try {
            start(Duration.ZERO, NEVER);

            await(() -> checkMayEnd.getNumberOfDependents() > 0);
            Thread.sleep(3_000);

            assertThat(cluster.accepted().size())
                    .as("the links that got in")
                    .isLessThanOrEqualTo(Batch.SAFE_LINKS + 2 * Delivery.MAX_BATCH_RECORDS);
        } finally {
            checkMayEnd.complete(null);
        }
    }

    private void awaitAtMostAMinute(Callable<Boolean> condition) throws Exception {
        long end = System.nanoTime() + Duration.ofMinutes(1).toNanos();
        await(() -> condition.call() || System.nanoTime() - end > 0);
    }

    /** Returns once the check of the partition's first time has begun. */
    private void startWithASlowCheck(Duration maxHold) throws Exception {
        append(LONG_RUN, 900_000);
        inEachCheck(_ -> checkMayEnd.join());
        start(Duration.ZERO, maxHold);
        await(() -> checkMayEnd.getNumberOfDependents() > 0);
    }

    /** Until {@link #checkMayEnd} is complete, passes the time of each link that a check reads to {@code action}. */
    private void inEachCheck(LongConsumer action) {
        parser = (value, timestamp) -> {
            var links = parse(value, timestamp);
            if (!checkMayEnd.isDone() && isInCheck()) {
                action.accept(links.getFirst().time());
            }
            return links;
        };
    }

    private static boolean isInCheck() {
        return StackWalker.getInstance()
                .walk(frames ->
                        frames.anyMatch(frame -> frame.getClassName().equals(RecordsAfterLeap.class.getName())));
    }

    private void append(int count, long time) {
        produce(0, links, links + count, time);
        links += count;
    }

    private void assertThatWindowSixWaitsForItsLinks(long deliveredFirst) throws Exception {
        cluster.refusesTime = time -> time == 6_000;
        start(Duration.ZERO, NEVER);
        await(() -> committedOffsets() >= deliveredFirst && cluster.firstOpenWindow() >= 6);
        Thread.sleep(1_000);
        assertThat(cluster.firstOpenWindow()).isEqualTo(6);

        cluster.refusesTime = _ -> false;
        cluster.isOutOfMemory = false;
        await(() -> committedOffsets() == links);
        assertThat(cluster.accepted().size()).isEqualTo(links);
    }
}
