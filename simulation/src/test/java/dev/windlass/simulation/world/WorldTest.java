package dev.windlass.simulation.world;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.lang.ref.Reference;
import java.lang.ref.WeakReference;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.slf4j.LoggerFactory;

class WorldTest {
    private static final Object JVM_WIDE_LOCK = new Object();

    @Test
    void theSeedDecidesTheOrderOfThreads() {
        assertThat(orderOfTurns(1)).isEqualTo(orderOfTurns(1)).isNotEqualTo(orderOfTurns(2));
    }

    @Test
    void worldsThatContendForALockDoNotDisturbEachOther() {
        List<List<Integer>> orders =
                IntStream.range(0, 50).parallel().mapToObj(_ -> orderOfTurns(1)).toList();
        assertThat(orders).containsOnly(orderOfTurns(1));
    }

    private static List<Integer> orderOfTurns(long seed) {
        World world = new World(seed);
        NodeProcess process = new Machine(world, 0).boot();
        List<Integer> order = new ArrayList<>();
        IntStream.range(0, 50)
                .forEach(thread -> process.start(() -> {
                    synchronized (JVM_WIDE_LOCK) {
                        order.add(thread);
                        LockSupport.parkNanos(1);
                    }
                }));
        world.run(() -> world.sleep(1_000));
        assertThat(order).hasSize(50);
        return order;
    }

    @Test
    void aPausedProcessCatchesUpWhenItResumes() {
        World world = new World(1);
        NodeProcess process = new Machine(world, 0).boot();
        List<Long> ranAtSeconds = new ArrayList<>();
        world.run(() -> {
            process.pause();
            process.start(() -> ranAtSeconds.add(world.millis() / 1_000));
            world.sleep(5_000);
            process.resume();
            world.sleep(1_000);
        });
        assertThat(ranAtSeconds).containsExactly(5L);
    }

    @Test
    void aKilledProcessRunsNoFinallyBlockAndIsCollected() {
        World world = new World(1);
        NodeProcess process = new Machine(world, 0).boot();
        List<WeakReference<Object>> heldByTheThread = new ArrayList<>();
        List<String> ran = new ArrayList<>();
        world.run(() -> {
            process.start(() -> {
                Object held = new Object();
                heldByTheThread.add(new WeakReference<>(held));
                try {
                    world.sleep(2_000);
                } finally {
                    ran.add("finally");
                    Reference.reachabilityFence(held);
                }
            });
            world.sleep(1_000);
            process.kill();
            world.sleep(2_000);
        });
        System.gc();
        assertThat(ran).isEmpty();
        assertThat(heldByTheThread.getFirst().get()).isNull();
    }

    @Test
    void aFailureShowsTheSeedTheFaultsAndTheLog() {
        World world = new World(42);
        NodeProcess process = new Machine(world, 3).boot();
        assertThatThrownBy(() -> world.run(() -> {
                    world.sleep(1_500);
                    world.logFault("lightning");
                    process.start(() -> {
                        LoggerFactory.getLogger(WorldTest.class).warn("Smells of {}", "smoke");
                        throw new IllegalStateException("On fire");
                    });
                    world.sleep(1_000);
                }))
                .isInstanceOf(SimulationFailure.class)
                .hasMessageContainingAll(
                        "Seed 42", "On fire", "1.5000 fault   lightning", "node 3  WARN Smells of smoke");
    }
}
