package dev.windlass.components.contraction.heights;

import static org.assertj.core.api.Assertions.assertThat;

import dev.windlass.api.Job;
import dev.windlass.api.KeyedRows;
import dev.windlass.api.Keys;
import dev.windlass.api.PartitionView;
import dev.windlass.api.PublishedWindow;
import dev.windlass.api.Query;
import dev.windlass.api.Routing;
import dev.windlass.api.Rows;
import dev.windlass.api.TableView;
import dev.windlass.components.common.AccountLayout;
import dev.windlass.components.contraction.store.Forest;
import dev.windlass.components.contraction.store.ForestView;
import dev.windlass.components.contraction.store.HeightParts;
import dev.windlass.components.link.AccountId;
import dev.windlass.components.link.Link;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Reads all heights of a window, to check their invariant. */
public final class StoredHeights {
    private static final Query ROWS = new Query("all-heights", Routing.BY_ADDRESS, StoredHeights::rows);
    private static final Query COUNTING = new Query("trees-that-count", Routing.BY_ADDRESS, StoredHeights::counting);

    private record Row(AccountId id, long tree, long level, long down) {}

    private StoredHeights() {}

    /** Wraps a job so that it also answers this class's queries. */
    public static Job around(Job job) {
        return flow -> {
            ForestView.declare(flow, ROWS, COUNTING);
            job.define(flow);
        };
    }

    /** Checks every valid tree of heights against the links that bind, and returns how many accounts are in those trees. */
    public static int assertInvariant(PublishedWindow window, Set<Link> links) {
        Set<Set<AccountId>> pairs = links.stream()
                .map(link -> Set.copyOf(List.of(link.src(), link.dst())))
                .collect(Collectors.toSet());
        Set<Long> counting = new HashSet<>();
        for (Rows answer : window.askAll(COUNTING, new Rows(1))) {
            IntStream.range(0, answer.size()).forEach(row -> counting.add(answer.get(row, 0)));
        }
        Map<Long, Row> rows = rowsOf(window);
        List<Row> ranked = rows.values().stream()
                .filter(row -> row.tree != Tree.NONE && counting.contains(row.tree))
                .toList();
        for (Row row : ranked) {
            Row down = rows.get(row.down);
            if (row.level > 0) {
                assertThat(pairs.contains(Set.of(row.id, down.id)))
                        .as("in window %d, %s has its link to %s", window.window(), row, down)
                        .isTrue();
                assertThat(down.tree > row.tree || (down.tree == row.tree && down.level < row.level))
                        .as("in window %d, %s is above %s", window.window(), row, down)
                        .isTrue();
            }
        }
        assertThat(ranked.stream().filter(row -> row.level == 0).map(Row::tree))
                .as("the trees of the anchors")
                .doesNotHaveDuplicates();
        return ranked.size();
    }

    /** Returns the two accounts of one link of the strongest tree: the link down from the account that has {@code lower} lower accounts. */
    public static List<AccountId> linkDown(PublishedWindow window, int lower) {
        Map<Long, Row> rows = rowsOf(window);
        Row row = rows.values().stream()
                .sorted(Comparator.comparingLong(Row::tree).reversed().thenComparingLong(Row::level))
                .skip(lower)
                .findFirst()
                .orElseThrow();
        return List.of(row.id, rows.get(row.down).id);
    }

    private static Map<Long, Row> rowsOf(PublishedWindow window) {
        Map<Long, Row> rows = new HashMap<>();
        for (Rows answer : window.askAll(ROWS, new Rows(1))) {
            for (int row = 0; row < answer.size(); row++) {
                rows.put(
                        answer.get(row, 1),
                        new Row(
                                AccountId.read(answer, row, 0),
                                answer.get(row, 2),
                                answer.get(row, 3),
                                answer.get(row, 4)));
            }
        }
        return rows;
    }

    private static Rows rows(Rows request, PartitionView state) {
        TableView dense = state.table(HeightParts.ROWS);
        TableView codes = state.table(HeightParts.CODES);
        Rows answer = new Rows(5);
        for (int slot = 0; slot < state.table(Forest.ACCOUNTS).size(); slot++) {
            TableView stored = slot < dense.size() ? dense : state.table(HeightParts.SPARSE_ROWS);
            int at = slot < dense.size() ? slot : stored.find(slot);
            if (at == KeyedRows.ABSENT) {
                continue;
            }
            int row = AccountLayout.addKey(state.table(Forest.ACCOUNTS), slot, answer);
            long tree = stored.get(at, 1);
            answer.set(row, 1, Keys.address(state.partition(), slot));
            answer.set(row, 2, tree != Tree.NONE && tree < codes.size() ? codes.get((int) tree, 1) : tree);
            answer.set(row, 3, stored.get(at, 2) >>> HeightParts.ADDRESS_BITS);
            answer.set(row, 4, HeightParts.lengthen(stored.get(at, 2)));
        }
        return answer;
    }

    private static Rows counting(Rows request, PartitionView state) {
        TableView plantings = state.table(HeightParts.PLANTINGS);
        Rows answer = new Rows(1);
        for (int row = 0; row < plantings.size(); row++) {
            // Only roots count: the trees of a ring that another ring has absorbed are never used again.
            if (Forest.isRoot(state.table(Forest.ACCOUNTS), (int) plantings.get(row, 0))) {
                answer.add(plantings.get(row, 1));
                answer.add(plantings.get(row, 2));
            }
        }
        return answer;
    }
}
