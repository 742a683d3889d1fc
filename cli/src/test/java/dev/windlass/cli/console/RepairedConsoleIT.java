package dev.windlass.cli.console;

import static org.assertj.core.api.Assertions.assertThat;

import dev.windlass.fixtures.Caller;
import dev.windlass.fixtures.RunningCluster;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.io.TempDir;

/** What the console says of splits and of the deny-list stays true while others retract and deny. */
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
class RepairedConsoleIT {
    private static final long WINDOW_MILLIS = 60_000;

    private static Browser browser;
    private static RunningCluster cluster;
    private static String home;
    private static long latestWindow = -1;
    private static int batches;

    @BeforeAll
    static void start(@TempDir Path directory) throws IOException {
        browser = Browser.start(directory);
        cluster = RunningCluster.create(directory, 1, "--clock", "manual");
        home = "http://127.0.0.1:" + cluster.port() + "/";
        // Add many unrelated accounts. With only a few, each retraction would be applied by a rebuild of all rings.
        publish(IntStream.range(0, 3_000).mapToObj(at -> "a" + at + ",b" + at).toArray(String[]::new));
    }

    @AfterEach
    void thePageHadNoErrors() {
        browser.open("about:blank");
        assertThat(browser.errors()).isEmpty();
    }

    @AfterAll
    static void stop() {
        try (var _ = browser;
                var _ = cluster) {
            // The block is empty: it only closes both, even if one failed to start.
        }
    }

    @Test
    void aSplitIsFoundBehindAnyNumberOfLaterRetractions() {
        publish("d1,d2", "d2,d3", "d3,d4");
        retractPair("d2", "d3");
        String split = "after the retractions of window " + latestWindow;
        IntStream.range(0, 5).forEach(other -> retractPair("a" + other, "b" + other));

        browser.open(home + "#ring?account=d1");
        browser.await("#history", split + ". 2 accounts left it: d3, d4.");

        IntStream.range(5, 20).forEach(other -> retractPair("a" + other, "b" + other));
        browser.open(home + "#ring?account=d1");
        browser.await("#history", "Older retractions have not been searched for splits");
        browser.click("history", "Search further");
        browser.await("#history", split + ". 2 accounts left it: d3, d4.");
    }

    @Test
    void aSplitIsFoundThoughTheRingGrewInItsWindow() {
        publish("e1,e2", "e2,e3", "e3,e4");
        publish(IntStream.range(1, 10).mapToObj(at -> "f0,f" + at).toArray(String[]::new));
        publish("e1,f0");
        post("/v1/retractions", Map.of("links", List.of(Map.of("src", "e2", "dst", "e3"))));
        RunningCluster.await("the retraction", () -> {
            publish(IntStream.range(0, 3)
                    .mapToObj(at -> "f0,f" + latestWindow + ":" + at)
                    .toArray(String[]::new));
            return areAllApplied();
        });

        browser.open(home + "#ring?account=e1");

        browser.await("#history", "after the retractions of window " + latestWindow + ". 2 accounts left it: e3, e4.");
        browser.await("#history", "Among the links that it lost is the one without a kind between e2 and e3.");
    }

    /**
     * This test and the next must run first. The other tests' retractions start a rebuild, after which each part of a history is a
     * single account.
     */
    @Test
    @Order(1)
    void aPartThatHasLostAccountsIsNotPassedOffAsTheRingThatJoined() {
        publish(IntStream.range(1, 300).mapToObj(at -> "m0,m" + at).toArray(String[]::new));
        publish(IntStream.range(1, 200).mapToObj(at -> "n0,n" + at).toArray(String[]::new));
        publish("m0,n0");
        retractPair("n0", "n7");

        browser.open(home + "#ring?account=m0");

        browser.await("#history td", "199 accounts from ring n0");
    }

    @Test
    @Order(2)
    void aPartThatIsTooLargeToCountHasNoSize() throws IOException {
        publish(IntStream.range(1, 33_000).mapToObj(at -> "g0,g" + at).toArray(String[]::new));
        publish(IntStream.range(0, 33_000).mapToObj(at -> "k,k" + at).toArray(String[]::new));
        long joined = publish("g0,k");
        retractPair("g0", "g7");

        browser.open(home + "#ring?account=k");

        browser.await("#history td", "accounts from ring g0, too many to count");
        browser.await("#history", "Its ring had 66,001 accounts");
        String file = "history-window-%d-only-newest-without-retracted-merges.csv".formatted(latestWindow);
        assertThat(browser.export("history", file).get(1)).startsWith(joined + ",\"'g0\",,");
    }

    @Test
    void anAccountThatAPrefixDeniesIsCalledDenied() {
        publish("ip:9.1,user");
        post("/v1/deny-list/add", Map.of("prefixes", List.of("ip:9.")));
        retract(Map.of("accounts", List.of("ip:9.1")));

        browser.open(home + "#retractions");
        browser.enter("#retractions input", "ip:9.1");

        browser.awaitToast("ip:9.1 is already retracted and denied.");
    }

    @Test
    void hubsFollowTheDenyListAndKeepWhatIsTyped() {
        post("/v1/deny-list/add", Map.of("accounts", List.of("hub")));
        browser.open(home + "#hubs");
        browser.await("#deny-list tr", "hub" + absent() + "0Allow");
        browser.type("#deny-list input[name=account]", "half an id");
        browser.click("#busiest h2");

        send("hub,1", "hub,2", "hub,3");
        browser.await("#deny-list tr", "hub" + absent() + "3Allow");
        post("/v1/deny-list/add", Map.of("accounts", List.of("colleague")));
        browser.await("#deny-list td", "colleague");

        assertThat(browser.valueOf("#deny-list input[name=account]")).isEqualTo("half an id");
    }

    @Test
    void allowingAsksFirst() {
        post("/v1/deny-list/add", Map.of("prefixes", List.of("aaa:")));
        browser.open(home + "#hubs");
        browser.await("#deny-list td", "aaa:");

        browser.click("deny-list", "Allow");
        assertThat(browser.confirm()).contains("Accept new links", "aaa:");

        browser.awaitToast("is allowed from now on");
    }

    @Test
    void aRetractionThatIsBegunWhileTheViewIsReadAgainGetsItsQuestion() throws IOException {
        publish("slow,1");
        try (Gateway gateway = new Gateway(cluster.port())) {
            browser.open(gateway.url() + "#retractions");
            browser.await("#retractions input");
            gateway.hold("GET /v1/retractions");
            gateway.awaitHeld();

            browser.enter("#retractions input", "slow");
            gateway.release();

            browser.awaitPreview();
            browser.open("about:blank");
        }
    }

    @Test
    void aPhoneShowsProgressAndButtonsBesideALongId() throws IOException {
        String account = "device:0f8fad5b-d9cb-469f-a165-70867728950e";
        retract(Map.of(
                "accounts", List.of(account), "reason", "Account \"%s\": a shared test device".formatted(account)));
        publish(account + ",7");
        post("/v1/deny-list/add", Map.of("accounts", List.of(account + "0")));
        browser.usePhoneScreen();
        try {
            assertNothingIsOffTheScreen("retractions", "#retractions");
            assertNothingIsOffTheScreen("hubs", "#busiest");
            assertNothingIsOffTheScreen("hubs", "#deny-list");
        } finally {
            browser.useDesktopScreen();
        }
    }

    private static void assertNothingIsOffTheScreen(String view, String card) throws IOException {
        browser.open(home + "#" + view);
        double hidden = browser.measure(card + " .scroll", "element.scrollWidth - element.clientWidth");
        browser.screenshot("phone-" + view);
        assertThat(hidden).as(card).isZero();
    }

    private static String absent() {
        int retractions = cluster.get(0, "/v1/windows/latest")
                .json()
                .get("total_retractions")
                .asInt();
        return retractions > 0 ? "retracted or never linked" : "not seen yet";
    }

    private static void retractPair(String one, String other) {
        retract(Map.of("links", List.of(Map.of("src", one, "dst", other))));
    }

    private static void retract(Map<String, Object> body) {
        post("/v1/retractions", body);
        RunningCluster.await("the retraction", () -> {
            cluster.publish(++latestWindow);
            return areAllApplied();
        });
    }

    private static boolean areAllApplied() {
        return cluster.get(0, "/v1/retractions")
                .json()
                .get("retractions")
                .valueStream()
                .allMatch(each -> each.get("state").asString().equals("applied"));
    }

    private static void post(String path, Map<String, Object> body) {
        assertThat(cluster.ask(0, node -> node.post(path, Caller.toJson(body))).status())
                .isIn(200, 202);
    }

    private static void send(String... pairs) {
        String time = "," + (latestWindow + 1) * WINDOW_MILLIS + "\n";
        String key = "batch-" + batches++;
        cluster.ask(0, node -> node.csv(key, String.join(time, pairs) + time)).text();
    }

    private static long publish(String... pairs) {
        send(pairs);
        cluster.publish(++latestWindow);
        return latestWindow;
    }
}
