package dev.windlass.simulation.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import dev.windlass.api.Rows;
import dev.windlass.engine.BatchArrival;
import dev.windlass.engine.ClockMode;
import dev.windlass.engine.Submission;
import dev.windlass.engine.platform.Lineup;
import dev.windlass.knownbugs.KnownBug;
import dev.windlass.simulation.check.Writer;
import dev.windlass.simulation.scenario.NeverLateTest.Failure;
import dev.windlass.simulation.workload.Sums;
import dev.windlass.simulation.world.Machine;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Whatever the faults, a client that does its part is never late. No verdict is excused here. */
class ClientsPartTest {
    private static final int RUN_MILLIS = 45_000;
    private static final List<Failure> MENDABLE =
            List.of(Failure.CRASH, Failure.PAUSE, Failure.POWER_CUT, Failure.CUT_OFF_FROM_PEERS);

    private final List<CompletableFuture<Void>> senders = new ArrayList<>();
    private final List<String> late = new ArrayList<>();
    private Scenario s = new Scenario(1);

    static IntStream seeds() {
        return IntStream.rangeClosed(1, 16);
    }

    /** One node fails for long. Others, up to a majority, fail briefly meanwhile. */
    @ParameterizedTest
    @MethodSource("seeds")
    void newClientsOutlastAnyFaults(int seed) {
        s = new Scenario(seed);
        s.windowMillis = s.world.pick(List.of(1_000, 2_000, 10_000));
        s.grace = Duration.ofMillis(s.world.pick(List.of(1_000, 5_000)));
        run(() -> {
            int first = s.cluster.anyNode();
            failLater(first, s.world.pick(MENDABLE), draw(10_000), 10_000 + draw(30_000));
            long burstAt = draw(30_000);
            for (int other = draw(4); other > 0; other--) {
                long at = s.world.chance(0.7) ? burstAt + draw(3_000) : draw(RUN_MILLIS);
                failLater((first + other) % s.nodes, s.world.pick(MENDABLE), at, 100 + draw(9_000));
            }

            sendFromNewClients(RUN_MILLIS);
        });
    }

    @Test
    void aNodeThatFallsSilentAsAnOutageEndsIsWaitedFor() {
        run(() -> {
            IntStream.rangeClosed(1, 3).forEach(node -> failLater(node, Failure.PAUSE, 0, 12_000));
            failLater(4, Failure.PAUSE, 11_900, 30_000);
            s.world.sleep(12_000);

            sendFromNewClients(10_000);
        });
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 3_000})
    void aRequestThatHangsInANodeAsItIsRetiredIsWaitedFor(int silentMillis) {
        s.nodes = 6;
        run(() -> {
            s.cluster.process(5).pause();
            s.world.after(
                    silentMillis * 1_000L,
                    () -> s.cluster.site().setLineup(new Lineup(s.nodes, Set.of(), Set.of(5), false), 0));

            sendFromNewClients(8_000);
        });
    }

    /** The newcomer refuses the batch three times, and nothing in the cluster sees that. */
    @Test
    void aNodeThatWaitsToBeLetInIsWaitedFor() {
        run(() -> {
            s.cluster.site().setLineup(new Lineup(s.nodes, Set.of(), Set.of(), true, true), 0);
            long time = now();
            s.world.sleep(6_000);

            submit(s.clients.newSlowestWriter(), time);
        });
    }

    /** The client meets the node again and again, and loses 2 s each time, which is more than it can make up. */
    @ParameterizedTest
    @EnumSource(names = {"CRASH", "CUT_OFF_FROM_PEERS"})
    void aQueueThatKeepsMeetingARefusingNodeIsWaitedFor(Failure failure) {
        s.grace = Duration.ofSeconds(5);
        run(() -> {
            failLater(3, failure, 0, 120_000);
            Writer writer = s.clients.newSlowestWriter();
            long start = now();
            for (long time = start; time < start + 60_000; time += 250) {
                s.world.sleep(Math.max(0, time - now()));
                submit(writer, time);
            }
        });
    }

    @Test
    void aBodyThatIsStillArrivingHoldsItsWindow() {
        run(() -> {
            Writer writer = s.clients.newSlowestWriter();
            writer.uploadFor(3_400);
            submit(writer, now());
        });
    }

    /** It begins before its window is due, and is refused after the nodes have been asked what they still hold. */
    @ParameterizedTest
    @ValueSource(ints = {1, 3})
    void aBodyThatIsRefusedWhileItArrivesHoldsItsWindowUntilItsRetryIsRead(int refusals) {
        s.windowMillis = 10_000;
        s.grace = Duration.ofSeconds(5);
        run(() -> {
            for (int turn = 0; turn < 4; turn++) {
                long end = s.cluster.settings().startOf(s.cluster.settings().windowOf(now()) + 1);
                s.world.sleep(end + 4_900 - now());
                Writer writer = s.clients.newSlowestWriter();
                writer.uploadFor(1_500);
                writer.haveUploadsRefused(refusals);
                submit(writer, end - 1);
            }
        });
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2})
    void aBodyThatBreaksOffHoldsItsWindowUntilItsRetryIsRead(int breaks) {
        s.windowMillis = 10_000;
        s.grace = Duration.ofSeconds(5);
        run(() -> {
            long end = s.cluster.settings().startOf(s.cluster.settings().windowOf(now()) + 1);
            s.world.sleep(end + 4_900 - now());
            Writer writer = s.clients.newSlowestWriter();
            writer.uploadFor(3_000);
            writer.haveUploadsBreak(breaks);
            submit(writer, end - 1);
        });
    }

    /** The calls are made directly, since the simulated clients give up on any that takes over 4 s. */
    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void aRetryMayArriveForAsLongAsItKeepsComing(boolean firstBreaksOff) {
        s.windowMillis = 10_000;
        s.grace = Duration.ofSeconds(5);
        run(() -> {
            long end = s.cluster.settings().startOf(s.cluster.settings().windowOf(now()) + 1);
            s.world.sleep(end + 4_900 - now());
            if (firstBreaksOff) {
                try (var _ = s.cluster.engine(1).expectBatch("key")) {
                    s.world.sleep(12_000);
                    s.cluster.engine(1).notePushBack("key");
                }
            } else {
                s.cluster.engine(1).notePushBack("key");
            }
            s.world.sleep(2_000);

            try (BatchArrival retry = s.cluster.engine(2).expectBatch("key")) {
                s.world.sleep(20_000);
                Rows none = new Rows(s.cluster.plan().inputWidth());
                assertThat(retry.submit(new Submission("key", 1, none, new byte[0]))
                                .accepts(end - 1))
                        .isTrue();
            }
        });
    }

    /** Two workers briefly lose each other, so that a call takes long although every node reports. */
    @ParameterizedTest
    @ValueSource(ints = {1_100, 1_500})
    void whatIsQueuedBehindASlowCallIsWaitedFor(int cutMillis) {
        s.windowMillis = 30_000;
        s.grace = Duration.ofMillis(500);
        run(() -> {
            Writer writer = s.clients.newSlowestWriter();
            List<Integer> workers = s.cluster.nodes().stream()
                    .filter(node -> !node.equals(s.clients.status().coordinator()))
                    .toList();
            for (int turn = 0; turn < 6; turn++) {
                long end = s.cluster.settings().startOf(s.cluster.settings().windowOf(now() + 5_000) + 1);
                s.world.sleep(end + 400 - now());
                s.cluster.site().topology().cut(workers, workers);
                s.world.after(
                        cutMillis * 1_000L, () -> s.cluster.site().topology().mend(workers, workers));
                submit(writer, end - 1);
                s.world.sleep(50);
                submit(writer, end - 1);
            }
        });
    }

    /** The head of the queue is for the next window. A cut of under a second is too short for its call to be reported as slow. */
    @ParameterizedTest
    @ValueSource(ints = {600, 1_100, 3_000})
    void whatIsQueuedBehindASlowCallForTheNextWindowIsWaitedFor(int cutMillis) {
        s.windowMillis = 30_000;
        s.grace = Duration.ofMillis(500);
        run(() -> {
            Writer writer = s.clients.newSlowestWriter();
            for (int turn = 0; turn < 12; turn++) {
                List<Integer> workers = s.cluster.nodes().stream()
                        .filter(node -> !node.equals(s.clients.status().coordinator()))
                        .toList();
                long end = s.cluster.settings().startOf(s.cluster.settings().windowOf(now() + 5_000) + 1);
                s.world.sleep(end + 400 - now());
                s.cluster.site().topology().cut(workers, workers);
                s.world.after(
                        cutMillis * 1_000L, () -> s.cluster.site().topology().mend(workers, workers));
                submit(writer, end);
                s.world.sleep(50);
                submit(writer, end - 1);
            }
        });
    }

    /** The head of the queue may meet the node just before the window is due, and the rest may meet it again. */
    @ParameterizedTest
    @EnumSource
    void whatIsQueuedBehindABatchForTheNextWindowMayMeetAnAbsentNode(Failure failure) {
        s.windowMillis = 20_000;
        s.grace = Duration.ofSeconds(5);
        run(() -> {
            failure.strike.accept(s, 3);
            long end = s.cluster.settings().startOf(s.cluster.settings().windowOf(now()) + 2);
            s.world.sleep(end + 4_980 - now());
            for (int client = 0; client < 100; client++) {
                senders.add(s.world.fork(() -> {
                    Writer writer = s.clients.newSlowestWriter();
                    long sentAt = now();
                    submit(writer, sentAt);
                    if (now() - sentAt > 1_000) {
                        submit(writer, end - 1);
                    }
                }));
            }
        });
    }

    /** The upload is mostly too short for any report to list it, and its records are too new to look like a queue. */
    @ParameterizedTest
    @ValueSource(ints = {300, 15})
    void whatIsQueuedBehindABrokenUploadForTheNextWindowIsWaitedFor(int beforeDueMillis) {
        s.windowMillis = 20_000;
        s.grace = Duration.ofSeconds(5);
        run(() -> {
            Writer writer = s.clients.newSlowestWriter();
            writer.uploadFor(40);
            for (int turn = 0; turn < 12; turn++) {
                long end = s.cluster.settings().startOf(s.cluster.settings().windowOf(now()) + 1);
                s.world.sleep(end + 5_000 - beforeDueMillis - now());
                writer.haveUploadsBreak(1);
                submit(writer, end + 7_000);
                s.world.sleep(200);
                submit(writer, end - 1);
            }
        });
    }

    /** The head's records are too new to tell that it was begun before the window was due. */
    @Test
    void whatIsQueuedBehindAnUploadThatBreaksOffAfterTheDueTimeIsWaitedFor() {
        s.windowMillis = 20_000;
        s.grace = Duration.ofSeconds(5);
        run(() -> {
            Writer writer = s.clients.newSlowestWriter();
            writer.uploadFor(600);
            for (int turn = 0; turn < 4; turn++) {
                long end = s.cluster.settings().startOf(s.cluster.settings().windowOf(now()) + 1);
                s.world.sleep(end + 4_900 - now());
                writer.haveUploadsBreak(1);
                submit(writer, end + 9_000);
                s.world.sleep(200);
                submit(writer, end - 1);
            }
        });
    }

    /** No report lists the upload, since the coordinator's question comes only after it has broken off. */
    @Test
    void whatIsQueuedBehindAnUploadThatBreaksOffJustAsTheWindowFallsDueIsWaitedFor() {
        s.windowMillis = 20_000;
        s.grace = Duration.ofSeconds(5);
        run(() -> {
            for (int afterDueMillis = -2; afterDueMillis < 6; afterDueMillis++) {
                long end = s.cluster.settings().startOf(s.cluster.settings().windowOf(now()) + 1);
                Writer writer = s.clients.newSlowestWriter();
                writer.uploadFor(40);
                writer.haveUploadsBreak(1);
                s.world.sleep(end + 5_000 - 20 + afterDueMillis - now());
                submit(writer, end + 7_000);
                s.world.sleep(200);
                submit(writer, end - 1);
            }
        });
    }

    /** The disks are short from 2 s before the window is due. */
    @ParameterizedTest
    @ValueSource(ints = {7_000, 15_000, 50_000})
    void whatIsQueuedBehindAPushedBackBatchForTheNextWindowIsWaitedFor(int shortMillis) {
        s.windowMillis = 20_000;
        s.grace = Duration.ofSeconds(5);
        run(() -> {
            long end = s.cluster.settings().startOf(s.cluster.settings().windowOf(now()) + 1);
            s.world.sleep(end + 3_000 - now());
            s.cluster.nodes().forEach(node -> s.cluster.site().setDiskBytes(node, 20_000));
            s.world.after(
                    shortMillis * 1_000L,
                    () -> s.cluster.nodes().forEach(node -> s.cluster.site().setDiskBytes(node, 1 << 30)));
            s.world.sleep(1_500);
            Writer writer = s.clients.newSlowestWriter();
            writer.submitAt(LongStream.range(0, 250).map(_ -> end + 4_500).toArray());

            submit(writer, end - 1);
        });
    }

    /** Why nothing of a batch is logged. */
    enum Unlogged {
        DENIED,
        INVALID,
        LATE,
        REPEATED
    }

    /** The run of such batches takes longer than the grace that the outage gives back, and than the gap that a queue may have. */
    @ParameterizedTest
    @EnumSource(names = {"DENIED", "REPEATED"})
    void aQueueIsWaitedForWhileNothingOfItsBatchesIsLogged(Unlogged why) {
        sendBehindARunOf(why);
    }

    @Test
    void aQueueIsWaitedForBehindARunOfLateBatches() {
        sendBehindARunOf(Unlogged.LATE);
    }

    @Test
    void aQueueIsWaitedForBehindARunOfInvalidBatches() {
        sendBehindARunOf(Unlogged.INVALID);
    }

    @Test
    void aQueueIsWaitedForBehindARunFromAFastClock() {
        sendBehindARunStampedAheadBy(4_000);
    }

    /** The run's clock is ahead by just as much as its queue is behind. */
    @Test
    @KnownBug(fails = "late records")
    void aQueueIsWaitedForBehindARunThatLooksPunctual() {
        sendBehindARunStampedAheadBy(0);
    }

    private void sendBehindARunStampedAheadBy(long millis) {
        s.grace = Duration.ofSeconds(5);
        s.windowMillis = 10_000;
        run(() -> {
            long start = now();
            s.cluster.nodes().forEach(node -> failLater(node, Failure.PAUSE, 0, 30_000));
            Writer writer = s.clients.newSlowestWriter();
            s.world.sleep(100);
            submit(writer, start);
            for (int batch = 0; batch < 50; batch++) {
                s.world.sleep(500);
                submit(writer, now() + millis);
            }

            submit(writer, start + 25_000);
        });
    }

    private void sendBehindARunOf(Unlogged why) {
        s.grace = Duration.ofSeconds(5);
        run(() -> {
            long start = now();
            s.cluster.nodes().forEach(node -> failLater(node, Failure.PAUSE, 0, 30_000));
            Writer writer = s.clients.newSlowestWriter();
            s.world.sleep(100);
            submit(writer, start);
            // A batch without a usable time does not keep the setback up.
            int batches = why == Unlogged.INVALID || why == Unlogged.LATE ? 24 : 50;
            for (int batch = 0; batch < batches; batch++) {
                s.world.sleep(500);
                sendUnlogged(why, "unlogged " + batch, start + batch * 750L);
            }

            submit(writer, start + batches * 750L);
        });
    }

    @Test
    void whatIsQueuedBehindABrokenUploadOfWhichNothingIsLoggedIsWaitedFor() {
        s.windowMillis = 20_000;
        s.grace = Duration.ofSeconds(5);
        run(() -> {
            long end = s.cluster.settings().startOf(s.cluster.settings().windowOf(now()) + 1);
            s.world.sleep(end + 4_600 - now());
            s.cluster.engine(1).notePushBack("key");
            s.world.sleep(700);
            sendUnlogged(Unlogged.DENIED, "key", now());
            s.world.sleep(700);

            submit(s.clients.newSlowestWriter(), end - 1);
        });
    }

    @Test
    void whatIsQueuedBehindAPushedBackBatchOfWhichNothingIsLoggedIsWaitedFor() {
        s.windowMillis = 20_000;
        s.grace = Duration.ofSeconds(5);
        run(() -> {
            for (int batch = 0; batch < 25; batch++) {
                s.submit(s.cluster.settings().windowOf(now()), 250);
            }
            long end = s.cluster.settings().startOf(s.cluster.settings().windowOf(now()) + 1);
            s.world.sleep(end + 3_000 - now());
            s.cluster.nodes().forEach(node -> s.cluster.site().setDiskBytes(node, 20_000));
            s.world.after(
                    15_000_000,
                    () -> s.cluster.nodes().forEach(node -> s.cluster.site().setDiskBytes(node, 1 << 30)));
            s.world.sleep(1_500);
            Writer writer = s.clients.newSlowestWriter();
            writer.submitAt();
            assertThat(now()).isGreaterThan(end + 15_000);

            submit(writer, end - 1);
        });
    }

    @Test
    void aQueueFromBeforeANewClustersLastNodesStartIsWaitedFor() {
        s.nodes = 3;
        s.grace = Duration.ofSeconds(5);
        s.clock = ClockMode.WALL;
        s.runFromTheStart(() -> {
            List.of(1, 2).forEach(node -> s.crash(s.cluster.process(node), 40_000));

            sendQueueFor(60_000);
            assertNoneIsLate();
        });
    }

    /** The window is long, since the manual clock takes links only for a few windows ahead. */
    @Test
    void aQueueFromAnOutageBeforeTheSwitchToTheWallClockIsWaitedFor() {
        s.nodes = 3;
        s.windowMillis = 10_000;
        s.grace = Duration.ofSeconds(5);
        s.run(() -> {
            s.clients.writer().advanceWatermark(now() - 1_000);
            s.world.sleep(20_000);
            s.cluster.nodes().forEach(node -> s.crash(s.cluster.process(node), 40_000));
            s.world.start(() -> s.clients.writer().useWallClock());

            sendQueueFor(50_000);
            assertNoneIsLate();
        });
    }

    /** Both calls are stored, and the switch moves the watermark back. Neither succeeds before the first plan. */
    @Test
    void aWatermarkAndASwitchToTheWallClockBeforeTheFirstPlanMakeNoRecordLate() {
        s.nodes = 3;
        s.grace = Duration.ofSeconds(5);
        s.runFromTheStart(() -> {
            s.crash(s.cluster.process(2), 20_000);
            s.world.sleep(3_000);
            long time = Machine.START_MILLIS + s.world.millis();
            s.world.start(() -> s.clients.writer().advanceWatermark(time));
            s.world.sleep(700);
            CompletableFuture<Void> switched =
                    s.world.fork(() -> s.clients.writer().useWallClock());
            s.world.sleep(700);
            assertThat(s.clients.status().epoch()).isZero();
            assertThat(switched).isNotDone();
            assertThat(s.clients.watermark().confirmed()).isZero();

            sendQueueFor(30_000);
            assertNoneIsLate();
        });
    }

    /** The batch ends in a node that has nobody to report that to. */
    @Test
    void aClientMayMeetANodeThatHasHeardNoCoordinatorYet() {
        run(() -> {
            s.cluster.nodes().forEach(node -> failLater(node, Failure.CRASH, 0, node == 0 ? 100 : 30_000));
            s.world.sleep(10_000);
            Writer writer = s.clients.newSlowestWriter();
            writer.uploadFor(2_000);

            submit(writer, now());
        });
    }

    /** The clients take the nodes in turn, so some meet all five. */
    @Test
    void aClientMayMeetEveryPortThatHasLongBeenClosed() {
        s.nodes = 12;
        s.clock = ClockMode.WALL;
        s.runFromTheStart(() -> {
            IntStream.range(7, s.nodes).forEach(s.cluster::crash);
            s.world.sleep(60_000);

            sendFromNewClients(20_000);
            assertNoneIsLate();
        });
    }

    /** The node reports all along, so no time counts as an outage. The bound closes the first 15 s of windows. */
    @Test
    void aQueueWhoseHeadIsStuckPastTheBoundKeepsItsLaterWindows() {
        s.nodes = 1;
        run(() -> {
            Machine machine = s.cluster.process(0).machine();
            machine.setComputeDelayMillis(100_000);
            s.world.after(50_000, () -> machine.setComputeDelayMillis(0));
            Writer writer = s.clients.newSlowestWriter();
            long start = now();
            // A batch of up to 256 KiB would need no compute thread, and so would not get stuck.
            writer.submitAt(LongStream.generate(() -> start).limit(20_000).toArray());
            assertThat(now() - start).isGreaterThan(95_000);

            for (long time = now() - 83_000; time < start + 100_000; time += 1_000) {
                submit(writer, time);
            }
        });
    }

    /** The next coordinator hears two clocks at first, and goes by the slow one. */
    @Test
    void aSlowClockHidesNoOutage() {
        s.nodes = 3;
        s.grace = Duration.ofSeconds(5);
        run(() -> {
            int coordinator = s.clients.status().coordinator();
            int slow = (coordinator + 1) % s.nodes;
            s.crash(s.cluster.process(slow), 100);
            s.cluster.process(slow).machine().setClockErrorMillis(-300_000);
            s.world.sleep(30_000);
            failLater((coordinator + 2) % s.nodes, Failure.PAUSE, 0, 40_000);
            failLater(coordinator, Failure.PAUSE, 0, 50_000);

            Writer writer = s.clients.newSlowestWriter();
            long start = now() + 100;
            for (long time = start; time < start + 60_000; time += 1_000) {
                s.world.sleep(Math.max(500, time - now()));
                submit(writer, time);
            }
        });
    }

    /** Each sends a record for the window that is due next, and half of them do so at the last moment. */
    private void sendFromNewClients(long forMillis) {
        long start = now();
        for (int client = 0; client < forMillis / 250; client++) {
            long drawn = start + draw((int) forMillis);
            long end = s.cluster.settings().startOf(s.cluster.settings().windowOf(drawn - s.grace.toMillis()) + 1);
            long lastMoment = end + s.grace.toMillis() - 20;
            long sentAt = client % 2 == 0 ? lastMoment : Math.min(drawn, lastMoment);
            int uploadMillis = client % 5 == 0 ? draw(3_000) : 0;
            if (sentAt >= start) {
                senders.add(s.world.fork(() -> {
                    s.world.sleep(sentAt - now());
                    Writer writer = s.clients.newSlowestWriter();
                    writer.uploadFor(uploadMillis);
                    submit(writer, Math.min(sentAt, end - 1));
                }));
            }
        }
    }

    /** Makes two records a second, and can send five. */
    private void sendQueueFor(long millis) {
        Writer writer = s.clients.newSlowestWriter();
        long start = now() + 100;
        for (long time = start; time < start + millis; time += 500) {
            s.world.sleep(Math.max(200, time - now()));
            submit(writer, time);
        }
    }

    private void sendUnlogged(Unlogged why, String key, long time) {
        Rows none = new Rows(s.cluster.plan().inputWidth());
        Rows read = new Rows(none.width());
        if (why != Unlogged.INVALID) {
            s.cluster.workload().addRecord(read, why == Unlogged.LATE ? time - 3_600_000 : time, s.world.random());
        }
        try (BatchArrival arrival = s.cluster.engine(1).expectBatch(key)) {
            if (why == Unlogged.DENIED) {
                arrival.noteRead(read);
                arrival.submit(new Submission(key, 1, none, new byte[0]));
                return;
            }
            if (why == Unlogged.REPEATED) {
                // The key gets a verdict first, so that the model need not know of the record.
                s.cluster.engine(1).submit(new Submission("repeated", 1, none, new byte[0]));
            }
            arrival.submit(new Submission(why == Unlogged.REPEATED ? "repeated" : key, 1, read, new byte[0]));
        }
    }

    private void failLater(int node, Failure failure, long afterMillis, long forMillis) {
        s.world.after(afterMillis * 1_000, () -> {
            s.world.logFault(failure + " on node " + node + " for " + forMillis + " ms");
            failure.strike.accept(s, node);
        });
        s.world.after((afterMillis + forMillis) * 1_000, () -> failure.undo(s, node));
    }

    private void submit(Writer writer, long time) {
        long sentAt = s.world.millis();
        if (!writer.submitAt(time).accepts(time)) {
            late.add("sent at " + sentAt + " and late at " + s.world.millis());
        }
    }

    private void run(Runnable script) {
        s.clock = ClockMode.WALL;
        s.workload = new Sums(40, 1, 2, false);
        s.run(() -> {
            s.world.sleep(20_000);
            script.run();
            assertNoneIsLate();
        });
    }

    private void assertNoneIsLate() {
        s.clients.expect("get all verdicts", () -> senders.forEach(CompletableFuture::join));
        assertThat(late).as("late records").isEmpty();
    }

    private int draw(int below) {
        return s.world.random().nextInt(below);
    }

    private long now() {
        return s.clients.watermark().now();
    }
}
