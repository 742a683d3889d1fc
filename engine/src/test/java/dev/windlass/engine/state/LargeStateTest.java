package dev.windlass.engine.state;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.management.ThreadMXBean;
import dev.windlass.api.JobPlan;
import dev.windlass.api.Query;
import dev.windlass.api.Routing;
import dev.windlass.api.Rows;
import dev.windlass.api.Schema;
import dev.windlass.api.Table;
import dev.windlass.api.TableSpec;
import dev.windlass.api.TableView;
import dev.windlass.engine.page.ImageFile;
import dev.windlass.engine.page.PagePool;
import dev.windlass.engine.platform.Folder;
import dev.windlass.engine.platform.ThreadScheduler;
import dev.windlass.engine.read.QueryQueue;
import java.lang.foreign.Arena;
import java.lang.management.ManagementFactory;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** State that is large in one way or another meets no limit, and stays out of the heap. */
class LargeStateTest {
    private static final TableSpec TABLE = new TableSpec("table", 2);
    private static final JobPlan JOB = new JobPlan(Schema.of(Long.class), List.of(), List.of(TABLE));

    private final Arena arena = Arena.ofShared();
    private final PagePool pool = new PagePool(PagePool.DEFAULT_PAGE_BYTES, Long.MAX_VALUE, arena);
    private final MemoryFolder folder = new MemoryFolder(4 << 20);
    private final CarriedState state = new CarriedState(JOB, 0, 1, pool, folder);

    @AfterEach
    void free() {
        state.close();
        arena.close();
    }

    @Test
    void keysMayHaveMoreTextThanAnIntCounts() {
        int keysInFourGibibytes = (int) ((1L << 32) / textOf(0).length);
        state.enter(0, 0);
        insertTexts(0, keysInFourGibibytes - 5);
        state.enter(1, 0);
        insertTexts(1_000_000, 1_000_010);
        state.rollBackTo(Version.endOf(0));
        state.enter(1, 0);
        state.table(TABLE).insert(-1);
        insertTexts(keysInFourGibibytes - 4, keysInFourGibibytes + 10);

        Table table = state.table(TABLE);
        assertThat(table.copyBytes(keysInFourGibibytes - 5)).isEmpty();
        for (int key : List.of(
                0,
                keysInFourGibibytes / 2,
                keysInFourGibibytes / 2 + 1,
                keysInFourGibibytes,
                keysInFourGibibytes + 1,
                keysInFourGibibytes + 2,
                keysInFourGibibytes + 9)) {
            byte[] text = textOf(key);
            assertThat(table.find(key, text, 0, text.length)).isEqualTo(key);
            assertThat(Arrays.equals(table.copyBytes(key), text)).isTrue();
        }
    }

    @Test
    void aDayOfSecondsIsKeptOnTheDisk() {
        int windows = 86_400;
        for (int window = 0; window < windows; window++) {
            state.enter(window, 0);
            state.table(TABLE).insert(window);
        }
        StateImage image = state.image(windows - 1);

        assertThat(image.outline().tables().getFirst().rowMarks().size()).isLessThan(1_000);
        assertThat(state.spilledBytes()).isPositive();
        try (Folder.File file = folder.open("image");
                CarriedState loaded = new CarriedState(JOB, 0, 1, pool, folder)) {
            image.pieces().writeSome(file, Integer.MAX_VALUE);
            image.pieces().finish(folder, file, new byte[0]);
            loaded.load(image.outline(), ImageFile.Reader.open(file, pool).orElseThrow());
            for (int window = 0; window < windows; window += 7) {
                int size = loaded.read(window, view -> view.table(TABLE).size());
                assertThat(size).isEqualTo(window + 1);
            }
        }
    }

    /** The pages are so small that blocks hold four marks. */
    @Test
    void marksAnswerAlikeWhereverTheyAreKept() {
        SplittableRandom random = new SplittableRandom(1);
        int[] sizes = new int[5_000];
        try (CarriedState small = new CarriedState(JOB, 0, 1, new PagePool(64, Long.MAX_VALUE, arena), folder)) {
            int floor = -1;
            for (int window = 0; window < sizes.length; window++) {
                for (int pass = 0, passes = random.nextInt(1, 20); pass < passes; pass++) {
                    small.enter(window, pass);
                    small.table(TABLE).insert(random.nextInt(5) == 0 ? random.nextLong() : 0);
                }
                sizes[window] = small.table(TABLE).size();
                if (random.nextInt(500) == 0) {
                    window = Math.max(floor, window - random.nextInt(500));
                    small.rollBackTo(Version.endOf(window));
                }
                floor = Math.max(floor, window - 600);
                small.forgetBefore(floor);
                for (int kept = floor + 1; kept <= window; kept += random.nextInt(1, 20)) {
                    int size = small.read(kept, view -> view.table(TABLE).size());
                    assertThat(size).isEqualTo(sizes[kept]);
                }
            }
        }
    }

    @Test
    void pagesOfChangedRowsTakeLessHeapTogetherThanAHashOfThemAll() {
        int rows = 1_000_000;
        int pageRows = 10_000;
        for (int window = 0; window < 2; window++) {
            state.enter(window, 0);
            Table table = state.table(TABLE);
            for (int key = 0; key < rows; key++) {
                table.set(table.insert(key), 1, window);
            }
        }
        ThreadMXBean threads = ManagementFactory.getPlatformMXBean(ThreadMXBean.class);
        long before = threads.getCurrentThreadAllocatedBytes();

        long sum = 0;
        for (int from = 0; from < rows; from += pageRows) {
            int start = from;
            int[] slots = state.read(1, view -> view.changedSlots(TABLE, start, start + pageRows));
            sum += Arrays.stream(slots).asLongStream().sum();
        }

        assertThat(threads.getCurrentThreadAllocatedBytes() - before).isLessThan(8L * rows);
        assertThat(sum).isEqualTo(rows * (rows - 1L) / 2);
    }

    /** Row 5 shares its block with rows that change in every window, so only the whole chain tells that it has not. */
    @Test
    void rowsThatChangeInEveryWindowAreReadWithoutWalkingAllTheirValues() {
        int rows = 160;
        int windows = 500;
        writeBusyRows(rows, windows);
        int[] stretches = {0};
        Query all = new Query("all", Routing.BY_KEY, (_, view) -> {
            Rows values = new Rows(1);
            TableView table = view.table(TABLE);
            IntStream.range(0, 3 * rows).forEach(index -> values.add(table.get(index * 17 % rows, 1)));
            return values;
        });

        Rows values = state.answer(all, new Rows(1), 3, () -> stretches[0]++);

        for (int index = 0; index < values.size(); index++) {
            int slot = index * 17 % rows;
            assertThat(values.get(index, 0)).isEqualTo(slot + 1_000L * (slot == 5 ? 1 : 3));
        }
        assertThat(stretches[0]).isBetween(1, windows);
    }

    @Test
    void aLongReadStopsWhenItsCallerHasGone() {
        writeBusyRows(16, 500);
        Query one = new Query("one", Routing.BY_KEY, (request, view) -> {
            request.add(view.table(TABLE).get(5, 1));
            return request;
        });
        int[] asked = {0};

        var answer = new QueryQueue(state, new ThreadScheduler(1)).answer(one, new Rows(1), 3, () -> ++asked[0] < 5);

        assertThatThrownBy(answer::join).hasMessageContaining("taken too long").hasMessageNotContaining("failed");
    }

    private void writeBusyRows(int rows, int windows) {
        for (int window = 0; window < windows; window++) {
            state.enter(window, 0);
            Table table = state.table(TABLE);
            for (int key = 0; key < rows; key++) {
                if (key != 5 || window <= 1) {
                    table.set(table.insert(key), 1, key + 1_000L * window);
                }
            }
        }
    }

    private void insertTexts(int from, int to) {
        for (int key = from; key < to; key++) {
            byte[] text = textOf(key);
            state.table(TABLE).insert(key, text, 0, text.length);
        }
    }

    private static byte[] textOf(int key) {
        byte[] text = new byte[250_007];
        Arrays.fill(text, (byte) key);
        return text;
    }
}
