package dev.windlass.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.util.Iterator;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

@Timeout(60)
class ResumedFeedTest {
    @ParameterizedTest
    @CsvSource({"Windlass-Watchlist, 404", "Windlass-Cluster, 412"})
    void aFeedDoesNotGoOnWithAnotherListOrCluster(String header, int status) throws IOException {
        AtomicInteger windows = new AtomicInteger(3);
        try (FakeNode node = new FakeNode();
                WindlassClient client = new WindlassClient(node.url())) {
            node.serve("/v1/watchlists", exchange -> {
                int window = windows.getAndIncrement();
                exchange.getResponseHeaders().set(header, window < 5 ? "7" : "8");
                FakeNode.answer(exchange, 200, window == 3 ? "id: 3\n\n" : event(window));
            });
            WatchFeed feed = client.watchlist("case").follow(4L);

            assertThat(feed.next()).isInstanceOf(WatchFeed.Changes.class);
            assertThatThrownBy(feed::next)
                    .isInstanceOfSatisfying(
                            WindlassException.class, e -> assertThat(e.status()).isEqualTo(status));
            assertThat(feed.position()).isEqualTo(5);
        }
    }

    @ParameterizedTest
    @CsvSource({"a, 7, true", "a, 8, false", "b, 8, true"})
    void aBookmarkIsOfOneListInItsCluster(String cluster, String list, boolean goesOn) throws IOException {
        String bookmark = bookmarkAfterAnEvent("a", "7", watchlist -> watchlist.follow(0L));

        if (goesOn) {
            assertThat(bookmarkAfterAnEvent(cluster, list, watchlist -> watchlist.resume(bookmark)))
                    .isEqualTo(bookmarkAfterAnEvent(cluster, list, watchlist -> watchlist.follow(0L)));
        } else {
            assertThatThrownBy(() -> bookmarkAfterAnEvent(cluster, list, watchlist -> watchlist.resume(bookmark)))
                    .isInstanceOfSatisfying(
                            WindlassException.class, e -> assertThat(e.status()).isEqualTo(404));
        }
    }

    @Test
    void aBookmarkThatNamesNoListStillWorks() throws IOException {
        assertThat(bookmarkAfterAnEvent("a", "7", watchlist -> watchlist.resume("2@a")))
                .startsWith("5@a");
    }

    private static String bookmarkAfterAnEvent(String cluster, String list, Function<Watchlist, WatchFeed> start)
            throws IOException {
        try (FakeNode node = new FakeNode();
                WindlassClient client = new WindlassClient(node.url())) {
            node.serve("/v1/watchlists", exchange -> {
                exchange.getResponseHeaders().set("Windlass-Cluster", cluster);
                exchange.getResponseHeaders().set("Windlass-Watchlist", list);
                FakeNode.answer(exchange, 200, event(4));
            });
            try (WatchFeed feed = start.apply(client.watchlist("case"))) {
                feed.next();
                return feed.bookmark();
            }
        }
    }

    @Test
    void aStoredPositionIsInDoubtUntilANodeHasJudgedIt() throws IOException {
        List<String> lastIds = new CopyOnWriteArrayList<>();
        Iterator<String> replies = List.of(
                        "id: 3\n\n", "event: gap\nid: 3\ndata: {\"from\": 1, \"to\": 3}\n\n", event(4))
                .iterator();
        try (FakeNode node = new FakeNode();
                WindlassClient client = new WindlassClient(node.url())) {
            node.serve("/v1/watchlists", exchange -> {
                lastIds.add(String.valueOf(exchange.getRequestHeaders().getFirst("Last-Event-ID")));
                FakeNode.answer(exchange, 200, replies.next());
            });
            WatchFeed feed = client.watchlist("case").follow(4L);

            assertThat(feed.next()).isEqualTo(new WatchFeed.Gap(1, 3));
            assertThat(feed.next()).isInstanceOf(WatchFeed.Changes.class);
            assertThat(lastIds).containsExactly("3@", "3@", "null");
        }
    }

    private static String event(long window) {
        return "id: %d\ndata: {\"window\": %d, \"changes\": []}\n\n".formatted(window, window);
    }
}
