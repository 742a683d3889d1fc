package dev.windlass.cluster.metadata;

import static org.assertj.core.api.Assertions.assertThat;

import dev.windlass.engine.platform.Metadata;
import java.nio.ByteBuffer;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;

/** One key that any number of clients advance, checking each answer against all earlier ones. */
final class Counter {
    private final String key;
    private final AtomicLong tokens = new AtomicLong();
    private final AtomicInteger newestSeen = new AtomicInteger(Metadata.ABSENT);
    private final Map<Integer, Long> tokenByVersion = new ConcurrentHashMap<>();
    private final Set<Long> refusedTokens = ConcurrentHashMap.newKeySet();

    Counter() {
        this("counter");
    }

    Counter(String key) {
        this.key = key;
    }

    /** Makes this many confirmed writes, however many tries that takes. */
    void advance(Metadata client, int writes) throws Exception {
        for (int i = 0; i < writes; i++) {
            Voters.await("a write", () -> tryToAdvance(client));
        }
    }

    /** Reads the key, and writes a token that no other write has. Tells whether that was confirmed. */
    boolean tryToAdvance(Metadata client) throws InterruptedException {
        try {
            int version = checkedVersion(client);
            long token = tokens.incrementAndGet();
            byte[] value = ByteBuffer.allocate(Long.BYTES).putLong(token).array();
            boolean stored = client.compareAndSet(key, version, value).get();
            if (stored) {
                saw(version + 1, token);
            } else {
                refusedTokens.add(token);
            }
            return stored;
        } catch (ExecutionException _) {
            return false;
        }
    }

    int newestSeen() {
        return newestSeen.get();
    }

    void assertThatRefusedWritesChangedNothing() {
        assertThat(tokenByVersion.values().stream().filter(refusedTokens::contains))
                .isEmpty();
    }

    private int checkedVersion(Metadata client) throws ExecutionException, InterruptedException {
        int floor = newestSeen.get();
        Optional<Metadata.Versioned> read = client.read(key).get();
        int version = read.map(Metadata.Versioned::version).orElse(Metadata.ABSENT);
        assertThat(version).as("a confirmed write was lost").isGreaterThanOrEqualTo(floor);
        read.ifPresent(found -> saw(version, ByteBuffer.wrap(found.value()).getLong()));
        return version;
    }

    private void saw(int version, long token) {
        assertThat(tokenByVersion.computeIfAbsent(version, _ -> token))
                .as("version %d has had two values", version)
                .isEqualTo(token);
        newestSeen.accumulateAndGet(version, Math::max);
    }
}
