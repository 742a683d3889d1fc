package dev.windlass.cluster.metadata;

import static org.assertj.core.api.Assertions.assertThat;

import dev.windlass.engine.platform.Metadata;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.IntStream;
import org.apache.zookeeper.KeeperException.Code;
import org.apache.zookeeper.Op;
import org.apache.zookeeper.ZooKeeper;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(240)
class CombiningZooKeeperTest {
    private final ExecutorService threads = Executors.newCachedThreadPool();
    private final List<Future<?>> writers = new ArrayList<>();
    private final List<Counter> counters =
            IntStream.range(0, 6).mapToObj(key -> new Counter("counter-" + key)).toList();

    @TempDir
    Path root;

    @AfterEach
    void stopWriters() {
        threads.shutdownNow();
    }

    @Test
    void writesThatWaitShareTransactionsAndEachKeepsItsOwnOutcome() throws Exception {
        try (Voters voters = new Voters(root, 1)) {
            voters.start(0);
            ZooKeeper session = voters.session(0);

            assertThat(sendTogether(session, creations("/small-", 40, 16_000))).containsOnly(Code.OK);
            Set<Long> transactions = new HashSet<>();
            for (int i = 0; i < 40; i++) {
                transactions.add(session.exists("/small-" + i, false).getCzxid());
            }
            assertThat(transactions).as("the first, the next 32, and the rest").hasSize(3);

            assertThat(sendTogether(session, creations("/large-", 4, 600_000))).containsOnly(Code.OK);

            Op change = Op.setData("/small-1", new byte[1], 0);
            List<Op> mixed = List.of(
                    Op.delete("/small-0", 0),
                    change,
                    change,
                    Churn.create("/small-2", 0),
                    Op.delete("/none", 0),
                    Op.delete("/small-3", 0));
            assertThat(sendTogether(session, mixed))
                    .containsExactly(Code.OK, Code.OK, Code.BADVERSION, Code.NODEEXISTS, Code.NONODE, Code.OK);
            assertThat(session.exists("/small-1", false).getVersion()).isOne();
            assertThat(session.exists("/small-3", false)).isNull();
        }
    }

    /** Each client writes all counters at once, and so shares transactions, many of which the other client has refused. */
    @Test
    void noOutcomeIsWrongWhileVotersArePausedAndKilled() throws Exception {
        try (Voters voters = new Voters(root, 3)) {
            voters.startProcesses(voters.all());
            voters.awaitServing(voters.all());
            for (Metadata client : List.of(voters.client(0), voters.client(2))) {
                counters.forEach(counter -> writers.add(threads.submit(() -> {
                    while (true) {
                        counter.tryToAdvance(client);
                        Thread.sleep(5);
                    }
                })));
            }
            awaitProgress();

            int paused = voters.leader();
            voters.signal(paused, "STOP");
            awaitProgress();
            voters.signal(paused, "CONT");
            voters.awaitServing(voters.all());
            voters.stop(voters.leader());
            awaitProgress();

            counters.forEach(Counter::assertThatRefusedWritesChangedNothing);
        }
    }

    private static List<Op> creations(String prefix, int count, int bytes) {
        return IntStream.range(0, count)
                .mapToObj(i -> Churn.create(prefix + i, bytes))
                .toList();
    }

    /** Holds up the client's one thread for callbacks, so that all but the first write wait. */
    private static List<Code> sendTogether(ZooKeeper session, List<Op> writes) {
        CompletableFuture<Void> held = new CompletableFuture<>();
        CompletableFuture<Void> sent = new CompletableFuture<>();
        session.sync(
                "/",
                (_, _, _) -> {
                    held.complete(null);
                    sent.join();
                },
                null);
        held.join();
        List<CompletableFuture<Code>> outcomes = new ArrayList<>();
        for (Op write : writes) {
            CompletableFuture<Code> outcome = new CompletableFuture<>();
            outcomes.add(outcome);
            session.multi(List.of(write), (code, _, _, _) -> outcome.complete(Code.get(code)), null);
        }
        sent.complete(null);
        return outcomes.stream().map(CompletableFuture::join).toList();
    }

    private void awaitProgress() throws Exception {
        for (Counter counter : counters) {
            int target = counter.newestSeen() + 5;
            Voters.await("confirmed writes", () -> {
                for (Future<?> writer : writers) {
                    if (writer.isDone()) {
                        writer.get();
                    }
                }
                return counter.newestSeen() >= target;
            });
        }
    }
}
