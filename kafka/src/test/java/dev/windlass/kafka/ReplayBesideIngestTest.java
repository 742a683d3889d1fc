package dev.windlass.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import dev.windlass.client.WindlassClient;
import dev.windlass.client.Writers.Writer;
import dev.windlass.knownbugs.KnownBug;
import dev.windlass.server.backup.SavedTurns;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A restored cluster gets its later links from a topic and from a file at once. */
class ReplayBesideIngestTest extends SourceFixture {
    private static final String INGEST = Convoy.INGEST_WRITER_PREFIX + "1";

    @Test
    void aSourceClosesNoWindowThatARunningIngestHasNotPassed() throws Exception {
        cluster.restore(0, SavedTurns.NONE);
        believesOffsets = true;
        // It has had no verdict yet. A program's writer holds nothing on the manual clock.
        cluster.otherWriters = List.of(new Writer(INGEST, 0), new Writer("program", 0));
        produce(0, 0, 2, 5_500);

        start(Duration.ZERO, NEVER);
        await(() -> cluster.held().stream().anyMatch(key -> key.memo().equals("5/true")));
        assertThat(cluster.firstOpenWindow()).isOne();

        cluster.otherWriters = List.of(new Writer(INGEST, 3_000), new Writer("program", 0));
        await(() -> cluster.firstOpenWindow() > 1);
        assertThat(cluster.firstOpenWindow()).isEqualTo(3);

        cluster.otherWriters = List.of(new Writer("program", 0));
        await(() -> cluster.firstOpenWindow() == 5);
    }

    @Test
    void aGroupThatBeganAfterTheBackupLeavesTheWindowsOpenUntilAnIngestHasBegun() throws Exception {
        cluster.restore(0, SavedTurns.NONE);
        produce(0, 0, 2, 5_500);

        start(Duration.ZERO, NEVER);
        // It stores an idle pace at each look, so a second one shows that the first look has ended.
        await(() -> idlePace() > 0);
        long first = idlePace();
        await(() -> idlePace() > first);
        assertThat(cluster.firstOpenWindow()).as("the first open window").isOne();

        cluster.closeBefore(2);
        await(() -> cluster.firstOpenWindow() == 5);
        assertThat(cluster.accepted()).isEqualTo(ids(2));
    }

    /** Nothing in the cluster tells of the group before it starts. */
    @Test
    @KnownBug(fails = "the newer group's links")
    void anIngestThatRunsBeforeANewerGroupHasStartedLeavesItsWindowsOpen() throws Exception {
        cluster.restore(0, SavedTurns.NONE);
        produce(0, 0, 2, 2_500);
        try (WindlassClient client = new WindlassClient(cluster.url())) {
            cluster.closeBefore(Convoy.followedBy(INGEST, client).limit(5, client.status()));
        }

        readUpTo(2);

        assertThat(cluster.accepted()).as("the newer group's links").isEqualTo(ids(2));
    }

    /** Returns the turn in which the group has last stored that it has passed window 4, or 0. */
    private long idlePace() {
        return cluster.held().stream()
                .filter(key -> key.memo().equals("5/true"))
                .mapToLong(key -> key.turn())
                .max()
                .orElse(0);
    }
}
