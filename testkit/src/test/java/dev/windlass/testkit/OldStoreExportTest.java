package dev.windlass.testkit;

import static org.assertj.core.api.Assertions.assertThat;

import dev.windlass.api.Aggregate;
import dev.windlass.api.Job;
import dev.windlass.api.PublishedWindow;
import dev.windlass.api.Query;
import dev.windlass.api.Rows;
import dev.windlass.api.keyed.Store;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class OldStoreExportTest {
    private static final Store<Long, Long> COUNTS = Store.carried("counts", Long.class, Long.class);
    private static final int KEYS = 1_600;

    /** A key that never changes again costs a walk through all later values of its neighbours. */
    @Test
    void aPageEndsEarlyWhereOldValuesAreSlowToFind() {
        Job count = flow -> COUNTS.sink(flow.source(Long.class), key -> key, _ -> 1L, Long::sum);
        try (TestRun run = TestKit.of(count)
                .withPartitions(1)
                .withCrashAtEverySuperstep(false)
                .start()) {
            List<Long> all = LongStream.range(0, KEYS).boxed().toList();
            run.publish(all);
            run.publish(all);
            List<Long> busy = LongStream.range(0, KEYS)
                    .filter(key -> key % 8 != 0)
                    .boxed()
                    .toList();
            for (int window = 1; window <= 200; window++) {
                run.publish(busy);
            }
            CountingWindow first = new CountingWindow(run.open(1));

            Map<Long, Long> counts = COUNTS.in(first).toMap();

            assertThat(counts)
                    .hasSize(KEYS)
                    .allSatisfy((_, value) -> assertThat(value).isEqualTo(2));
            assertThat(first.pages).isBetween(5, KEYS / 16);
        }
    }

    private static final class CountingWindow implements PublishedWindow {
        private final PublishedWindow real;
        int pages;

        CountingWindow(PublishedWindow real) {
            this.real = real;
        }

        @Override
        public long window() {
            return real.window();
        }

        @Override
        public int partitions() {
            return real.partitions();
        }

        @Override
        public long total(Aggregate total) {
            return real.total(total);
        }

        @Override
        public List<Rows> ask(Query query, Rows request) {
            pages++;
            return real.ask(query, request);
        }

        @Override
        public List<Rows> askAll(Query query, Rows request) {
            return real.askAll(query, request);
        }
    }
}
