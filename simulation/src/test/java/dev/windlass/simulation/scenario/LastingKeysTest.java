package dev.windlass.simulation.scenario;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.windlass.api.Rows;
import dev.windlass.engine.ClockMode;
import dev.windlass.engine.EngineException;
import dev.windlass.engine.Submission;
import dev.windlass.engine.Turn;
import dev.windlass.engine.Verdict;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A key that comes with a turn keeps its verdict until a higher turn takes it. */
class LastingKeysTest {
    private static final Turn FIRST = new Turn(1, "first");
    private static final Turn SECOND = new Turn(2, "second");
    private static final int PAUSED = 3;

    private final Scenario s = new Scenario(1);

    @BeforeEach
    void useShortKeys() {
        s.nodes = 1;
        s.partitions = 1;
        s.keyRetention = Duration.ofSeconds(30);
    }

    @Test
    void laterTurnsAreNotTakenForRetriesOfOneThatWasRefused() {
        s.clock = ClockMode.WALL;
        s.windowMillis = 1_000;
        s.grace = Duration.ofSeconds(1);
        s.run(() -> {
            for (int turn = 1; turn <= 150; turn++) {
                if (turn == 50) {
                    s.cluster.engine(0).notePushBack("feed");
                    s.world.sleep(200);
                }
                long time = s.clients.watermark().now();
                assertThat(submit("feed", recordAt(time), new Turn(turn, "")).accepts(time))
                        .isTrue();
                s.world.sleep(300);
            }

            long due = s.cluster.settings().windowOf(s.clients.watermark().now() - s.grace.toMillis());
            assertThat(s.clients.status().firstOpenWindow()).isGreaterThanOrEqualTo(due - 1);
        });
    }

    /** These are the calls of three runs of {@code ingest}. The second sends refused records under a key of their own. */
    @Test
    void aThirdIngestAfterOtherKeysHaveExpiredCountsNothingTwice() {
        s.run(() -> {
            long window = s.futureWindows + 1L;
            long time = window * s.windowMillis;
            Rows record = recordAt(time);
            assertThat(submit("file", record, FIRST).accepts(time)).isFalse();
            s.close(1);
            assertThat(submit("file-again", record, FIRST).accepts(time)).isTrue();

            for (int later = 2; later < 6; later++) {
                s.world.sleep(s.keyRetention.toMillis());
                s.close(later);
            }
            submit("file", record, FIRST);
            submit("file-again", record, FIRST);

            assertThat(recordsIn(window)).isOne();
            s.world.sleep(3 * s.keyRetention.toMillis());
            assertThat(submit("file-again", record, FIRST).accepts(time)).isTrue();
        });
    }

    @Test
    void onlyAHigherTurnTakesAKeyAndOnlyOneThatHasATurn() {
        s.run(() -> {
            Rows record = recordAt(0);
            submit("plain", record, null);
            submit("plain", record, SECOND);
            submit("slot", record, FIRST);
            submit("slot", record, SECOND);
            submit("slot", record, new Turn(2, "retry"));
            submit("slot", record, null);

            assertThatThrownBy(() -> submit("slot", record, FIRST))
                    .isInstanceOfSatisfying(
                            EngineException.class,
                            refusal -> assertThat(refusal.reason()).isEqualTo(EngineException.Reason.TURN_PASSED));
            assertThat(List.of(turnOf("slot"), turnOf("plain"), turnOf("unknown")))
                    .containsExactly(SECOND, Turn.NONE, Turn.NONE);
            assertThat(recordsIn(0)).isEqualTo(3);
        });
    }

    @Test
    void anOwnerThatWasReplacedDuringAPauseTellsNoOldTurn() {
        List<Turn> read = new ArrayList<>();

        callReplacedOwner(key -> read.add(s.cluster.engine(PAUSED).turnOf(key)));

        assertThat(read).isNotEmpty().containsOnly(SECOND);
    }

    @Test
    void anOwnerThatWasReplacedDuringAPauseAcceptsNoPassedTurn() {
        List<String> answers = new ArrayList<>();

        callReplacedOwner(key -> {
            try {
                s.cluster
                        .engine(PAUSED)
                        .submit(submission(key, new Rows(s.cluster.plan().inputWidth()), FIRST));
                answers.add("accepted");
            } catch (EngineException refusal) {
                answers.add(refusal.reason().name());
            }
        });

        assertThat(answers).contains("TURN_PASSED").doesNotContain("accepted");
    }

    /** The calls wait at the paused owner, which has not heard of its successor or of the second turn when it wakes. */
    private void callReplacedOwner(Consumer<String> call) {
        s.nodes = 4;
        s.partitions = 8;
        s.run(() -> {
            Rows none = new Rows(s.cluster.plan().inputWidth());
            List<String> keys =
                    IntStream.range(0, 32).mapToObj(slot -> "slot" + slot).toList();
            keys.forEach(key -> submit(key, none, FIRST));

            s.cluster.process(PAUSED).pause();
            keys.forEach(key -> submit(key, none, SECOND));
            List<CompletableFuture<Void>> calls = keys.stream()
                    .map(key -> s.world.fork(() -> call.accept(key)))
                    .toList();
            s.world.sleep(1);
            s.cluster.process(PAUSED).resume();

            s.await("end the calls", () -> calls.stream().allMatch(CompletableFuture::isDone));
        });
    }

    /** Such small segments make a run of each second's keys, while the next turns come in. */
    @Test
    void theLatestTurnsOutlastRunsMergesAndRestartsAndOtherKeysStillExpire() {
        s.tuning = s.tuning.withSegmentBytes(2_048);
        int turns = 1_500;
        s.run(() -> {
            Rows none = new Rows(s.cluster.plan().inputWidth());
            submit("once", none, FIRST);
            List<CompletableFuture<Void>> senders = IntStream.range(0, 4)
                    .mapToObj(slot -> s.world.fork(() -> {
                        for (int turn = 1; turn <= turns; turn++) {
                            assertThat(turnOf("slot" + slot).number()).isEqualTo(turn - 1);
                            submit("slot" + slot, none, new Turn(turn, ""));
                            submit("%d-%0120d".formatted(slot, turn), none, null);
                            s.world.sleep(10);
                        }
                    }))
                    .toList();
            senders.forEach(sender -> assertThat(s.world.await(sender, 600_000)).isTrue());
            senders.forEach(CompletableFuture::join);
            s.world.sleep(4 * s.keyRetention.toMillis());
            s.crash(s.cluster.process(0), 100);
            s.clients.awaitHealth();

            assertThat(turnOf("once")).isEqualTo(FIRST);
            IntStream.range(0, 4)
                    .forEach(slot -> assertThat(turnOf("slot" + slot).number()).isEqualTo(turns));
            assertThat(s.cluster.site().ledgers().bytes()).isLessThan(4 * turns * 120 / 10);
        });
    }

    private long recordsIn(long window) {
        s.close(window);
        return s.cluster.engine(0).summary(window, Duration.ofSeconds(30)).records();
    }

    private Rows recordAt(long time) {
        Rows record = new Rows(s.cluster.plan().inputWidth());
        s.workload.addRecord(record, time, s.world.random());
        return record;
    }

    private Turn turnOf(String key) {
        return s.cluster.engine(0).turnOf(key);
    }

    private Verdict submit(String key, Rows records, @Nullable Turn turn) {
        return s.cluster.engine(0).submit(submission(key, records, turn));
    }

    private static Submission submission(String key, Rows records, @Nullable Turn turn) {
        return new Submission(key, 1, records, new byte[0], Long.MIN_VALUE, Verdict.NO_READING, null, turn, false);
    }
}
