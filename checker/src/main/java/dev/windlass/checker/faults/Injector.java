package dev.windlass.checker.faults;

import dev.windlass.checker.history.Event;
import dev.windlass.checker.record.Clock;
import dev.windlass.checker.record.Nodes;
import dev.windlass.checker.record.Roster;
import dev.windlass.harness.Damage;
import dev.windlass.harness.LocalCluster;
import dev.windlass.harness.Processes;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import org.apache.commons.io.FileUtils;
import tools.jackson.databind.JsonNode;

/** The single faults. Each records itself, and ends with its nodes running again unless it says otherwise. */
public final class Injector {
    /** The cluster did not recover, so further faults would go beyond what it promises to survive. */
    static final class StalledException extends Exception {}

    interface Probe<T> {
        Optional<T> ask() throws IOException, InterruptedException;
    }

    enum Disk {
        WIPE,
        ROLL_BACK,
        DAMAGE
    }

    /** How long a slowed node is stopped each time, again and again. It is less than any silence that counts as a failure. */
    private static final long SLOW_STOP_MS = 450;

    private static final long SLOW_RUN_MS = 50;

    private final LocalCluster cluster;
    private final Processes processes;
    private final Nodes nodes;
    private final SplittableRandom random;
    private final Consumer<Event> history;
    private final PrintWriter log;
    private final Duration patience;

    public Injector(
            LocalCluster cluster, Nodes nodes, long seed, Consumer<Event> history, PrintWriter log, Duration patience) {
        this.cluster = cluster;
        this.processes = cluster.processes();
        this.nodes = nodes;
        this.random = new SplittableRandom(seed);
        this.history = history;
        this.log = log;
        this.patience = patience;
    }

    SplittableRandom random() {
        return random;
    }

    LocalCluster cluster() {
        return cluster;
    }

    Nodes nodes() {
        return nodes;
    }

    List<Integer> allNodes() {
        return cluster.members();
    }

    /** Picks the node for a fault: half the time the coordinator, if a node names one, and otherwise any. */
    int victim() throws InterruptedException {
        List<Integer> all = allNodes();
        int drawn = all.get(random.nextInt(all.size()));
        if (random.nextBoolean()) {
            for (int node : all) {
                var status =
                        status(node).filter(json -> json.path("coordinator").isInt());
                if (status.isPresent()) {
                    int coordinator = status.get().required("coordinator").intValue();
                    say("the coordinator is node " + coordinator);
                    return all.stream()
                            .filter(member -> cluster.id(member) == coordinator)
                            .findAny()
                            .orElse(drawn);
                }
            }
        }
        return drawn;
    }

    int another(int node) {
        List<Integer> all = allNodes();
        return all.get((all.indexOf(node) + random.nextInt(1, all.size())) % all.size());
    }

    List<Integer> withAnother(int node) {
        return List.of(node, another(node));
    }

    /** Kills some nodes of a fully replicated cluster. The others must go on without them. */
    void killUntilOthersGoOn(String kind, List<Integer> victims, boolean wipeOne)
            throws IOException, InterruptedException, StalledException {
        awaitFullyReplicated();
        killForGood(kind, victims);
        try {
            awaitWindowsWithout(victims);
        } finally {
            if (wipeOne) {
                FileUtils.deleteDirectory(cluster.data(victims.getFirst()).toFile());
            }
            start(victims);
        }
    }

    /** Like {@link #killUntilOthersGoOn}, for a pause. */
    void pauseUntilOthersGoOn(String kind, List<Integer> victims)
            throws IOException, InterruptedException, StalledException {
        awaitFullyReplicated();
        note(kind, victims);
        for (int node : victims) {
            processes.pause(node);
        }
        try {
            awaitWindowsWithout(victims);
        } finally {
            for (int node : victims) {
                processes.resume(node);
            }
            say("resume " + victims);
        }
    }

    /** Waits for a window that was still taking links after the fault. */
    void awaitWindowsWithout(List<Integer> victims) throws IOException, InterruptedException, StalledException {
        int witness = allNodes().stream()
                .filter(node -> !victims.contains(node))
                .findFirst()
                .orElseThrow();
        String goal = "windows without nodes " + victims;
        long open = await(
                goal,
                () -> status(witness)
                        .filter(json -> json.path("ready").asBoolean(false))
                        .map(json -> json.required("first_open_window").longValue()));
        var _ = await(
                goal,
                () -> status(witness).filter(json -> json.path("published").asLong(-1) > open));
        say("published " + goal);
    }

    Optional<JsonNode> status(int node) throws InterruptedException {
        return nodes.status(nodes.meet(cluster.url(node)));
    }

    void kill(String kind, List<Integer> victims, long downMs) throws IOException, InterruptedException {
        killForGood(kind, victims);
        Thread.sleep(downMs);
        start(victims);
    }

    void killForGood(String kind, List<Integer> victims) throws IOException, InterruptedException {
        restartCrashed(allNodes(), List.of());
        note(kind, victims);
        processes.kill(victims);
    }

    void pause(int node, long pausedMs) throws IOException, InterruptedException {
        pause("pause", node, pausedMs);
    }

    void pause(String kind, int node, long pausedMs) throws IOException, InterruptedException {
        restartCrashed(allNodes(), List.of());
        note(kind, List.of(node));
        freeze(List.of(node), pausedMs);
    }

    void pauseAll(long pausedMs) throws IOException, InterruptedException {
        restartCrashed(allNodes(), List.of());
        note("pause-all", allNodes());
        freeze(allNodes(), pausedMs);
    }

    void freeze(List<Integer> victims, long pausedMs) throws IOException, InterruptedException {
        stopFor(victims, pausedMs);
        say("resume " + victims);
    }

    private void stopFor(List<Integer> victims, long pausedMs) throws IOException, InterruptedException {
        for (int node : victims) {
            processes.pause(node);
        }
        Thread.sleep(pausedMs);
        for (int node : victims) {
            processes.resume(node);
        }
    }

    /** Lets a node run for a tenth of the time. The cluster must exclude it, and it stays slow for a while after that. */
    void slowDown(int node, long afterExclusionMs) throws IOException, InterruptedException, StalledException {
        awaitFullyReplicated();
        note("slow", List.of(node));
        int witness = another(node);
        JsonNode excluded = await("the exclusion of slow node " + node, () -> {
            stutter(node);
            return exclusionOf(node, witness);
        });
        say("excluded: " + excluded);
        for (long endMs = Clock.nowMs() + afterExclusionMs; Clock.nowMs() < endMs; ) {
            stutter(node);
        }
        say("fast again [" + node + "]");
    }

    /** Returns a node's entry in another's status, if that shows it as excluded. */
    Optional<JsonNode> exclusionOf(int node, int witness) throws InterruptedException {
        return status(witness).stream()
                .flatMap(json -> json.path("nodes").valueStream())
                .filter(entry -> entry.path("id").asInt(-1) == cluster.id(node)
                        && entry.path("state").asString("").equals("excluded"))
                .findAny();
    }

    private void stutter(int node) throws IOException, InterruptedException {
        stopFor(List.of(node), SLOW_STOP_MS);
        Thread.sleep(SLOW_RUN_MS);
    }

    /** Harms one disk of a fully replicated cluster, and waits until the cluster is so again. */
    void harm(Disk harm, boolean whileAnotherIsDown) throws IOException, InterruptedException, StalledException {
        awaitFullyReplicated();
        int node = victim();
        Path data = cluster.data(node);
        Path copy = data.resolveSibling("earlier-disk");
        if (harm == Disk.ROLL_BACK) {
            say("copy the disk of [" + node + "]");
            processes.pause(node);
            FileUtils.copyDirectory(data.toFile(), copy.toFile());
            processes.resume(node);
            Thread.sleep(random.nextLong(2000, 6000));
            awaitFullyReplicated();
        }
        List<Integer> victims = whileAnotherIsDown ? List.of(node, another(node)) : List.of(node);
        String kind = harm.name().toLowerCase(Locale.ROOT).replace('_', '-');
        killForGood(whileAnotherIsDown ? kind + "-with-another-down" : kind, victims);
        if (harm == Disk.DAMAGE) {
            damage(Damage.drawFile(data, random));
        } else {
            FileUtils.deleteDirectory(data.toFile());
        }
        if (harm == Disk.ROLL_BACK) {
            FileUtils.moveDirectory(copy.toFile(), data.toFile());
        }
        start(List.of(node));
        if (whileAnotherIsDown) {
            Thread.sleep(random.nextLong(4000, 10_000));
            start(victims.subList(1, 2));
        }
        awaitFullyReplicated(harm == Disk.DAMAGE ? List.of(node) : List.of());
    }

    /** Damages a quarter of the files in the nodes' local copies of state. Those are a cache, so no node may mind. */
    void damageCopies(String kind, List<Integer> victims) throws IOException, InterruptedException {
        killForGood(kind, victims);
        damageCopiesOf(victims);
        start(victims);
    }

    /** Damages the copies of state under a running node, which is paused only so that no file goes away while it is being damaged. */
    void damageCopiesInUse(int node) throws IOException, InterruptedException {
        restartCrashed(allNodes(), List.of());
        note("damage-copies-in-use", List.of(node));
        processes.pause(node);
        damageCopiesOf(List.of(node));
        processes.resume(node);
    }

    private void damageCopiesOf(List<Integer> victims) throws IOException {
        for (int node : victims) {
            for (Path file : Damage.filesIn(cluster.data(node).resolve("copies"))) {
                if (random.nextInt(4) == 0) {
                    damage(file);
                }
            }
        }
    }

    private void damage(Path file) throws IOException {
        Damage damage = Damage.draw(random);
        damage.inflict(file, random);
        say(damage + " " + file);
    }

    void awaitFullyReplicated() throws IOException, InterruptedException, StalledException {
        awaitFullyReplicated(List.of());
    }

    /**
     * Waits until all data is fully replicated. A node with a damaged file may stop with an error once. It then gets an empty disk,
     * as it would from an operator.
     */
    private void awaitFullyReplicated(List<Integer> damaged)
            throws IOException, InterruptedException, StalledException {
        var mayStop = new ArrayList<>(damaged);
        long deadlineMs = Clock.nowMs() + patience.toMillis();
        while (!isFullyReplicated()) {
            if (!mayStop.isEmpty() && !processes.isAlive(mayStop.getFirst())) {
                int node = mayStop.removeFirst();
                say("node " + node + " refused its damaged disk, and gets an empty one");
                FileUtils.deleteDirectory(cluster.data(node).toFile());
                start(List.of(node));
            }
            restartCrashed(allNodes(), mayStop);
            if (Clock.nowMs() > deadlineMs) {
                throw gaveUpOn("full replication");
            }
            Thread.sleep(200);
        }
        say("fully replicated");
    }

    /** Asks until there is an answer. */
    <T> T await(String what, Probe<T> probe) throws IOException, InterruptedException, StalledException {
        long deadlineMs = Clock.nowMs() + patience.toMillis();
        while (Clock.nowMs() <= deadlineMs) {
            Optional<T> answer = probe.ask();
            if (answer.isPresent()) {
                return answer.get();
            }
            Thread.sleep(20);
        }
        throw gaveUpOn(what);
    }

    /** Waits for a process to end by itself, as it must, with a certain status. */
    void awaitExit(int process, int status, String what) throws InterruptedException, StalledException {
        OptionalInt ended = processes.awaitExit(process, patience);
        if (ended.isEmpty()) {
            throw gaveUpOn("the exit of " + what);
        }
        if (ended.getAsInt() != status) {
            stalled("%s, process %d, exited with %d and not %d".formatted(what, process, ended.getAsInt(), status));
            throw new StalledException();
        }
    }

    private StalledException gaveUpOn(String what) throws InterruptedException {
        stalled("waited " + patience.toSeconds() + " s in vain for " + what);
        for (int node : allNodes()) {
            say("status of node " + node + ": " + status(node).orElse(null));
        }
        say("nodes: " + Roster.ask(nodes).orElse(null));
        return new StalledException();
    }

    /** Tells whether every node reports full replication. One node alone may not have noticed the last fault yet. */
    private boolean isFullyReplicated() throws InterruptedException {
        for (int node : allNodes()) {
            if (status(node)
                    .filter(json -> json.path("fully_replicated").asBoolean(false))
                    .isEmpty()) {
                return false;
            }
        }
        return true;
    }

    void restartCrashed(List<Integer> numbers, List<Integer> excused) throws IOException, InterruptedException {
        for (int node : numbers) {
            if (!processes.isAlive(node) && !excused.contains(node)) {
                stalled("process " + node + " exited by itself");
                start(List.of(node));
                Thread.sleep(1000);
            }
        }
    }

    void start(List<Integer> stopped) throws IOException {
        for (int node : stopped) {
            processes.start(node);
        }
        say("start " + stopped);
    }

    void note(String kind, List<Integer> victims) {
        history.accept(new Event.Fault(Clock.nowUs(), kind, victims));
        say(kind + " " + victims);
    }

    private void stalled(String problem) {
        history.accept(new Event.Stalled(Clock.nowUs(), problem));
        say(problem);
    }

    void say(String line) {
        log.println(Instant.ofEpochMilli(Clock.nowMs()) + " " + line);
        log.flush();
    }
}
