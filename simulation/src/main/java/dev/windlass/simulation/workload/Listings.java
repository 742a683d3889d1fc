package dev.windlass.simulation.workload;

import dev.windlass.api.PartitionView;
import dev.windlass.api.PublishedWindow;
import dev.windlass.api.Query;
import dev.windlass.api.Routing;
import dev.windlass.api.RowView;
import dev.windlass.api.Rows;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;

/** Queries that list rows of three fields from every partition, and the facts that those rows stand for. */
final class Listings {
    private Listings() {}

    static Query of(String name, Function<PartitionView, RowView> source) {
        return new Query(name, Routing.BY_KEY, (_, state) -> {
            RowView rows = source.apply(state);
            Rows answer = new Rows(rows.width());
            for (int row = 0; row < rows.size(); row++) {
                answer.addCopy(rows, row);
            }
            return answer;
        });
    }

    static List<String> read(PublishedWindow window, List<Query> listings) {
        List<String> facts = new ArrayList<>();
        for (Query query : listings) {
            for (Rows rows : window.askAll(query, new Rows(1))) {
                for (int row = 0; row < rows.size(); row++) {
                    facts.add(fact(query.name(), rows.get(row, 0), rows.get(row, 1), rows.get(row, 2)));
                }
            }
        }
        return facts;
    }

    static String fact(String listing, long first, long second, long third) {
        return listing + " " + first + " " + second + " " + third;
    }
}
