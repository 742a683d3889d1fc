package dev.windlass.checker.faults;

import dev.windlass.checker.faults.Injector.Disk;
import dev.windlass.checker.faults.Injector.StalledException;
import dev.windlass.checker.faults.Resizer.Leaver;
import dev.windlass.checker.record.Clock;
import dev.windlass.checker.traffic.Traffic;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicBoolean;

/** The schedules of faults. A fault that has begun is seen through, so a scenario may outlast its duration. */
public enum Scenario {
    NONE,
    /** Every kind of fault that the nodes return from, in shuffled rounds. */
    MIXED,
    /** One each of a kill, a pause, a rolled-back disk and a kill of all nodes, however long they take. */
    BRIEF,
    /** Wiped, rolled-back and damaged disks, also while another node is down. */
    DISKS,
    /** Damage to the local copies of state, on one node and on all, among kills and pauses. */
    COPIES,
    /** Rounds of adding, replacing, restarting and retiring nodes, with faults in each step and between steps. */
    RESIZE,
    /** A node is added and then retired, with a fault in each step. */
    BRIEF_RESIZE,
    /** A node is made slow until it is excluded, and must come back by itself. Kills and pauses come in between. */
    SLOW,
    /** Whole rounds of hung reads, hung growth of files and hung syncs on one node, with resets of connections in between. */
    STALLS,
    /** Pauses and kills of one node or all, each while a window is in its grace, where links are most easily made late. */
    IN_GRACE,
    /** A whole zone is killed or paused, until the others have published without it. One node may come back with an empty disk. */
    ZONES,
    /** Like {@link #ZONES}, but for any two nodes. */
    PAIRS,
    KILL_EVERY_WINDOW,
    PAUSE_EVERY_WINDOW,
    /** A node is killed and never returns. */
    LOST_NODE,
    /** All nodes are down for the duration, while the producers queue. */
    OUTAGE;

    private static final long CALM_MS = 5000;

    private interface Step {
        void run() throws IOException, InterruptedException, StalledException;
    }

    /** Nodes that fail together. */
    private interface Company {
        List<Integer> draw() throws InterruptedException;
    }

    public boolean resizes() {
        return this == RESIZE || this == BRIEF_RESIZE;
    }

    public void run(Injector faults, Traffic traffic, Duration duration) throws IOException, InterruptedException {
        try {
            faults.awaitFullyReplicated();
            Thread.sleep(CALM_MS);
            inject(faults, traffic, duration);
            if (this != LOST_NODE) {
                faults.awaitFullyReplicated();
            }
        } catch (StalledException recorded) {
            // The history holds the stall. What was read until now is still worth checking.
        }
    }

    /** Runs the scenario while Kafka's parts fail too, on a schedule of their own. */
    public void runWithKafka(Injector faults, Traffic traffic, Duration duration, LocalKafka.Parts kafka)
            throws IOException, InterruptedException {
        SplittableRandom draws = faults.random().split();
        var running = new AtomicBoolean(true);
        try (var thread = Executors.newSingleThreadExecutor()) {
            Future<?> harassed = thread.submit(() -> {
                new KafkaFaults(faults, kafka).run(draws, running::get);
                return null;
            });
            try {
                run(faults, traffic, duration);
            } finally {
                running.set(false);
            }
            harassed.get();
        } catch (ExecutionException e) {
            throw new IOException("a part of Kafka could not be killed or started", e);
        }
    }

    private void inject(Injector faults, Traffic traffic, Duration duration)
            throws IOException, InterruptedException, StalledException {
        long endMs = Clock.nowMs() + duration.toMillis();
        long downMs = traffic.windowMs() * 6 / 10;
        switch (this) {
            case NONE -> Clock.sleepUntil(endMs);
            case MIXED -> {
                var steps = new ArrayList<>(processFaults(faults));
                steps.addAll(processFaults(faults));
                steps.addAll(diskFaults(faults));
                inRounds(steps, faults.random(), endMs);
            }
            case BRIEF -> {
                faults.kill("kill", List.of(faults.victim()), 4000);
                faults.pause(faults.victim(), 5000);
                faults.harm(Disk.ROLL_BACK, false);
                faults.kill("kill-all", faults.allNodes(), 1000);
            }
            case DISKS -> inRounds(diskFaults(faults), faults.random(), endMs);
            case COPIES -> inRounds(copyFaults(faults), faults.random(), endMs);
            case RESIZE -> resizeInRounds(faults, endMs);
            case BRIEF_RESIZE -> {
                Resizer resizer = Resizer.takeOver(faults);
                int added = resizer.add(Math.max(
                                1, Resizer.VOTERS + 1 - faults.allNodes().size()))
                        .getLast();
                resizer.retire(added, Leaver.RUNNING);
            }
            case SLOW -> inRounds(slowFaults(faults), faults.random(), endMs);
            case STALLS -> stallInRounds(faults, endMs);
            case IN_GRACE -> inRounds(faultsInGrace(faults, traffic), faults.random(), endMs);
            case ZONES ->
                inRounds(
                        sharedFaults(faults, "zone", () -> faults.cluster().zoneOf(faults.victim())),
                        faults.random(),
                        endMs);
            case PAIRS ->
                inRounds(
                        sharedFaults(faults, "two", () -> faults.withAnother(faults.victim())), faults.random(), endMs);
            case KILL_EVERY_WINDOW -> {
                while (awaitClose(faults.random(), traffic) < endMs) {
                    faults.kill("kill", List.of(faults.victim()), downMs);
                }
            }
            case PAUSE_EVERY_WINDOW -> {
                while (awaitClose(faults.random(), traffic) < endMs) {
                    faults.pause(faults.victim(), downMs);
                }
            }
            case LOST_NODE -> {
                var _ = awaitClose(faults.random(), traffic);
                faults.killForGood("lost-node", List.of(faults.victim()));
                Clock.sleepUntil(endMs);
            }
            case OUTAGE -> {
                faults.kill("outage", faults.allNodes(), duration.toMillis());
                faults.awaitFullyReplicated();
                Thread.sleep(CALM_MS + 2 * traffic.windowMs());
            }
        }
    }

    private static void resizeInRounds(Injector faults, long endMs)
            throws IOException, InterruptedException, StalledException {
        SplittableRandom random = faults.random();
        Resizer resizer = Resizer.takeOver(faults);
        List<Step> between = processFaults(faults);
        List<Leaver> leavers = List.of(Leaver.values());
        int turn = random.nextInt(leavers.size());
        do {
            List<Integer> added = resizer.add(
                    2 + Math.max(0, Resizer.VOTERS - faults.allNodes().size()));
            between.get(random.nextInt(between.size())).run();
            resizer.replaceVoter(leavers.get(turn++ % leavers.size()));
            between.get(random.nextInt(between.size())).run();
            resizer.retire(added.getLast(), leavers.get(turn++ % leavers.size()));
            // If the step left an entry with too few copies, this wipe may destroy the last one, which the check would
            // then find.
            faults.harm(Disk.WIPE, false);
            resizer.restartInTurn();
            resizer.retire(added.get(added.size() - 2), leavers.get(turn++ % leavers.size()));
            between.get(random.nextInt(between.size())).run();
        } while (Clock.nowMs() < endMs);
    }

    private static void stallInRounds(Injector faults, long endMs)
            throws IOException, InterruptedException, StalledException {
        var stalls = new Stalls(faults);
        do {
            for (String kind : List.of("hung-reads", "hung-growth", "hung-syncs")) {
                stalls.resetConnections(faults.victim());
                stalls.hang(kind, faults.victim());
            }
        } while (Clock.nowMs() < endMs);
    }

    private static List<Step> processFaults(Injector faults) {
        SplittableRandom random = faults.random();
        return List.of(
                () -> faults.kill("kill", List.of(faults.victim()), random.nextLong(2000, 10_000)),
                () -> faults.kill("restart", List.of(faults.victim()), 0),
                () -> faults.pause(faults.victim(), random.nextLong(500, 4000)),
                () -> faults.pause(faults.victim(), random.nextLong(4000, 20_000)),
                () -> faults.kill("kill-two", faults.withAnother(faults.victim()), random.nextLong(6000)),
                () -> faults.kill("kill-all", faults.allNodes(), random.nextLong(4000)));
    }

    private static List<Step> sharedFaults(Injector faults, String what, Company company) {
        return new ArrayList<>(List.of(
                () -> faults.killUntilOthersGoOn("kill-" + what, company.draw(), false),
                () -> faults.killUntilOthersGoOn("kill-" + what + "-and-wipe-one", company.draw(), true),
                () -> faults.pauseUntilOthersGoOn("pause-" + what, company.draw())));
    }

    private static List<Step> diskFaults(Injector faults) {
        var steps = new ArrayList<Step>();
        for (Disk harm : Disk.values()) {
            steps.add(() -> faults.harm(harm, false));
            steps.add(() -> faults.harm(harm, true));
        }
        return steps;
    }

    private static List<Step> copyFaults(Injector faults) {
        SplittableRandom random = faults.random();
        return new ArrayList<>(List.of(
                () -> faults.damageCopies("damage-copies", List.of(faults.victim())),
                () -> faults.damageCopiesInUse(faults.victim()),
                () -> {
                    faults.damageCopies("damage-all-copies", faults.allNodes());
                    faults.awaitFullyReplicated();
                },
                () -> faults.kill("kill", List.of(faults.victim()), random.nextLong(2000, 10_000)),
                () -> faults.pause(faults.victim(), random.nextLong(2000, 10_000))));
    }

    private static List<Step> slowFaults(Injector faults) {
        SplittableRandom random = faults.random();
        return new ArrayList<>(List.of(
                () -> faults.slowDown(faults.victim(), random.nextLong(5000, 15_000)),
                () -> {
                    int slow = faults.victim();
                    faults.slowDown(slow, random.nextLong(2000));
                    faults.kill("kill", List.of(faults.another(slow)), random.nextLong(2000, 10_000));
                },
                () -> faults.pause(faults.victim(), random.nextLong(500, 10_000))));
    }

    private static List<Step> faultsInGrace(Injector faults, Traffic traffic) {
        SplittableRandom random = faults.random();
        var kinds = new ArrayList<>(processFaults(faults));
        kinds.add(() -> faults.pause(faults.victim(), random.nextLong(8000, 15_000)));
        kinds.add(() -> faults.pauseAll(random.nextLong(2000, 15_000)));
        var steps = new ArrayList<Step>();
        for (Step fault : kinds) {
            steps.add(() -> {
                faults.awaitFullyReplicated();
                long endMs = (traffic.window(Clock.nowMs()) + 1) * traffic.windowMs();
                Clock.sleepUntil(endMs + random.nextLong(traffic.graceMs() + 1));
                fault.run();
            });
        }
        return steps;
    }

    /** Runs the steps in shuffled rounds. The gaps are short enough that many faults strike during the recovery from the previous one. */
    private static void inRounds(List<Step> steps, SplittableRandom random, long endMs)
            throws IOException, InterruptedException, StalledException {
        for (int i = 0; Clock.nowMs() < endMs; i = (i + 1) % steps.size()) {
            if (i == 0) {
                Collections.shuffle(steps, random);
            }
            steps.get(i).run();
            Thread.sleep(random.nextLong(500, 8000));
        }
    }

    /** Sleeps until about when the next window is due, where a fault delays it most, and returns the time. */
    private static long awaitClose(SplittableRandom random, Traffic traffic) throws InterruptedException {
        long dueMs = traffic.dueMs(traffic.window(Clock.nowMs() - traffic.graceMs()));
        Clock.sleepUntil(dueMs + random.nextLong(-300, 200));
        return Clock.nowMs();
    }
}
