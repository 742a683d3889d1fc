package dev.windlass.components.contraction.split;

import static org.assertj.core.api.Assertions.assertThat;

import dev.windlass.api.JobPlan;
import dev.windlass.api.Rows;
import dev.windlass.api.Superstep;
import dev.windlass.components.contraction.Contraction;
import dev.windlass.components.contraction.removal.Lane;
import dev.windlass.components.contraction.stages.LocalStage;
import dev.windlass.components.link.LinkRows;
import dev.windlass.engine.local.LocalRunner;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.ObjLongConsumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class NotesTest {
    /** More notes than {@link Notes} rewrites at once, so that it has to use both its archives. */
    private static final int PER_EXPIRY = 40_000;

    private static final int EXPIRIES = 10;

    private final List<Integer> sizes = new ArrayList<>();
    private final List<Long> unused = new ArrayList<>();

    @Test
    void usedNotesGoAlthoughTheNextExpiryIsAlwaysMarkedBefore() {
        runWindows(EXPIRIES, this::advance);

        assertThat(sizes).hasSize(EXPIRIES).allMatch(size -> size <= 2 * PER_EXPIRY);
        assertThat(unused).containsOnly((long) PER_EXPIRY);
    }

    @ParameterizedTest
    @CsvSource({"1000000, 1000", "10000, 2000"})
    void unusedNotesAreWrittenAgainOnlyIfTheyFitTheHeap(long heapBytes, int left) {
        runWindows(1, (step, _) -> {
            Notes notes = new Notes(step, Lane.QUICK);
            Rows marked = new Rows(Removed.WIDTH);
            IntStream.range(0, 2_000).forEach(own -> marked.add(own, 0, 1 + own / 1_000));
            notes.append(marked);
            notes.forgetThrough(1, heapBytes);
            sizes.add(notes.size());
        });

        assertThat(sizes).containsExactly(left);
    }

    private static void runWindows(int count, ObjLongConsumer<Superstep> inEach) {
        JobPlan whole = JobPlan.of(new Contraction(), Map.of());
        JobPlan.Stage stage = whole.stages().getFirst().withLoop(context ->
                (LocalStage) step -> inEach.accept(step, context.window()));
        JobPlan plan = new JobPlan(whole.input(), List.of(stage), whole.declarations());
        try (var runner = new LocalRunner(plan, LocalRunner.Options.defaults().withPartitions(1))) {
            for (long window = 1; window <= count; window++) {
                Rows link = new Rows(LinkRows.WIDTH);
                LinkRows.add(link, 1, 2, window * 60_000);
                var _ = runner.run(window, List.of(link));
            }
        }
    }

    private void advance(Superstep step, long until) {
        Notes notes = new Notes(step, Lane.SLOW);
        Rows marked = new Rows(Removed.WIDTH);
        IntStream.range(0, PER_EXPIRY).forEach(own -> marked.add(own, 0, until));
        notes.append(marked);
        notes.forgetThrough(until - 1, Long.MAX_VALUE);

        Rows left = new Rows(Removed.WIDTH);
        var _ = notes.addSome(until - 1, until, 0, Long.MAX_VALUE, left);
        sizes.add(notes.size());
        unused.add(IntStream.range(0, left.size())
                .filter(row -> left.get(row, Removed.OWN) == row)
                .count());
    }
}
