package dev.windlass.engine.state;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.windlass.api.JobPlan;
import dev.windlass.api.Query;
import dev.windlass.api.Routing;
import dev.windlass.api.Rows;
import dev.windlass.api.Schema;
import dev.windlass.api.Table;
import dev.windlass.api.TableSpec;
import dev.windlass.api.TableView;
import dev.windlass.engine.EngineException;
import dev.windlass.engine.page.PagePool;
import dev.windlass.engine.platform.ThreadScheduler;
import dev.windlass.engine.read.QueryQueue;
import java.lang.foreign.Arena;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A long query lets passes and other queries in, and is right or fails. */
@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class PausedQueryTest {
    private static final TableSpec TABLE = new TableSpec("table", 2);
    private static final JobPlan JOB = new JobPlan(Schema.of(Long.class), List.of(), List.of(TABLE));
    private static final int ROWS = 320;
    private static final int READ_WINDOW = 100;
    private static final int MORE_THAN_THREADS = 12;

    private static final Query ALL = new Query("all", Routing.BY_KEY, (_, view) -> {
        TableView table = view.table(TABLE);
        Rows values = new Rows(1);
        IntStream.range(0, ROWS).forEach(key -> values.add(table.get(table.find(key), 1)));
        return values;
    });

    private final CarriedState state = newState();
    private final long[] expected = new long[ROWS];
    private SplittableRandom random = new SplittableRandom(0);
    private int nextWindow;

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3, 4, 5})
    void windowsRunAndAreSpilledAndForgottenInItsPauses(int seed) {
        random = new SplittableRandom(seed);
        runWindows(300);
        int[] pauses = {0};

        Rows values = state.answer(ALL, new Rows(1), READ_WINDOW, () -> {
            runWindows(random.nextInt(3));
            state.forgetBefore(Math.min(++pauses[0], READ_WINDOW - 1));
            for (int pages = random.nextInt(20); pages > 0; pages--) {
                var _ = state.spill(nextWindow - 1);
            }
        });

        assertThat(pauses[0]).isGreaterThan(READ_WINDOW);
        assertThat(IntStream.range(0, ROWS).mapToLong(row -> values.get(row, 0)).toArray())
                .isEqualTo(expected);
    }

    @Test
    void itFailsIfTheStateIsRolledBackThoughTheJobCatchesThat() {
        runWindows(300);
        Query careless = new Query("careless", Routing.BY_KEY, (request, view) -> {
            try {
                return ALL.handler().answer(request, view);
            } catch (EngineException _) {
                return request;
            }
        });

        assertThatThrownBy(() ->
                        state.answer(careless, new Rows(1), READ_WINDOW, () -> state.rollBackTo(Version.endOf(200))))
                .hasMessageContaining("rolled back");
    }

    @Test
    void itFailsIfItsWindowIsForgotten() {
        runWindows(300);

        assertThatThrownBy(() -> state.answer(ALL, new Rows(1), READ_WINDOW, () -> state.forgetBefore(READ_WINDOW)))
                .hasMessage(EngineException.noLongerKept(READ_WINDOW).getMessage());
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2})
    void endlessQueriesHoldUpNeitherPassesNorOtherQueriesAndEndWithTheirCallers(int inEachPartition) {
        ThreadScheduler scheduler = new ThreadScheduler(1);
        AtomicBoolean wanted = new AtomicBoolean(true);
        Query endless = new Query("endless", Routing.BY_KEY, (request, view) -> {
            TableView table = view.table(TABLE);
            while (table.get(0, 1) == 0) {
                Thread.onSpinWait();
            }
            return request;
        });
        List<CarriedState> partitions =
                IntStream.range(0, MORE_THAN_THREADS).mapToObj(_ -> newState()).toList();
        for (CarriedState partition : partitions) {
            partition.enter(0, 0);
            partition.table(TABLE).insert(0);
        }
        List<QueryQueue> queues = partitions.stream()
                .map(partition -> new QueryQueue(partition, scheduler))
                .toList();
        List<CompletableFuture<Rows>> answers = queues.stream()
                .flatMap(queue -> Collections.nCopies(inEachPartition, queue).stream())
                .map(queue -> queue.answer(endless, new Rows(1), 0, wanted::get))
                .toList();

        Query echo = new Query("echo", Routing.BY_KEY, (request, _) -> request);
        queues.forEach(queue -> queue.answer(echo, new Rows(1), 0).join());
        partitions.forEach(partition -> partition.enter(1, 0));

        assertThat(answers).noneMatch(CompletableFuture::isDone);
        wanted.set(false);
        answers.forEach(answer -> assertThatThrownBy(answer::join).hasMessageContaining("taken too long"));
    }

    @Test
    void severalLongQueriesInOnePartitionAreAllAnsweredRightly() {
        runWindows(300);
        QueryQueue queue = new QueryQueue(state, new ThreadScheduler(1));
        AtomicBoolean mayEnd = new AtomicBoolean();
        Query slow = new Query("slow", Routing.BY_KEY, (request, view) -> {
            try {
                while (!mayEnd.get()) {
                    var _ = ALL.handler().answer(request, view);
                }
                return ALL.handler().answer(request, view);
            } catch (EngineException _) {
                return request;
            }
        });
        List<CompletableFuture<Rows>> answers = IntStream.range(0, 3)
                .mapToObj(_ -> queue.answer(slow, new Rows(1), READ_WINDOW))
                .toList();

        queue.answer(new Query("echo", Routing.BY_KEY, (request, _) -> request), new Rows(1), READ_WINDOW)
                .join();
        assertThat(answers).noneMatch(CompletableFuture::isDone);
        mayEnd.set(true);

        assertThat(answers.stream().map(CompletableFuture::join))
                .allSatisfy(values -> assertThat(IntStream.range(0, values.size())
                                .mapToLong(row -> values.get(row, 0))
                                .toArray())
                        .isEqualTo(expected));
    }

    /** One row of each block is quiet after the window that is read, so its whole chain is walked. New rows make the index grow. */
    private void runWindows(int count) {
        for (int end = nextWindow + count; nextWindow < end; nextWindow++) {
            state.enter(nextWindow, 0);
            Table table = state.table(TABLE);
            for (int key = 0; key < ROWS; key++) {
                boolean isQuiet = key % UndoLog.BLOCK_ROWS == 5 && nextWindow > READ_WINDOW && nextWindow < 400;
                if (nextWindow == 0 || (!isQuiet && random.nextInt(4) > 0)) {
                    long value = random.nextLong();
                    table.set(table.insert(key), 1, value);
                    expected[key] = nextWindow <= READ_WINDOW ? value : expected[key];
                }
            }
            IntStream.range(0, 10).forEach(_ -> table.insert(table.size()));
        }
    }

    private static CarriedState newState() {
        return new CarriedState(
                JOB, 0, 1, new PagePool(4_096, Long.MAX_VALUE, Arena.ofAuto()), new MemoryFolder(4 << 20));
    }
}
