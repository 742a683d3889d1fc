package dev.windlass.components.contraction;

import static dev.windlass.components.testing.Harness.assertBalanced;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.windlass.api.Job;
import dev.windlass.api.Loop;
import dev.windlass.api.Superstep;
import dev.windlass.components.ComponentsJob;
import dev.windlass.components.contraction.caps.BindingRules;
import dev.windlass.components.contraction.removal.Expiry;
import dev.windlass.components.contraction.tags.TagPrefixes;
import dev.windlass.components.link.Link;
import dev.windlass.components.testing.Graphs;
import dev.windlass.components.testing.Harness;
import dev.windlass.engine.local.LocalRunner;
import dev.windlass.engine.local.WindowRun;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The bounds on a window's cost, by counts. */
class ContractionTest {
    private static final int PARTITIONS = 64;

    @ParameterizedTest
    @ValueSource(strings = {"ascending", "descending", "shuffled"})
    void aChainTakesFewSuperstepsInAnyOrder(String order) {
        try (Harness harness = new Harness(ComponentsJob.CONTRACTION, PARTITIONS)) {
            assertThat(harness.run(longChain(order)).supersteps()).isLessThanOrEqualTo(24);
            harness.assertExact(0);
        }
    }

    /** The count then varies, mostly from 20 to 23. The bound is twice the logarithm of the links. */
    @ParameterizedTest
    @ValueSource(strings = {"ascending", "descending", "shuffled"})
    void itsSuperstepsStayLogarithmicWhateverOrderThreadsGiveTheMessages(String order) {
        var options = LocalRunner.Options.defaults().withPartitions(PARTITIONS).withThreads(8);
        try (Harness harness = new Harness(ComponentsJob.CONTRACTION, ComponentsJob.CONTRACTION::reader, options)) {
            assertThat(harness.run(longChain(order)).supersteps()).isLessThanOrEqualTo(35);
            harness.assertExact(0);
        }
    }

    @Test
    void theCountsOfTheseTestsAreTheSameInEveryRun() {
        List<Link> chain = longChain("shuffled").subList(0, 20_000);
        try (Harness first = new Harness(Contraction.withRemainder(0), Contraction::reader, PARTITIONS, false);
                Harness second = new Harness(Contraction.withRemainder(0), Contraction::reader, PARTITIONS, false)) {
            assertThat(second.run(chain)).usingRecursiveComparison().isEqualTo(first.run(chain));
        }
    }

    @Test
    void aChainOfEverLargerRingsTakesFewSupersteps() {
        List<Link> rings = new ArrayList<>();
        List<Long> centres = new ArrayList<>();
        for (int leaves = 1; leaves <= 400; leaves++) {
            centres.add(1_000L * leaves);
            rings.addAll(Graphs.star(centres.getLast(), leaves));
        }
        try (Harness harness = new Harness(Contraction.withRemainder(0), Contraction::reader, PARTITIONS, false)) {
            harness.run(rings);

            assertThat(harness.run(Graphs.chain(centres)).supersteps()).isLessThanOrEqualTo(64);
            harness.assertExact(1);
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {100, 50_000})
    void aBridgeCostsTheSameWhateverItJoins(int leaves) {
        try (Harness harness = new Harness(ComponentsJob.CONTRACTION, PARTITIONS)) {
            harness.run(Graphs.star(0, leaves));
            harness.run(Graphs.star(1_000_000, leaves));

            WindowRun bridge = harness.run(List.of(Graphs.link(7, 1_000_007)));

            assertThat(bridge.supersteps()).isLessThanOrEqualTo(4);
            assertThat(bridge.messages()).isLessThanOrEqualTo(13);
            harness.assertExact(2);
        }
    }

    @Test
    void aSmallPassTakesFewSuperstepsHoweverManyRingsItChains() {
        try (Harness harness = new Harness(ComponentsJob.CONTRACTION, PARTITIONS)) {
            WindowRun run =
                    harness.run(Graphs.chain(LongStream.range(0, 10_000).boxed().toList()));

            assertThat(run.supersteps()).isEqualTo(4);
            harness.assertExact(0);
        }
    }

    /** Pairs join into fours, so a link within a four has its accounts under two parents, which have one. */
    @Test
    void repeatsAreWeededOutBeforeTheyReachTheSolver() {
        int fours = 20_000;
        try (Harness harness = new Harness(ComponentsJob.CONTRACTION, PARTITIONS)) {
            harness.run(LongStream.range(0, 2L * fours)
                    .mapToObj(pair -> Graphs.link(2 * pair, 2 * pair + 1))
                    .toList());
            List<Link> ties = LongStream.range(0, fours)
                    .mapToObj(four -> Graphs.link(4 * four, 4 * four + 2))
                    .toList();
            harness.run(ties);
            WindowRun run = harness.run(
                    Stream.concat(ties.stream(), Stream.of(Graphs.link(1, 5))).toList());

            assertThat(run.supersteps()).isLessThanOrEqualTo(6);
            assertThat(LongStream.of(run.workByPartition()).max().orElseThrow()).isLessThan(fours / 4);
            harness.assertExact(2);
        }
    }

    @Test
    void aLoopThatAnotherReleaseSavedIsNotContinued() {
        Job withoutEntry = flow -> flow.source(Link.FORMAT).window().iterate(context -> new Loop() {
            @Override
            public void entry(Superstep step) {
                step.voteToContinue();
            }

            @Override
            public void step(Superstep step) {
                new ContractionLoop(
                                context, Strategy.DEFAULT, true, TagPrefixes.NONE, Expiry.NONE, BindingRules.NONE, null)
                        .step(step);
            }
        });
        try (Harness harness = new Harness(withoutEntry, Contraction::reader, 1, true)) {
            assertThatThrownBy(() -> harness.run(List.of(Graphs.link(1, 2)))).hasStackTraceContaining("start again");
        }
    }

    /** A busy account's links take a superstep longer than the others, and here none of them becomes an edge. */
    @Test
    void theSolverKeepsTheLoopGoingWhileItWaitsForLinksThatChangeNothing() {
        List<Link> star = Graphs.star(100, 20);
        try (Harness harness = new Harness(Contraction.withRemainder(40), Contraction::reader, 1, false)) {
            harness.run(star);
            harness.run(
                    Stream.concat(star.stream(), Stream.of(Graphs.link(1, 2))).toList());

            harness.assertExact(1);
        }
    }

    @Test
    void neitherAGiantsRootNorANewHubAmongLargerRingsDrawsACrowd() {
        int pairs = 60_000;
        try (Harness harness = new Harness(Contraction.withRemainder(100), Contraction::reader, PARTITIONS, false)) {
            harness.run(LongStream.range(0, pairs)
                    .mapToObj(pair -> Graphs.link(2 * pair, 2 * pair + 1))
                    .toList());

            // The hub ranks below every ring, so each edge would be proposed to it.
            assertBalanced(harness.run(LongStream.range(0, pairs)
                    .mapToObj(pair -> Graphs.link(-1, 2 * pair))
                    .toList()));
            // Every link now climbs two levels, to one root.
            assertBalanced(harness.run(LongStream.range(0, 2L * pairs)
                    .mapToObj(member -> Graphs.link(member, 1_000_000 + member))
                    .toList()));
            harness.assertExact(2);
        }
    }

    private static List<Link> longChain(String order) {
        List<Long> ids = new ArrayList<>(LongStream.range(0, 200_000).boxed().toList());
        switch (order) {
            case "descending" -> Collections.reverse(ids);
            case "shuffled" -> Collections.shuffle(ids, new Random(1));
            default -> {}
        }
        return Graphs.chain(ids);
    }
}
