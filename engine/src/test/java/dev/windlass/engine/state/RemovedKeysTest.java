package dev.windlass.engine.state;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.windlass.api.JobPlan;
import dev.windlass.api.KeyedRows;
import dev.windlass.api.Rows;
import dev.windlass.api.Schema;
import dev.windlass.api.Table;
import dev.windlass.api.TableSpec;
import dev.windlass.api.TableView;
import dev.windlass.engine.EngineException;
import dev.windlass.engine.page.ImageFile;
import dev.windlass.engine.page.PagePool;
import dev.windlass.engine.platform.Folder;
import java.lang.foreign.Arena;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Removed keys give their slots to new ones. Every copy of the table must still read each window as it was, or else refuse to read it. */
class RemovedKeysTest {
    private static final TableSpec TABLE = new TableSpec("table", 2).withRemoval();
    private static final JobPlan JOB = new JobPlan(Schema.of(Long.class), List.of(), List.of(TABLE, TABLE.vacancies()));
    private static final int KEPT = 3;
    private static final int KEYS_IN_USE = 400;
    private static final int NEW_KEYS = 40;

    private final PagePool pool = new PagePool(128, Long.MAX_VALUE, Arena.ofAuto());
    private final TreeMap<Long, Map<Integer, Integer>> slotsByWindow = new TreeMap<>(Map.of(-1L, Map.of()));
    private final List<WindowChanges> journal = new ArrayList<>();
    private MemoryFolder folder = new MemoryFolder();
    private CarriedState owner = new CarriedState(JOB, 0, 1, pool, folder);

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3, 4})
    void theTableLevelsOffThroughRollBacksAndRestarts(long seed) {
        SplittableRandom random = new SplittableRandom(seed);
        for (long window = 0; window < 120; window++) {
            publish(window, random);
            if (random.nextInt(4) == 0) {
                long next = window + 1;
                StateImage image = owner.image(window);
                write(image, folder, () -> {
                    var _ = runPass(next, random);
                    owner.rollBackTo(Version.endOf(next - 1));
                });
                owner.close();
                folder = folder.copy();
                owner = load(image, folder);
            }
            slotsByWindow
                    .subMap(Math.max(0, window - KEPT + 1), window + 1)
                    .keySet()
                    .forEach(kept -> assertExact(owner, kept));
        }

        assertThat(owner.table(TABLE).size()).isLessThan(2 * KEYS_IN_USE);
        owner.close();
        assertThat(pool.usedBytes()).isZero();
    }

    @Test
    void aCopyThatHasForgottenLessThanTheOwnerRefusesTheWindowsWhoseKeysAreLost() {
        SplittableRandom random = new SplittableRandom(1);
        MemoryFolder ofStandby = new MemoryFolder();
        CarriedState standby = new CarriedState(JOB, 0, 1, pool, ofStandby);
        for (long window = 0; window < 40; window++) {
            publish(window, random);
        }
        journal.subList(0, 20).forEach(changes -> standby.apply(changes, 0));
        StateImage image = standby.image(19);
        var pages = standby.rowsOf(19, 64);
        write(image, ofStandby, () -> journal.subList(20, 40).forEach(changes -> standby.apply(changes, 0)));
        CarriedState fromCheckpoint = new CarriedState(JOB, 0, 1, pool, new MemoryFolder());
        pages.forEach(page -> fromCheckpoint.apply(page.get(), 0));
        CarriedState fromImage = load(image, ofStandby.copy());

        for (CarriedState copy : List.of(standby, fromCheckpoint, fromImage)) {
            assertThatThrownBy(() -> assertExact(copy, 19))
                    .isInstanceOf(EngineException.class)
                    .hasMessageContaining("no longer kept");
        }
        for (CarriedState copy : List.of(fromCheckpoint, fromImage)) {
            journal.subList(20, 40).forEach(changes -> copy.apply(changes, 0));
            IntStream.range(40 - KEPT, 40).forEach(window -> assertExact(copy, window));
        }
    }

    @Test
    void aPassThatGoesOnFromItsSavedChangesStillLogsTheKeysThatItHasPlaced() {
        SplittableRandom random = new SplittableRandom(1);
        CarriedState successor = new CarriedState(JOB, 0, 1, pool, new MemoryFolder());
        CarriedState standby = new CarriedState(JOB, 0, 1, pool, new MemoryFolder());
        for (long window = 0; window < 30; window++) {
            publish(window, random);
            successor.apply(journal.getLast(), 0);
            standby.apply(successor.changes(), 0);
            assertExact(standby, window);
        }
    }

    @Test
    void aSlotIsFreeOnlyOnceNoKeptWindowHasItsKeyAndOnlyForAKeyOfItsLength() {
        Table table = owner.table(TABLE);
        owner.enter(0, 0);
        int slot = table.insert(1, new byte[] {'a'}, 0, 1);
        owner.enter(1, 0);
        table.remove(slot);
        owner.enter(2, 0);
        owner.forgetBefore(0);
        assertThat(owner.freeBytes()).isZero();
        assertThat(table.reuse(2, new byte[] {'b'}, 0, 1)).isEqualTo(KeyedRows.ABSENT);
        assertThatThrownBy(() -> table.remove(slot)).hasMessageContaining("has no key");

        owner.forgetBefore(1);

        assertThat(owner.freeBytes()).isPositive();
        assertThat(table.reuse(2, new byte[] {'b', 'b'}, 0, 2)).isEqualTo(KeyedRows.ABSENT);
        assertThat(table.reuse(2, new byte[] {'b'}, 0, 1)).isEqualTo(slot);
        assertThat(owner.freeBytes()).isZero();
    }

    @Test
    void aQueryFindsEveryKeyWhileAStepMovesEntriesOfTheIndex() throws InterruptedException {
        Table table = owner.table(TABLE);
        int keys = 40_000;
        owner.enter(0, 0);
        IntStream.range(0, keys).forEach(table::insert);
        owner.enter(1, 0);
        IntStream.range(100, keys).forEach(table::remove);
        owner.forgetBefore(1);
        owner.enter(3, 0);
        AtomicBoolean isDone = new AtomicBoolean();
        AtomicLong missed = new AtomicLong();
        CompletableFuture<Void> hasBegun = new CompletableFuture<>();
        Thread query = Thread.ofPlatform()
                .start(() -> owner.read(2, view -> {
                    TableView then = view.table(TABLE);
                    hasBegun.complete(null);
                    while (!isDone.get()) {
                        missed.addAndGet(IntStream.range(0, 100)
                                .filter(key -> then.find(key) != key)
                                .count());
                    }
                    return true;
                }));
        hasBegun.join();

        IntStream.range(100, keys)
                .forEach(slot ->
                        assertThat(table.reuse(keys + slot, new byte[0], 0, 0)).isEqualTo(slot));

        isDone.set(true);
        query.join();
        assertThat(missed).hasValue(0);
    }

    private void publish(long window, SplittableRandom random) {
        if (random.nextBoolean()) {
            var _ = runPass(window, random);
            owner.rollBackTo(Version.endOf(window - 1));
        }
        slotsByWindow.put(window, runPass(window, random));
        journal.add(owner.changes());
        owner.forgetBefore(window - KEPT);
    }

    /** Removes the oldest keys and a few others, and adds the newest and a few others. Returns the slots of all. */
    private Map<Integer, Integer> runPass(long window, SplittableRandom random) {
        owner.enter(window, 0);
        Table table = owner.table(TABLE);
        Map<Integer, Integer> slots = new HashMap<>(slotsByWindow.get(window - 1));
        int end = (int) (window + 1) * NEW_KEYS;
        for (int key : List.copyOf(slots.keySet())) {
            if (key < end - KEYS_IN_USE || random.nextInt(50) == 0) {
                table.remove(slots.remove(key));
            }
        }
        Rows keys = new Rows(1);
        IntStream.concat(IntStream.range(end - NEW_KEYS, end), random.ints(10, Math.max(0, end - KEYS_IN_USE), end))
                .forEach(key -> {
                    keys.add(key);
                    keys.appendBytes(textOf(key), 0, textOf(key).length);
                });
        int[] placed = table.reuseOrInsertKeysOf(keys);
        for (int row = 0; row < placed.length; row++) {
            int slot = placed[row];
            assertThat(slots.computeIfAbsent((int) keys.get(row, 0), _ -> slot)).isEqualTo(slot);
            table.set(slot, 1, ~keys.get(row, 0));
        }
        return slots;
    }

    private void assertExact(CarriedState state, long window) {
        Map<Integer, Integer> found = new HashMap<>();
        long inUse = state.read(window, view -> {
            TableView table = view.table(TABLE);
            for (int key = 0; key < (window + 2 * KEPT) * NEW_KEYS; key++) {
                int slot = table.find(key, textOf(key), 0, textOf(key).length);
                if (slot != KeyedRows.ABSENT && table.get(slot, 1) == ~key) {
                    found.put(key, slot);
                } else if (slot != KeyedRows.ABSENT) {
                    found.put(key, ~slot);
                }
            }
            assertThat(table.vacancies()).isEqualTo(table.size() - found.size());
            return IntStream.range(0, table.size())
                    .filter(slot -> !table.isVacant(slot))
                    .count();
        });
        assertThat(found).as("window %d", window).isEqualTo(slotsByWindow.get(window));
        assertThat(inUse).isEqualTo(found.size());
    }

    private static byte[] textOf(int key) {
        return (key % 3 == 0 ? "" : String.format(key % 3 == 1 ? "%06d" : "key-%09d", key)).getBytes(UTF_8);
    }

    private static void write(StateImage image, MemoryFolder folder, Runnable meanwhile) {
        folder.delete("image");
        Folder.File file = folder.open("image");
        var _ = image.pieces().writeSome(file, 1_000);
        meanwhile.run();
        var _ = image.pieces().writeSome(file, Integer.MAX_VALUE);
        image.pieces().finish(folder, file, new byte[0]);
    }

    private CarriedState load(StateImage image, MemoryFolder from) {
        CarriedState state = new CarriedState(JOB, 0, 1, pool, from);
        state.deferIndexes();
        state.load(
                image.outline(), ImageFile.Reader.open(from.open("image"), pool).orElseThrow());
        state.buildIndexes();
        return state;
    }
}
