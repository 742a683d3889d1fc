package dev.windlass.cluster.host;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import dev.windlass.cluster.host.LookupPriority.Sample;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** In these tests the node has two cores. */
class LookupPriorityTest {
    private static final List<String> NAMES =
            List.of("network-reads-3", "resp-5-1", "GC Thread#0", "compute-0", "resp-tokens", "network-2-1");

    private final long[] millis = new long[NAMES.size()];
    private final int[] priorities = new int[NAMES.size()];
    private final LookupPriority priority = new LookupPriority(new FakeThreads(), 2);

    @Test
    void onlyBusyLookupsAndTheCollectorGoFirst() {
        useForASecond(0, 0, 0, 0);
        useForASecond(20, 10, 300, 1_000);
        assertThat(priorities).containsOnly(0);

        useForASecond(500, 200, 10, 1_000);
        for (int look = 0; look < LookupPriority.LOOKS_OF_LULL; look++) {
            assertThat(priorities).containsExactly(1, 1, 1, 0, 0, 0);
            useForASecond(0, 0, 10, 1_000);
        }

        assertThat(priorities).containsOnly(0);
    }

    @Test
    void aFloodLosesThePriorityUntilItHasBeenOverForAWhile() {
        useForASecond(0, 0, 0, 0);
        useForASecond(500, 200, 0, 0);

        useForASecond(900, 200, 0, 0);
        for (int look = 0; look < LookupPriority.LOOKS_OF_REST; look++) {
            assertThat(priorities).containsOnly(0);
            useForASecond(500, 200, 0, 0);
        }

        assertThat(priorities).containsExactly(1, 1, 1, 0, 0, 0);
    }

    @Test
    void linuxTakesThePriorityForOneThreadAndNotForThoseThatItStarts() {
        assumeTrue(LinuxThreads.areKnown());
        LinuxThreads threads = new LinuxThreads();

        List<Integer> found = CompletableFuture.supplyAsync(
                        () -> {
                            Sample own = named(threads, "raised) 1");
                            if (!threads.setPriority(own.id(), 1)) {
                                return List.<Integer>of();
                            }
                            int raised = named(threads, "raised) 1").priority();
                            int ofChild = CompletableFuture.supplyAsync(
                                            () -> named(threads, "started").priority(), newThread("started"))
                                    .join();
                            var _ = threads.setPriority(own.id(), 0);
                            return List.of(
                                    raised, ofChild, named(threads, "raised) 1").priority());
                        },
                        newThread("raised) 1"))
                .join();

        assumeTrue(!found.isEmpty(), "This process may not use real-time priorities");
        assertThat(found).containsExactly(1, 0, 0);
    }

    private static Executor newThread(String name) {
        return Thread.ofPlatform().name(name)::start;
    }

    private static Sample named(LinuxThreads threads, String name) {
        return threads.ids().stream()
                .flatMap(id -> threads.sample(id).stream())
                .filter(thread -> thread.name().equals(name))
                .findFirst()
                .orElseThrow();
    }

    private void useForASecond(long... used) {
        IntStream.range(0, used.length).forEach(id -> millis[id] += used[id]);
        priority.look(1_000);
    }

    private final class FakeThreads implements LookupPriority.Threads {
        @Override
        public List<Integer> ids() {
            return IntStream.range(0, NAMES.size()).boxed().toList();
        }

        @Override
        public Optional<Sample> sample(int id) {
            return Optional.of(new Sample(id, NAMES.get(id), millis[id], priorities[id]));
        }

        @Override
        public boolean setPriority(int id, int wanted) {
            priorities[id] = wanted;
            return true;
        }
    }
}
