package dev.windlass.engine.read;

import static org.assertj.core.api.Assertions.assertThat;

import dev.windlass.api.Rows;
import dev.windlass.engine.fiber.Fibers;
import dev.windlass.engine.fiber.Signal;
import dev.windlass.engine.platform.ThreadScheduler;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ExportPaceTest {
    private static final long FETCH_MILLIS = 2;

    private final Fibers fibers = new Fibers(new ThreadScheduler(1), 1);
    private final Signal changed = new Signal(fibers);
    private boolean looping;
    private final ExportPace pace = new ExportPace(fibers, changed, () -> looping);

    @Test
    void besideALoopAllExportsFetchInTurnWithAPauseInProportion() {
        looping = true;
        List<Long> starts = new ArrayList<>();

        fibers.enter(() -> {
            fibers.forEach(
                    List.of(1, 2, 3, 4),
                    export -> pace.fetch(0, () -> {
                        starts.add(fibers.now());
                        fibers.sleep(FETCH_MILLIS);
                        return page(10_000);
                    }));
            return true;
        });

        assertThat(starts).hasSize(4);
        assertThat(IntStream.range(1, 4)).allMatch(next -> starts.get(next) - starts.get(next - 1) >= 8 * FETCH_MILLIS);
    }

    @Test
    void withoutALoopTheyFetchSideBySide() {
        List<Integer> fetching = new ArrayList<>();
        List<Boolean> met = new ArrayList<>();

        fibers.enter(() -> {
            fibers.forEach(
                    List.of(1, 2, 3),
                    export -> pace.fetch(0, () -> {
                        fetching.add(export);
                        changed.raise();
                        met.add(changed.await(() -> fetching.size() == 3, 60_000));
                        return page(10_000);
                    }));
            return true;
        });

        assertThat(met).containsExactly(true, true, true);
    }

    @Test
    void aSmallPageEarnsNoPauseHoweverLongItWaited() {
        looping = true;
        long[] pauses = fibers.enter(() -> IntStream.of(100, 10_000)
                .mapToLong(rows -> {
                    var _ = pace.fetch(0, () -> {
                        fibers.sleep(20);
                        return page(rows);
                    });
                    return pace.pauseMillis();
                })
                .toArray());

        assertThat(pauses).containsExactly(0, 70);
    }

    @Test
    void smallPagesTogetherPauseAsLongAsOneWithAllTheirRows() {
        long pauses = fibers.enter(() -> IntStream.range(0, 100)
                .mapToLong(_ -> {
                    var _ = pace.fetch(0, () -> page(100));
                    return pace.pauseMillis();
                })
                .sum());

        assertThat(pauses).isEqualTo(70);
    }

    private static List<Rows> page(int size) {
        Rows rows = new Rows(1, size);
        IntStream.range(0, size).forEach(row -> rows.add(row));
        return List.of(rows);
    }
}
