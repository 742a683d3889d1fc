package dev.windlass.engine.state;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.windlass.api.ArchiveSpec;
import dev.windlass.api.JobPlan;
import dev.windlass.api.KeyedRows;
import dev.windlass.api.Rows;
import dev.windlass.api.Schema;
import dev.windlass.api.Table;
import dev.windlass.api.TableSpec;
import dev.windlass.api.TableView;
import dev.windlass.engine.page.DamagedCopy;
import dev.windlass.engine.page.ImageFile;
import dev.windlass.engine.page.PagePool;
import dev.windlass.engine.platform.Folder;
import java.lang.foreign.Arena;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** An image holds exactly the published windows, whatever happens to the state while it is written. */
class StateImageTest {
    private static final TableSpec TABLE = new TableSpec("table", 3).packedBy(_ -> new SmallValues());
    private static final ArchiveSpec ARCHIVE = new ArchiveSpec("archive", 1);
    private static final JobPlan JOB = new JobPlan(Schema.of(Long.class), List.of(), List.of(TABLE, ARCHIVE));
    private static final int KEYS = 1_500;
    private static final int KEPT_WINDOWS = 4;

    private final PagePool pool = new PagePool(128, Long.MAX_VALUE, Arena.ofAuto());
    private MemoryFolder folder = new MemoryFolder();
    private CarriedState state = new CarriedState(JOB, 0, 1, pool, folder);

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3, 4, 5, 6})
    void everyKeptWindowReadsTheSameAfterReopening(long seed) {
        SplittableRandom random = new SplittableRandom(seed);
        TreeMap<Long, List<String>> published = new TreeMap<>();
        for (long window = 0; window < 60; window++) {
            runPasses(window, random);
            published.put(window, read(state, window));
            published.headMap(window - KEPT_WINDOWS, true).clear();
            state.forgetBefore(window - KEPT_WINDOWS);

            long next = window + 1;
            StateImage image = state.image(window);
            write(image, () -> {
                runPasses(next, random);
                if (random.nextBoolean()) {
                    state.rollBackTo(Version.endOf(next - 1));
                }
            });
            state.rollBackTo(Version.endOf(window));
            reopen(image);
            published.forEach((kept, contents) -> assertThat(read(state, kept)).isEqualTo(contents));
        }
        state.close();
        assertThat(pool.usedBytes()).isZero();
    }

    /** It has so many windows that their marks are spilled, and a roll-back reaches into those. */
    @Test
    void aLongHistoryReadsTheSameAfterReopening() {
        SplittableRandom random = new SplittableRandom(1);
        TreeMap<Long, List<String>> published = new TreeMap<>();
        for (long window = 0; window < 1_200; window++) {
            writePass(window, 0, random);
            if (window % 50 == 0) {
                published.put(window, read(state, window));
            }
        }
        state.forgetBefore(149);
        StateImage image = state.image(700);
        write(image, () -> state.rollBackTo(Version.endOf(710)));
        reopen(image);

        assertThat(folder.names()).anyMatch(name -> name.contains("marks"));
        published
                .subMap(150L, 701L)
                .forEach((kept, contents) -> assertThat(read(state, kept)).isEqualTo(contents));
    }

    /** An index that is built at one go has not seen its rows in order. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aPassIsRolledBackAloneAndTheEarlierOnesStay(boolean replayed) {
        SplittableRandom random = new SplittableRandom(1);
        List<List<String>> afterPass = new ArrayList<>();
        List<WindowChanges> changes = new ArrayList<>();
        for (int pass = 0; pass < 50; pass++) {
            writePass(0, pass, random);
            afterPass.add(read(state, 0));
            changes.add(state.changes());
        }
        if (replayed) {
            state = new CarriedState(JOB, 0, 1, pool, new MemoryFolder());
            state.deferIndexes();
            IntStream.range(0, changes.size()).forEach(pass -> state.apply(changes.get(pass), pass));
            state.buildIndexes();
        }
        for (int pass = 48; pass >= 0; pass--) {
            assertThat(state.rollBackTo(Version.afterPass(0, pass))).isTrue();
            assertThat(read(state, 0)).isEqualTo(afterPass.get(pass));
        }
    }

    @Test
    void aWrongBitInAnImageIsFoundWhenItIsOpened() {
        StateImage image = imageOfTenWindows();
        folder.flipABit("image", 100);

        assertThatThrownBy(() -> reopen(image)).isInstanceOf(DamagedCopy.class);
    }

    @Test
    void aWrongBitInASpilledPageIsFoundWhenItIsRead() {
        StateImage image = imageOfTenWindows();
        folder.flipABit("part-1.0", 100);
        reopen(image);

        assertThat(state.damage()).isNotDone();
        assertThatThrownBy(() -> read(state, 9)).hasMessageContaining("damaged");
        assertThat(state.damage()).isDone();
    }

    @Test
    void historyTakesNeitherMemoryNorRoomInAnImage() {
        List<Long> sizes = new ArrayList<>();
        for (long window = 0; window < 400; window++) {
            state.enter(window, 0);
            for (int key = 0; key < 100; key++) {
                state.table(TABLE).set(state.table(TABLE).insert(key), 1, window);
            }
            if (window == 9 || window == 399) {
                write(state.image(window), () -> {});
                sizes.add(pool.usedBytes());
            }
        }
        assertThat(sizes.getLast()).isLessThanOrEqualTo(sizes.getFirst() + pool.pageBytes());
    }

    private StateImage imageOfTenWindows() {
        SplittableRandom random = new SplittableRandom(1);
        for (long window = 0; window < 10; window++) {
            runPasses(window, random);
        }
        StateImage image = state.image(9);
        write(image, () -> {});
        return image;
    }

    private void write(StateImage image, Runnable meanwhile) {
        folder.delete("image");
        Folder.File file = folder.open("image");
        for (int slice = 0; image.pieces().writeSome(file, 1_000); slice++) {
            if (slice % 16 == 0) {
                state.rollBackTo(Version.endOf(image.outline().window()));
                meanwhile.run();
            }
        }
        image.pieces().finish(folder, file, new byte[0]);
    }

    private void reopen(StateImage image) {
        state.close();
        folder = folder.copy();
        state = new CarriedState(JOB, 0, 1, pool, folder);
        state.deferIndexes();
        state.load(
                image.outline(),
                ImageFile.Reader.open(folder.open("image"), pool).orElseThrow());
        state.buildIndexes();
    }

    private void runPasses(long window, SplittableRandom random) {
        for (int pass = 0, passes = random.nextInt(1, 4); pass < passes; pass++) {
            writePass(window, pass, random);
        }
    }

    private void writePass(long window, int pass, SplittableRandom random) {
        state.enter(window, pass);
        Table table = state.table(TABLE);
        Rows archived = new Rows(1);
        for (int writes = random.nextInt(1, 40); writes > 0; writes--) {
            int key = random.nextInt(1 + random.nextInt(KEYS));
            byte[] text = textOf(key);
            table.set(table.insert(key / 2, text, 0, text.length), random.nextInt(1, 3), random.nextLong());
            archived.add(random.nextLong());
        }
        state.archive(ARCHIVE).append(archived);
        for (int pages = random.nextInt(8); pages > 0; pages--) {
            state.spill(window - random.nextInt(2));
        }
    }

    private static List<String> read(CarriedState state, long window) {
        return state.read(window, view -> {
            TableView table = view.table(TABLE);
            List<String> lines = new ArrayList<>();
            for (int key = 0; key < KEYS; key++) {
                byte[] text = textOf(key);
                int slot = table.find(key / 2, text, 0, text.length);
                if (slot != KeyedRows.ABSENT) {
                    assertThat(table.copyBytes(slot)).isEqualTo(text);
                    assertThat(new String(table.bytes(), table.bytesOffset(slot), table.bytesLength(slot), UTF_8))
                            .isEqualTo(new String(text, UTF_8));
                    lines.add(key + " in " + slot + ": " + table.get(slot, 1) + ", " + table.get(slot, 2));
                }
            }
            assertThat(lines).hasSize(table.size());
            lines.add(Arrays.toString(view.changedSlots(TABLE)));
            Rows archived = view.archive(ARCHIVE).read(0, view.archive(ARCHIVE).size());
            IntStream.range(0, archived.size()).forEach(row -> lines.add("archived " + archived.get(row, 0)));
            return lines;
        });
    }

    /** Every second key is a text, whose long part is that of a number. */
    private static byte[] textOf(int key) {
        return key % 2 == 0 ? new byte[0] : ("key-" + key).getBytes(UTF_8);
    }
}
