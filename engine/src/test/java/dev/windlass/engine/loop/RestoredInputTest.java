package dev.windlass.engine.loop;

import static org.assertj.core.api.Assertions.assertThat;

import dev.windlass.api.Headroom;
import dev.windlass.api.JobPlan;
import dev.windlass.api.Loop;
import dev.windlass.api.Retry;
import dev.windlass.api.Rows;
import dev.windlass.api.Schema;
import dev.windlass.api.Superstep;
import dev.windlass.engine.memory.MemoryAccount;
import dev.windlass.engine.page.PagePool;
import dev.windlass.engine.platform.Folder;
import dev.windlass.engine.state.CarriedState;
import java.lang.foreign.Arena;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** A loop that goes on from a cut sees the input that it saw before. */
class RestoredInputTest {
    private final List<List<List<Long>>> seen = new ArrayList<>();

    @Test
    void theBatchesAreTheSameWhenTheLogHandsOutOthers() {
        runAndResume(
                UnaryOperator.identity(),
                List.of(batch(1), batch(2, 3), batch(4, 5, 6), batch(7)),
                List.of(batch(1, 2, 3, 4), batch(5, 6), batch(7)));

        assertThat(seen)
                .hasSize(2)
                .containsOnly(List.of(List.of(1L), List.of(2L, 3L), List.of(4L, 5L, 6L), List.of(7L)));
    }

    @Test
    void aMapThatNeverRepeatsItselfKeepsItsResults() {
        AtomicLong next = new AtomicLong();
        List<Rows> logged = List.of(batch(7), batch(8));

        runAndResume(_ -> batch(next.incrementAndGet()), logged, logged);

        assertThat(seen).hasSize(2).containsOnly(List.of(List.of(1L), List.of(2L)));
    }

    private void runAndResume(UnaryOperator<Rows> transform, List<Rows> first, List<Rows> again) {
        var stage = new JobPlan.Stage(transform, _ -> new Watcher(), false);
        Catalog catalog = Catalog.of(new JobPlan(Schema.of(Long.class), List.of(stage), List.of()));
        var pool = new PagePool(256, Long.MAX_VALUE, Arena.ofAuto());
        var state = new CarriedState(catalog.job(), 0, 1, pool, Folder.NONE);
        var loop = new PartitionLoop(catalog, 0, 1, 0, 0, 1);
        loop.prepare(first);
        step(catalog, loop, state, 0);

        var restored = new WindowLoop.Share(new PartitionLoop(catalog, 0, 1, 0, 0, 1), state, List.of());
        var window = new WindowLoop(catalog, limits(), 0, List.of(restored), mail(), 0);
        loop.save(state, position(1))
                .forEach(part -> window.restore(restored, CutPart.FORMAT.decode(CutPart.FORMAT.encode(part))));
        restored.loop().restoreLoggedInput(again);
        step(catalog, restored.loop(), state, 1);
    }

    private static void step(Catalog catalog, PartitionLoop loop, CarriedState state, int number) {
        loop.superstep(
                state,
                position(number),
                List.of(),
                new Lane(
                        catalog,
                        limits(),
                        new Mailbox(mail(), 0),
                        new Headroom(
                                0,
                                0,
                                0,
                                0,
                                0,
                                1,
                                0,
                                /* isClosed= */ false,
                                /* isBehind= */ false,
                                1,
                                Retry.NONE,
                                /* awaitsHandover= */ false,
                                /* barrierMillis= */ 0)));
    }

    private static Position position(int superstep) {
        return new Position(0, superstep, superstep, new long[0]);
    }

    private static WindowLoop.Limits limits() {
        return new WindowLoop.Limits(
                1, 10, 1 << 20, 1 << 20, new LoopMemory(MemoryAccount.unlimited()), PassHeadroom.UNLIMITED, () -> 0);
    }

    private static Mail mail() {
        // Nothing is sent, so no scratch space is used.
        return new Mail(1 << 20, MemoryAccount.unlimited(), () -> null, _ -> {});
    }

    private static Rows batch(long... values) {
        Rows rows = new Rows(1);
        LongStream.of(values).forEach(rows::add);
        return rows;
    }

    private final class Watcher implements Loop {
        @Override
        public void entry(Superstep step) {
            step(step);
        }

        @Override
        public void step(Superstep step) {
            seen.add(step.input().stream()
                    .map(batch -> IntStream.range(0, batch.size())
                            .mapToObj(row -> batch.get(row, 0))
                            .toList())
                    .toList());
        }
    }
}
