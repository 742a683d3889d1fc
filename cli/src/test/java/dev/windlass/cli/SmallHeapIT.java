package dev.windlass.cli;

import static dev.windlass.fixtures.Caller.BINARY;
import static org.assertj.core.api.Assertions.assertThat;

import dev.windlass.fixtures.Caller;
import dev.windlass.fixtures.RunningCluster;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Nodes with about the smallest heap push back, or refuse a batch as too large, and never run out of memory. */
class SmallHeapIT {
    private static final int NODES = 3;
    private static final Duration RETRY_AFTER = Duration.ofMillis(500);
    private static final int LINK_BYTES = 24;
    private static final int USUAL_LINKS = 25_000;
    private static final int USUAL_BATCHES = 96;
    private static final int LARGE_LINKS = (5 << 20) / LINK_BYTES;
    private static final int LARGE_BATCHES = 6;

    @Test
    void aQueueThatIsSentAllAtOnceIsTakenWhole(@TempDir Path directory) throws Exception {
        try (RunningCluster cluster = RunningCluster.createWith(
                        Map.of("WINDLASS_JAVA_OPTS", ""), directory, NODES, "--clock", "manual", "--memory", "400m");
                ExecutorService senders = Executors.newVirtualThreadPerTaskExecutor()) {
            List<ProcessHandle> processes = List.of(cluster.process(0), cluster.process(1), cluster.process(2));
            cluster.node(0)
                    .links("long", BINARY, links((16 << 20) / LINK_BYTES))
                    .problem(413, "--memory");
            cluster.node(1).csv("dense", "a,b,1\n".repeat(900_000)).problem(413, "too many links");

            List<Callable<Long>> queue = IntStream.range(0, LARGE_BATCHES + USUAL_BATCHES)
                    .mapToObj(
                            batch -> sending(cluster, batch, links(batch < LARGE_BATCHES ? LARGE_LINKS : USUAL_LINKS)))
                    .toList();
            long accepted = 0;
            for (Future<Long> verdict : senders.invokeAll(queue)) {
                accepted += verdict.get();
            }

            assertThat(accepted).isEqualTo(LARGE_BATCHES * LARGE_LINKS + USUAL_BATCHES * USUAL_LINKS);
            assertThat(cluster.publish(0).get("links").asLong()).isEqualTo(accepted);
            assertThat(processes).allMatch(ProcessHandle::isAlive);
        }
    }

    private static Callable<Long> sending(RunningCluster cluster, int batch, byte[] body) {
        return () -> cluster.ask(batch % NODES, node -> {
                    Caller.Answer answer = node.links("batch-" + batch, BINARY, body);
                    if (answer.status() != 200) {
                        LockSupport.parkNanos(RETRY_AFTER.toNanos());
                    }
                    return answer;
                })
                .json()
                .get("accepted")
                .asLong();
    }

    private static byte[] links(int count) {
        long[] triples =
                new SplittableRandom(count).longs(3L * count, 0, 60_000).toArray();
        return Caller.binary(triples);
    }
}
