package dev.windlass.cluster.metadata;

import dev.windlass.cluster.NodeConfig;
import dev.windlass.cluster.RareLog;
import dev.windlass.engine.platform.Metadata;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.function.Supplier;
import java.util.regex.Pattern;
import org.apache.zookeeper.CreateMode;
import org.apache.zookeeper.KeeperException;
import org.apache.zookeeper.KeeperException.Code;
import org.apache.zookeeper.Op;
import org.apache.zookeeper.ZooDefs;
import org.apache.zookeeper.ZooKeeper;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** {@link Metadata} on ZooKeeper, with one znode for each key. */
public final class ZooKeeperMetadata implements Metadata, AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(ZooKeeperMetadata.class);
    static final String PREFIX = "/windlass-";
    private static final Pattern KEY = Pattern.compile("[A-Za-z0-9.-]{1,200}");
    private static final Duration DEADLINE = Duration.ofSeconds(2);
    private static final int ANY_VERSION = -1;

    private final NodeConfig config;
    private final ZooKeeperClient voters;
    private volatile @Nullable Write lastWrite;

    /** A confirmed write. Its session has seen all writes that were confirmed before it was sent. */
    private record Write(ZooKeeper session, long sentNanos, long sentMillis) {
        /**
         * Tells whether the write was sent within {@code age}. It checks the wall clock too, since the monotonic one
         * stands still while a machine is suspended.
         */
        boolean isWithin(Duration age) {
            return System.nanoTime() - sentNanos < age.toNanos()
                    && System.currentTimeMillis() - sentMillis < age.toMillis();
        }
    }

    public ZooKeeperMetadata(NodeConfig config) {
        this.config = config;
        this.voters = new ZooKeeperClient(config);
    }

    public ZooKeeperClient client() {
        return voters;
    }

    /** Blocks until the voters have committed a write. */
    public void awaitQuorum() throws InterruptedException {
        RareLog progress = RareLog.afterAWhile(LOG);
        while (!commitBarrier()) {
            // The voters do not answer a host that has left, so waiting for them is then not the cause.
            progress.info(config.known()
                    .whyNotListed()
                    .orElseGet(() ->
                            "Node %d waits for a quorum of the voters at %s, which must share its certificate authority, if any"
                                    .formatted(config.id(), config.zooKeeperConnectString())));
        }
    }

    @Override
    public CompletableFuture<Optional<Versioned>> read(String key) {
        String path = pathOf(key);
        // Send an empty write before the read, since a session's requests take effect in order. ZooKeeper's sync()
        // would not do: a deposed leader can answer it.
        return voters.sendUntilAnswered(
                DEADLINE, client -> barrier(client).thenCombine(get(client, path), (_, value) -> value));
    }

    @Override
    public CompletableFuture<Optional<Versioned>> glance(String key) {
        String path = pathOf(key);
        return voters.sendUntilAnswered(DEADLINE, client -> get(client, path));
    }

    @Override
    public CompletableFuture<Integer> version(String key) {
        String path = pathOf(key);
        return voters.sendUntilAnswered(DEADLINE, client -> getSureVersion(client, path));
    }

    @Override
    public CompletableFuture<Integer> versionWithin(String key, Duration maxAge) {
        String path = pathOf(key);
        return voters.sendUntilAnswered(DEADLINE, client -> {
            Write last = lastWrite;
            boolean isFresh = last != null && last.session().equals(client) && last.isWithin(maxAge);
            return isFresh ? getVersion(client, path) : getSureVersion(client, path);
        });
    }

    @Override
    public CompletableFuture<Boolean> compareAndSet(String key, int expectedVersion, byte[] value) {
        String path = pathOf(key);
        if (expectedVersion < ABSENT || value.length > MAX_VALUE_BYTES) {
            throw new IllegalArgumentException(
                    "Cannot store %d bytes over version %d of %s".formatted(value.length, expectedVersion, key));
        }
        Op write = expectedVersion == ABSENT
                ? Op.create(path, value, ZooDefs.Ids.OPEN_ACL_UNSAFE, CreateMode.PERSISTENT)
                : Op.setData(path, value, expectedVersion);
        return voters.sendOnce(DEADLINE, client -> {
            Write sent = new Write(client, System.nanoTime(), System.currentTimeMillis());
            return commit(client, write).thenApply(stored -> {
                if (stored) {
                    lastWrite = sent;
                }
                return stored;
            });
        });
    }

    @Override
    public CompletableFuture<Void> delete(String key) {
        Op delete = Op.delete(pathOf(key), ANY_VERSION);
        return voters.sendOnce(DEADLINE, client -> commit(client, delete)).thenAccept(_ -> {});
    }

    /** Records the slow nodes where this node's voter, and the ledgers' own client of the voters, see them too. */
    @Override
    public void avoidSlow(Set<Integer> nodes) {
        config.known().noteSlow(nodes);
    }

    @Override
    public void avoidDown(Set<Integer> nodes) {
        config.known().noteDown(nodes);
    }

    @Override
    public void close() {
        voters.close();
    }

    /** Tells whether a quorum committed a write that changes nothing, after every write that was proposed earlier. */
    boolean commitBarrier() throws InterruptedException {
        try {
            return voters.sendUntilAnswered(DEADLINE, ZooKeeperMetadata::barrier)
                    .get();
        } catch (ExecutionException _) {
            return false;
        }
    }

    private static CompletableFuture<Boolean> barrier(ZooKeeper client) {
        return commit(client, Op.check("/", ANY_VERSION));
    }

    /** Puts one operation to the quorum, and tells whether its condition held. */
    private static CompletableFuture<Boolean> commit(ZooKeeper client, Op operation) {
        CompletableFuture<Boolean> answer = new CompletableFuture<>();
        client.multi(List.of(operation), (code, _, _, _) -> settle(answer, code, () -> true, false), null);
        return answer;
    }

    private static CompletableFuture<Optional<Versioned>> get(ZooKeeper client, String path) {
        CompletableFuture<Optional<Versioned>> answer = new CompletableFuture<>();
        client.getData(
                path,
                false,
                (code, _, _, value, stat) -> settle(
                        answer, code, () -> Optional.of(new Versioned(value, stat.getVersion())), Optional.empty()),
                null);
        return answer;
    }

    private static CompletableFuture<Integer> getSureVersion(ZooKeeper client, String path) {
        return barrier(client).thenCombine(getVersion(client, path), (_, version) -> version);
    }

    private static CompletableFuture<Integer> getVersion(ZooKeeper client, String path) {
        CompletableFuture<Integer> answer = new CompletableFuture<>();
        client.exists(path, false, (code, _, _, stat) -> settle(answer, code, () -> stat.getVersion(), ABSENT), null);
        return answer;
    }

    private static <T> void settle(CompletableFuture<T> answer, int code, Supplier<T> ifDone, T ifRefused) {
        switch (Code.get(code)) {
            case OK -> answer.complete(ifDone.get());
            case NONODE, NODEEXISTS, BADVERSION -> answer.complete(ifRefused);
            default -> answer.completeExceptionally(KeeperException.create(Code.get(code)));
        }
    }

    private static String pathOf(String key) {
        if (!KEY.matcher(key).matches()) {
            throw new IllegalArgumentException("A key is 1 to 200 letters, digits, dots and hyphens, not: " + key);
        }
        return PREFIX + key;
    }
}
