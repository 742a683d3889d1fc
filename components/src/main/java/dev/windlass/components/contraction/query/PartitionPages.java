package dev.windlass.components.contraction.query;

import dev.windlass.api.Keys;
import dev.windlass.api.PartitionView;
import dev.windlass.api.PublishedWindow;
import dev.windlass.api.Query;
import dev.windlass.api.Rows;
import java.util.function.Consumer;
import java.util.function.ObjLongConsumer;

/** Pages through a query in all partitions at once. The last row of each answer says where that partition goes on. */
final class PartitionPages {
    /** The most rows that a partition looks at for one page. All partitions together answer with about as many. */
    static final int ROWS = 32_768;

    private PartitionPages() {}

    /**
     * Asks all partitions for page after page, until all have ended. {@code request} adds the request's row for an
     * address, which is a partition and an offset. {@code action} gets all answers of one round together.
     */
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

    /**
     * Adds an answer's last row, which says to go on at row {@code next}, or that the partition has ended if
     * {@code next} has reached {@code count}.
     */
    static Rows end(Rows answer, PartitionView state, int next, int count) {
        answer.add(next < count ? Keys.address(state.partition(), next) : PublishedWindow.END);
        return answer;
    }
}
