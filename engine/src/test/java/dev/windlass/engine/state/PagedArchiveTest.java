package dev.windlass.engine.state;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.windlass.api.Archive;
import dev.windlass.api.ArchiveSpec;
import dev.windlass.api.ArchiveView;
import dev.windlass.api.JobPlan;
import dev.windlass.api.Rows;
import dev.windlass.api.Schema;
import dev.windlass.engine.page.PagePool;
import java.lang.foreign.Arena;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class PagedArchiveTest {
    private static final ArchiveSpec ARCHIVE = new ArchiveSpec("archive", 1);
    private static final JobPlan JOB = new JobPlan(Schema.of(Long.class), List.of(), List.of(ARCHIVE));

    private final CarriedState state =
            new CarriedState(JOB, 0, 1, new PagePool(256, Long.MAX_VALUE, Arena.ofAuto()), new MemoryFolder());
    private final Archive archive = state.archive(ARCHIVE);

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3, 4})
    void singleRowsAreRightAfterRollbacksAndSpills(long seed) {
        SplittableRandom random = new SplittableRandom(seed);
        List<Long> expected = new ArrayList<>();
        for (int round = 0; round < 100; round++) {
            long window = round / 10;
            int pass = round % 10;
            state.enter(window, pass);
            if (pass > 0 && random.nextInt(3) == 0) {
                List<Long> undone = random.longs(200).boxed().toList();
                archive.append(rowsOf(undone));
                assertThat(archive.get(expected.size(), 0)).isEqualTo(undone.getFirst());
                state.rollBackTo(new Version(window, pass));
                state.enter(window, pass);
            }
            int firstAdded = expected.size();
            List<Long> added = random.longs(1 + random.nextInt(400)).boxed().toList();
            expected.addAll(added);
            archive.append(rowsOf(added));
            boolean spills = random.nextInt(8) == 0;
            while (spills) {
                spills = state.spill(window - 1);
            }

            assertRow(firstAdded, added.getFirst());
            random.ints(100, Math.max(0, expected.size() - 1_500), expected.size())
                    .forEach(row -> assertRow(row, expected.get(row)));
        }
    }

    /** With these pages a tail has up to 15 rows, and a block 64. */
    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3, 4})
    void aFollowerHasEachWindowsRowsHoweverFewEachPassAdds(long seed) {
        SplittableRandom random = new SplittableRandom(seed);
        CarriedState owner = stateWithLargePages();
        CarriedState follower = stateWithLargePages();
        List<Long> expected = new ArrayList<>();
        List<Integer> sizes = new ArrayList<>();
        for (int window = 0; window < 400; window++) {
            for (int tries = random.nextInt(2); tries >= 0; tries--) {
                List<Long> added = new ArrayList<>();
                owner.enter(window, 0);
                for (int append = random.nextInt(4); append > 0; append--) {
                    List<Long> some = random.longs(random.nextInt(random.nextInt(8) == 0 ? 150 : 5))
                            .boxed()
                            .toList();
                    owner.archive(ARCHIVE).append(rowsOf(some));
                    added.addAll(some);
                }
                follower.apply(owner.changes(), 0);
                if (tries > 0) {
                    owner.rollBackTo(Version.endOf(window - 1));
                    follower.rollBackTo(Version.endOf(window - 1));
                } else {
                    expected.addAll(added);
                }
            }
            sizes.add(expected.size());

            int earlier = random.nextInt(window + 1);
            int from = random.nextInt(sizes.get(earlier) + 1);
            for (CarriedState copy : List.of(owner, follower)) {
                Rows read = copy.read(
                        earlier,
                        view -> view.archive(ARCHIVE)
                                .read(from, view.archive(ARCHIVE).size()));
                assertThat(read.packed())
                        .isEqualTo(rowsOf(expected.subList(from, sizes.get(earlier)))
                                .packed());
            }
        }
    }

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3, 4})
    void clearingLeavesKeptWindowsTheirRowsAndFreesTheRest(long seed) {
        SplittableRandom random = new SplittableRandom(seed);
        CarriedState follower =
                new CarriedState(JOB, 0, 1, new PagePool(2 << 10, Long.MAX_VALUE, Arena.ofAuto()), new MemoryFolder());
        List<List<Long>> byWindow = new ArrayList<>();
        int kept = 10;
        for (int window = 0; window < 600; window++) {
            for (int tries = random.nextInt(2); tries >= 0; tries--) {
                List<Long> rows = new ArrayList<>(window == 0 ? List.of() : byWindow.getLast());
                for (int pass = 0; pass < 2; pass++) {
                    state.enter(window, pass);
                    appendOrClear(random, rows);
                    follower.apply(state.changes(), pass);
                }
                if (tries > 0) {
                    state.rollBackTo(Version.endOf(window - 1));
                    follower.rollBackTo(Version.endOf(window - 1));
                } else {
                    byWindow.add(rows);
                }
            }
            int earlier = Math.max(0, window - random.nextInt(kept));
            for (CarriedState copy : List.of(state, follower)) {
                if (random.nextBoolean()) {
                    copy.forgetBefore(window - kept);
                }
                copy.spill(window);
                Rows read = copy.read(
                        earlier,
                        view -> view.archive(ARCHIVE)
                                .read(0, view.archive(ARCHIVE).size()));
                assertThat(read.packed())
                        .isEqualTo(rowsOf(byWindow.get(earlier)).packed());
            }
        }
        state.enter(600, 0);
        archive.clear();
        assertThat(state.archiveBefore(ARCHIVE).size()).isZero();
        state.forgetBefore(600);
        assertThat(state.spilledBytes()).isZero();
        assertThat(state.contentBytes()).isLessThan(100);
    }

    private void appendOrClear(SplittableRandom random, List<Long> rows) {
        for (int change = random.nextInt(4); change > 0; change--) {
            if (random.nextInt(10) == 0) {
                archive.clear();
                rows.clear();
            } else {
                List<Long> some = random.longs(random.nextInt(random.nextBoolean() ? 150 : 3))
                        .boxed()
                        .toList();
                archive.append(rowsOf(some));
                rows.addAll(some);
            }
            assertThat(archive.size()).isEqualTo(rows.size());
            if (!rows.isEmpty()) {
                assertRow(0, rows.getFirst());
                assertRow(rows.size() - 1, rows.getLast());
            }
        }
    }

    @Test
    void whatCameBeforeAClearedArchiveReadsAsEmpty() {
        state.enter(0, 0);
        archive.append(rowsOf(List.of(1L, 2L)));
        archive.clear();

        assertThat(((PagedArchive) archive).before(0).read(0, 0).size()).isZero();
    }

    @Test
    void rowsTakeLittleMoreInManyWindowsThanInOne() {
        CarriedState many = stateWithLargePages();
        Rows all = new Rows(1);
        for (int window = 0; window < 4_000; window++) {
            all.add(window);
            Rows one = new Rows(1);
            one.add(window);
            many.enter(window, 0);
            many.archive(ARCHIVE).append(one);
        }
        CarriedState single = stateWithLargePages();
        single.enter(0, 0);
        single.archive(ARCHIVE).append(all);

        assertThat(many.contentBytes()).isLessThan(4 * single.contentBytes());
    }

    @Test
    void anEarlierWindowDoesNotShowALaterOnesRows() {
        state.enter(0, 0);
        archive.append(rowsOf(List.of(7L)));
        state.enter(1, 0);
        archive.append(rowsOf(List.of(8L)));

        ArchiveView before = state.archiveBefore(ARCHIVE);

        assertThat(before.get(0, 0)).isEqualTo(7);
        assertThatThrownBy(() -> before.get(1, 0)).isInstanceOf(IndexOutOfBoundsException.class);
        assertThatThrownBy(() -> archive.get(2, 0)).isInstanceOf(IndexOutOfBoundsException.class);
    }

    private static CarriedState stateWithLargePages() {
        return new CarriedState(JOB, 0, 1, new PagePool(16 << 10, Long.MAX_VALUE, Arena.ofAuto()), new MemoryFolder());
    }

    private void assertRow(int row, long value) {
        Rows copy = new Rows(1);
        copy.add(archive.get(row, 0));
        archive.appendBytesTo(row, copy);
        assertThat(copy.get(0, 0)).isEqualTo(value);
        assertThat(new String(copy.copyBytes(0), UTF_8)).isEqualTo(textOf(value));
    }

    private static Rows rowsOf(List<Long> values) {
        Rows rows = new Rows(1);
        for (long value : values) {
            rows.add(value);
            byte[] text = textOf(value).getBytes(UTF_8);
            rows.appendBytes(text, 0, text.length);
        }
        return rows;
    }

    private static String textOf(long value) {
        return value % 3 == 0 ? "" : "k" + value % 1_000;
    }
}
