package dev.windlass.bench.whole;

import dev.windlass.bench.http.ClusterClient;
import dev.windlass.bench.load.Tasks;
import dev.windlass.bench.load.WallClock;
import dev.windlass.traffic.Giant;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Queue;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Tags and retracts on schedule. Every process of a run sends the same requests with the same keys. They count once, and so each process
 * learns their windows from the cluster.
 */
final class Corrector {
    private static final int IN_FLIGHT = 128;
    private static final Duration POLL = Duration.ofMillis(100);

    private final ClusterClient cluster;
    private final Schedule schedule;
    private final Graph graph;
    private final @Nullable Cuts cuts;
    private final long firstWindow;
    private final Effects effects = new Effects();
    private final Queue<Accepted> accepted = new ConcurrentLinkedQueue<>();

    private record Accepted(int group, int step, String id, long sentMs) {}

    /** A retraction, and the time from when it was sent until its window was published. */
    record Applied(int group, int step, long window, long millis) {}

    record Outcome(List<Applied> applied, int pending, long lastKnownWindow) {}

    Corrector(ClusterClient cluster, Schedule schedule, long firstWindow) {
        this.cluster = cluster;
        this.schedule = schedule;
        this.graph = schedule.load().graph();
        this.cuts = schedule.cuts();
        this.firstWindow = firstWindow;
    }

    void run() throws InterruptedException {
        Load load = schedule.load();
        int hubPhase = load.phases().stream().map(Phase::kind).toList().indexOf(Phase.Kind.HUB);
        try (Tasks tasks = new Tasks(IN_FLIGHT)) {
            for (int next = 0; next < schedule.steps(); next++) {
                int step = next;
                WallClock.sleepUntil((firstWindow + step) * load.windowMs() + load.windowMs() / 2);
                tasks.start(() -> tag(step));
                int group = step - Schedule.STEPS_FROM_TAG_TO_CUT;
                if (group >= 0 && load.removals() > 0) {
                    tasks.start(() -> retract(group, step, Map.of("links", cutLinks(group))));
                }
                if (cuts != null && cuts.hasKeystone() && step == schedule.firstStepOf(0)) {
                    tasks.start(() -> retract(Cuts.KEYSTONE, step, keystone(cuts)));
                }
                if (hubPhase >= 0 && step == schedule.firstStepOf(hubPhase)) {
                    tasks.start(() -> retract(Effects.HUB, step, Map.of("accounts", List.of(spell(graph.hub())))));
                }
            }
            tasks.awaitAll();
        }
    }

    /** Waits until every retraction is applied, or one has used up the patience. The {@link #effects} are then known as far as it says. */
    Outcome awaitApplied() throws InterruptedException {
        for (Accepted retraction : accepted) {
            if (!isAppliedInTime(retraction)) {
                break;
            }
        }
        // Read first, so that a retraction that is found pending afterwards shows in no window up to this one.
        long published = cluster.read("/v1/windows/latest").required("window").asLong();
        List<Applied> applied = new ArrayList<>();
        for (Accepted retraction : accepted) {
            OptionalLong appliedIn = cluster.retractionWindow(retraction.id());
            if (appliedIn.isPresent()) {
                long window = appliedIn.getAsLong();
                long publishedMs = publishedMs(window);
                if (cuts == null || retraction.group() == Effects.HUB) {
                    effects.noteCut(retraction.group(), window);
                } else {
                    effects.noteRemoved(retraction.group(), window);
                }
                applied.add(
                        new Applied(retraction.group(), retraction.step(), window, publishedMs - retraction.sentMs()));
            }
        }
        int pending = accepted.size() - applied.size();
        return new Outcome(applied, pending, pending == 0 ? Long.MAX_VALUE : published);
    }

    private boolean isAppliedInTime(Accepted retraction) throws InterruptedException {
        long deadlineMs =
                System.currentTimeMillis() + cluster.nodes().patience().toMillis();
        while (cluster.retractionWindow(retraction.id()).isEmpty()) {
            if (System.currentTimeMillis() > deadlineMs) {
                return false;
            }
            Thread.sleep(POLL);
        }
        return true;
    }

    /** Adds the expiries that have taken effect by now to the {@link #effects}, and returns how long each took after it was due. */
    List<Long> noteExpiries() throws InterruptedException {
        List<Long> millis = new ArrayList<>();
        for (var listed : cluster.retractions()) {
            if (listed.path("kind").asString("").equals(Logins.DEVICE_KIND) && listed.hasNonNull("window")) {
                long window = listed.required("window").asLong();
                effects.noteExpiryOfDevices(window, listed.at("/seen/to").asLong());
                if (window >= firstWindow) {
                    millis.add(publishedMs(window) - listed.required("until").asLong());
                }
            }
        }
        return millis;
    }

    private long publishedMs(long window) throws InterruptedException {
        return cluster.read("/v1/windows/" + window).required("published_at").asLong();
    }

    Effects effects() {
        return effects;
    }

    private void tag(int group) throws InterruptedException {
        List<String> suspects = blocksOf(group)
                .flatMap(block -> IntStream.range(0, Block.ACCOUNTS)
                        .filter(Block::isSuspect)
                        .mapToObj(account -> spell(graph.id(block, account))))
                .toList();
        var reply = cluster.postOnce("/v1/tags/" + Judge.TAG + "/add", key("tag", group), Map.of("accounts", suspects));
        effects.noteTagged(group, reply.required("window").asLong());
    }

    private void retract(int group, int step, Map<String, ?> what) throws InterruptedException {
        long sentMs = System.currentTimeMillis();
        var reply = cluster.postOnce("/v1/retractions", key("cut", group), what);
        accepted.add(new Accepted(group, step, reply.required("id").asString(), sentMs));
    }

    private Map<String, ?> keystone(Cuts ofGiant) {
        return ofGiant.giant().kind() == Giant.Kind.HUB
                ? Map.of("accounts", List.of(spell(graph.idInGiant(Giant.HUB))))
                : Map.of("links", cutLinks(Cuts.KEYSTONE));
    }

    private List<Map<String, String>> cutLinks(int group) {
        if (cuts != null) {
            return cuts.linksOf(group)
                    .mapToLong(cuts.giant()::link)
                    .mapToObj(link -> ends(graph.idInGiant(Giant.low(link)), graph.idInGiant(Giant.high(link))))
                    .toList();
        }
        return blocksOf(group)
                .flatMap(block ->
                        Block.CUT.stream().map(link -> ends(graph.id(block, link.from()), graph.farEnd(block, link))))
                .toList();
    }

    /**
     * Returns a link's ends in a sorted map. An idempotency key must always come with the same body, and the order of {@link Map#of}
     * differs between processes.
     */
    private Map<String, String> ends(long src, long dst) {
        return new TreeMap<>(Map.of("src", spell(src), "dst", spell(dst)));
    }

    private Stream<Long> blocksOf(int group) {
        return LongStream.range(group * schedule.groupBlocks(), (group + 1L) * schedule.groupBlocks())
                .boxed();
    }

    private String key(String purpose, int group) {
        return "whole-" + graph.seed() + "-" + purpose + "-" + group;
    }

    private String spell(long id) {
        return graph.spelling().spell(id);
    }
}
