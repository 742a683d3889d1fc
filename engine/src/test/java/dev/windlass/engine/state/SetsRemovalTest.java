package dev.windlass.engine.state;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.windlass.api.JobPlan;
import dev.windlass.api.Rows;
import dev.windlass.api.Schema;
import dev.windlass.api.Sets;
import dev.windlass.api.SetsSpec;
import dev.windlass.api.SetsView;
import dev.windlass.api.SetsView.Position;
import dev.windlass.engine.EngineException;
import dev.windlass.engine.page.PagePool;
import java.lang.foreign.Arena;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.NavigableMap;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

class SetsRemovalTest {
    private static final SetsSpec SETS = new SetsSpec("sets");
    private static final JobPlan JOB = new JobPlan(Schema.of(Long.class), List.of(), List.of(SETS, SETS.fences()));
    private static final long WINDOW_MILLIS = 10;
    private static final int KEYS = 30;
    private static final int KEPT_WINDOWS = 6;

    private record Member(long key, long value, String text) {
        static final Comparator<Member> ORDER = Comparator.comparingLong(Member::key)
                .thenComparingLong(Member::value)
                .thenComparing(Member::text);
    }

    private record Sighting(Member member, long time) {}

    private record Removal(int lane, long until) {}

    private final PagePool pool = new PagePool(64, Long.MAX_VALUE, Arena.ofAuto());
    private final List<Sighting> sightings = new ArrayList<>();
    private final Map<Member, List<Removal>> removals = new HashMap<>();
    private final List<long[]> enactedByWindow = new ArrayList<>();
    private final long[] lifted = new long[Sets.LANES];
    private CarriedState state = newState();
    private int restoredAt;

    static LongStream seeds() {
        return LongStream.range(0, 8);
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void everyKeptWindowIsExactThroughMergesAttachmentsAndBackups(long seed) {
        SplittableRandom random = new SplittableRandom(seed);
        CarriedState follower = newState();
        for (int window = 0; window < 70; window++) {
            state.enter(window, 0);
            addSome(window, random.nextInt(random.nextInt(8) == 0 ? 1_500 : 80), random);
            removeSome(window, random);
            follower.apply(state.changes(), 0);
            assertExact(state, window, /* isLatest= */ true, random);
            assertExact(follower, window, /* isLatest= */ true, random);
            state.forgetBefore(window - KEPT_WINDOWS);
            merge(state, window - random.nextInt(3), random.nextInt(12));
            merge(follower, window, random.nextInt(3));
            if (random.nextInt(10) == 0) {
                follower.sets().startAdopting();
                state.sets().pagesAt(window, 10).forEach(page -> follower.sets().adopt(page.get()));
                follower.sets().endAdopting(window);
            }
            assertExact(
                    state, Math.max(restoredAt, window - random.nextInt(KEPT_WINDOWS)), /* isLatest= */ false, random);
            int earlier = Math.max(restoredAt, window - random.nextInt(KEPT_WINDOWS));
            assertExact(
                    restore(random.nextBoolean() ? state : follower, earlier, 200),
                    earlier,
                    /* isLatest= */ true,
                    random);
            if (random.nextInt(25) == 0) {
                state = restore(state, window, 3);
                restoredAt = window;
            }
        }
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void soIsEachOfTheWindowsThatShareARun(long seed) {
        SplittableRandom random = new SplittableRandom(seed);
        CarriedState follower = newState();
        for (int first = 0, last; first < 70; first = last + 1) {
            last = first + random.nextInt(2 * KEPT_WINDOWS);
            for (int window = first; window <= last; window++) {
                state.enter(window, 0);
                addSome(window, random.nextInt(20), random);
                removeSome(window, random);
                follower.apply(window < last ? state.deferredChanges() : state.changes(), 0);
            }
            // A merge may go up to the last forgotten window, which here often lies in the middle of a run of several
            // windows.
            state.forgetBefore(last - KEPT_WINDOWS);
            merge(state, first - 1, random.nextInt(12));
            merge(follower, last, random.nextInt(3));
            for (int window = Math.max(0, last - KEPT_WINDOWS + 1); window <= last; window++) {
                assertExact(state, window, /* isLatest= */ window == last, random);
                assertExact(restore(follower, window, 200), window, /* isLatest= */ true, random);
            }
        }
    }

    @Test
    void theDiskLevelsOffWhileOldValuesAreRemoved() {
        List<Long> bytes = new ArrayList<>();
        for (int window = 0; window < 200; window++) {
            replaceAllValues(window, 100);
            bytes.add(state.sets().bytes());
        }
        assertThat(Collections.max(bytes.subList(100, 200))).isLessThan(Collections.max(bytes.subList(0, 50)) * 3 / 2);
    }

    @Test
    void removedValuesGoInTheEndAlthoughNothingIsAdded() {
        replaceAllValues(0, 100);
        replaceAllValues(1, 0);
        state.forgetBefore(2_000);
        merge(state, 2_001, Integer.MAX_VALUE);

        assertThat(state.sets().bytes()).isZero();
    }

    @Test
    void aRemovalThatOvertakesAFenceLeavesThePastBeforeThatWhole() {
        state.enter(0, 0);
        Sets sets = state.sets(SETS);
        sets.add(1, 1, 0);
        sets.fence(1, WINDOW_MILLIS);
        sets.fence(0, 2 * WINDOW_MILLIS);
        var _ = state.changes();
        state.enter(2, 0);
        sets.remove(0, 2 * WINDOW_MILLIS, 1, 1, new byte[0], 0, 0);
        sets.lift(0);
        sets.enact(0, 2 * WINDOW_MILLIS);
        var _ = state.changes();
        state.forgetBefore(2_000);
        merge(state, 2_001, Integer.MAX_VALUE);

        for (CarriedState copy : List.of(state, restore(state, 2_001, 10))) {
            copy.enter(2_002, 0);
            assertThat(copy.sets(SETS)
                            .past(WINDOW_MILLIS, WINDOW_MILLIS, 0)
                            .read(Position.START, 1, 10)
                            .size())
                    .isOne();
        }
    }

    @Test
    void thePastShowsAnOpenRemovalBeforeTheOthersOfItsFence() {
        state.enter(0, 0);
        Sets sets = state.sets(SETS);
        sets.add(1, 1, 0);
        sets.add(1, 2, 0);
        sets.fence(1, WINDOW_MILLIS);
        var _ = state.changes();
        state.enter(1, 0);
        sets.removeOpenly(1, WINDOW_MILLIS, 1, 1, new byte[0], 0, 0);
        sets.remove(1, WINDOW_MILLIS, 1, 2, new byte[0], 0, 0);
        var _ = state.changes();
        merge(state, 1, Integer.MAX_VALUE);

        for (CarriedState copy : List.of(state, restore(state, 1, 10))) {
            copy.enter(2, 0);
            Sets own = copy.sets(SETS);
            assertThat(removedIn(own.past(WINDOW_MILLIS, 0, 0))).containsExactly(1L);
            assertThat(removedIn(own.view(WINDOW_MILLIS, WINDOW_MILLIS, 0))).isEmpty();
            assertThat(removedIn(own.view(WINDOW_MILLIS, 0, WINDOW_MILLIS))).containsExactly(1L, 2L);
        }
    }

    private static List<Long> removedIn(SetsView view) {
        Rows rows = view.read(Position.START, 1, 10);
        return IntStream.range(0, rows.size())
                .filter(row -> rows.get(row, SetsView.FIRST_TIME) == SetsView.REMOVED)
                .mapToObj(row -> rows.get(row, SetsView.VALUE))
                .toList();
    }

    @Test
    void aCopyRefusesAWindowWhoseValuesItsAttachmentLacks() {
        CarriedState follower = newState();
        for (int window = 0; window < 40; window++) {
            follower.apply(replaceAllValues(window, 100).withoutRuns(), 0);
        }
        state.sets().pagesAt(39, 10).forEach(page -> follower.sets().adopt(page.get()));
        follower.sets().endAdopting(39);

        assertThatThrownBy(() -> follower.read(2, view -> view.sets(SETS).read(Position.START, Long.MAX_VALUE, 1)))
                .isInstanceOf(EngineException.class)
                .hasMessageContaining("no longer kept");
    }

    private CarriedState newState() {
        return new CarriedState(JOB, 0, 1, pool, new MemoryFolder());
    }

    private WindowChanges replaceAllValues(int window, int added) {
        state.enter(window, 0);
        Sets sets = state.sets(SETS);
        IntStream.range(0, added).forEach(value -> sets.add(window, value, window * WINDOW_MILLIS));
        if (window > 0) {
            IntStream.range(0, 100)
                    .forEach(value -> sets.remove(0, window * WINDOW_MILLIS, window - 1, value, new byte[0], 0, 0));
            sets.lift(0);
            sets.enact(0, window * WINDOW_MILLIS);
        }
        sets.fence(0, (window + 1) * WINDOW_MILLIS);
        WindowChanges changes = state.changes();
        state.forgetBefore(window - KEPT_WINDOWS);
        merge(state, window, Integer.MAX_VALUE);
        return changes;
    }

    private static Member anyMember(SplittableRandom random) {
        return new Member(random.nextInt(KEYS), random.nextInt(1 + random.nextInt(20)), "x".repeat(random.nextInt(3)));
    }

    private void addSome(int window, int count, SplittableRandom random) {
        for (int added = 0; added < count; added++) {
            Member member = anyMember(random);
            long time = window * WINDOW_MILLIS + random.nextLong(WINDOW_MILLIS);
            state.sets(SETS)
                    .add(member.key, member.value, time, time, member.text.getBytes(UTF_8), 0, member.text.length());
            sightings.add(new Sighting(member, time));
        }
    }

    /** Fences stand for a few windows, and what is removed at them is enacted later still. */
    private void removeSome(int window, SplittableRandom random) {
        Sets sets = state.sets(SETS);
        long[] enacted =
                window == 0 ? new long[Sets.LANES] : enactedByWindow.getLast().clone();
        for (int lane = 0; lane < Sets.LANES; lane++) {
            while (sets.firstFence(lane).isPresent() && random.nextInt(30) > 0) {
                Member member = anyMember(random);
                long until = sets.firstFence(lane).getAsLong();
                sets.remove(
                        lane, until, member.key, member.value, member.text.getBytes(UTF_8), 0, member.text.length());
                removals.computeIfAbsent(member, _ -> new ArrayList<>()).add(new Removal(lane, until));
                if (random.nextInt(60) == 0) {
                    sets.lift(lane);
                    lifted[lane] = until;
                }
            }
            if (random.nextInt(3) == 0) {
                sets.fence(lane, (window + 1) * WINDOW_MILLIS);
            }
            if (random.nextInt(3) == 0) {
                sets.enact(lane, lifted[lane]);
                enacted[lane] = lifted[lane];
            }
        }
        enactedByWindow.add(enacted);
    }

    private static void merge(CarriedState copy, long window, int slices) {
        while (copy.spill(CarriedState.NO_WINDOW)) {}
        copy.sets().limitMerges(window % 3 == 0 ? 0 : Long.MAX_VALUE);
        for (int slice = 0; slice < slices && copy.sets().mergeSome(window, _ -> true); slice++) {
            if (window % 2 == 0) {
                copy.sets().restMerges();
            }
        }
        copy.sets().deleteUnused();
    }

    private CarriedState restore(CarriedState source, int window, int pageEntries) {
        CarriedState restored = newState();
        source.rowsOf(window, 10).forEach(page -> restored.apply(page.get(), 0));
        AllSets.Copy page;
        long rank = 0;
        do {
            page = source.sets().copy(SETS.name(), window, rank, 1, pageEntries);
            restored.apply(WindowChanges.of(window, page.changes()), 0);
            rank += page.entries();
        } while (!page.isLast());
        return restored;
    }

    private NavigableMap<Member, LongSummaryStatistics> expectedAt(int window) {
        long[] enacted = enactedByWindow.get(window);
        NavigableMap<Member, LongSummaryStatistics> expected = new TreeMap<>(Member.ORDER);
        sightings.stream()
                .filter(seen -> seen.time < (window + 1) * WINDOW_MILLIS)
                .filter(seen -> removals.getOrDefault(seen.member, List.of()).stream()
                        .noneMatch(removal -> seen.time < removal.until && removal.until <= enacted[removal.lane]))
                .forEach(seen -> expected.computeIfAbsent(seen.member, _ -> new LongSummaryStatistics())
                        .accept(seen.time));
        return expected;
    }

    private void assertExact(CarriedState copy, int window, boolean isLatest, SplittableRandom random) {
        int limit = 1 + random.nextInt(40);
        boolean readsByKey = !random.nextBoolean();
        Function<SetsView, Rows> read = sets -> readsByKey ? byKey(sets, limit) : inPages(sets, limit);
        assertRowsAreExact(copy.read(window, view -> read.apply(view.sets(SETS))), window, isLatest);
        if (!isLatest) {
            assertRowsAreExact(
                    copy.read(window, view -> read.apply(view.setsWithLastTimes(SETS))),
                    window,
                    /* withLastTimes= */ true);
        }
    }

    private void assertRowsAreExact(Rows rows, int window, boolean withLastTimes) {
        NavigableMap<Member, LongSummaryStatistics> expected = expectedAt(window);
        List<Member> found = new ArrayList<>();
        for (int row = 0; row < rows.size(); row++) {
            if (rows.get(row, SetsView.FIRST_TIME) == SetsView.REMOVED) {
                continue;
            }
            found.add(new Member(
                    rows.get(row, SetsView.KEY),
                    rows.get(row, SetsView.VALUE),
                    new String(rows.copyBytes(row), UTF_8)));
            LongSummaryStatistics times = expected.getOrDefault(found.getLast(), new LongSummaryStatistics());
            long last = rows.get(row, SetsView.LAST_TIME);
            assertThat(rows.get(row, SetsView.FIRST_TIME)).isEqualTo(times.getMin());
            if (withLastTimes || SetsView.isKnown(last)) {
                assertThat(last).isEqualTo(times.getMax());
            } else {
                assertThat(~last).isGreaterThanOrEqualTo(times.getMax());
            }
        }
        found.sort(Member.ORDER);
        assertThat(found).isEqualTo(List.copyOf(expected.keySet()));
    }

    private static Rows inPages(SetsView sets, int limit) {
        Rows all = new Rows(SetsView.WIDTH);
        for (Position next = Position.START; ; next = Position.after(all, all.size() - 1)) {
            Rows page = sets.read(next, Long.MAX_VALUE, limit);
            all.addRange(page, 0, page.size());
            if (page.size() != limit) {
                return all;
            }
        }
    }

    /** Reads a page of every key at once, until none has more. */
    private static Rows byKey(SetsView sets, int limit) {
        Rows all = new Rows(SetsView.WIDTH);
        List<Position> next =
                LongStream.range(0, KEYS).mapToObj(Position::ofKey).toList();
        while (!next.isEmpty()) {
            Rows ranges = new Rows(SetsView.WIDTH);
            for (Position from : next) {
                ranges.add(from.key(), from.value(), Long.MAX_VALUE, limit);
                ranges.appendBytes(from.bytes(), 0, from.bytes().length);
            }
            Rows pages = sets.readEach(ranges);
            all.addRange(pages, 0, pages.size());
            next = IntStream.range(limit - 1, pages.size())
                    .filter(row -> pages.get(row, SetsView.KEY) == pages.get(row - limit + 1, SetsView.KEY))
                    .mapToObj(row -> Position.after(pages, row))
                    .toList();
        }
        return all;
    }
}
