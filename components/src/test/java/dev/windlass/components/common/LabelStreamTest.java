package dev.windlass.components.common;

import static org.assertj.core.api.Assertions.assertThat;

import dev.windlass.api.Aggregate;
import dev.windlass.api.Keys;
import dev.windlass.api.PublishedWindow;
import dev.windlass.api.Query;
import dev.windlass.api.Rows;
import dev.windlass.components.contraction.Contraction;
import dev.windlass.components.link.AccountId;
import dev.windlass.components.read.ComponentsReader;
import dev.windlass.components.testing.Graphs;
import dev.windlass.components.testing.Harness;
import dev.windlass.components.testing.Oracle.Component;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class LabelStreamTest {
    private final List<Integer> pagedPartitions = new ArrayList<>();
    private final List<Integer> roundRows = new ArrayList<>();

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 5, 8, 12, 36, 97})
    void anyNumberOfPartsHoldsEveryAccountOnce(int parts) {
        try (Harness harness = randomGraph(12, 3_000)) {
            Map<AccountId, Component> exported = new HashMap<>();
            for (int part = 0; part < parts; part++) {
                harness.reader(2).export(part, parts).streams().forEach(pages -> Harness.collect(pages, exported));
            }
            assertThat(exported).isEqualTo(harness.expected(2));
        }
    }

    @Test
    void withAPartForEachNodeAPartIsThatNodesPartitions() {
        try (Harness harness = randomGraph(24, 3_000)) {
            harness.reader(2).export(1, 3).streams().forEach(pages -> Harness.collect(pages, new HashMap<>()));
            assertThat(pagedPartitions).containsExactlyInAnyOrder(1, 4, 7, 10, 13, 16, 19, 22);
        }
    }

    @Test
    void roundsFollowTheRowsAndNotThePartitions() {
        try (Harness harness = randomGraph(128, 120_000)) {
            Map<AccountId, Component> exported = new HashMap<>();
            Harness.collect(harness.reader(2).labels(0, 1), exported);
            assertThat(exported).isEqualTo(harness.expected(2));
            assertThat(roundRows)
                    .hasSizeLessThan(16)
                    .allMatch(rows -> rows < LabelStream.roundRows(128) + LabelQueries.PAGE_ROWS);
        }
    }

    /** Three windows of random links, which make trees several levels deep. */
    private Harness randomGraph(int partitions, int accounts) {
        Harness harness = new Harness(new Contraction(), this::watchedReader, partitions, false);
        Random random = new Random(accounts);
        for (int window = 0; window < 3; window++) {
            harness.run(Stream.generate(() -> Graphs.link(random.nextInt(accounts), random.nextInt(accounts)))
                    .limit(accounts / 4)
                    .toList());
        }
        return harness;
    }

    private ComponentsReader watchedReader(PublishedWindow window) {
        return Contraction.reader(new PublishedWindow() {
            @Override
            public long window() {
                return window.window();
            }

            @Override
            public int partitions() {
                return window.partitions();
            }

            @Override
            public long total(Aggregate total) {
                return window.total(total);
            }

            @Override
            public List<Rows> ask(Query query, Rows request) {
                if (query.name().equals("page")) {
                    pagedPartitions.add(Keys.addressPartition(request.get(0, 0)));
                } else {
                    roundRows.add(request.size());
                }
                return window.ask(query, request);
            }

            @Override
            public List<Rows> askAll(Query query, Rows request) {
                return window.askAll(query, request);
            }
        });
    }
}
