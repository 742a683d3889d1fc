package dev.windlass.simulation.scenario;

import static dev.windlass.simulation.scenario.BackupTest.assertRefused;
import static dev.windlass.simulation.scenario.BackupTest.call;
import static dev.windlass.simulation.scenario.BackupTest.during;
import static dev.windlass.simulation.scenario.BackupTest.restartAll;
import static org.assertj.core.api.Assertions.assertThat;

import dev.windlass.api.Rows;
import dev.windlass.engine.ClockMode;
import dev.windlass.engine.ReplayStage;
import dev.windlass.engine.Submission;
import dev.windlass.engine.Verdict;
import dev.windlass.engine.WriterMark;
import dev.windlass.engine.WriterState;
import dev.windlass.engine.WriterTerms;
import dev.windlass.engine.backup.Head;
import dev.windlass.engine.calls.ClusterStatus;
import dev.windlass.engine.node.Node;
import dev.windlass.engine.protocol.TimeLimits;
import dev.windlass.simulation.workload.Sums;
import dev.windlass.simulation.workload.Workload;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A backup of window 0 is restored, and several senders send what came after it. Windows last a second. */
class ReplayTest {
    private static final WriterTerms BRIEF = WriterTerms.lasting(Duration.ofSeconds(1));
    private static final long LONG_SILENCE_MILLIS = 120_000;

    private final Workload workload = new Sums(40, 3, 2, true);
    private final BackupTest.Backup backup = BackupTest.backUp(1, workload, 0);
    private Scenario s = BackupTest.scenario(1, workload);

    @Test
    void nothingClosesUntilAnAdminHasSaidThatAllSendersAreThere() {
        afterRestore(() -> {
            assertThat(mark("feed", 5_000).replay()).isEqualTo(ReplayStage.AWAITING_SENDERS);
            assertRefused(s, "Only an admin", doing(node -> node.advanceWatermarkAsSender(3_000)));
            restartAll(s);
            assertThatItStaysAt(1);
            assertThat(status().blockedBy()).contains("'windlass replay'");

            call(s, doing(Node::confirmSenders));

            assertThatItStaysAt(5);
            assertRefused(s, "Only an admin", doing(node -> node.advanceWatermarkAsSender(3_000)));
        });
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3, 4})
    void anOrderedChangeGetsNoWindowThatAStatusHasShownAsClosed(int seed) {
        s = BackupTest.scenario(seed, workload);
        afterRestore(() -> {
            mark("feed", 1_000);
            call(s, doing(Node::confirmSenders));
            // Crash the coordinator first. In a new cluster it is also the node that dates changes of tags, and so
            // would never hear late of a close.
            s.crash(s.cluster.process(Objects.requireNonNull(status().coordinator())), 5_000);
            s.world.sleep(60_000);
            for (int step = 1; step < s.nodes; step++) {
                // Let each node in turn hear late that a window has closed, so that the node which dates the change is
                // among them.
                int coordinator = Objects.requireNonNull(status().coordinator());
                List<Integer> deaf = List.of((coordinator + step) % s.nodes);
                int other = (coordinator + step % (s.nodes - 1) + 1) % s.nodes;
                long time = (step + 1) * 1_000L;
                s.cluster.site().topology().cut(List.of(coordinator), deaf);
                s.world.after(400_000, () -> s.cluster.site().topology().mend(List.of(coordinator), deaf));
                callAt(other, node -> node.mark("feed", time, BRIEF));
                s.world.sleep(200);
                assertThat(callAt(other, Node::recentStatus).firstOpenWindow()).isEqualTo(step + 1);
                Rows change = new Rows(s.cluster.plan().inputWidth());
                workload.addRecord(change, 0, s.world.random());
                var submission = Submission.ordered("change-" + step, 0, change, new byte[0]);

                assertThat(callAt(other, node -> node.submit(submission)).fromTime())
                        .isEqualTo(time);
                s.world.sleep(20_000);
            }
        });
    }

    @Test
    void marksAreStoredAndNeverLapse() {
        afterRestore(() -> {
            mark("slow", 0);
            mark("slow", 3_500);
            mark("fast", 9_000);
            restartAll(s);
            s.world.sleep(LONG_SILENCE_MILLIS);
            assertThat(call(s, Node::writers))
                    .containsExactly(new WriterMark("fast", 9_000), new WriterMark("slow", 3_500));

            call(s, doing(Node::confirmSenders));
            s.world.sleep(LONG_SILENCE_MILLIS);

            assertThatItStaysAt(3);
            assertThat(status().blockedBy()).contains("the writer 'slow'", "windlass replay --end slow");
        });
    }

    @Test
    void withNoWriterLeftWindowsCloseUpToTheGreatestMark() {
        afterRestore(() -> {
            mark("slow", 3_000);
            mark("fast", 9_000);
            call(s, doing(node -> node.endWriter("fast")));
            restartAll(s);
            call(s, doing(Node::confirmSenders));
            assertThatItStaysAt(3);

            call(s, doing(node -> node.endWriter("slow")));

            assertThatItStaysAt(9);
        });
    }

    @Test
    void anAdminsWatermarkCountsAsTheWordAndPassesNoMark() {
        afterRestore(() -> {
            mark("slow", 3_000);
            mark("fast", 9_000);

            assertRefused(
                    s, "marks of 'slow' at 1970-01-01T00:00:03Z. Let", doing(node -> node.advanceWatermark(4_000)));
            assertThatItStaysAt(3);

            List.of("slow", "fast").forEach(name -> call(s, doing(node -> node.endWriter(name))));
            call(s, doing(node -> node.advanceWatermark(12_000)));
            assertThatItStaysAt(12);

            mark("new", 0);
            call(s, doing(node -> node.advanceWatermark(12_000)));
        });
    }

    @Test
    void goingLiveWaitsForWritersThatAreOverAMinuteBehind() {
        afterRestore(() -> {
            mark("behind", now() - 61_000);
            mark("near", now() - 10_000);
            assertRefused(s, "over a minute behind: 'behind' at", doing(Node::useWallClock));
            assertThat(status().writers().replay()).isEqualTo(ReplayStage.FOLLOWING_MARKS);

            call(s, node -> node.mark("behind", 0, new WriterTerms(null, null, /* caughtUp= */ true)));
            call(s, doing(Node::useWallClock));

            assertThat(status().clock()).isEqualTo(ClockMode.WALL);
            assertThat(status().writers().replay()).isEqualTo(ReplayStage.NONE);
        });
    }

    @Test
    void aWriterThatGoingLiveFindsBehindLapsesOnlyOnceItHasPassedThatMoment() {
        afterRestore(() -> {
            long behind = now() - 30_000;
            mark("feed", behind);
            call(s, doing(Node::useWallClock));
            restartAll(s);
            s.world.sleep(LONG_SILENCE_MILLIS);
            assertThatItStaysAt(behind / 1_000);
            assertThat(mark("feed", behind + 5_000).replay()).isEqualTo(ReplayStage.FOLLOWING_MARKS);

            assertThat(mark("feed", now()).replay()).isEqualTo(ReplayStage.NONE);

            s.await("the lapse", () -> call(s, Node::writers).isEmpty());
        });
    }

    @Test
    void aMarkAheadOfTheClockDoesNotKeepTheCopyOfALiveClusterFromGoingLive() {
        s.run(() -> {
            BackupTest.restore(
                    s, backup.with(new Head(backup.head().shape(), backup.head().commit(), /* isLive= */ true)));
            mark("idle", now() + 3_600_000);
            call(s, doing(Node::confirmSenders));
            s.await("the present", () -> firstOpen() >= now() / 1_000 - 1);

            call(s, doing(Node::useWallClock));

            assertThat(firstOpen()).isLessThanOrEqualTo(now() / 1_000);
        });
    }

    @Test
    void aBackupHasTheClustersClockWhateverClosedItsWindow() {
        s.run(() -> {
            s.clients.publish(0);
            assertThat(call(s, node -> node.backups().head(0)).isLive()).isFalse();

            call(s, doing(Node::useWallClock));
            s.world.sleep(2_000);

            assertThat(call(s, node -> node.backups().head(node.latestWindow().orElseThrow()))
                            .isLive())
                    .isTrue();
        });
    }

    @Test
    void orderedChangesDoNotWaitForTheCoordinatorsRoutineWrites() {
        afterRestore(() -> {
            int changes = 50;
            long start = now();
            for (int index = 0; index < changes; index++) {
                Rows change = new Rows(s.cluster.plan().inputWidth());
                workload.addRecord(change, 0, s.world.random());
                var submission = Submission.ordered("change-" + index, 0, change, new byte[0]);
                var _ = call(s, node -> node.submit(submission));
            }

            assertThat(now() - start).isLessThan(changes * TimeLimits.RENEW_MILLIS / 4);
        });
    }

    @Test
    void aWriterThatHasFilledTheClusterLeavesRoomForOneThatIsBehindIt() {
        s.memoryBytes = 400_000;
        afterRestore(() -> {
            mark("fast", 5_000);
            int batches = 0;
            for (int refusedInARow = 0; refusedInARow < 20; batches++) {
                assertThat(batches).as("batches until the cluster is full").isLessThan(2_000);
                refusedInARow = isTaken("fast-" + batches, 6 + batches % 20, 5) ? 0 : refusedInARow + 1;
            }
            mark("slow", 0);
            call(s, doing(Node::confirmSenders));

            for (long next = 1; next < 5; next++) {
                long window = next;
                s.await("room for window " + window, () -> isTaken("slow-" + window, window, window));
                mark("slow", (window + 1) * 1_000);
            }
            call(s, doing(node -> node.endWriter("slow")));

            assertThatItStaysAt(5);
            s.await("room for the fast writer", () -> isTaken("fast-last", 5, 5));
        });
    }

    /** Tells whether the cluster has room for a batch whose sender keeps an earlier window open. The batch must not be rejected as late. */
    private boolean isTaken(String key, long window, long heldWindow) {
        Rows records = new Rows(s.cluster.plan().inputWidth());
        IntStream.range(0, 200).forEach(_ -> workload.addRecord(records, window * 1_000, s.world.random()));
        var submission = new Submission(
                key,
                0,
                records,
                new byte[0],
                Submission.UNTIL_PRESENT_IN_A_REPLAY,
                Verdict.NO_READING,
                heldWindow * 1_000,
                null,
                /* restamps= */ false);
        CompletableFuture<Verdict> answer = BackupTest.settle(s, node -> node.submit(submission));
        if (answer.isCompletedExceptionally()) {
            assertThat(answer.exceptionNow()).hasMessageContaining("is full of input");
            return false;
        }
        assertThat(answer.join().accepts(window * 1_000)).isTrue();
        return true;
    }

    @Test
    void onlyARestoredClusterHasAReplay() {
        s.run(() -> {
            assertRefused(s, "not restored", doing(Node::confirmSenders));
            assertThat(mark("feed", 0).replay()).isEqualTo(ReplayStage.NONE);
            call(s, doing(node -> node.advanceWatermarkAsSender(3_000)));
        });
    }

    /** The senders stand still for longer than their time-outs, the admin keeps trying to close windows, and nodes fail. */
    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3, 4, 5, 6, 7, 8})
    void noOrderOfStepsAndNoFailureMakesALinkLate(int seed) {
        s = BackupTest.scenario(seed, workload);
        int lastWindow = 24;
        Map<Long, Rows> sent = new TreeMap<>();
        afterRestore(() -> {
            List<CompletableFuture<Void>> senders = new ArrayList<>();
            for (String name : List.of("a", "b", "c")) {
                s.world.sleep(s.world.random().nextInt(5_000));
                during(s, () -> mark(name, 0));
                senders.add(s.world.fork(() -> replay(name, lastWindow, sent)));
            }
            during(s, () -> call(s, doing(Node::confirmSenders)));
            while (!senders.stream().allMatch(CompletableFuture::isDone)) {
                during(s, () -> {
                    s.world.sleep(s.world.random().nextInt(3_000));
                    var _ = BackupTest.settle(
                            s, doing(s.world.chance(0.5) ? Node::useWallClock : node -> node.advanceWatermark(20_000)));
                });
            }
            senders.forEach(CompletableFuture::join);

            s.await("the last window", () -> call(s, Node::latestWindow).orElseThrow() >= lastWindow);
            Workload.Model model = workload.newModel();
            model.apply(0, backup.input().getFirst());
            sent.forEach(model::apply);
            call(s, doing(Node::useWallClock));
            List<String> facts =
                    call(s, node -> workload.read(node.open(node.latestWindow().orElseThrow())));
            assertThat(facts).containsExactlyInAnyOrderElementsOf(model.facts());
        });
    }

    private void replay(String name, int lastWindow, Map<Long, Rows> sent) {
        int width = s.cluster.plan().inputWidth();
        for (long window = 1; window <= lastWindow; window++) {
            s.world.sleep(s.world.chance(0.1) ? 20_000 : s.world.random().nextInt(200));
            long time = window * 1_000;
            Rows records = new Rows(width);
            IntStream.range(0, 5).forEach(_ -> workload.addRecord(records, time, s.world.random()));
            var submission = new Submission(
                    name + window,
                    0,
                    records,
                    new byte[0],
                    Submission.UNTIL_PRESENT_IN_A_REPLAY,
                    Verdict.NO_READING,
                    null,
                    null,
                    /* restamps= */ false);
            assertThat(call(s, node -> node.submit(submission)).accepts(time))
                    .as("whether %s's records of window %d are accepted", name, window)
                    .isTrue();
            sent.computeIfAbsent(window, _ -> new Rows(width)).addRange(records, 0, records.size());
            mark(name, time + 1_000);
        }
        call(s, doing(node -> node.endWriter(name)));
    }

    private <T> T callAt(int node, Function<Node, T> request) {
        CompletableFuture<T> answer = new CompletableFuture<>();
        s.cluster.process(node).start(() -> answer.complete(request.apply(s.cluster.engine(node))));
        s.await("an answer", answer::isDone);
        return answer.join();
    }

    private void afterRestore(Runnable script) {
        s.run(() -> {
            BackupTest.restore(s, backup);
            script.run();
        });
    }

    private void assertThatItStaysAt(long firstOpenWindow) {
        s.world.sleep(5_000);
        assertThat(firstOpen()).as("the first open window").isEqualTo(firstOpenWindow);
    }

    private long firstOpen() {
        return Objects.requireNonNull(status().firstOpenWindow());
    }

    private ClusterStatus status() {
        return call(s, Node::status);
    }

    private long now() {
        return call(s, Node::clusterTime).orElseThrow();
    }

    private WriterState mark(String writer, long time) {
        return call(s, node -> node.mark(writer, time, BRIEF));
    }

    private static Function<Node, Boolean> doing(Consumer<Node> request) {
        return node -> {
            request.accept(node);
            return true;
        };
    }
}
