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
import org.openqa.selenium.Keys;
import tools.jackson.databind.JsonNode;

/** On a cluster with caps, an analyst sees how near the fraud is, and an admin what a retraction would do. */
class NearConsoleIT {
    private static final long WINDOW_MILLIS = 60_000;
    private static final String MARKUP = "<img src=x onerror=alert(1)>\"&";

    private static Browser browser;
    private static RunningCluster cluster;
    private static String home;
    private static long latestWindow = -1;

    /**
     * Ann and Bob share a device, which Cy takes over its cap. Ann and Di share a shop. S1 to s9 are a chain, whose ends are linked
     * later.
     */
    @BeforeAll
    static void start(@TempDir Path directory) throws IOException {
        browser = Browser.start(directory);
        cluster = RunningCluster.create(
                directory, 1, "--clock", "manual", "--bind-kinds", "card,device,", "--cap", "device:=2");
        home = "http://127.0.0.1:" + cluster.port() + "/";
        tag("fraud", "cy", "eve", "s9", MARKUP);
        tag("mule", "di");
        publish("ann,device:1,device", "bob,device:1,device", "bob,card:1,card", "eve,card:1,card");
        publish(IntStream.range(1, 9)
                .mapToObj(at -> "s" + at + ",s" + (at + 1) + ",card")
                .toArray(String[]::new));
        publish("cy,device:1,device", "ann,shop,merchant", "di,shop,merchant", "s1,s9,card");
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
    void anAccountsPageListsTheNearestTaggedAccountsAndTheLinksToThem() throws IOException {
        browser.open(home + "#ring?account=ann&window=2");

        assertThat(browser.await("#near tbody tr"))
                .containsExactly(
                        "cyfraud2 linksAnotherdevice → device:1fulldevicedoes not bind → cyWhy?",
                        "dimule2 linksAnothermerchantdoes not bind → shopmerchantdoes not bind → diWhy?",
                        "evefraud4 linksThe samedevice → device:1fulldevice → bobcard → card:1card → eveWhy?");
        assertThat(browser.texts("#near .extent .note")).contains("fraud: 1 at 2 links, 1 at 4 links.");
        assertThat(browser.await("#tagged tbody tr")).containsExactly("eve4 linksWhy?");
        assertThat(browser.export("near", "tagged-near-window-2.csv"))
                .contains("\"'eve\",\"'fraud\",4")
                .hasSize(4);
        browser.screenshot("near");

        browser.type("#near input[name=kinds]", "device, card");
        browser.enter("#near input[name=hops]", "3");
        browser.await("#near .extent", "within 3 links, by links of the kind device or card");
        assertThat(browser.texts("#near tbody td:first-child")).containsExactly("cy");

        browser.enter("#near input[name=max_degree]", "2");
        browser.await("#near", "The search met no tagged account");
        browser.await("#near .extent", "It did not go on from 1 account with more");
        browser.enter("#near input[name=hops]", "101");
        browser.await("#near > .note", "100");

        browser.open(home + "#ring?account=ann&window=1");
        assertThat(browser.await("#near tbody td:first-child")).containsExactly("eve");
    }

    @Test
    void aSearchThatStopsEarlySaysSo() {
        publish(IntStream.range(0, 11_000)
                .mapToObj(at -> "mall:" + at % 20 + "," + (at < 20 ? "shopper" : "visitor:" + at) + ",merchant")
                .toArray(String[]::new));

        browser.open(home + "#ring?account=shopper");
        browser.await("#near .extent", "The search stopped early, so it may have missed accounts at 2 links or more");
        browser.open(home + "#ring?account=mall:1&max_degree=10");
        browser.await("#near .extent", "nothing was searched");
    }

    @Test
    void whyShowsAShortestPathFirst() throws IOException {
        browser.open(home + "#ring?account=s1");
        browser.click("#members a[href*='to=s9']");
        browser.await("#short-drawing h2", "Shortest path");
        assertThat(browser.texts(".figures dd")).startsWith("1 link");

        browser.click(".heading a[href*='by=joined']");
        browser.await(".figures dd", "8 links");

        browser.open(home + "#path?from=ann&to=cy");
        browser.await(".notice", "They are in different rings");
        assertThat(browser.texts("#steps .mark")).containsExactly("full", "full", "does not bind");
        assertThat(browser.texts(".graph line.unbound")).hasSize(1);
        assertThat(browser.texts(".graph a.full > title")).containsExactly("device:1");
        browser.screenshot("shortest-path");

        browser.open(home + "#path?from=ann&to=eve&max_degree=2");
        browser.await(".notice", "There is no path by links of any kind, through no account with over 2 neighbours");
        browser.await(".figures dd", "4 links");
    }

    @Test
    void aFullIdAndItsLinksThatDoNotBindAreMarked() throws IOException {
        browser.open(home + "#ring?account=device:1");

        browser.await("h1", "Ring of device:1full");
        assertThat(browser.await("#own-links tr:has(.mark) td:first-child")).containsExactly("cy");
        assertThat(browser.texts("#members td:has(.mark) .id")).containsExactly("device:1");
        assertThat(browser.await(".graph a.full > title")).containsExactly("device:1");

        browser.open(home + "#ring?account=device:1&window=1");
        browser.awaitSettled();
        assertThat(browser.texts(".mark")).isEmpty();
    }

    @Test
    void anAdminSeesWhatWouldComeApartAndMayDecline() throws IOException {
        int before = retractions().size();
        browser.open(home + "#ring?account=device:1");
        browser.click(".heading button:nth-of-type(2)");

        assertThat(browser.awaitPreview())
                .contains("the 3 links of device:1", "Ring ann of 5 accounts would come apart into 2 rings");
        assertThat(browser.texts("#question tbody tr")).containsExactly("bob3", "ann1");
        browser.screenshot("preview");
        browser.click("question", "Cancel");

        for (String path : List.of("from=s1&to=s9", "from=cy&to=device:1")) {
            browser.open(home + "#path?" + path);
            browser.click("steps", "Retract");
            assertThat(browser.awaitPreview()).contains("No ring would come apart");
            browser.press("#question input", Keys.ESCAPE);
            browser.await("body:not(:has(#question))");
        }
        assertThat(retractions()).hasSize(before);
    }

    @Test
    void anAdminRetractsOneLinkOnceAndItsIdsStayText() throws IOException {
        String quoted = "\"" + MARKUP.replace("\"", "\"\"") + "\"";
        long before = publish("x1,x2,card", "x2," + quoted + ",", "x2," + quoted + ",<b>k</b>");
        String button = "#own-links tr:has(.id.long):not(:has(.kind)) button";
        browser.open(home + "#ring?account=x2");
        browser.await("#near td", MARKUP);
        browser.click(button);

        assertThat(browser.agreeToRetract("<i>typo</i>"))
                .contains(
                        "without a kind between " + MARKUP + " and x2", "of 3 accounts would come apart into 2 rings");
        browser.await("#retractions tr", "The link without a kind between " + MARKUP + " and x2");
        browser.await("#retractions td", "<i>typo</i>");
        browser.screenshot("link-retracted");

        browser.open(home + "#ring?account=x2");
        browser.click(button);
        browser.awaitToast("already being taken back");
        RunningCluster.await("the retraction", () -> {
            cluster.publish(++latestWindow);
            return retractions()
                    .valueStream()
                    .allMatch(each -> each.get("state").asString().equals("applied"));
        });
        browser.open(home + "#ring?account=x2");
        assertThat(browser.await("#own-links .kind")).containsExactlyInAnyOrder("card", "<b>k</b>");
        browser.await("#history", "1 account left it: " + MARKUP);

        browser.open(home + "#ring?account=x2&window=" + before);
        browser.click(button);
        assertThat(browser.awaitPreview()).contains("already gone");
        assertThat(browser.evaluate("#question .primary", "element.disabled")).isEqualTo(true);
        assertThat(retractions()).hasSize(1);
    }

    @Test
    void nobodyAgreesBeforeThePreviewHasComeOrFailed() throws IOException {
        try (Gateway gateway = new Gateway(cluster.port())) {
            browser.open(gateway.url() + "#path?from=bob&to=card:1");
            gateway.hold("POST /v1/retractions/preview");
            browser.click("steps", "Retract");
            gateway.awaitHeld();
            assertThat(browser.evaluate("#question .primary", "element.disabled"))
                    .isEqualTo(true);

            gateway.goDown();

            assertThat(browser.awaitPreview()).contains("It is not known which rings would come apart");
            assertThat(browser.evaluate("#question .primary", "element.disabled"))
                    .isEqualTo(false);
            browser.open("about:blank");
        }
    }

    @Test
    void aPhoneShowsTheDistancesAndTheQuestion() throws IOException {
        browser.usePhoneScreen();
        try {
            browser.open(home + "#ring?account=ann");
            browser.awaitSettled();
            browser.screenshot("phone-near");
            for (String part : List.of("html", "#near .scroll", "#own-links .scroll")) {
                assertThat(browser.measure(part, "element.scrollWidth - element.clientWidth"))
                        .as(part)
                        .isZero();
            }
            browser.click("#own-links td button");
            browser.awaitPreview();
            browser.screenshot("phone-question");
            assertThat(browser.measure("#question", "element.scrollWidth - element.clientWidth"))
                    .isZero();
        } finally {
            browser.useDesktopScreen();
        }
    }

    private static JsonNode retractions() {
        return cluster.get(0, "/v1/retractions").json().get("retractions");
    }

    private static void tag(String name, String... accounts) {
        String body = Caller.toJson(Map.of("accounts", List.of(accounts)));
        cluster.ask(0, node -> node.post("/v1/tags/" + name + "/add", body)).text();
    }

    /** Publishes rows of two ids and a kind as the next window, and returns its number. */
    private static long publish(String... links) {
        String time = "," + ++latestWindow * WINDOW_MILLIS + ",";
        String rows = Stream.of(links)
                .map(link -> link.replaceFirst(",(?=[^,]*$)", time))
                .collect(Collectors.joining("\n"));
        cluster.send(0, "window-" + latestWindow, rows);
        cluster.publish(latestWindow);
        return latestWindow;
    }
}
