package dev.windlass.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import dev.windlass.kafka.Judged.Range;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class JudgedTest {
    @Test
    void onlyRecordsThatWereReadAndNotRejectedKeepTheirVerdicts() {
        Judged judged = Judged.NONE
                .after(2, new Position(5, 1), Marks.NONE, List.of(new Range(1, 3, 4)))
                .after(7, new Position(8, 1), Marks.NONE, List.of());

        assertThat(kept(judged, 1, 10)).containsExactly(2, 4, 7);
        assertThat(kept(judged, 2, 10)).isEmpty();
        assertThat(kept(judged.after(0, new Position(6, 1), Marks.NONE, List.of()), 1, 10))
                .containsExactly(0, 1, 2, 3, 4, 5, 7);
    }

    @Test
    void makingRoomChangesNothingAheadOfTheBatch() {
        Judged first = Judged.NONE.after(1_000, new Position(2_000, 1), Marks.NONE, everyOther(1_000, 2_000));

        Judged again = first.after(0, new Position(500, 1), Marks.NONE, everyOther(0, 500));

        assertThat(again.rejected()).hasSize(Judged.MAX_RANGES).isEqualTo(first.rejected());
    }

    @Test
    void aRecordKeepsItsVerdictThroughManyChangesOfLeader() {
        Judged judged = readInEpochs(Judged.NONE, 5, 100);

        assertThat(judged.read()).hasSize(Judged.MAX_RANGES);
        for (int epoch = 0; epoch < 110; epoch++) {
            assertThat(judged.keepsVerdict(new Position(epoch + 1, epoch))).isEqualTo(epoch >= 5 && epoch < 100);
        }
        assertThat(judged.earlier().knownFrom(logWithEpochs(100))).isZero();
        assertThat(readInEpochs(judged, 5, 100)).isEqualTo(judged);
    }

    @Test
    void oldRecordsBeforeAGapOrOfAnotherLogAreUnknown() {
        Judged judged = readInEpochs(readInEpochs(Judged.NONE, 0, 10), 20, 100);

        assertThat(judged.keepsVerdict(new Position(16, 15))).isFalse();
        assertThat(judged.earlier().knownFrom(logWithEpochs(100))).isEqualTo(10);
        assertThat(judged.earlier().knownFrom(logWithEpochs(50))).isEqualTo(100 - Judged.MAX_RANGES);
    }

    @Test
    void unreadRecordsThatAnOldLeaderBringsBackAreNew() {
        Judged judged = readInEpochs(Judged.NONE, 0, 30);
        LeaderLog old = new LeaderLog(30, new Position(3, 2), List.of(new Position(9, 2), new Position(9, 30)));

        assertThat(kept(judged.with(judged.earlier().in(old)), 2, 9)).containsExactly(0, 1, 2);
    }

    /** Each epoch has one record, whose offset is the epoch's number. */
    private static Judged readInEpochs(Judged before, int from, int until) {
        Judged judged = before;
        for (int epoch = from; epoch < until; epoch++) {
            judged = judged.passing(epoch, new Position(epoch + 1, epoch));
        }
        return judged;
    }

    private static LeaderLog logWithEpochs(int count) {
        return new LeaderLog(
                count - 1,
                new Position(0, 0),
                IntStream.range(0, count)
                        .mapToObj(epoch -> new Position(epoch + 1, epoch))
                        .toList());
    }

    private static List<Range> everyOther(long from, long until) {
        return LongStream.range(from / 2, until / 2)
                .mapToObj(half -> new Range(1, 2 * half, 2 * half + 1))
                .toList();
    }

    private static long[] kept(Judged judged, int epoch, long until) {
        return LongStream.range(0, until)
                .filter(offset -> judged.keepsVerdict(new Position(offset + 1, epoch)))
                .toArray();
    }
}
