package dev.windlass.cluster.metadata;

import static dev.windlass.engine.platform.Metadata.ABSENT;
import static dev.windlass.engine.platform.Metadata.MAX_VALUE_BYTES;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.windlass.cluster.disk.DurableFiles;
import dev.windlass.engine.memory.MemoryAccount;
import dev.windlass.engine.memory.Use;
import dev.windlass.engine.platform.Metadata;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ExecutionException;
import org.apache.zookeeper.server.ServerMetrics;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(120)
class ZooKeeperMetadataTest {
    private static final byte[] ONE = {1};
    private static final byte[] EMPTY = {};

    private Voters voters;
    private Metadata metadata;

    @BeforeEach
    void start(@TempDir Path root) throws Exception {
        voters = new Voters(root, 1);
        voters.start(0);
        voters.awaitServing(0);
        metadata = voters.client(0);
    }

    @AfterEach
    void stop() {
        voters.close();
    }

    @Test
    void aGlanceCostsTheVotersNoWriteAndAReadDoes() throws Exception {
        metadata.compareAndSet("key", ABSENT, ONE).get();
        long position = voters.tree(0).lastProcessedZxid;

        assertThat(metadata.glance("key").get().orElseThrow().value()).isEqualTo(ONE);
        assertThat(metadata.glance("other").get()).isEmpty();
        assertThat(voters.tree(0).lastProcessedZxid).isEqualTo(position);

        metadata.read("key").get();
        assertThat(voters.tree(0).lastProcessedZxid).isGreaterThan(position);
    }

    @Test
    void aVersionThatMayBeAsOldAsTheLastOwnWriteCostsNoFurtherOne() throws Exception {
        metadata.compareAndSet("key", ABSENT, ONE).get();
        long position = voters.tree(0).lastProcessedZxid;

        assertThat(metadata.versionWithin("key", Duration.ofHours(1)).get()).isZero();
        assertThat(voters.tree(0).lastProcessedZxid).isEqualTo(position);

        assertThat(metadata.versionWithin("key", Duration.ZERO).get()).isZero();
        assertThat(voters.tree(0).lastProcessedZxid).isGreaterThan(position);
    }

    @Test
    void aWriteNeedsTheCurrentVersion() throws Exception {
        assertThat(metadata.read("..").get()).isEmpty();
        assertThat(metadata.compareAndSet("..", 0, ONE).get()).isFalse();
        assertThat(metadata.compareAndSet("..", ABSENT, ONE).get()).isTrue();
        assertThat(metadata.compareAndSet("..", ABSENT, EMPTY).get()).isFalse();
        assertThat(metadata.compareAndSet("..", 1, EMPTY).get()).isFalse();
        assertThat(metadata.read("..").get().orElseThrow().value()).isEqualTo(ONE);

        assertThat(metadata.compareAndSet("..", 0, EMPTY).get()).isTrue();
        assertThat(metadata.read("..").get().orElseThrow())
                .usingRecursiveComparison()
                .isEqualTo(new Metadata.Versioned(EMPTY, 1));

        metadata.delete("..").get();
        metadata.delete("..").get();
        assertThat(metadata.read("..").get()).isEmpty();
    }

    @Test
    void aDeletedKeyLeavesNoCounterBehind() throws Exception {
        metadata.compareAndSet("history-7", ABSENT, ONE).get();
        metadata.delete("history-7").get();

        List<String> counters = new ArrayList<>();
        ServerMetrics.getMetrics().getMetricsProvider().dump((name, _) -> counters.add(name));
        assertThat(counters).noneMatch(name -> name.contains("history-7"));
    }

    @Test
    void whatIsStoredIsCountedInTheVotersHeap() throws Exception {
        MemoryAccount account = MemoryAccount.unlimited();
        voters.stop(0);
        try (Voter voter = Voter.start(voters.config(0));
                var _ = new VoterMemory(voter, account)) {
            voters.awaitServing(0);
            for (int page = 0; page < 10; page++) {
                metadata.compareAndSet("history-" + page, ABSENT, new byte[500_000])
                        .get();
            }
            Voters.await("count the pages", () -> account.reservedBytes(Use.METADATA) > 10_000_000);

            for (int page = 0; page < 10; page++) {
                metadata.delete("history-" + page).get();
            }
            Voters.await("forget the pages", () -> account.reservedBytes(Use.METADATA) == 0);
        }
    }

    @Test
    void badKeysAndValuesAreRefusedAtOnce() {
        assertThatIllegalArgumentException().isThrownBy(() -> metadata.read("a/b"));
        assertThatIllegalArgumentException().isThrownBy(() -> metadata.delete(""));
        assertThatIllegalArgumentException()
                .isThrownBy(() -> metadata.compareAndSet("a", ABSENT, new byte[MAX_VALUE_BYTES + 1]));
    }

    @Test
    void aWriteThatFailedWithoutASessionIsNotSentLater() throws Exception {
        voters.stop(0);
        assertThatThrownBy(metadata.compareAndSet("a", ABSENT, ONE)::get).isInstanceOf(ExecutionException.class);
        voters.start(0);
        new Counter().advance(metadata, 1);
        assertThat(metadata.read("a").get()).isEmpty();
    }

    @Test
    void diskUseLevelsOff() throws Exception {
        int writes = 100;
        byte[] value = new byte[MAX_VALUE_BYTES];
        for (int version = ABSENT; version < writes; version++) {
            value[0] = (byte) (version + 1);
            assertThat(metadata.compareAndSet("big", version, value).get()).isTrue();
        }
        voters.stop(0);
        long bytes = DurableFiles.list(History.directoryIn(voters.disk(0))).stream()
                .mapToLong(file -> file.toFile().length())
                .sum();
        assertThat(bytes).isLessThan(60_000_000);

        voters.start(0);
        voters.awaitServing(0);
        assertThat(voters.client(0).read("big").get().orElseThrow().value()).isEqualTo(value);
    }
}
