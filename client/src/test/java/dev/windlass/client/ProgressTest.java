package dev.windlass.client;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The client's clock and the cluster's agree. */
class ProgressTest {
    private static final long START = 1_000_000;
    private static final Duration PATIENCE = Duration.ofMinutes(10);

    private long now = START;
    private long highestMark;
    private final Progress progress = new Progress(() -> now, PATIENCE);

    static IntStream seeds() {
        return IntStream.range(0, 200);
    }

    /**
     * A program takes links from a queue, sends them and waits. Some batches wait for long, and the next ones are of any size. Each link
     * reaches the queue within the grace, and the program needs a moment to come back.
     */
    @ParameterizedTest
    @MethodSource("seeds")
    void noLinkOfAQueueIsPassedAndTheMarkCatchesUp(int seed) {
        SplittableRandom random = new SplittableRandom(seed);
        long grace = random.nextBoolean() ? 0 : random.nextLong(500, 5_000);
        long window = random.nextBoolean() ? 250 : 1_000;
        int mostLinks = random.nextBoolean() ? 10 : 100_000;
        progress.learn(new Progress.Timing(0, window, grace));
        Deque<Long> queue = new ArrayDeque<>();
        long madeUntil = now;
        for (int batch = 0; batch < 600 || queue.size() > 10 || now - madeUntil > 50; batch++) {
            for (; madeUntil <= now; madeUntil += 10) {
                queue.add(madeUntil - random.nextLong(grace * 3 / 4 + 1));
            }
            long[] times = LongStream.generate(queue::remove)
                    .limit(Math.min(mostLinks, queue.size()))
                    .toArray();
            Progress.Entry entry = send(times);
            boolean isDelayed = batch < 600 && random.nextInt(100) == 0;
            pass(isDelayed ? random.nextLong(20_000) : random.nextLong(10, 30));
            assertThat(LongStream.of(times).min().orElse(now)).isGreaterThanOrEqualTo(highestMark);
            progress.end(entry);
            pass(isDelayed ? random.nextLong(20) : random.nextLong(3));
        }
        pass(Math.max(grace, 50) + 1_001);
        assertThat(highestMark).isGreaterThan(now - grace - 50 - window);
    }

    @Test
    void aBatchThatIsSoonGivenUpAndSentAgainIsOneLongDelay() {
        progress.learn(new Progress.Timing(0, 1_000, 1_000));
        for (int attempt = 0; attempt < 25; attempt++) {
            Progress.Entry entry = send(START);
            pass(500);
            progress.noteUnanswered(entry);
            progress.end(entry);
            pass(100);
        }
        for (long time = START; time < START + 15_000; time += 50) {
            assertThat(highestMark).isLessThanOrEqualTo(time);
            sendAndWait(10, time);
        }
    }

    @Test
    void aDelayedProgramHasASecondToComeBack() {
        progress.learn(new Progress.Timing(0, 100, 0));
        sendAndWait(3_000, now);

        pass(990);
        assertThat(highestMark).isLessThan(START);
        pass(100);
        assertThat(highestMark).isGreaterThan(now - 200);
    }

    @Test
    void aProgramThatComesBackWithFreshLinksIsNotWaitedFor() {
        progress.learn(new Progress.Timing(0, 100, 0));
        sendAndWait(3_000, now);

        sendAndWait(10, now);
        pass(Progress.LEAST_SLACK_MILLIS + 20);

        assertThat(highestMark).isGreaterThan(now - 200);
    }

    @Test
    void anotherThreadsFreshLinksSayNothingOfThisOnesQueue() throws InterruptedException {
        progress.learn(new Progress.Timing(0, 100, 0));
        sendAndWait(3_000, now);

        Thread.startVirtualThread(() -> sendAndWait(10, now)).join();
        pass(500);

        assertThat(highestMark).isLessThan(START);
    }

    @Test
    void aProgramMayPauseForTheGraceBetweenTheBatchesOfItsQueue() {
        progress.learn(new Progress.Timing(0, 1_000, 5_000));
        sendAndWait(20_000, now);

        pass(4_900);

        assertThat(highestMark).isLessThanOrEqualTo(START);
    }

    @Test
    void aLaterBatchForAnEarlierWindowCountsToo() {
        progress.learn(new Progress.Timing(0, 1_000, 5_000));
        sendAndWait(20_000, now);
        send(now + 2_000);
        send(now, now, START - 3_000);

        pass(10_000);

        assertThat(highestMark).isEqualTo(START - 3_000);
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3})
    void aQueueBehindSlowLookupsIsNotPassed(int slowLookups) {
        progress.learn(new Progress.Timing(0, 1_000, 500));
        IntStream.range(0, slowLookups).forEach(_ -> lookUp(8_000));

        for (long time = START; time < now; time += 100) {
            lookUp(time == START + 3_000 ? 5_000 : 10);
            sendAndWait(10, time);
            assertThat(highestMark).isLessThanOrEqualTo(time);
        }
        pass(2_000);
        assertThat(highestMark).isGreaterThan(now - 1_500);
    }

    @Test
    void lookupsThatAreAlwaysSlowKeepNoWindowOpenForGood() {
        progress.learn(new Progress.Timing(0, 1_000, 5_000));
        IntStream.range(0, 100).forEach(_ -> lookUp(2_000));

        assertThat(highestMark).isGreaterThan(now - 15_000);
    }

    @Test
    void aQueueThatGainsIsFollowedBeyondThePatience() {
        progress.learn(new Progress.Timing(0, 1_000, 5_000));
        sendAndWait(300_000, now);

        for (long time = START; time < now; time += 600) {
            sendAndWait(500, time);
            assertThat(highestMark).isLessThanOrEqualTo(time);
        }
    }

    @Test
    void stragglersKeepNoWindowOpen() {
        progress.learn(new Progress.Timing(0, 1_000, 5_000));
        for (int batch = 0; batch < 200; batch++) {
            sendAndWait(batch == 10 ? 8_000 : 100, now, now, highestMark);
        }

        assertThat(highestMark).isGreaterThan(now - 7_000);
    }

    @Test
    void aProgramThatWasBehindAnywayKeepsNoWindowOpen() {
        progress.learn(new Progress.Timing(0, 1_000, 5_000));
        for (int batch = 0; batch < 200; batch++) {
            sendAndWait(batch == 10 ? 8_000 : 100, now - 30_000);
        }

        assertThat(highestMark).isGreaterThan(now - 7_000);
    }

    @Test
    void aQueueThatNeverDrainsIsGivenUpWithThePatience() {
        progress.learn(new Progress.Timing(0, 1_000, 5_000));
        sendAndWait(8_000, now);
        long delayedAt = now;
        long time = START;
        while (now < delayedAt + PATIENCE.toMillis() - 1_000) {
            sendAndWait(500, time += 250);
        }
        assertThat(highestMark).isBetween(time - 6_000, time);

        for (int batch = 0; batch < 30; batch++) {
            sendAndWait(500, time += 250);
        }
        assertThat(highestMark).isGreaterThan(now - 8_000);
    }

    @Test
    void aLinkThatWasMadeBeforeTheProgramStalledIsWaitedFor() {
        progress.learn(new Progress.Timing(0, 100, 0));
        now += 300;
        progress.noteStall(START);
        pass(5);

        send(START);
        pass(1_000);

        assertThat(highestMark).isLessThanOrEqualTo(START);
    }

    private Progress.Entry send(long... times) {
        Progress.Entry entry = progress.begin();
        progress.send(entry, () -> LongStream.of(times));
        return entry;
    }

    private void lookUp(long millis) {
        Runnable end = progress.beginOtherCall();
        pass(millis);
        end.run();
    }

    private void sendAndWait(long millis, long... times) {
        Progress.Entry entry = send(times);
        pass(millis);
        progress.end(entry);
    }

    private void pass(long millis) {
        for (long end = now + millis; now < end; ) {
            now = Math.min(end, now + 10);
            highestMark = Math.max(highestMark, progress.mark());
        }
    }
}
