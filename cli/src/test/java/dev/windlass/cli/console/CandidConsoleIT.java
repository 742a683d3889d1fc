package dev.windlass.cli.console;

import static org.assertj.core.api.Assertions.assertThat;

import dev.windlass.fixtures.Caller;
import dev.windlass.fixtures.RunningCluster;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The console says where a search or a preview ends, is old or has failed, and does not pass that off as a finding. */
class CandidConsoleIT {
    private static final long WINDOW_MILLIS = 60_000;

    private static Browser browser;
    private static RunningCluster cluster;
    private static String home;
    private static long latestWindow = -1;

    @BeforeAll
    static void start(@TempDir Path directory) throws IOException {
        browser = Browser.start(directory);
        cluster = RunningCluster.create(directory, 1, "--clock", "manual", "--bind-kinds", "card,device");
        home = "http://127.0.0.1:" + cluster.port() + "/";
        tag("fraud", Stream.of("c"));
        publish(Stream.of(
                "a,b,card", "b,c,card", "a,c,device", "p,shop,merchant", "q,shop,merchant", "r,shop,merchant"));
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
    void accountsAreNotLinkedOnlyIfNoLimitEndedTheSearch() {
        browser.open(home + "#path?from=p&to=q&max_degree=2");
        browser.await(".message h2", "No path within these limits");
        browser.await(".message", "It did not go on from shop");
        browser.open(home + "#path?from=p&to=q&kinds=card");
        browser.await(".message h2", "No path within these limits");
        browser.open(home + "#path?from=p&to=a");
        browser.await(".message h2", "Not linked");
    }

    @Test
    void aMembersDistanceAndItsPathAreOfOneSearch() {
        browser.open(home + "#ring?account=a&kinds=card");
        browser.await("#tagged tbody tr", "2 links");
        browser.click("tagged", "Why?");
        browser.await(".figures dd", "2 links");
        browser.enter("main input[name=to]", "b");
        browser.await(".figures dd", "1 link");
        assertThat(browser.url()).contains("kinds=card");

        browser.open(home + "#ring?account=a&hops=101");
        browser.await("#tagged tbody tr", "Not known");
    }

    @Test
    void theNearestOfManyTaggedMembersComeFirst() {
        tag("many", Stream.concat(IntStream.range(0, 2_000).mapToObj(n -> "far" + n), Stream.of("zz-near")));
        publish(Stream.concat(
                IntStream.range(0, 2_000).mapToObj(n -> "middle" + n % 4 + ",far" + n + ",card"),
                Stream.of("middle0", "middle1", "middle2", "middle3", "zz-near").map(id -> "start," + id + ",card")));

        browser.open(home + "#ring?account=start&tag=many");

        assertThat(browser.await("#tagged tbody tr"))
                .hasSize(200)
                .first()
                .asString()
                .startsWith("zz-near1 link");
    }

    @Test
    void theExportOfASearchThatStoppedEarlySaysSoInItsName() throws IOException {
        long window = publish(IntStream.range(0, 11_000)
                .mapToObj(at -> "mall:" + at % 20 + "," + (at < 20 ? "shopper" : "visitor:" + at) + ",merchant"));

        browser.open(home + "#ring?account=shopper");

        assertThat(browser.export("near", "tagged-near-window-" + window + "-stopped-early.csv"))
                .hasSize(1);
    }

    @Test
    void aPreviewSaysWhenItIsOldAndCanBeMadeAgain() {
        publish(Stream.of("hub,h1,card"));
        browser.open(home + "#retractions");
        browser.enter("main input[name=account]", "hub");
        assertThat(browser.awaitPreview()).contains("No ring would come apart");

        publish(Stream.of("hub,h2,card", "hub,h3,card"));
        browser.await("#question", "Later windows have been published");
        browser.click("question", "Work it out again");

        browser.await("#question", "would come apart into 3 rings");
    }

    @Test
    void aPendingRetractionIsNamedInAPreviewAndPausesWithItsView() {
        publish(Stream.of("t1,t2,card", "t2,t3,card", "t1,t3,card"));
        retract(Map.of("links", List.of(Map.of("src", "t1", "dst", "t2"))));

        browser.open(home + "#ring?account=t3");
        browser.click("#own-links td button");
        assertThat(browser.awaitPreview()).contains("1 retraction is pending");

        browser.open(home + "#retractions");
        browser.await("#retractions tbody tr", "Waiting for its window");
        browser.type("main input[name=account]", "x");
        browser.await("#retractions tbody tr", "Paused");
        publish(Stream.of("t8,t9,card"));
    }

    @Test
    void anAccountThatReturnsIsNotAmongThoseThatLeftIt() {
        publish(Stream.of("back,k1,card", "back,k2,card"));
        retract(Map.of("accounts", List.of("back")));
        while (cluster.get(0, "/v1/retractions").text().contains("pending")) {
            publish(Stream.of("t8,t9,card"));
        }
        publish(Stream.of("back,k3,card"));

        browser.open(home + "#ring?account=back");

        browser.await("#history", "2 accounts left it: k1, k2.");
    }

    @Test
    void whatANodeDidNotAnswerCanBeTriedAgainAndDoesNotPassForDone() throws IOException {
        publish(Stream.of("u1,u2,card"));
        try (Gateway gateway = new Gateway(cluster.port())) {
            gateway.hold("GET /v1/near");
            browser.open(gateway.url() + "#ring?account=u1");
            gateway.awaitHeld();
            gateway.goDown();
            browser.await("#near", "This node does not answer");
            gateway.comeBack();
            browser.click("near", "Try again");
            browser.await("#near .extent", "Reached 2 accounts");

            gateway.hold("POST /v1/retractions/preview");
            browser.click("#own-links td button");
            gateway.awaitHeld();
            gateway.goDown();
            assertThat(browser.awaitPreview()).contains("This node does not answer");
            gateway.comeBack();
            browser.click("question", "Work it out again");
            browser.await("#question", "would come apart into 2 rings");

            gateway.goDown();
            browser.agreeToRetract("a mistake");
            browser.await("#orders", "may or may not have been made");
            browser.click("orders", "Dismiss");
            assertThat(browser.texts("#orders p")).isEmpty();
        }
    }

    private static void retract(Map<String, ?> removal) {
        assertThat(cluster.ask(0, node -> node.post("/v1/retractions", Caller.toJson(removal)))
                        .status())
                .isEqualTo(202);
    }

    private static void tag(String name, Stream<String> accounts) {
        String body = Caller.toJson(Map.of("accounts", accounts.toList()));
        cluster.ask(0, node -> node.post("/v1/tags/" + name + "/add", body)).text();
    }

    /** Publishes rows of two ids and a kind as the next window, and returns its number. */
    private static long publish(Stream<String> links) {
        String time = "," + ++latestWindow * WINDOW_MILLIS + ",";
        cluster.send(
                0,
                "window-" + latestWindow,
                links.map(link -> link.replaceFirst(",(?=[^,]*$)", time)).collect(Collectors.joining("\n")));
        cluster.publish(latestWindow);
        return latestWindow;
    }
}
