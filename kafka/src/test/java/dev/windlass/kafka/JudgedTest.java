package dev.windlass.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import dev.windlass.kafka.Judged.Range;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class JudgedTest {
    @Test
    void onlyRecordsThatWereReadAndNotRejectedKeepTheirVerdicts() {
        Judged judged = Judged.NONE
                .after(2, new Position(5, 1), Range.NO_MARK, List.of(new Range(1, 3, 4)))
                .after(7, new Position(8, 1), Range.NO_MARK, List.of());

        assertThat(kept(judged, 1, 10)).containsExactly(2, 4, 7);
        assertThat(kept(judged, 2, 10)).isEmpty();
        assertThat(kept(judged.after(0, new Position(6, 1), Range.NO_MARK, List.of()), 1, 10))
                .containsExactly(0, 1, 2, 3, 4, 5, 7);
    }

    @Test
    void makingRoomChangesNothingAheadOfTheBatch() {
        Judged first = Judged.NONE.after(1_000, new Position(2_000, 1), Range.NO_MARK, everyOther(1_000, 2_000));

        Judged again = first.after(0, new Position(500, 1), Range.NO_MARK, everyOther(0, 500));

        assertThat(again.rejected()).hasSize(Judged.MAX_RANGES).isEqualTo(first.rejected());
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
