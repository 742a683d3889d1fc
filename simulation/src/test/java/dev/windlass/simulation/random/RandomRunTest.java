package dev.windlass.simulation.random;

import static org.assertj.core.api.Assertions.assertThat;

import dev.windlass.simulation.Simulate;
import dev.windlass.simulation.random.RandomRun.Totals;
import dev.windlass.simulation.world.World;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RandomRunTest {
    private static final int QUICK_SEEDS = 200;

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void everyInvariantHoldsOnTheQuickSeeds(boolean withWriters) {
        Totals totals = LongStream.rangeClosed(1, QUICK_SEEDS)
                .parallel()
                .mapToObj(seed -> new RandomRun(new World(seed), withWriters).run())
                .reduce(Totals.ZERO, Totals::plus);

        assertThat(totals.faults()).isGreaterThan(5 * QUICK_SEEDS);
        assertThat(totals.reads()).isGreaterThan(20 * QUICK_SEEDS);
    }

    @Test
    void aCoordinatorWhoseNetworkKeepsFailingMakesWay() {
        assertThat(new RandomRun(new World(14_376)).run().faults()).isPositive();
    }

    @Test
    void aSeedReplaysExactlyWhileOthersRunBesideIt() {
        long[] first = traceHashes();

        assertThat(traceHashes()).isEqualTo(first).doesNotHaveDuplicates();
    }

    private static long[] traceHashes() {
        return LongStream.rangeClosed(1, 20)
                .parallel()
                .map(RandomRunTest::traceHash)
                .toArray();
    }

    /** Identity hashes, and the order of {@code Set.of} and {@code Map.of}, differ from one JVM to the next. */
    @ParameterizedTest
    @ValueSource(longs = {1, 2})
    void aSeedReplaysExactlyInAnotherJvm(long seed) throws IOException {
        Process replay = new ProcessBuilder(
                        Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                        "--add-opens=java.base/java.lang=ALL-UNNAMED",
                        "-Djdk.trackAllThreads=false",
                        "-cp",
                        System.getProperty("java.class.path"),
                        Simulate.class.getName(),
                        Long.toString(seed))
                .redirectErrorStream(true)
                .start();
        String output = new String(replay.getInputStream().readAllBytes(), StandardCharsets.UTF_8);

        assertThat(output.lines().toList().getLast()).isEqualTo("Trace hash " + traceHash(seed));
    }

    private static long traceHash(long seed) {
        World world = new World(seed);
        new RandomRun(world).run();
        return world.traceHash();
    }
}
