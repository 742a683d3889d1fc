package dev.windlass.engine.state;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.windlass.api.Archive;
import dev.windlass.api.ArchiveSpec;
import dev.windlass.api.JobPlan;
import dev.windlass.api.Rows;
import dev.windlass.api.Schema;
import dev.windlass.engine.page.PagePool;
import dev.windlass.engine.platform.Folder;
import java.lang.foreign.Arena;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RowCacheTest {
    private static final ArchiveSpec ARCHIVE = new ArchiveSpec("archive", 1);
    private static final JobPlan JOB = new JobPlan(Schema.of(Long.class), List.of(), List.of(ARCHIVE));
    private static final int PAGE_BYTES = 256;

    @ParameterizedTest
    @ValueSource(longs = {0, 100_000, 400_000, Long.MAX_VALUE})
    void gatheredRowsAreRightWhateverIsCached(long capacityBytes) {
        SplittableRandom random = new SplittableRandom(capacityBytes);
        CarriedState state = newState(new PagePool(PAGE_BYTES, capacityBytes, Arena.ofAuto()));
        Archive archive = state.archive(ARCHIVE);
        List<Long> expected = new ArrayList<>();
        for (int round = 0; round < 100; round++) {
            long window = round / 10;
            int pass = round % 10;
            if (pass > 0 && random.nextInt(3) == 0) {
                state.enter(window, pass);
                archive.appendCached(rowsOf(random.longs(200).boxed().toList()));
                state.rollBackTo(new Version(window, pass));
            }
            state.enter(window, pass);
            List<Long> added = random.longs(1 + random.nextInt(400)).boxed().toList();
            expected.addAll(added);
            if (random.nextInt(8) == 0) {
                archive.append(rowsOf(added));
            } else {
                archive.appendCached(rowsOf(added));
            }

            int[] asked = random.ints(100, Math.max(0, expected.size() - 1_500), expected.size())
                    .toArray();
            Rows gathered = archive.gather(asked);
            assertThat(IntStream.range(0, gathered.size())
                            .mapToObj(row -> gathered.get(row, 0) + " " + new String(gathered.copyBytes(row), UTF_8)))
                    .containsExactlyElementsOf(IntStream.of(asked)
                            .mapToObj(row -> expected.get(row) + " " + textOf(expected.get(row)))
                            .toList());
        }
    }

    @Test
    void theCacheKeepsToItsBudgetAndIsFreedWithTheWindow() {
        long budget = 20_000;
        PagePool cachedPool = new PagePool(PAGE_BYTES, 16 * budget, Arena.ofAuto());
        PagePool plainPool = new PagePool(PAGE_BYTES, 16 * budget, Arena.ofAuto());
        CarriedState cached = newState(cachedPool.newAccount());
        CarriedState plain = newState(plainPool);
        Rows rows = rowsOf(new SplittableRandom(1).longs(300).boxed().toList());
        for (int pass = 0; pass < 50; pass++) {
            cached.enter(0, pass);
            plain.enter(0, pass);
            cached.archive(ARCHIVE).appendCached(rows);
            plain.archive(ARCHIVE).append(rows);

            assertThat(cachedPool.usedBytes() - plainPool.usedBytes()).isBetween(1L, budget + 3 * PAGE_BYTES);
        }
        cached.enter(1, 0);

        assertThat(cachedPool.usedBytes()).isEqualTo(plainPool.usedBytes());
        assertThat(cachedPool.tryReserveCache(budget)).isTrue();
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

    private static CarriedState newState(PagePool pool) {
        return new CarriedState(JOB, 0, 1, pool, Folder.NONE);
    }
}
