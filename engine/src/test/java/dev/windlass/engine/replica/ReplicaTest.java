package dev.windlass.engine.replica;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.windlass.engine.EngineException;
import dev.windlass.engine.state.Version;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** Whatever a replica had, and whatever failed on the way, it ends with exactly what the journal says. */
@Timeout(60)
class ReplicaTest {
    private final Bench bench = new Bench();

    @Test
    void aCopyThatCouldNotBeComparedWithTheJournalSkipsNoRecordLater() {
        bench.writeWindows(0, 5);
        bench.use(replica -> replica.followOnDisk(bench.journal()));
        bench.restart();
        bench.writeWindows(5, 10);

        bench.ledgerFails = true;
        assertThatThrownBy(() -> bench.use(replica -> replica.followInMemory(bench.journal(), 9)))
                .isInstanceOf(EngineException.class);
        bench.ledgerFails = false;
        bench.use(replica -> replica.followOnDisk(bench.journal()));
        bench.writeWindows(10, 15);
        bench.use(replica -> replica.followInMemory(bench.journal(), 14));

        assertRestores(14, keys(0, 15));
    }

    /** As when the process is paused, so that the disk's rest is over by the time that anyone asks. */
    @Test
    void aWriteThatFailsLeavesNoGapInTheTail() {
        bench.writeWindows(0, 100);
        bench.folder.refuseWriteAfter(3);
        bench.millisPerLookAtTheClock = 60_000;
        bench.use(replica -> replica.followOnDisk(bench.journal()));
        bench.restart();

        assertRestores(99, keys(0, 100));
    }

    @Test
    void aCopyOfAnotherHistoryIsNotUsed() {
        bench.writeWindows(0, 5);
        bench.use(replica -> {
            replica.followInMemory(bench.journal(), 4);
            replica.writeImage();
        });
        bench.restart();
        bench.startAnotherHistory();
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
            replica.followInMemory(bench.journal(), 2);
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
            replica.followInMemory(bench.journal(), 2);
            replica.writeImage();
        });
        bench.restart();

        assertRestores(3, keys(0, 5));
    }

    private void assertRestores(long window, List<Long> keys) {
        MemoryCopy copy = bench.call(replica -> replica.restore(bench.journal()));
        copy.endAt(Version.endOf(window));
        assertThat(Bench.keysOf(copy.state(), window)).isEqualTo(keys);
        bench.use(Replica::unloadAndWait);
        assertThat(bench.pool.usedBytes()).isZero();
    }

    private static List<Long> keys(long from, long to) {
        return LongStream.range(from, to).boxed().toList();
    }
}
