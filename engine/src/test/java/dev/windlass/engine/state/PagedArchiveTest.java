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
