package dev.windlass.components.contraction.query;

import dev.windlass.api.Keys;
import dev.windlass.api.PartitionView;
import dev.windlass.api.PublishedWindow;
import dev.windlass.api.Query;
import dev.windlass.api.Rows;
import java.util.function.Consumer;
import java.util.function.ObjLongConsumer;

/** Has all partitions go through something of their own at once. An answer's last row says where to go on. */
final class PartitionPages {
    /** A partition looks at so many rows for a page, and all together answer with about as many. */
    static final int ROWS = 32_768;

    private PartitionPages() {}

    /** {@code request} adds the row for a partition and an offset, and {@code action} gets all answers of a round. */
    static void forEachRound(
            PublishedWindow window, Query query, ObjLongConsumer<Rows> request, int width, Consumer<Rows> action) {
        Rows places = new Rows(1);
        for (int partition = 0; partition < window.partitions(); partition++) {
            places.add(Keys.address(partition, 0));
        }
        while (!places.isEmpty()) {
            Rows requests = new Rows(width);
            for (int place = 0; place < places.size(); place++) {
                request.accept(requests, places.get(place, 0));
            }
            places.clear();
            var pages = window.ask(query, requests);
            Rows found = new Rows(pages.getFirst().width());
            for (Rows page : pages) {
                found.addRange(page, 0, page.size() - 1);
                if (page.get(page.size() - 1, 0) != PublishedWindow.END) {
                    places.add(page.get(page.size() - 1, 0));
                }
            }
            action.accept(found);
        }
    }

    static boolean hasRoom(Rows answer, PartitionView state) {
        return answer.size() <= ROWS / state.partitions();
    }

    /** Ends an answer that has got to some of so many rows. */
    static Rows end(Rows answer, PartitionView state, int next, int count) {
        answer.add(next < count ? Keys.address(state.partition(), next) : PublishedWindow.END);
        return answer;
    }
}
