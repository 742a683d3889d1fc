package dev.windlass.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import dev.windlass.kafka.Bookmark.Intent;
import dev.windlass.knownbugs.KnownBug;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Epoch 1 has been read to offset 10, and two batches follow that: to 20 in the same epoch, and to 30 in epoch 2. */
class BookmarkTest {
    private static final Position READ = new Position(10, 1);
    private static final Intent FIRST = new Intent("first", new Position(20, 1));
    private static final Intent SECOND = new Intent("second", new Position(30, 2));
    private static final Bookmark BOOKMARK =
            Bookmark.at(0).movedTo(READ).intending(FIRST).intending(SECOND);

    private static final LeaderLog CUT = new LeaderLog(3, READ, List.of(new Position(15, 1), new Position(40, 3)));
    private static final List<Position> WHOLE = List.of(FIRST.end(), SECOND.end(), new Position(30, 4));

    @Test
    void aLogThatIsCutInsideABatchKeepsItsStartUnderItsKey() {
        Bookmark cut = BOOKMARK.in(CUT);

        assertThat(cut.intents()).containsExactly(new Intent("first", new Position(15, 1)));
        assertThat(cut.lost()).containsExactly(FIRST, SECOND);
    }

    @Test
    void noLaterBatchTakesTheKeyOfOneThatMayComeBack() {
        Bookmark bookmark =
                Bookmark.at(0).movedTo(READ).intendingUntil(FIRST.end()).in(CUT);
        int slot = Intent.slotOf(bookmark.lost().getFirst().turn());

        for (int batch = 0; batch < 2 * Intent.SLOTS; batch++) {
            bookmark = bookmark.settling(Times.NONE, Marks.NONE, List.of()).intendingUntil(new Position(20 + batch, 3));
            assertThat(Intent.slotOf(bookmark.intents().getFirst().turn())).isNotEqualTo(slot);
        }
    }

    @Test
    void batchesThatComeBackAreAsTheyWere() {
        Bookmark back = BOOKMARK.in(CUT).in(new LeaderLog(4, READ, WHOLE));

        assertThat(back.intents()).containsExactly(FIRST, SECOND);
        assertThat(back.lost()).isEmpty();
    }

    @Test
    @KnownBug(fails = "the batches that came back")
    void batchesKeepTheirKeysHoweverManyHaveVanished() {
        Bookmark full = Bookmark.at(0).movedTo(READ);
        for (int batch = 1; batch <= Bookmark.MAX_INTENTS; batch++) {
            full = full.intendingUntil(new Position(10 + batch, 1));
        }

        Bookmark back = full.in(new LeaderLog(2, READ, List.of(READ, new Position(11, 2))))
                .intendingUntil(new Position(11, 2))
                .in(new LeaderLog(3, READ, List.of(READ, new Position(10, 3))))
                .in(new LeaderLog(4, READ, List.of(new Position(30, 1), new Position(30, 4))));

        assertThat(back.intents()).as("the batches that came back").isEqualTo(full.intents());
    }

    @Test
    void batchesThatComeBackTakeThePlaceOfThoseOfTheOtherLog() {
        Intent other = new Intent("other", new Position(40, 3));

        Bookmark back = BOOKMARK.in(CUT)
                .settling(Times.NONE, Marks.NONE, List.of())
                .intending(other)
                .in(new LeaderLog(4, new Position(15, 1), WHOLE));

        assertThat(back.intents()).containsExactly(FIRST, SECOND);
        assertThat(back.lost()).containsExactly(other);
    }
}
