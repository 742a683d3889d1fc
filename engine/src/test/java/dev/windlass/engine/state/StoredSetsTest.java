package dev.windlass.engine.state;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.windlass.api.HeapGate;
import dev.windlass.api.JobPlan;
import dev.windlass.api.Keys;
import dev.windlass.api.Rows;
import dev.windlass.api.Schema;
import dev.windlass.api.SetsSpec;
import dev.windlass.api.SetsView;
import dev.windlass.api.SetsView.Position;
import dev.windlass.engine.EngineException;
import dev.windlass.engine.page.ImageFile;
import dev.windlass.engine.page.PagePool;
import dev.windlass.engine.platform.Folder;
import java.io.UncheckedIOException;
import java.lang.foreign.Arena;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.NavigableMap;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.function.Supplier;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

class StoredSetsTest {
    private static final SetsSpec SETS = new SetsSpec("sets");
    private static final JobPlan JOB = new JobPlan(Schema.of(Long.class), List.of(), List.of(SETS, SETS.fences()));
    private static final long WINDOW_MILLIS = 1_000;

    private record Member(long key, long value, String text) {
        static final Comparator<Member> ORDER = Comparator.comparingLong(Member::key)
                .thenComparingLong(Member::value)
                .thenComparing(Member::text);
    }

    private record Sighting(Member member, long time) {}

    private record Entry(Member member, long first, long last) {}

    private static final class LargestArray implements HeapGate {
        long bytes;

        @Override
        public <T> T admit(long wanted, Supplier<T> maker) {
            bytes = Math.max(bytes, wanted);
            return maker.get();
        }
    }

    private PagePool pool = new PagePool(16, Long.MAX_VALUE, Arena.ofAuto());
    private final MemoryFolder folder = new MemoryFolder();
    private CarriedState state = newState(folder);
    private final List<Sighting> sightings = new ArrayList<>();

    static LongStream seeds() {
        return LongStream.range(0, 12);
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void everyWindowIsExactThroughRollbacksMergesAndImages(long seed) {
        SplittableRandom random = new SplittableRandom(seed);
        pool = new PagePool(seed % 3 == 0 ? 256 : 16, Long.MAX_VALUE, Arena.ofAuto());
        state = newState(folder);
        CarriedState follower = newState(new MemoryFolder());
        for (long window = 0; window < 40; window++) {
            for (int pass = 0, passes = random.nextInt(4); pass < passes; pass++) {
                if (random.nextInt(4) == 0) {
                    addSome(window, pass, random);
                    spill(state);
                    state.rollBackTo(new Version(window, pass));
                }
                sightings.addAll(addSome(window, pass, random));
                follower.apply(state.changes(), pass);
            }
            assertExact(state, window, /* withLastTimes= */ true, random);
            assertExact(follower, window, /* withLastTimes= */ true, random);
            spill(state);
            for (int slices = random.nextInt(6); slices > 0; slices--) {
                state.sets().limitMerges(window % 3 == 0 ? 0 : Long.MAX_VALUE);
                var _ = state.sets().mergeSome(window, _ -> true);
                if (slices % 2 == 0) {
                    state.sets().restMerges();
                }
            }
            state.sets().deleteUnused();
            if (random.nextInt(8) == 0) {
                state = reopened(window);
            }
            assertExact(state, random.nextLong(window + 1), /* withLastTimes= */ false, random);
        }
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void aCopyOfAnEarlierWindowHoldsNothingOfLaterOnes(long seed) {
        SplittableRandom random = new SplittableRandom(seed);
        runWindows(0, 20, random);
        mergeAll(19);

        CarriedState restored = newState(new MemoryFolder());
        for (long rank = 0; ; ) {
            // Another owner goes on from the same rank, with other runs.
            state = random.nextInt(4) == 0 ? reopened(19) : state;
            AllSets.Copy page = state.sets().copy(SETS.name(), 9, rank, 200, 7);
            restored.apply(WindowChanges.of(9, page.changes()), 0);
            rank += page.entries();
            if (page.isLast()) {
                break;
            }
        }

        sightings.removeIf(sighting -> sighting.time >= 10 * WINDOW_MILLIS);
        assertExact(restored, 9, /* withLastTimes= */ true, random);
        state = restored;
        runWindows(10, 20, random);
        assertExact(restored, 19, /* withLastTimes= */ true, random);
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void windowsThatShareARunAreEachExact(long seed) {
        SplittableRandom random = new SplittableRandom(seed);
        pool = new PagePool(seed % 2 == 0 ? 256 : 4_096, Long.MAX_VALUE, Arena.ofAuto());
        state = newState(folder);
        CarriedState follower = newState(new MemoryFolder());
        for (long first = 0, last; first < 60; first = last + 1) {
            last = first + random.nextInt(12);
            if (random.nextInt(4) == 0) {
                var _ = addSome(first, 0, random);
                var _ = state.deferredChanges();
                state.rollBackTo(Version.endOf(first - 1));
            }
            for (long window = first; window <= last; window++) {
                state.enter(window, 0);
                if (random.nextInt(5) > 0) {
                    sightings.addAll(addSome(window, 0, random));
                }
                follower.apply(window < last ? state.deferredChanges() : state.changes(), 0);
            }
            for (long window = first; window <= last; window++) {
                assertExact(state, window, /* withLastTimes= */ true, random);
                assertExact(follower, window, /* withLastTimes= */ true, random);
            }
            mergeAll(random.nextLong(last + 1));
            long backedUp = random.nextLong(last + 1);
            CarriedState restored = newState(new MemoryFolder());
            AllSets.Copy copy = state.sets().copy(SETS.name(), backedUp, 0, Long.MAX_VALUE, 100);
            restored.apply(WindowChanges.of(backedUp, copy.changes()), 0);
            assertExact(restored, backedUp, /* withLastTimes= */ true, random);
        }
    }

    @Test
    void manyTinyWindowsLogOneRun() {
        pool = new PagePool(4_096, Long.MAX_VALUE, Arena.ofAuto());
        state = newState(folder);
        List<WindowChanges> logged = new ArrayList<>();
        for (long window = 0; window < 100; window++) {
            state.enter(window, 0);
            add(new Member(window % 7, 1, ""), window * WINDOW_MILLIS, sightings);
            logged.add(window < 99 ? state.deferredChanges() : state.changes());
        }

        assertThat(logged).filteredOn(changes -> changes.runBytes() > 0).containsExactly(logged.getLast());
        assertThat(logged).flatMap(WindowChanges::sets).noneMatch(WindowChanges.SetsChanges::lacksRun);
        assertThatThrownBy(() -> state.rollBackTo(Version.endOf(50))).hasMessageContaining("goes on past");
    }

    @Test
    void runsThatAreAdoptedAheadShowOnlyWithTheirWindows() {
        SplittableRandom random = new SplittableRandom(1);
        List<WindowChanges> logged = runWindows(0, 20, random);
        mergeAll(19);
        CarriedState replayed = newState(new MemoryFolder());
        state.rowsOf(4, 10).forEach(page -> replayed.apply(page.get(), 0));
        state.sets().pagesAt(19, 10).forEach(page -> replayed.sets().adopt(page.get()));
        replayed.sets().endAdopting(19);

        for (int window = 5; window < 20; window++) {
            replayed.apply(
                    window % 2 == 0 ? logged.get(window) : logged.get(window).withoutRuns(), 0);
            assertExact(replayed, window, window == 19, random);
        }
    }

    @Test
    void repeatsTakeNoMoreRoomOnceTheyAreMerged() {
        List<Long> diskBytes = new ArrayList<>();
        long emptyBytes = pool.usedBytes();
        for (long window = 0; window < 60; window++) {
            state.enter(window, 0);
            for (int value = 0; value < 500; value++) {
                state.sets(SETS).add(value / 3, Keys.mix(value), window * WINDOW_MILLIS + value);
            }
            var _ = state.changes();
            state.sets().forgetTimesBefore(window);
            mergeAll(window);
            diskBytes.add(state.spilledBytes());
        }

        assertThat(diskBytes.getLast()).isLessThan(2 * diskBytes.getFirst());
        assertThat(folder.names()).hasSizeLessThan(3);
        assertThat(pool.usedBytes()).isEqualTo(emptyBytes);
    }

    @Test
    void aBulkLoadIsMergedSeldomAndLaterRepeatsStillTakeNoRoom() {
        pool = new PagePool(128, Long.MAX_VALUE, Arena.ofAuto());
        state = newState(new MemoryFolder(4 << 20));
        int merges = 0;
        for (long window = 0; window < 40; window++) {
            addThousandFrom(1_000 * window, window);
            merges += state.sets().wantsMerge(window, _ -> true) ? 1 : 0;
            mergeAll(window);
        }
        long loadedBytes = state.sets().bytes();
        long mostBytes = 0;
        for (long window = 40; window < 140; window++) {
            addThousandFrom(0, window);
            state.sets().forgetTimesBefore(window);
            mergeAll(window);
            mostBytes = window < 100 ? 0 : Math.max(mostBytes, state.sets().bytes());
        }

        assertThat(merges).isBetween(2, 4);
        assertThat(mostBytes).isLessThan(2 * loadedBytes);
    }

    /** Merges and reads then have to forget the texts that they have passed. */
    @Test
    void valuesMayAllHaveOtherBytes() {
        pool = new PagePool(4_096, Long.MAX_VALUE, Arena.ofAuto());
        state = newState(new MemoryFolder(4 << 20));
        SplittableRandom random = new SplittableRandom(5);
        for (long window = 0; window < 3; window++) {
            state.enter(window, 0);
            for (int count = 0; count < 60_000; count++) {
                add(
                        new Member(random.nextInt(3), 0, "t" + random.nextInt(150_000)),
                        window * WINDOW_MILLIS + count % 7,
                        sightings);
            }
            var _ = state.changes();
        }
        mergeAll(2);

        assertThat(read(state, 2, Long.MIN_VALUE, Long.MAX_VALUE, 200_000))
                .isEqualTo(List.copyOf(expectedAt(2).values()));
    }

    @Test
    void addingAndMergingValuesWithTextsOfTheirOwnStaysWithinTheHeapGiven() {
        pool = new PagePool(4_096, Long.MAX_VALUE, Arena.ofAuto());
        state = newState(new MemoryFolder(32 << 20));
        state.sets().limitUnsorted(256 << 10);
        state.sets().limitMerges(2 << 20);
        LargestArray heap = new LargestArray();
        ScopedValue.where(HeapGate.CURRENT, heap).run(() -> {
            state.enter(0, 0);
            for (int count = 0; count < 100_000; count++) {
                add(new Member(Keys.mix(count), 0, "k".repeat(58) + count), 1, sightings);
            }
            var _ = state.changes();
            mergeAll(0);
        });

        assertThat(heap.bytes).isLessThan(2 << 20);
        assertThat(read(state, 0, Long.MIN_VALUE, Long.MAX_VALUE, 200_000))
                .isEqualTo(List.copyOf(expectedAt(0).values()));
    }

    @Test
    void theFilesOfAnImageStayUntilTheNext() {
        SplittableRandom random = new SplittableRandom(2);
        runWindows(0, 10, random);
        StateImage image = writeImage(9);
        List<Sighting> imaged = List.copyOf(sightings);
        runWindows(10, 30, random);
        mergeAll(29);
        assertThat(state.sets().outdatedBytes()).isPositive();

        CarriedState loaded = load(image, folder.copy());
        writeImage(29);
        state.sets().deleteUnused();

        assertThat(state.sets().outdatedBytes()).isZero();
        sightings.retainAll(imaged);
        assertExact(loaded, 9, /* withLastTimes= */ true, random);
    }

    @Test
    void aMergeThatTheDiskRefusesLosesNothing() {
        SplittableRandom random = new SplittableRandom(3);
        runWindows(0, 20, random);
        spill(state);
        folder.refuseWriteAfter(1);

        assertThatThrownBy(() -> mergeAll(19)).isInstanceOf(UncheckedIOException.class);

        assertExact(state, 19, /* withLastTimes= */ true, random);
        mergeAll(19);
        assertExact(state, 19, /* withLastTimes= */ true, random);
    }

    @Test
    void aDamagedBlockIsNeverRead() {
        runWindows(0, 20, new SplittableRandom(4));
        mergeAll(19);
        folder.names().forEach(name -> folder.flipABit(name, 40));

        assertThatThrownBy(() -> state.read(19, view -> view.sets(SETS).read(Position.START, Long.MAX_VALUE, 10)))
                .isInstanceOf(EngineException.class)
                .hasMessageContaining("wrong checksum");
        assertThat(state.damage()).isDone();
    }

    @Test
    void aTimeOfAnEarlierWindowIsRefused() {
        state.enter(0, 0);
        state.sets(SETS).add(1, 2, 500);
        state.enter(0, 1);
        state.sets(SETS).add(1, 2, 400);
        state.enter(1, 0);

        assertThatThrownBy(() -> state.sets(SETS).add(1, 3, 500))
                .isInstanceOf(IllegalArgumentException.class)
                .hasMessageContaining("times after 500");
    }

    private CarriedState newState(Folder files) {
        return new CarriedState(JOB, 0, 1, pool, files);
    }

    private List<WindowChanges> runWindows(long from, long to, SplittableRandom random) {
        return LongStream.range(from, to)
                .mapToObj(window -> {
                    sightings.addAll(addSome(window, 0, random));
                    return state.changes();
                })
                .toList();
    }

    /** Mixes dense keys, a hub, extreme numbers, repeats, and one value with many texts. */
    private List<Sighting> addSome(long window, int pass, SplittableRandom random) {
        state.enter(window, pass);
        List<Sighting> added = new ArrayList<>();
        for (int count = random.nextInt(random.nextInt(10) == 0 ? 600 : 60); count >= 0; count--) {
            Member member = switch (random.nextInt(6)) {
                case 0 -> new Member(random.nextLong(), random.nextLong(), "");
                case 1 -> new Member(7, Keys.address(random.nextInt(4), random.nextInt(100)), "card");
                case 2 -> new Member(Long.MAX_VALUE, Long.MIN_VALUE, "k".repeat(random.nextInt(40)));
                default -> new Member(random.nextInt(50), random.nextInt(4), random.nextBoolean() ? "" : "x");
            };
            add(member, window * WINDOW_MILLIS + random.nextLong(WINDOW_MILLIS), added);
        }
        return added;
    }

    private void add(Member member, long time, List<Sighting> noted) {
        byte[] text = member.text.getBytes(UTF_8);
        state.sets(SETS).add(member.key, member.value, time, time, text, 0, text.length);
        noted.add(new Sighting(member, time));
    }

    private static void spill(CarriedState state) {
        while (state.spill(CarriedState.NO_WINDOW)) {}
    }

    private void addThousandFrom(long firstKey, long window) {
        state.enter(window, 0);
        for (long key = firstKey; key < firstKey + 1_000; key++) {
            state.sets(SETS).add(key, Keys.mix(key), window * WINDOW_MILLIS);
        }
        var _ = state.changes();
    }

    private void mergeAll(long window) {
        spill(state);
        while (state.sets().mergeSome(window, _ -> true)) {}
        state.sets().deleteUnused();
    }

    private StateImage writeImage(long window) {
        StateImage image = state.image(window);
        folder.delete("image");
        try (Folder.File file = folder.open("image")) {
            var _ = image.pieces().writeSome(file, Long.MAX_VALUE);
            image.pieces().finish(folder, file, new byte[0]);
        }
        state.sets().noteImage(/* exists= */ true);
        return image;
    }

    private CarriedState load(StateImage image, MemoryFolder files) {
        CarriedState loaded = newState(files);
        try (Folder.File file = files.open("image")) {
            loaded.load(image.outline(), ImageFile.Reader.open(file, pool).orElseThrow());
        }
        return loaded;
    }

    private CarriedState reopened(long window) {
        StateImage image = writeImage(window);
        state.close();
        return load(image, folder);
    }

    /** A last time may be unknown only if that is allowed, and is never another than the true one. */
    private void assertExact(CarriedState copy, long window, boolean withLastTimes, SplittableRandom random) {
        NavigableMap<Member, Entry> expected = expectedAt(window);
        long key = random.nextInt(10);
        for (long[] keys : new long[][] {{Long.MIN_VALUE, Long.MAX_VALUE}, {key, key}}) {
            List<Entry> found = read(copy, window, keys[0], keys[1], 1 + random.nextInt(300)).stream()
                    .map(entry -> !SetsView.isKnown(entry.last) && !withLastTimes && expected.containsKey(entry.member)
                            ? new Entry(entry.member, entry.first, expected.get(entry.member).last)
                            : entry)
                    .toList();
            assertThat(found)
                    .isEqualTo(expected.values().stream()
                            .filter(entry -> entry.member.key >= keys[0] && entry.member.key <= keys[1])
                            .toList());
        }
    }

    private NavigableMap<Member, Entry> expectedAt(long window) {
        NavigableMap<Member, Entry> expected = new TreeMap<>(Member.ORDER);
        sightings.stream()
                .filter(sighting -> sighting.time < (window + 1) * WINDOW_MILLIS)
                .forEach(sighting -> expected.merge(
                        sighting.member,
                        new Entry(sighting.member, sighting.time, sighting.time),
                        (old, seen) ->
                                new Entry(old.member, Math.min(old.first, seen.first), Math.max(old.last, seen.last))));
        return expected;
    }

    private static List<Entry> read(CarriedState copy, long window, long firstKey, long lastKey, int limit) {
        List<Entry> entries = new ArrayList<>();
        for (Position next = Position.ofKey(firstKey); ; ) {
            Position from = next;
            Rows page = copy.read(window, view -> view.sets(SETS).read(from, lastKey, limit));
            assertThat(page.size()).isLessThanOrEqualTo(limit);
            for (int row = 0; row < page.size(); row++) {
                Member member = new Member(
                        page.get(row, SetsView.KEY),
                        page.get(row, SetsView.VALUE),
                        new String(page.copyBytes(row), UTF_8));
                entries.add(new Entry(member, page.get(row, SetsView.FIRST_TIME), page.get(row, SetsView.LAST_TIME)));
            }
            if (page.size() < limit) {
                return entries;
            }
            next = Position.after(page, limit - 1);
        }
    }
}
