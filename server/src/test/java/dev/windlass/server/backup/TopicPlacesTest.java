package dev.windlass.server.backup;

import static org.assertj.core.api.Assertions.assertThat;

import dev.windlass.engine.KeyState;
import dev.windlass.engine.Turn;
import dev.windlass.engine.Verdict;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;

class TopicPlacesTest {
    private final Map<String, KeyState> keys = new HashMap<>();

    @Test
    void eachWindowGetsItsPlaceWhereverTheRingsStand() {
        put("kafka-readers-0", 2, "g-/writer", 0);
        assertThat(save(0).turnOf("g-0")).isEqualTo(Turn.NONE);
        for (int turn = 1; turn < 70; turn++) {
            send(turn);
            for (int window = 2; window <= 2 * turn + 1; window++) {
                assertThat(save(window).turnOf("g-0")).isEqualTo(new Turn(window + 1, "after-" + window / 2));
            }
        }
    }

    @Test
    void aWindowWhoseMilestoneHasBeenReplacedHasNoPlace() {
        put("kafka-readers-0", 2, "g-/writer", 0);
        for (int turn = 1; turn < TopicPlaces.MILESTONE_KEYS + 500; turn++) {
            send(turn);
        }

        assertThat(save(200).turnOf("g-0").memo()).isEqualTo("?");
        assertThat(save(4_000).turnOf("g-0").memo()).isEqualTo("after-2000");
        assertThat(save(262_400).turnOf("g-0").memo()).isEqualTo("after-131200");
    }

    @Test
    void aPartitionPastTheLimitDoesNotPassForUnread() {
        put("kafka-readers-0", Long.MAX_VALUE, "g-/writer", 0);

        assertThat(save(0).turnOf("g-6000").memo()).isEqualTo("?");
    }

    @Test
    void aBackupOfFormat6TellsWhichWritersAWindowWaitsFor() {
        var saved = new SavedTurns(true, List.of(new SavedTurns.Saved("kafka-readers-0", 8, "g-/writer")));

        assertThat(saved.writersAwaitedBy(8)).containsExactly("writer");
        assertThat(saved.writersAwaitedBy(9)).isEmpty();
    }

    @Test
    void aGroupThatOnlyItsWriterShowsDoesNotPassForUnread() {
        SavedTurns saved = new TopicPlaces(_ -> KeyState.UNKNOWN, 0, 1)
                .save(SavedTurns.NONE, Set.of("kafka-windlass-links." + "a".repeat(22)));

        assertThat(saved.turnOf("g-0").memo()).isEqualTo("?");
    }

    /** Each turn but the first has records for the window of twice its number. */
    private void send(long turn) {
        put("g-0-" + turn % 32, turn, "bookmark#after-" + turn, 2 * turn);
        if (turn > 1) {
            put("g-0-milestone-" + (turn - 2) % TopicPlaces.MILESTONE_KEYS, 2 * turn, "after-" + (turn - 1), 2 * turn);
        }
    }

    private void put(String key, long turn, String memo, long window) {
        keys.put(key, new KeyState(new Turn(turn, memo), new Verdict(window, Long.MAX_VALUE, new byte[0], 0)));
    }

    private SavedTurns save(long window) {
        return new TopicPlaces(key -> keys.getOrDefault(key, KeyState.UNKNOWN), window, 1)
                .save(SavedTurns.NONE, Set.of("writer"));
    }
}
