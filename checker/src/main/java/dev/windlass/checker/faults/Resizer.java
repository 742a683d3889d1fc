package dev.windlass.checker.faults;

import dev.windlass.checker.faults.Injector.StalledException;
import dev.windlass.checker.record.Roster;
import dev.windlass.harness.LocalCluster;
import java.io.IOException;
import java.net.URI;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.apache.commons.io.FileUtils;

/**
 * Changes a cluster's nodes as the operator of real machines does: it announces each step, and starts the processes itself.
 * A fault strikes in the middle of every step.
 */
final class Resizer {
    /** The state of a node while it is retired or replaced. */
    enum Leaver {
        RUNNING,
        PAUSED,
        DEAD,
        /** Its disk is gone before the step is announced. */
        DESTROYED
    }

    static final int VOTERS = 5;

    private static final int START_AGAIN = 75;
    private static final int HAS_LEFT = 78;

    private final Injector faults;
    private final LocalCluster cluster;
    private final SplittableRandom random;

    private Resizer(Injector faults) {
        this.faults = faults;
        this.cluster = faults.cluster();
        this.random = faults.random();
    }

    /** Kills all nodes, and starts them again as this process's own. */
    static Resizer takeOver(Injector faults) throws IOException, InterruptedException {
        faults.killForGood("kill-all", faults.allNodes());
        faults.cluster().endLauncher();
        faults.start(faults.allNodes());
        return new Resizer(faults);
    }

    /** Returns the new nodes. */
    List<Integer> add(int count) throws IOException, InterruptedException, StalledException {
        List<URI> urls = Stream.generate(this::newUrl).limit(count).toList();
        Roster roster = announce(
                "add", Map.of("addresses", urls.stream().map(URI::getAuthority).toList()));
        var added = new ArrayList<Integer>();
        for (URI url : urls) {
            added.add(start(roster, url));
        }
        strikeAsItJoins("add", added.getLast());
        awaitSettled(roster);
        return added;
    }

    void retire(int node, Leaver leaver) throws IOException, InterruptedException, StalledException {
        prepare(node, leaver);
        Roster roster = announce("retire", Map.of("ids", List.of(cluster.id(node))));
        Thread.sleep(random.nextLong(1500));
        strike("retire", leaver == Leaver.RUNNING ? node : faults.victim());
        var _ = awaitRoster(
                roster,
                "node " + cluster.id(node) + " to be retired",
                now -> now.entries().stream()
                        .anyMatch(entry ->
                                entry.id() == cluster.id(node) && entry.state().equals("retired")));
        seeOff(node, leaver);
        awaitSettled(roster);
    }

    void replaceVoter(Leaver leaver) throws IOException, InterruptedException, StalledException {
        faults.awaitFullyReplicated();
        int node = faults.victim();
        while (cluster.id(node) >= VOTERS) {
            node = faults.victim();
        }
        prepare(node, leaver);
        URI url = newUrl();
        Roster roster = announce("replace", Map.of("id", cluster.id(node), "address", url.getAuthority()));
        strikeAsItJoins("replace", start(roster, url));
        awaitSettled(roster);
        seeOff(node, leaver);
    }

    void restartInTurn() throws IOException, InterruptedException, StalledException {
        int struck = faults.victim();
        for (int node : faults.allNodes()) {
            faults.note("restart-in-turn", List.of(node));
            Map<String, ?> body = Map.of("id", cluster.id(node));
            // A try that got no answer may have worked, and then all further ones are refused.
            var _ = faults.await(
                    "a restart to be taken",
                    () -> cluster.processes().isAlive(node)
                            ? Roster.announce(faults.nodes(), "restart", body).map(_ -> true)
                            : Optional.of(true));
            faults.awaitExit(node, START_AGAIN, "a node told to restart");
            faults.start(List.of(node));
            if (node == struck) {
                Thread.sleep(random.nextLong(4000));
                strike("restart", node);
            }
        }
        faults.awaitFullyReplicated();
    }

    private void prepare(int node, Leaver leaver) throws IOException, InterruptedException, StalledException {
        if (leaver == Leaver.DESTROYED) {
            faults.awaitFullyReplicated();
        }
        cluster.noteLeaving(node);
        switch (leaver) {
            case RUNNING -> faults.say("node " + node + " will leave");
            case PAUSED -> {
                faults.note("pause-leaver", List.of(node));
                cluster.processes().pause(node);
            }
            case DEAD -> faults.killForGood("kill-leaver", List.of(node));
            case DESTROYED -> destroy(node);
        }
    }

    /** Checks that a node which has left the cluster stops by itself, even if it only learns so when it wakes or is started again. */
    private void seeOff(int node, Leaver leaver) throws IOException, InterruptedException, StalledException {
        if (leaver == Leaver.DESTROYED) {
            return;
        }
        if (leaver != Leaver.DEAD) {
            cluster.processes().resume(node);
            faults.awaitExit(node, HAS_LEFT, "a node that has left");
        }
        faults.start(List.of(node));
        faults.awaitExit(node, HAS_LEFT, "a node that was started after it had left");
        destroy(node);
    }

    private void destroy(int node) throws IOException, InterruptedException {
        faults.killForGood("destroy-leaver", List.of(node));
        FileUtils.deleteDirectory(cluster.data(node).toFile());
    }

    private URI newUrl() {
        URI first = cluster.url(0);
        return URI.create(first.getScheme() + "://" + first.getHost() + ":" + cluster.takePorts(1));
    }

    private Roster announce(String step, Map<String, ?> body)
            throws IOException, InterruptedException, StalledException {
        Roster roster = faults.await(step + " to be taken", () -> Roster.announce(faults.nodes(), step, body));
        faults.say(step + " " + body);
        return roster;
    }

    private int start(Roster roster, URI url) throws IOException {
        int id = roster.at(url.getAuthority())
                .orElseThrow(() -> new IOException("the node that was announced is not in " + roster))
                .id();
        int node = cluster.startNewcomer(id, url, roster.nodesOption());
        faults.say("start [" + node + "], as node " + id + " at " + url);
        return node;
    }

    /** Injects a fault either while the newcomer starts, or just after the cluster has made it a member. */
    private void strikeAsItJoins(String step, int newcomer) throws IOException, InterruptedException, StalledException {
        if (random.nextInt(3) == 0) {
            Thread.sleep(random.nextLong(5000));
        } else {
            String address = cluster.url(newcomer).getAuthority();
            var _ = faults.await(
                    address + " to join",
                    () -> Roster.ask(faults.nodes())
                            .flatMap(roster -> roster.at(address))
                            .filter(Roster.Entry::isMember));
            Thread.sleep(random.nextLong(1000));
        }
        strike(step, newcomer);
    }

    private void strike(String step, int subject) throws IOException, InterruptedException {
        int victim = random.nextInt(3) == 0 ? subject : faults.victim();
        switch (random.nextInt(5)) {
            case 0 ->
                faults.kill(
                        "kill-all-in-" + step,
                        Stream.concat(faults.allNodes().stream(), Stream.of(subject))
                                .distinct()
                                .toList(),
                        random.nextLong(2000));
            case 1, 2 -> faults.kill("kill-in-" + step, List.of(victim), random.nextLong(5000));
            default -> faults.pause("pause-in-" + step, victim, random.nextLong(2000, 8000));
        }
    }

    private void awaitSettled(Roster announced) throws IOException, InterruptedException, StalledException {
        var _ = awaitRoster(announced, "the step to be settled", Roster::settled);
        faults.say("settled");
    }

    private Roster awaitRoster(Roster announced, String what, Predicate<Roster> wanted)
            throws IOException, InterruptedException, StalledException {
        return faults.await(what, () -> {
            faults.restartCrashed(faults.allNodes(), List.of());
            return Roster.ask(faults.nodes())
                    .filter(roster -> roster.version() >= announced.version())
                    .filter(wanted);
        });
    }
}
