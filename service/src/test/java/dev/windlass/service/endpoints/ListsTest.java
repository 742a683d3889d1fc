package dev.windlass.service.endpoints;

import static dev.windlass.fixtures.Caller.parse;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.windlass.client.Batch;
import dev.windlass.client.DeniedLinks;
import dev.windlass.client.Verdict;
import dev.windlass.client.WatchFeed;
import dev.windlass.client.WatchFeed.Change;
import dev.windlass.client.WatchFeed.Changes;
import dev.windlass.client.Watchlist;
import dev.windlass.client.WindlassClient;
import dev.windlass.engine.memory.Use;
import dev.windlass.fixtures.Caller;
import dev.windlass.fixtures.Caller.Answer;
import dev.windlass.fixtures.RunningCluster;
import java.net.URI;
import java.net.http.HttpResponse.BodyHandlers;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(120)
class ListsTest extends ServedInMemory {
    private WindlassClient client;
    private Watchlist watchlist;

    @BeforeEach
    void connect() {
        client = new WindlassClient(URI.create("http://127.0.0.1:" + node.port()));
        watchlist = client.watchlist("case-1");
    }

    @AfterEach
    void disconnect() {
        client.close();
    }

    @Test
    void removedAccountsKeepTheirEarlierEventsUntilAGapTakesTheirPlace() {
        List<String> others =
                IntStream.range(0, 1_000).mapToObj(id -> "other-" + id).toList();
        watchlist.add(others);
        watchlist.add(List.of("bob"));
        publish(0, "bob,cy,0\n");
        watchlist.remove(others);
        watchlist.remove(List.of("bob"));
        assertThat(dataOfWindow0()).contains("\"account\":\"bob\"");

        List<String> more =
                IntStream.range(0, 10_000).mapToObj(id -> "more-" + id).toList();
        watchlist.add(more);
        publish(1, "1,2,60000\n");
        watchlist.remove(more);

        assertThat(dataOfWindow0()).isEqualTo("data: {\"from\":0,\"to\":0}");
    }

    /** Returns the stream's data line for window 0, which is empty if the stream skips that window. */
    private String dataOfWindow0() {
        try (Stream<String> lines = node.send(
                        node.request("/v1/watchlists/case-1/events?window=0"), BodyHandlers.ofLines())
                .body()) {
            return lines.dropWhile(line -> !line.equals("id: 0"))
                    .skip(1)
                    .findFirst()
                    .orElseThrow();
        }
    }

    @Test
    void theBusiestAccountsAreThoseOfOneKeptWindow() {
        publish(0, "1,card:9,0\n2,card:9,0\ncard:9,1,0\n3,3,0\n");
        publish(1, "5,6,60000\n");

        assertThat(node.get("/v1/windows/0/busiest?limit=3").json()).isEqualTo(parse("""
                {"window": 0, "links": 4, "accounts": [
                  {"account": "card:9", "links": 3}, {"account": "1", "links": 2}, {"account": "2", "links": 1}]}"""));
        assertThat(node.get("/v1/windows/latest/busiest").json().get("accounts"))
                .hasSize(2);
        node.get("/v1/windows/2/busiest").problem(404, "not published");
        node.get("/v1/windows/0/busiest?limit=1001").problem(400, "limit");
        node.watermark(9 * MINUTE).text();
        node.get("/v1/windows/0/busiest").problem(410, "no longer kept");
    }

    @Test
    void deniedLinksKeepTheirPlacesAmongTheOtherVerdictsAndReachNoWindow() {
        publish(0, "1,7,0\n");
        client.denyList().add(List.of("7", "card:9"));

        Answer answer = node.csv("k", ",1,60000\n1,card:9,60000,card\n007,2,60000,x\n7,2,0\n2,3,0\n7,card:9,60000\n");
        node.watermark(2 * MINUTE).text();

        assertThat(answer.json()).isEqualTo(parse("""
                {"accepted": 1, "rejected": [
                  {"index": 0, "reason": "invalid", "detail": "src is empty"}, {"index": 1, "reason": "denied"},
                  {"index": 3, "reason": "denied"}, {"index": 4, "reason": "late"}, {"index": 5, "reason": "denied"}]}"""));
        assertThat(node.get("/v1/windows/1/links").rowsUnder("src,dst,time,kind"))
                .containsExactly("007,2,60000,x");
        assertThat(node.get("/v1/accounts/7").json().get("size").asInt()).isEqualTo(2);
    }

    @Test
    void prefixesDenyTextsAndIntegersAndEachEntryCountsItsLinks() {
        client.denyList().add(List.of("ip:10.0.0.1", "idle"));
        assertThat(client.denyList().addPrefixes(List.of("ip:10.", "4111"))).containsExactly("4111", "ip:10.");
        Batch batch = Batch.ofCsv(
                "k",
                "a,ip:10.0.0.1,0\nip:10.9,b,0\nc,ip:10.8,0\nc,ip:100.1,0\n4111222233334444,d,0\n411,d,0\n"
                        .getBytes(UTF_8));
        List<DeniedLinks> counts = List.of(
                new DeniedLinks("ip:10.0.0.1", null, 1),
                new DeniedLinks(null, "4111", 1),
                new DeniedLinks(null, "ip:10.", 2));

        Verdict first = client.send(batch.countingDenied());

        assertThat(first.rejected()).extracting(Verdict.Rejection::index).containsExactly(0, 1, 2, 4);
        assertThat(first.denied()).isEqualTo(counts);
        assertThat(client.denyList().denied()).isEqualTo(counts);
        client.denyList().removePrefixes(List.of("ip:10."));
        assertThat(client.send(batch.countingDenied())).isEqualTo(first);
        assertThat(node.csv("new", "ip:10.9,b,0").text()).contains("\"accepted\":1");
    }

    @Test
    void listsFarBeyondWhatTheVotersCouldHoldReportEveryChange() {
        List<String> ids =
                IntStream.range(0, 10_000).mapToObj(id -> "x".repeat(120) + id).toList();
        IntStream.range(0, 3).forEach(list -> client.watchlist("other-" + list).add(ids));
        assertThat(watchlist.add(ids)).isEqualTo(ids);
        publish(0, ids.stream().skip(1_500).map(id -> id + ",7,0\n").collect(Collectors.joining()));

        try (WatchFeed feed = watchlist.follow(0L)) {
            assertThat(feed.next())
                    .isEqualTo(new Changes(
                            0,
                            ids.stream()
                                    .skip(1_500)
                                    .map(id -> new Change(id, "7", 8_501, null, 0))
                                    .toList()));
            RunningCluster.await("a stream that waits to hold no list", () -> memory.reservedBytes(Use.WATCHES) == 0);
        }
    }

    @Test
    void aRepeatGetsItsFirstVerdictWhateverTheListHasBecome() {
        byte[] body = Caller.binary(1, 7, 0, 8, 2, 0, 3, 4, 0);
        String before = node.links("before", Caller.BINARY, body).text();
        client.denyList().add(List.of("7"));
        String during = node.links("during", Caller.BINARY, body).text();
        client.denyList().add(List.of("8"));
        client.denyList().remove(List.of("7"));

        assertThat(before).contains("\"accepted\":3");
        assertThat(during).contains("\"accepted\":2", "\"index\":0");
        assertThat(node.links("before", Caller.BINARY, body).text()).isEqualTo(before);
        assertThat(node.links("during", Caller.BINARY, body).text()).isEqualTo(during);
        assertThat(node.links("after", Caller.BINARY, body).text()).contains("\"accepted\":2", "\"index\":1");
    }

    @Test
    void aNodeThatCannotBeSureOfTheListAcceptsNothingAndHoldsTheWindowOpen() {
        metadata.cutOff = true;

        node.csv("k", "1,2,0\n").problem(503, "deny-list");

        assertThat(engine.pushBacks).hasPositiveValue();
    }

    @Test
    void aChangePastALimitIsRefusedWhole() {
        String tooMany = accounts(10_001, "");
        String tooLong = accounts(8_000, "x".repeat(120));

        node.post("/v1/deny-list/add", tooMany).problem(413, "10000 accounts");
        node.post("/v1/deny-list/add", tooLong).problem(413, "900000 bytes");
        node.post("/v1/watchlists/a/add", tooMany).problem(413, "10000 accounts");
        node.post("/v1/deny-list/add", accounts(1_001, "").replace("accounts", "prefixes"))
                .problem(413, "1000 prefixes");
        node.post("/v1/deny-list/add", "{\"prefixes\": [\"ip:\", \"\"]}").problem(400, "prefixes[1]");
        node.post("/v1/deny-list/add", "{}").problem(400, "accounts or prefixes");
        node.post("/v1/watchlists/a/add", "{\"accounts\": [\"ann\", \"\"]}").problem(400, "accounts[1]");
        node.post("/v1/watchlists/a%20b/add", accounts(1, "")).problem(400, "name");

        assertThat(client.denyList().accounts()).isEmpty();
        assertThat(client.watchlists()).isEmpty();
    }

    @Test
    void eventsReportAccountsThatAppearGrowAndMergeFromWhenTheyWereAdded() {
        watchlist.add(List.of("7"));
        try (WatchFeed live = watchlist.follow(null)) {
            publish(0, "7,8,0\nann,bob,0\n");
            watchlist.add(List.of("bob", "7"));
            publish(1, "7,8,60000\n1,2,60000\n");
            publish(3, "8,ann,180000\n");

            List<Changes> expected = List.of(
                    new Changes(0, List.of(new Change("7", "7", 2, null, 0))),
                    new Changes(3, List.of(new Change("7", "7", 4, "7", 2), new Change("bob", "7", 4, "ann", 2))));
            assertThat(List.of(live.next(), live.next())).isEqualTo(expected);
            try (WatchFeed again = watchlist.follow(0L)) {
                assertThat(List.of(again.next(), again.next())).isEqualTo(expected);
            }
        }
    }

    @Test
    void aRemovedAccountKeepsTheChangesOfTheWindowsInWhichItWasWatched() {
        watchlist.add(List.of("7"));
        publish(0, "7,8,0\n");
        watchlist.remove(List.of("7"));
        publish(1, "7,9,60000\n");
        watchlist.add(List.of("7"));
        publish(2, "7,10,120000\n");

        try (WatchFeed feed = watchlist.follow(0L)) {
            assertThat(List.of(feed.next(), feed.next()))
                    .containsExactly(
                            new Changes(0, List.of(new Change("7", "7", 2, null, 0))),
                            new Changes(2, List.of(new Change("7", "7", 4, "7", 3))));
        }
    }

    @Test
    void aQuietStreamMovesItsIdOnAndPassesEmptyWindowsInOneStep() {
        watchlist.add(List.of("7"));
        publish(4, "1,2,60000\n");

        try (Stream<String> lines = node.send(
                        node.request("/v1/watchlists/case-1/events?window=1"), BodyHandlers.ofLines())
                .body()) {
            assertThat(lines.limit(6)).containsExactly("id: 0", "", "id: 1", "", "id: 4", "");
        }
    }

    @Test
    void windowsBeforeAnyAccountWasWatchedArePassedInOneStep() {
        publish(2, "7,1,0\n7,2,60000\n7,3,120000\n");
        watchlist.add(List.of("7"));
        publish(3, "7,4,180000\n");

        try (Stream<String> lines = node.send(
                        node.request("/v1/watchlists/case-1/events?window=0"), BodyHandlers.ofLines())
                .body()) {
            assertThat(lines.limit(6).collect(Collectors.joining("\n"))).startsWith("id: -1\n\nid: 2\n\nid: 3\ndata:");
        }
    }

    @Test
    void windowsThatCannotBeComparedAnyMoreAreAGap() {
        watchlist.add(List.of("7"));
        publish(8, "7,1,0\n7,2,240000\n7,3,300000\n");

        try (WatchFeed feed = watchlist.follow(0L)) {
            assertThat(feed.next()).isEqualTo(new WatchFeed.Gap(0, 4));
            assertThat(feed.next()).isEqualTo(new Changes(5, List.of(new Change("7", "1", 4, "1", 3))));
            assertThat(feed.position()).isEqualTo(6);
        }
    }

    @Test
    void deletingAListEndsItsFeeds() {
        assertThat(watchlist.add(List.of("b", "a/b", "b"))).containsExactly("b", "a/b");
        assertThat(watchlist.remove(List.of("b", "c"))).containsExactly("a/b");
        assertThat(client.watchlists()).containsExactly(new Watchlist.Summary("case-1", 1));

        try (WatchFeed feed = watchlist.follow(null)) {
            watchlist.delete();
            watchlist.delete();
            publish(0, "a/b,1,0\n");

            assertThatThrownBy(feed::next).hasMessage("There is no watchlist named case-1");
        }
    }

    private static String accounts(int count, String prefix) {
        return Caller.toJson(Map.of(
                "accounts",
                IntStream.range(0, count).mapToObj(id -> prefix + id).toList()));
    }
}
