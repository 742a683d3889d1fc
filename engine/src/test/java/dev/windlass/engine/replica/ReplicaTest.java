package dev.windlass.engine.replica;

import static dev.windlass.engine.replica.Bench.allThrough;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.windlass.engine.EngineException;
import dev.windlass.engine.platform.Disk;
import dev.windlass.engine.state.Version;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Whatever a replica had, and whatever failed on the way, it ends with exactly what the journal says. */
@Timeout(60)
class ReplicaTest {
    private final Bench bench = new Bench();

    @Test
    void aCopyThatCouldNotReadTheJournalSkipsNoRecordLater() {
        bench.writeWindows(0, 5);
        leaveImage(4);
        bench.writeWindows(5, 10);
        bench.ledgers.readsFail = true;
        assertThatThrownBy(() -> bench.use(replica -> replica.followInMemory(bench.journal(), allThrough(9))))
                .isInstanceOf(EngineException.class);
        bench.ledgers.readsFail = false;
        bench.use(replica -> replica.keepOnDisk(bench.journal()));
        bench.writeWindows(10, 15);
        bench.use(replica -> replica.followInMemory(bench.journal(), allThrough(14)));

        assertRestores(14, keys(0, 15));
    }

    @Test
    void aWriteThatFailsLeavesTheEarlierImage() {
        bench.writeWindows(0, 50);
        leaveImage(49);
        bench.writeWindows(50, 100);
        bench.folder.refuseWriteAfter(3);
        leaveImage(99);

        assertThat(bench.folder.names()).containsExactly(Disk.IMAGE);
        assertRestores(99, keys(0, 100));
    }

    @Test
    void aCopyThatWasLoadedOnlyForAnImageAnswersNothing() {
        bench.writeWindows(0, 3);
        bench.use(replica -> replica.catchUp(bench.journal(), allThrough(2)));
        assertThat(bench.<Optional<MemoryCopy>>call(Replica::memory)).isEmpty();

        assertRestoresFromTheFilesAlone(2, keys(0, 3));
    }

    @Test
    void aCopyOfAnotherHistoryIsNotUsed() {
        bench.writeWindows(0, 5);
        bench.use(replica -> {
            replica.followInMemory(bench.journal(), allThrough(4));
            replica.writeImage();
        });
        bench.restart();
        bench.ledgers.goBackTo(0);
        for (long window = 0; window < 7; window++) {
            bench.write(window, 100 + window);
        }

        assertRestores(6, keys(100, 107));
    }

    @Test
    void anImageHoldsNoPassThatIsNotPublished() {
        bench.writeWindows(0, 3);
        bench.writePass(3, 0, 50);
        bench.writePass(3, 1, 51);
        bench.use(replica -> {
            replica.followInMemory(bench.journal(), allThrough(2));
            replica.writeImage();
        });
        bench.restart();
        bench.write(3, 3);

        assertRestores(3, keys(0, 4));
    }

    @Test
    void passesThatComeBeforeAnImageAreReplayedAfterIt() {
        bench.writeWindows(0, 3);
        bench.writePass(3, 0, 3);
        bench.writePass(3, 1, 4);
        bench.use(replica -> {
            replica.followInMemory(bench.journal(), allThrough(2));
            replica.writeImage();
        });
        bench.restart();

        assertRestores(3, keys(0, 5));
    }

    @Test
    void aJournalThatEndsWithATornRecordIsRestored() {
        bench.writeWindows(0, 3);
        bench.ledgers.appendTornRecord();

        assertRestores(2, keys(0, 3));
    }

    /** Each owner that failed to restore such a journal has left an empty segment, and earlier releases wrote on. */
    @Test
    void aCopyGoesOnPastATornRecord() {
        bench.writeWindows(0, 3);
        bench.ledgers.appendTornRecord();
        bench.ledgers.startSegment();
        bench.ledgers.startSegment();
        leaveImage(2);
        bench.writeWindows(3, 6);

        leaveImage(5);

        assertRestoresFromTheFilesAlone(5, keys(0, 6));
    }

    @Test
    void aCopyOfAnotherHistoryWithTheSameLastRecordIsNotUsed() {
        bench.write(0, 0);
        bench.ledgers.startSegment();
        bench.writeWindows(1, 4);
        leaveImage(3);
        bench.ledgers.goBackTo(1);
        bench.write(1, 50);
        bench.writeWindows(2, 4);

        assertRestores(3, List.of(0L, 50L, 2L, 3L));
    }

    /** The other journal is given even the same stamp. */
    @ParameterizedTest
    @CsvSource({"0,1", "1,0"})
    void aCopyOfAnotherClusterOrPartitionIsNotUsed(int cluster, int partition) {
        Bench other = new Bench(new UUID(0, cluster), partition, bench.folder);
        other.write(0, 50);
        other.writeWindows(1, 3);
        leaveImage(other, 2);
        bench.writeWindows(0, 3);

        assertRestores(2, keys(0, 3));
    }

    @Test
    void aDamagedCopyThatCannotBeDeletedIsLeftAside() {
        bench.writeWindows(0, 3);
        leaveImage(2);
        bench.folder.flipABit(Disk.IMAGE, 0);
        bench.folder.refuseDeletions();

        assertRestores(2, keys(0, 3));
    }

    @Test
    void aCopyAnswersNothingUntilItHasBeenComparedWithTheJournal() {
        bench.writeWindows(0, 3);
        leaveImage(2);
        bench.use(Replica::load);

        assertThat(bench.pool.usedBytes()).isPositive();
        assertThat(bench.<Optional<MemoryCopy>>call(Replica::memory)).isEmpty();
        assertRestoresFromTheFilesAlone(2, keys(0, 3));
    }

    @Test
    void anOwnersCopyCannotGoBackToFollowing() {
        bench.writeWindows(0, 3);
        bench.use(replica -> replica.restore(bench.journal(), Version.endOf(2)));

        assertThatThrownBy(() -> bench.use(replica -> replica.followInMemory(bench.journal(), allThrough(2))))
                .hasMessage("The replica of partition 0 cannot go from OWNED to FOLLOWING");
    }

    /** Window 1 has three passes in the journal, and it and the empty window after it are published with fewer. */
    @ParameterizedTest
    @ValueSource(ints = {0, 1, 2})
    void aStandbyAppliesExactlyThePassesThatTheCommitHolds(int passes) {
        Committed committed = new Committed(2, passes == 0 ? Version.afterPass(0, 0) : new Version(1, passes));
        bench.write(0, 0);
        IntStream.range(0, 3).forEach(pass -> bench.writePass(1, pass, 1 + pass));
        bench.use(replica -> replica.followInMemory(bench.journal(), allThrough(0)));
        bench.use(replica -> replica.followInMemory(bench.journal(), committed));

        MemoryCopy standby = bench.call(Replica::memory).orElseThrow();
        assertThat(Bench.keysOf(standby.state(), 1)).isEqualTo(keys(0, 1 + passes));

        bench.use(Replica::writeImage);
        bench.restart();
        MemoryCopy owner = bench.call(replica -> replica.restore(bench.journal(), committed.lastPass()));
        assertThat(Bench.keysOf(owner.state(), 2)).isEqualTo(keys(0, 1 + passes));
        assertThat(owner.endsAfter(committed.lastPass()))
                .as("the owner knows that it must override them")
                .isTrue();
    }

    /** Leaves the files that a standby would have, and nothing in memory. */
    private void leaveImage(long published) {
        leaveImage(bench, published);
    }

    private static void leaveImage(Bench on, long published) {
        on.use(replica -> {
            replica.catchUp(on.journal(), allThrough(published));
            replica.writeImage();
        });
        on.restart();
    }

    private void assertRestoresFromTheFilesAlone(long window, List<Long> keys) {
        bench.ledgers.readsFail = true;
        assertRestores(window, keys);
    }

    private void assertRestores(long window, List<Long> keys) {
        MemoryCopy copy = bench.call(replica -> replica.restore(bench.journal(), Version.endOf(window)));
        assertThat(Bench.keysOf(copy.state(), window)).isEqualTo(keys);
        bench.use(Replica::unloadAndWait);
        assertThat(bench.pool.usedBytes()).isZero();
    }

    private static List<Long> keys(long from, long to) {
        return LongStream.range(from, to).boxed().toList();
    }
}
