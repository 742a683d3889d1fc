package dev.windlass.engine.state;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.windlass.api.Ages;
import dev.windlass.api.JobPlan;
import dev.windlass.api.Schema;
import dev.windlass.api.Sets;
import dev.windlass.api.SetsSpec;
import dev.windlass.api.SetsView.Position;
import dev.windlass.engine.page.PagePool;
import java.lang.foreign.Arena;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class DueSearchTest {
    private static final SetsSpec SETS = new SetsSpec("sets");
    private static final JobPlan JOB = new JobPlan(Schema.of(Long.class), List.of(), List.of(SETS, SETS.fences()));
    private static final int PAGE_BYTES = 64;
    private static final int BLOCK_ENTRIES = 16;
    private static final long WINDOW_MILLIS = 10;
    private static final int VALUES = 4;

    private record Member(long place, String text) {}

    private final CarriedState state =
            new CarriedState(JOB, 0, 1, new PagePool(PAGE_BYTES, Long.MAX_VALUE, Arena.ofAuto()), new MemoryFolder());
    private final Map<Member, Long> lastTimes = new HashMap<>();
    private long entriesRead;

    /** Some searches are repeated, as after a pass that was undone, and some have other ages. */
    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3, 4, 5, 6})
    void findsEveryValueThatComesDueThroughMerges(long seed) {
        SplittableRandom random = new SplittableRandom(seed);
        for (int window = 0; window < 60; window++) {
            state.enter(window, 0);
            for (int left = random.nextInt(200); left > 0; left--) {
                Member member = new Member(random.nextInt(2_000), "x".repeat(random.nextInt(3)));
                add(member, window * WINDOW_MILLIS + random.nextLong(WINDOW_MILLIS));
            }
            Ages ages = new Ages(new TreeMap<>(Map.of("x", 25L, "xx", Ages.NEVER)), window % 20 == 19 ? 7 : 140);
            long to = (window + 1) * WINDOW_MILLIS;
            for (int searches = 1 + random.nextInt(2); searches > 0; searches--) {
                long from = to - WINDOW_MILLIS * (random.nextInt(8) == 0 ? 3 : 1);
                assertThat(search(ages, from, to, 1 + random.nextInt(40), 1 + random.nextInt(500)))
                        .isSorted()
                        .doesNotHaveDuplicates()
                        .containsAll(placesDue(ages, from, to));
            }
            var _ = state.changes();
            for (int slices = random.nextInt(20); slices > 0; slices--) {
                var _ = state.sets().mergeSome(window, _ -> true);
            }
        }
    }

    @Test
    void aSearchThatFollowsOnReadsOnlyTheBlocksThatHaveSomethingDue() {
        state.enter(0, 0);
        IntStream.range(0, 1_000 * BLOCK_ENTRIES)
                .forEach(place -> add(new Member(place, ""), place % 1_600 == 0 ? place / 1_600 % 5 : 9));
        Ages ages = new Ages(new TreeMap<>(), 100);
        assertThat(search(ages, 0, 101, 100, 100_000)).containsExactly(0L, 8_000L);

        for (long time = 1; time < 5; time++) {
            entriesRead = 0;
            assertThat(search(ages, 100 + time, 101 + time, 100, 100_000))
                    .containsExactly(time * 1_600, time * 1_600 + 8_000);
            assertThat(entriesRead).isEqualTo(2 * BLOCK_ENTRIES);
        }
    }

    @Test
    void aSearchSkipsTheFurtherTextsOfAValueThatItHasFound() {
        state.enter(0, 0);
        IntStream.range(0, 1_000 * BLOCK_ENTRIES).forEach(text -> add(new Member(5, "text " + text), 0));
        add(new Member(6, ""), 0);

        assertThat(search(new Ages(new TreeMap<>(), 100), 0, 101, 100, 100_000)).containsExactly(5L, 6L);
        assertThat(entriesRead).isLessThan(100L * BLOCK_ENTRIES);
    }

    private void add(Member member, long time) {
        byte[] text = member.text.getBytes(UTF_8);
        state.sets(SETS).add(member.place / VALUES, member.place % VALUES, time, time, text, 0, text.length);
        lastTimes.merge(member, time, Math::max);
    }

    private List<Long> placesDue(Ages ages, long from, long to) {
        return lastTimes.entrySet().stream()
                .filter(each -> {
                    long age = ages.of(each.getKey().text.getBytes(UTF_8));
                    return age != Ages.NEVER && from <= each.getValue() + age && each.getValue() + age < to;
                })
                .map(each -> each.getKey().place)
                .toList();
    }

    private List<Long> search(Ages ages, long from, long to, int limit, int mostEntries) {
        List<Long> places = new ArrayList<>();
        for (Position next = Position.START; next != null; ) {
            Sets.Due due = state.sets(SETS).findDue(ages, from, to, next, Long.MAX_VALUE, limit, mostEntries);
            IntStream.range(0, due.places().size())
                    .forEach(row -> places.add(
                            due.places().get(row, 0) * VALUES + due.places().get(row, 1)));
            entriesRead += due.entriesRead();
            next = due.next();
        }
        return places;
    }
}
