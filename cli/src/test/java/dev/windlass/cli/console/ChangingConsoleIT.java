package dev.windlass.cli.console;

import static org.assertj.core.api.Assertions.assertThat;

import dev.windlass.fixtures.Launch;
import dev.windlass.fixtures.RunningCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The console stays true while windows, lists and the cluster itself change under it, and for unusual rings on a small node. */
class ChangingConsoleIT {
    private static final long WINDOW_MILLIS = 60_000;
    private static final int BATCH_LINKS = 5_000;

    private static Browser browser;
    private static RunningCluster cluster;
    private static String home;
    private static long latestWindow = -1;

    @BeforeAll
    static void start(@TempDir Path directory) throws IOException {
        browser = Browser.start(directory);
        cluster = RunningCluster.createWith(
                Map.of("WINDLASS_JAVA_OPTS", ""),
                directory,
                1,
                "--allow-id",
                ".",
                "--clock",
                "manual",
                "--memory",
                "400m",
                "--keep-links",
                "2");
        home = "http://127.0.0.1:" + cluster.port() + "/";
        publish("1,2");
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
            // This closes both, whichever of them was started.
        }
    }

    @Test
    void steppingBackNeverChangesTheAccount() {
        long before = publish("ann,card:1");
        publish("\"ann \",card:2", "'ann,card:3");

        for (String address : List.of("path?from=ann+&to=card:1", "ring?account=ann+", "ring?account='ann")) {
            browser.open(home + "#" + address);
            browser.await("main h1");
            browser.click("#earlier");
            browser.await(".message", "Account not found in window " + before);
        }
    }

    @Test
    void aHubIsRetractedAndDeniedInOneStepOnceItsLinksAreCounted() throws IOException {
        long before = publish("junk,glued:1", "junk,glued:2", "glued:2,glued:3");
        browser.open(home + "#ring?account=junk");
        browser.await("#own-links td", "glued:2");
        browser.screenshot("own-links");

        browser.click(".heading button:nth-of-type(2)");
        assertThat(browser.agreeToRetract("")).contains("the 2 links of junk", "would come apart into 2 rings");
        browser.await("#retractions tr", "Waiting for its window");
        RunningCluster.await("the retraction", () -> {
            cluster.publish(++latestWindow);
            return cluster.ask(0, node -> node.get("/v1/accounts/junk")).status() == 404;
        });
        browser.await("#retractions tr", "Applied in window " + latestWindow);
        browser.screenshot("retractions");

        assertThat(cluster.ask(0, node -> node.get("/v1/deny-list")).text()).contains("junk");
        browser.open(home + "#ring?account=glued:1");
        browser.await("#own-links", "It has no links left");
        browser.open(home + "#ring?account=glued:1&window=" + before);
        browser.await("#members td", "glued:3");
    }

    @Test
    void aLinkToAPastedIdKeepsItsAccount() {
        publish("bo,card:4");
        browser.open(home + "#ring?account=bo+");
        browser.await("h1", "Ring of bo");

        assertThat(browser.url()).endsWith("account=bo");
    }

    @Test
    void aRingWhoseLabelIsADotOpens() {
        publish("cust:1,.", "cust:2,.");
        browser.open(home);

        browser.click("by-growth", ".");

        browser.await("#members td", "cust:2");
        browser.await("#history td", "cust:");
    }

    @Test
    void aPausedWatchlistStaysInOneWindow() {
        watch("paused", "paused:1");
        long before = publish("paused:1,paused:2");
        browser.open(home + "#watchlists?name=paused");
        browser.await("#changes tr", "0 → 2");
        browser.type("#watched input", "half an id");
        browser.await("#window-age", "Paused");
        // The card writes its hint again for each event. Of three more, one follows the window's own.
        publish("paused:2,paused:3");
        browser.driver().executeScript("""
                window.events = 0;
                new MutationObserver(() => events++)
                  .observe(document.querySelector('#changes .hint span'), { childList: true });""");
        RunningCluster.await("events", () -> browser.measure("main", "events") >= 3);

        assertThat(browser.texts("#watched .hint").getFirst()).contains("In window " + before);
        assertThat(browser.texts("#changes tbody tr")).hasSize(1);

        browser.evaluate("#watched input", "element.value = ''");
        browser.await("#changes tr", "2 → 3");
        browser.await("#watched tr", "paused:1paused:13");
    }

    @Test
    void aWatchlistShowsWhatOthersChange() {
        browser.open(home + "#watchlists");
        browser.await("#watchlists");
        watch("theirs", "theirs:1");
        browser.click("watchlists", "theirs");
        browser.await("#watched td", "theirs:1");

        watch("theirs", "theirs:2");
        browser.await("#watched td", "theirs:2");

        cluster.ask(0, node -> node.send(node.request("/v1/watchlists/theirs").DELETE()))
                .text();
        browser.await(".message", "There is no watchlist named theirs");
    }

    @Test
    void aSmallNodeExportsARingOfLongIds() throws IOException {
        int size = 110_000;
        long window = publish(IntStream.range(1, size)
                .mapToObj(account -> "big,%0120d".formatted(account))
                .toArray(String[]::new));
        browser.open(home + "#ring?account=big");

        assertThat(browser.export("members", "members-window-" + window + ".csv").stream()
                        .distinct()
                        .count())
                .isEqualTo(1 + size);
    }

    @Test
    void aChainTooLongToDrawStillShowsItsArrivals() {
        publish(IntStream.range(0, 600)
                .mapToObj(at -> "chain" + at + ",chain" + (at + 1))
                .toArray(String[]::new));
        publish("chain600,arrival");

        browser.open(home + "#ring?account=chain0");

        assertThat(browser.await(".graph a > title")).contains("chain600", "arrival");
        assertThat(browser.texts(".graph line.untraced")).contains("A path leads from chain0 to chain600");
    }

    @Test
    void hubsSaysThatOnlyTheLinksHaveExpired() {
        long window = publish("3,4");
        latestWindow += 5;
        publish("5,6");

        browser.open(home + "#hubs?window=" + window);

        browser.await("#busiest", "The raw links of window " + window + " have expired");
    }

    @Test
    void aDeadNodeIsNeverLiveAndItsSuccessorIsReadAfresh(@TempDir Path directory) throws IOException {
        int port;
        try (RunningCluster first = RunningCluster.create(directory, 1, "--clock", "manual")) {
            port = first.port();
            first.send(0, "first", "old:1,old:2,0");
            first.publish(5);
            browser.open("http://127.0.0.1:" + port + "/");
            browser.await("#by-size td", "old:1");
            browser.await("#window-age", "Live");
            browser.await("#health", "Healthy");
            browser.select("#health");

            first.process(0).destroyForcibly();
            browser.await("#health", "No answer");
            assertThat(browser.texts("#window-age").getFirst()).startsWith("Not live");
            browser.selectNothing();
        }

        Path other = Files.createDirectory(directory.resolve("other"));
        Launch launch = Launch.start(other, "cluster", "--data=data", "--nodes=1", "--port=" + port, "--clock=manual");
        try (RunningCluster second = new RunningCluster(launch, other, port, cluster.login())) {
            second.send(0, "second", "new:1,new:2,0");
            second.publish(0);

            browser.await("#by-size td", "new:1");
            assertThat(browser.valueOf("#window-number")).isEqualTo("0");
            browser.open("about:blank");
        }
    }

    private static void watch(String list, String account) {
        cluster.ask(0, node -> node.post("/v1/watchlists/" + list + "/add", "{\"accounts\": [\"" + account + "\"]}"))
                .text();
    }

    /** Publishes pairs of ids as the next window, and returns its number. */
    private static long publish(String... pairs) {
        long window = ++latestWindow;
        for (int start = 0; start < pairs.length; start += BATCH_LINKS) {
            String rows = List.of(pairs).subList(start, Math.min(pairs.length, start + BATCH_LINKS)).stream()
                    .map(pair -> pair + "," + window * WINDOW_MILLIS + "\n")
                    .collect(Collectors.joining());
            cluster.send(0, "window-" + window + "-" + start, rows);
        }
        cluster.publish(window);
        return window;
    }
}
