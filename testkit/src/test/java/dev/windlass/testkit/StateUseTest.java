package dev.windlass.testkit;

import static dev.windlass.api.StateUse.AT_FINISH;
import static dev.windlass.api.StateUse.NEVER;
import static dev.windlass.api.StateUse.THROUGHOUT;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.windlass.api.Job;
import dev.windlass.api.JobPlan;
import dev.windlass.api.Loop;
import dev.windlass.api.StateUse;
import dev.windlass.api.Stream;
import dev.windlass.api.Superstep;
import dev.windlass.api.TableSpec;
import dev.windlass.api.keyed.KeyedLoop;
import dev.windlass.api.keyed.State;
import dev.windlass.api.keyed.Store;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class StateUseTest {
    private static final Store<Long, String> RESULTS = Store.perWindow("results", Long.class, String.class);
    private static final Store<Long, String> CARRIED = Store.carried("carried", Long.class, String.class);

    @Test
    void aKeyedLoopNeedsCarriedStateOnlyAsFarAsItsStoresDo() {
        Job job = flow -> {
            Stream<Long> plain = passOn(loopOver(flow.source(Long.class).keyBy(id -> id)));
            KeyedLoop<Long, Long> withResults = loopOver(plain);
            withResults.state(RESULTS);
            CARRIED.sink(passOn(withResults), id -> id, String::valueOf, String::concat);
        };

        assertThat(usesOf(job)).containsExactly(NEVER, NEVER, AT_FINISH, THROUGHOUT);
    }

    @Test
    void twoLoopsThatShareAStoreSeeEachOthersValuesInWhicheverOrderTheyAskedForIt() {
        Job job = flow -> {
            KeyedLoop<Long, Long> first = loopOver(flow.source(Long.class));
            KeyedLoop<Long, Long> second = loopOver(passOn(first));
            State<String> inSecond = second.state(RESULTS);
            State<String> inFirst = first.state(RESULTS);
            first.entry(key -> key.set(inFirst, "first"));
            second.entry(key -> key.set(inSecond, key.get(inSecond) + ", second"));
        };

        assertThat(usesOf(job)).containsExactly(THROUGHOUT, THROUGHOUT);
        try (TestRun run = TestKit.of(job).withCrashAtEverySuperstep(true).start()) {
            run.publish(List.of(7L));
            assertThat(run.read(RESULTS)).isEqualTo(Map.of(7L, "first, second"));
        }
    }

    @Test
    void aValueThatIsClearedBeforeTheFinishIsNotStored() {
        Job job = flow -> {
            KeyedLoop<Long, Long> loop = loopOver(flow.source(Long.class));
            State<String> result = loop.state(RESULTS);
            loop.entry(key -> key.set(result, "x".repeat(100 - 50 * (int) key.window())))
                    .finish(key -> {
                        if (key.id() == key.window()) {
                            key.clear(result);
                        }
                    });
        };
        try (TestRun run = TestKit.of(job).withCrashAtEverySuperstep(true).start()) {
            run.publish(List.of(0L, 1L));
            run.publish(List.of(0L, 1L));
            run.publish(List.of(1L));

            assertThat(run.read(RESULTS, 0)).isEqualTo(Map.of(1L, "x".repeat(100)));
            assertThat(run.read(RESULTS, 1)).isEqualTo(Map.of(0L, "x".repeat(50)));
            assertThat(run.read(RESULTS, 2)).isEqualTo(Map.of(1L, ""));
        }
    }

    @Test
    void aLoopThatUsesATableEarlierThanItSaidFails() {
        TableSpec table = new TableSpec("table", 1);
        Loop early = new Loop() {
            @Override
            public void entry(Superstep step) {
                step.table(table).insert(1);
            }

            @Override
            public void step(Superstep step) {}
        };
        Job job = flow -> {
            flow.declare(table);
            flow.source(Long.class).window().usingState(AT_FINISH).iterate(_ -> early);
        };
        try (TestRun run = TestKit.of(job).start()) {
            assertThatThrownBy(() -> run.publish(List.of(1L)))
                    .hasMessageContainingAll("Window 0", "superstep 0", "usingState");
        }
    }

    private static KeyedLoop<Long, Long> loopOver(Stream<Long> ids) {
        return KeyedLoop.over(ids, Long.class, Long.class, (id, to) -> to.accept(id, id));
    }

    private static Stream<Long> passOn(KeyedLoop<Long, Long> loop) {
        return loop.emit(Long.class, (key, out) -> out.accept(key.id()));
    }

    private static List<StateUse> usesOf(Job job) {
        return JobPlan.of(job, Map.of()).stages().stream()
                .map(JobPlan.Stage::stateUse)
                .toList();
    }
}
