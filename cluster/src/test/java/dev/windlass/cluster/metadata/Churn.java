package dev.windlass.cluster.metadata;

import dev.windlass.cluster.NodeConfig;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.atomic.AtomicInteger;
import org.apache.zookeeper.CreateMode;
import org.apache.zookeeper.KeeperException;
import org.apache.zookeeper.KeeperException.Code;
import org.apache.zookeeper.Op;
import org.apache.zookeeper.ZooDefs;
import org.apache.zookeeper.ZooKeeper;

/** A client that keeps making, changing and deleting the same few nodes and their children, and is often refused. */
final class Churn implements AutoCloseable {
    private static final int PARENTS = 8;
    private static final int WRITES_IN_FLIGHT = 8;

    private final AtomicInteger answered = new AtomicInteger();
    private final ZooKeeperClient client;
    private final Random random;
    private final Thread thread;

    Churn(NodeConfig config) {
        this.client = new ZooKeeperClient(config);
        this.random = new Random(config.id());
        this.thread = Thread.ofPlatform().daemon().start(this::run);
    }

    static Op create(String path, int bytes) {
        return Op.create(path, new byte[bytes], ZooDefs.Ids.OPEN_ACL_UNSAFE, CreateMode.PERSISTENT);
    }

    int answered() {
        return answered.get();
    }

    @Override
    public void close() {
        thread.interrupt();
        client.close();
    }

    private void run() {
        while (true) {
            List<CompletableFuture<Integer>> writes = new ArrayList<>();
            for (int i = 0; i < WRITES_IN_FLIGHT; i++) {
                List<Op> write = nextWrite();
                writes.add(client.sendOnce(Duration.ofSeconds(2), session -> send(session, write)));
            }
            try {
                CompletableFuture.allOf(writes.toArray(CompletableFuture[]::new))
                        .get();
            } catch (ExecutionException _) {
                // The next writes find another voter.
            } catch (InterruptedException _) {
                return;
            }
        }
    }

    private List<Op> nextWrite() {
        String parent = "/churn-" + random.nextInt(PARENTS);
        String child = parent + "/child";
        return switch (random.nextInt(4)) {
            case 0 -> List.of(create(parent, random.nextInt(100)), create(child, 0));
            case 1 -> List.of(Op.delete(child, -1), Op.delete(parent, -1));
            case 2 -> List.of(Op.setData(child, new byte[random.nextInt(100)], -1));
            default -> List.of(Op.setData(parent, new byte[0], -1), Op.check(child, random.nextInt(2)));
        };
    }

    private CompletableFuture<Integer> send(ZooKeeper session, List<Op> write) {
        CompletableFuture<Integer> answer = new CompletableFuture<>();
        session.multi(
                write,
                (code, _, _, _) -> {
                    switch (Code.get(code)) {
                        case OK, NONODE, NODEEXISTS, BADVERSION -> answer.complete(answered.incrementAndGet());
                        default -> answer.completeExceptionally(KeeperException.create(Code.get(code)));
                    }
                },
                null);
        return answer;
    }
}
