package dev.windlass.service.endpoints;

import static org.assertj.core.api.Assertions.assertThat;

import dev.windlass.client.WatchFeed;
import dev.windlass.client.WindlassClient;
import dev.windlass.components.ComponentsJob;
import dev.windlass.server.endpoints.Backend;
import java.io.IOException;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse.BodyHandlers;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.UUID;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A browser's EventSource sends back the last id that it has seen, and no header of ours. */
@Timeout(60)
class ResumedStreamsTest extends ServedInMemory {
    private static final String WINDOWS = "/v1/events";
    private static final String WATCHED = "/v1/watchlists/case/events";
    private static final Map<String, String> NO_CACHE = Map.of("Cache-Control", "no-cache");

    @ParameterizedTest
    @ValueSource(strings = {WINDOWS, WATCHED})
    void aReaderOfTheOriginalGetsAGapOnceAndThenEveryNewWindow(String path) throws IOException {
        serveCluster(OptionalLong.of(0), 2);

        try (Source source = new Source(path, "4")) {
            assertThat(source.next()).isEqualTo("gap 2 {\"from\":1,\"to\":4}");
            publish(3, "1,13," + 3 * MINUTE);
            assertThat(source.next()).startsWith("message 3 {\"window\":3,");
            String id = source.awaitStamp();

            publish(4, "1,14," + 4 * MINUTE);
            try (Source resumed = new Source(path, id)) {
                assertThat(resumed.next()).startsWith("message 4 {\"window\":4,");
            }
        }
    }

    @Test
    void aReaderThatReturnsBeforeTheRestoreHasBegunIsToldAfterIt() throws IOException {
        serveCluster(OptionalLong.empty(), -1);

        try (Source source = new Source(WINDOWS, "3")) {
            restoredWindow = OptionalLong.of(1);
            publish(1, "1,2," + MINUTE);
            assertThat(source.next()).isEqualTo("gap 1 {\"from\":2,\"to\":3}");
        }
    }

    @Test
    void anIdOfOneRestoredClusterDoesNotResumeOnAnother() throws IOException {
        serveCluster(OptionalLong.of(0), 2);
        String id;
        try (Source source = new Source(WINDOWS + "?window=2", null)) {
            source.next();
            id = source.awaitStamp();
        }
        serveCluster(OptionalLong.of(0), 3);

        try (Source source = new Source(WINDOWS, id)) {
            assertThat(source.next()).isEqualTo("gap 2 {\"from\":1,\"to\":2}");
            assertThat(source.next()).startsWith("message 3 ");
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {WINDOWS, WATCHED})
    void anIdResumesOnItsOwnClusterAndGetsAGapOnANewOneThatHasPassedIt(String path) throws IOException {
        serveCluster(OptionalLong.empty(), 2);
        String id;
        try (Source source = new Source(path + "?window=2", null, NO_CACHE)) {
            source.next();
            publish(3, "1,13," + 3 * MINUTE);
            id = source.awaitStamp();
        }
        try (Source source = new Source(path, id, NO_CACHE)) {
            assertThat(source.block()).as("the first block").startsWith("message", "3");
        }
        serveCluster(OptionalLong.empty(), 3);

        for (String stampedOrNot : List.of(id, "2")) {
            try (Source source = new Source(path, stampedOrNot, NO_CACHE)) {
                assertThat(source.next()).isEqualTo("gap 2 {\"from\":0,\"to\":2}");
                assertThat(source.next()).startsWith("message 3 ");
            }
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {WINDOWS, WATCHED})
    void aReaderThatIsAheadOfTheClusterGetsAGapAndThenEveryNewWindow(String path) throws IOException {
        serveCluster(OptionalLong.empty(), 2);

        try (Source source = new Source(path, "4")) {
            assertThat(source.next()).isEqualTo("gap 2 {\"from\":0,\"to\":4}");
            publish(3, "1,13," + 3 * MINUTE);
            assertThat(source.next()).startsWith("message 3 ");
        }
    }

    @Test
    void aStampOfAnotherClusterGetsAGapEvenAtTheBackupsWindow() throws IOException {
        serveCluster(OptionalLong.of(2), 3);

        try (Source source = new Source(WINDOWS, "2@" + UUID.randomUUID())) {
            assertThat(source.next()).isEqualTo("gap 2 {\"from\":0,\"to\":2}");
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {WINDOWS, WATCHED})
    void aProgramThatResumesByNumberAloneGetsAGapAndOnlyWindowsAsIds(String path) throws IOException {
        for (OptionalLong restored : List.of(OptionalLong.empty(), OptionalLong.of(1))) {
            serveCluster(restored, 3);

            try (Stream<String> lines = node.send(
                            node.request(path).header("Last-Event-ID", "1"), BodyHandlers.ofLines())
                    .body()) {
                assertThat(lines.takeWhile(line -> !line.equals("id: 3")))
                        .containsSequence("event: gap", "id: 1", "data: {\"from\":0,\"to\":1}", "", "id: 2")
                        .noneMatch(line -> line.contains("@"));
            }
        }
    }

    @Test
    void aJavaFeedResumesFromItsBookmarkWithAGapOnlyOnAnotherCluster() throws IOException {
        serveCluster(OptionalLong.empty(), 2);
        String bookmark;
        try (WindlassClient client =
                new WindlassClient(node.request("/").build().uri())) {
            try (WatchFeed feed = client.watchlist("case").follow(0L)) {
                feed.next();
                feed.next();
                bookmark = feed.bookmark();
            }
            try (WatchFeed feed = client.watchlist("case").resume(bookmark)) {
                assertThat(feed.next()).extracting("window").isEqualTo(2L);
            }
        }
        serveCluster(OptionalLong.empty(), 3);

        try (WindlassClient client =
                        new WindlassClient(node.request("/").build().uri());
                WatchFeed resumed = client.watchlist("case").resume(bookmark);
                WatchFeed byNumber = client.watchlist("case").follow(2L)) {
            assertThat(resumed.bookmark()).as("until the gap is read").isEqualTo(bookmark);
            for (WatchFeed feed : List.of(resumed, byNumber)) {
                assertThat(feed.next()).isEqualTo(new WatchFeed.Gap(0, 1));
                assertThat(feed.bookmark()).matches("2@" + client.status().clusterId() + "/-?[0-9]+");
                assertThat(feed.next()).extracting("window").isEqualTo(2L);
            }
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {WINDOWS, WATCHED})
    void aStreamNamesItsCharset(String path) throws IOException {
        serveCluster(OptionalLong.empty(), 0);

        var reply = node.send(node.request(path), BodyHandlers.ofLines());
        reply.body().close();

        assertThat(reply.headers().firstValue("Content-Type")).hasValue("text/event-stream; charset=utf-8");
    }

    @Test
    void aReaderThatNamesItsClusterGetsNoGapAndOnlyWindowsAsIds() throws IOException {
        serveCluster(OptionalLong.of(0), 3);
        String cluster = node.get("/v1/status").json().get("cluster_id").asString();

        HttpRequest.Builder request =
                node.request(WINDOWS).header("Last-Event-ID", "1").header("Windlass-Cluster", cluster);
        try (Stream<String> lines = node.send(request, BodyHandlers.ofLines()).body()) {
            assertThat(lines.takeWhile(line -> !line.equals("id: 3")).filter(line -> !line.isEmpty()))
                    .contains("id: 2")
                    .allMatch(line -> line.matches("id: 2|data: \\{\"window\".*"));
        }
    }

    @Test
    void aReaderFromBeforeTheBackupGetsAGapThoughTheRestoredListWatchedNothingThen() throws IOException {
        serveCluster(OptionalLong.of(3), 3);
        node.post("/v1/watchlists/changed/add", "{\"accounts\": [1]}").text();
        publish(4, "1,14," + 4 * MINUTE);

        try (Source source = new Source("/v1/watchlists/changed/events", "0")) {
            assertThat(source.next()).isEqualTo("gap 0 {\"from\":0,\"to\":0}");
            assertThat(source.next()).isEqualTo("gap 3 {\"from\":1,\"to\":3}");
            assertThat(source.next()).startsWith("message 4 ");
        }
    }

    @Test
    void anIdOfAnUnknownClusterIsDoubtedThoughTheCallNamesThisOne() throws IOException {
        serveCluster(OptionalLong.of(0), 3);
        String cluster = node.get("/v1/status").json().get("cluster_id").asString();

        try (Source source = new Source(WATCHED, "2@", Map.of("Windlass-Cluster", cluster))) {
            assertThat(source.next()).isEqualTo("gap 2 {\"from\":1,\"to\":2}");
        }
        serveCluster(OptionalLong.empty(), 3);
        try (Source source = new Source(WATCHED, "2@")) {
            assertThat(source.next()).isEqualTo("gap 2 {\"from\":0,\"to\":2}");
        }
    }

    private void serveCluster(OptionalLong restored, long published) throws IOException {
        Backend backend = serve(ComponentsJob.CONTRACTION);
        backend.attach(engine);
        backend.node().identity().bind(UUID.randomUUID(), "The test");
        restoredWindow = restored;
        node.post("/v1/watchlists/case/add", "{\"accounts\": [1]}").text();
        for (long window = 0; window <= published; window++) {
            publish(window, "1," + (10 + window) + "," + window * MINUTE);
        }
    }

    /** Reads as the HTML standard says. */
    private final class Source implements AutoCloseable {
        private final Stream<String> stream;
        private final Iterator<String> lines;
        private String lastId = "";

        Source(String path, String id) {
            this(path, id, Map.of());
        }

        Source(String path, String id, Map<String, String> headers) {
            HttpRequest.Builder request = node.request(path).header("Accept", "text/event-stream");
            headers.forEach(request::header);
            stream = node.send(id == null ? request : request.header("Last-Event-ID", id), BodyHandlers.ofLines())
                    .body();
            lines = stream.iterator();
        }

        /** Returns the next event's type, id and data. */
        String next() {
            List<String> event = block();
            while (event.isEmpty()) {
                event = block();
            }
            return String.join(" ", event);
        }

        String awaitStamp() {
            assertThat(block()).isEmpty();
            return lastId;
        }

        private List<String> block() {
            String type = "message";
            List<String> event = new ArrayList<>();
            for (String line = lines.next(); !line.isEmpty(); line = lines.next()) {
                String[] field = line.split(": ", 2);
                switch (field[0]) {
                    case "id" -> lastId = field[1];
                    case "event" -> type = field[1];
                    case "data" -> event.addAll(List.of(type, lastId, field[1]));
                    default -> {}
                }
            }
            return event;
        }

        @Override
        public void close() {
            stream.close();
        }
    }
}
