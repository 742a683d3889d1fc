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
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.openqa.selenium.Keys;
import tools.jackson.databind.JsonNode;

/** The console retracts once, and says only what is so, while replies are slow or lost and after links have been taken back. */
class InterruptedConsoleIT {
    private static final long WINDOW_MILLIS = 60_000;
    private static final String RETRACT = ".heading button:nth-of-type(2)";
    private static final String RETRACTING = "POST /v1/retractions";

    private static Browser browser;
    private static RunningCluster cluster;
    private static String direct;
    private static long latestWindow = -1;

    private Gateway gateway;
    private int retractionsBefore;

    @BeforeAll
    static void start(@TempDir Path directory) throws IOException {
        browser = Browser.start(directory);
        cluster = RunningCluster.create(directory, 1, "--clock", "manual");
        direct = "http://127.0.0.1:" + cluster.port() + "/";
    }

    @BeforeEach
    void startGateway() throws IOException {
        gateway = new Gateway(cluster.port());
        retractionsBefore = retractions().size();
    }

    @AfterEach
    void stopGateway() {
        try (var _ = gateway) {
            browser.open("about:blank");
        }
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
    void aRetractionWhoseReplyIsLostIsMadeOnceAlsoIfItIsRepeatedElsewhere() {
        retractUpToTheReply("lost");
        gateway.goDown();
        browser.await("#orders", "Its retraction is not confirmed yet. This page keeps trying");

        browser.open(direct + "#ring?account=lost");
        browser.click(RETRACT);
        browser.awaitToast("lost is already denied, and its links are being taken back");

        gateway.comeBack();
        browser.open(gateway.url() + "#retractions");
        browser.awaitToast("The retraction of lost has been made");
        browser.await("#retractions td", "The account lost");
        assertMade(1);
    }

    @Test
    void aPageThatIsClosedDuringTheDenialStillRetracts() {
        gateway.hold(RETRACTING);
        confirmRetraction("closed");
        RunningCluster.await(
                "the denial", () -> cluster.get(0, "/v1/deny-list").text().contains("closed"));
        browser.open("about:blank");

        RunningCluster.await("the retraction", () -> retractions().size() > retractionsBefore);
        gateway.release();
        browser.open(gateway.url());
        browser.awaitToast("The retraction of closed has been made");
        assertMade(1);
    }

    @Test
    void aSecondTabDoesNotStopAnOrderThatIsSlowToArrive() {
        gateway.holdRequests(RETRACTING);
        confirmRetraction("unhurried");
        gateway.awaitHeld();
        browser.inNewTab(() -> {
            browser.open(gateway.url());
            browser.await("#orders", "It is not denied now");
        });

        gateway.release();
        browser.awaitToast("unhurried is denied, and its links are being taken back");
        assertMade(1);
    }

    @Test
    void aLaterVisitLeavesAnAccountThatWasAllowedAgain() {
        loseRequestFor("allowed");
        post("/v1/deny-list/add", "allowed");
        browser.open(direct + "#hubs");
        browser.await("#deny-list tr", "allowed0Allowstill in a ring of 2 in window " + latestWindow);
        post("/v1/deny-list/remove", "allowed");

        browser.open(gateway.url());

        browser.await("#orders", "somebody may have allowed it since");
        assertThat(cluster.get(0, "/v1/deny-list").json().get("accounts").toString())
                .doesNotContain("allowed");
        browser.click("orders", "Leave it");
        assertMade(0);
    }

    /** The page cannot tell this from an account that was denied and allowed again. */
    @Test
    void aCallWithoutAReplyIsNotRepeatedWhileItsAccountIsNotDenied() {
        gateway.holdRequests(RETRACTING);
        confirmRetraction("spared");
        gateway.awaitHeld();
        gateway.goDown();
        browser.await("#orders", "This page keeps trying");
        gateway.comeBack();

        browser.await("#orders", "somebody may have allowed it since");
        browser.click("orders", "Leave it");
        assertMade(0);
    }

    @Test
    void aRedrawnButtonMakesNoSecondRetraction() {
        retractUpToTheReply("twice");
        browser.click("nav a[href='#hubs']");
        browser.click("busiest", "Retract and deny");
        browser.awaitToast("Retract and deny of twice is already under way");

        gateway.goDown();
        browser.await("#orders", "Its retraction is not confirmed yet. This page keeps trying");
        gateway.comeBack();

        browser.awaitToast("The retraction of twice has been made");
        assertMade(1);
    }

    @Test
    void twoPagesThatKnowNothingOfEachOtherMakeOneRetractionAndALaterOneIsNew() {
        gateway.holdRequests(RETRACTING);
        confirmRetraction("both");
        gateway.awaitHeld();
        browser.inNewTab(() -> {
            browser.open(direct + "#ring?account=both");
            browser.click(RETRACT);
            browser.agreeToRetract("another reason");
            browser.await("#retractions td", "another reason");
        });
        gateway.release();
        browser.awaitToast("The retraction of both has been made");
        assertMade(1);

        applyRetractions();
        post("/v1/deny-list/remove", "both");
        retractUpToTheReply("both");
        gateway.release();
        assertMade(2);
    }

    @Test
    void aCallThatArrivesAfterItsTwinLeavesAnAccountThatWasAllowedAgain() {
        gateway.holdRequests(RETRACTING);
        confirmRetraction("overtaken");
        gateway.awaitHeld();
        browser.inNewTab(() -> {
            browser.open(direct + "#ring?account=overtaken");
            browser.click(RETRACT);
            browser.agreeToRetract("");
            browser.await("#retractions td", "The account overtaken");
        });
        post("/v1/deny-list/remove", "overtaken");

        gateway.release();

        browser.awaitToast("The retraction of overtaken has been made");
        assertThat(cluster.get(0, "/v1/deny-list").text()).doesNotContain("overtaken");
        assertMade(1);
    }

    @Test
    void anOldOrderWaitsForANewWord() throws IOException {
        loseRequestFor("old");
        browser.open(gateway.url());
        browser.driver().executeScript("""
                for (const [name, order] of Object.entries(localStorage)) {
                  localStorage.setItem(name, JSON.stringify({ ...JSON.parse(order), confirmedAt: 0 }));
                }""");
        browser.open(gateway.url());
        gateway.release();
        browser.await("#orders", "has stopped. No retraction is confirmed. You confirmed it over ten minutes ago");
        browser.screenshot("stopped-retraction");
        assertThat(retractions()).hasSize(retractionsBefore);

        browser.click("orders", "Finish it");

        assertMade(1);
    }

    @Test
    void aRetractedIdIsNotTakenForItsTwin() {
        long before = publish("\"bob \",card:1", "bob,card:2", "bob,card:3");
        retract("bob ");

        browser.open(direct + "#overview?window=" + before);
        browser.click("by-growth", "bob ");
        assertThat(browser.await("#members td .id")).containsExactlyInAnyOrder("bob ", "card:1");
        browser.enter("#search input", "bob ");
        browser.await(".message", "bob  was retracted");
        browser.open(direct + "#retractions");
        browser.enter("#retractions input", "bob ");
        browser.awaitToast("“bob ” is already retracted, but not on the deny-list");
        assertMade(1);
    }

    @Test
    void aListedIdThatNoLinkNamesIsNotTakenForItsTwin() {
        publish("eve,card:4");
        post("/v1/watchlists/twins/add", "eve ");

        browser.open(direct + "#watchlists?name=twins");
        browser.click("watched", "eve ");

        browser.await(".message", "No link up to this window names eve .");
    }

    @Test
    void aRetractedAccountIsNotCalledUnseen() {
        publish("gone,stays");
        post("/v1/watchlists/gone/add", "gone");
        post("/v1/deny-list/add", "gone");
        retract("gone");

        browser.open(direct + "#watchlists?name=gone");
        browser.await("#watched tr", "goneretracted or never linked");
        browser.open(direct + "#path?from=gone&to=nobody");
        browser.await(".message", "gone was retracted. No link up to this window names nobody.");
        browser.open(direct + "#hubs");
        browser.await("#deny-list tr", "goneretracted or never linked");
        browser.enter("#deny-list input", "gone");
        assertThat(browser.confirm()).doesNotContain("No link");
        browser.awaitToast("gone is denied");
    }

    @Test
    void aHistorySaysWhatARetractionHasTakenFromIt() throws IOException {
        publish("h1,h2", "h2,h3", "h3,h4", "h4,h5", "i1,i2", "i2,i3");
        publish("h1,glue", "glue,i1", "glue,j1");
        publish("h2,i2");
        retract("glue");
        long split = latestWindow;
        cluster.publish(++latestWindow);

        browser.open(direct + "#ring?account=h1");

        browser.await("#history", "This history may be incomplete");
        browser.await(
                "#history",
                "had 10 accounts in window %d, and 8 after the retractions of window %d".formatted(split - 1, split));
        assertThat(browser.export("history", "history-window-%d-without-retracted-merges.csv".formatted(latestWindow)))
                .hasSizeGreaterThan(1);
    }

    /** Both sides are large enough for a repair to leave them in place, so the merge of the smaller is in no row. */
    @Test
    void aHistoryThatDoesNotAddUpSaysSo() {
        publish(IntStream.range(1, 40).mapToObj(at -> "left0,left" + at).toArray(String[]::new));
        publish(IntStream.range(1, 30).mapToObj(at -> "right0,right" + at).toArray(String[]::new));
        // A cluster with few accounts would be rebuilt instead.
        publish(IntStream.range(0, 3_000).mapToObj(at -> "a" + at + ",b" + at).toArray(String[]::new));
        publish("left0,right0");
        publish("left0,right1");
        String pair = "{\"links\": [{\"src\": \"left0\", \"dst\": \"right0\"}]}";
        assertThat(cluster.ask(0, node -> node.post("/v1/retractions", pair)).status())
                .isEqualTo(202);
        applyRetractions();
        JsonNode merges = cluster.get(0, "/v1/components/left0/history").json().get("merges");
        int joined =
                merges.valueStream().mapToInt(each -> each.get("size").asInt()).sum();

        browser.open(direct + "#ring?account=left0");

        browser.await("#history", "explain " + (1 + joined) + " of its 70 accounts");
    }

    @Test
    void theBarNamesTheWindowOfTheContentWhileAReadIsSlow() {
        long before = publish("slow:1,slow:2");
        browser.open(gateway.url());
        browser.await("#by-growth td", "slow:1");
        gateway.hold("GET /v1/components");
        long after = publish("slow:2,slow:3");
        gateway.awaitHeld();
        assertThat(browser.valueOf("#window-number")).isEqualTo(Long.toString(before));
        RunningCluster.await("a warning", () -> !browser.texts("#window-age").contains("Live"));
        gateway.release();
        browser.await("#by-growth tr", "slow:13+1");
        assertThat(browser.valueOf("#window-number")).isEqualTo(Long.toString(after));

        List<Runnable> ways = List.of(
                () -> browser.click("#latest"),
                () -> browser.click("#later"),
                () -> browser.enter("#window-number", Long.toString(after)));
        for (Runnable goOn : ways) {
            browser.open(gateway.url() + "#ring?account=slow:1&window=" + before);
            browser.await("#members");
            browser.await("#window-age", "1 window ago");
            // Let the page finish loading first. Its search for splits also reads members, and must not be the call
            // that is held.
            browser.awaitSettled();
            gateway.hold("GET /v1/components/members");
            goOn.run();
            gateway.awaitHeld();
            assertThat(browser.valueOf("#window-number")).isEqualTo(Long.toString(before));
            assertThat(browser.texts("#window-age")).containsExactly("1 window ago");
            gateway.release();
            browser.await("#members td", "slow:3");
            assertThat(browser.valueOf("#window-number")).isEqualTo(Long.toString(after));
        }
    }

    @Test
    void aRefreshThatIsUnderWayLeavesTheWindowsNumberToItsUser() {
        long wanted = publish("typed:1,typed:2");
        publish("typed:2,typed:3");
        browser.open(gateway.url());
        browser.await("#by-growth tr", "typed:13+1");
        gateway.hold("GET /v1/components");
        publish("typed:3,typed:4");
        gateway.awaitHeld();

        browser.press("#window-number", Keys.chord(Keys.CONTROL, "a"));
        gateway.release();
        String rankings =
                "performance.getEntriesByType('resource').filter(({ name }) => name.includes('v1/components?')"
                        + " && name.includes('window=%d')).length".formatted(latestWindow);
        RunningCluster.await("the replies", () -> browser.measure("main", rankings) >= 2);
        browser.await("#window-age", "Paused");
        browser.press("#window-number", Long.toString(wanted), Keys.ENTER);

        RunningCluster.await("the address", () -> browser.url().contains("window="));
        assertThat(browser.url()).endsWith("window=" + wanted);
    }

    @Test
    void aViewThatArrivesLateLeavesWhatIsSelectedOrTypedInTheBar() {
        long first = publish("late:1,late:2");
        publish("late:2,late:3");
        for (String typedMeanwhile : List.of("", "0")) {
            browser.open(gateway.url() + "#ring?account=late:1&window=" + first);
            browser.await("#members");
            // Let the page finish loading first. Its search for splits also reads members, and must not be the call
            // that is held.
            browser.awaitSettled();
            gateway.hold("GET /v1/components/members");
            browser.click("#later");
            gateway.awaitHeld();

            browser.press("#window-number", Keys.chord(Keys.CONTROL, "a"));
            typedMeanwhile.chars().forEach(digit -> browser.press("#window-number", Character.toString(digit)));
            gateway.release();
            browser.await("#members td", "late:3");
            browser.press("#window-number", "77");

            assertThat(browser.valueOf("#window-number")).isEqualTo(typedMeanwhile + "77");
        }
    }

    @Test
    void aFieldThatIsDrawnAgainKeepsItsSelection() {
        post("/v1/deny-list/add", "drawn:1");
        browser.open(direct + "#hubs");
        browser.type("#deny-list input", "wrong");
        browser.press("#deny-list input", Keys.chord(Keys.CONTROL, "a"));

        post("/v1/deny-list/add", "drawn:2");
        browser.await("#deny-list td", "drawn:2");
        browser.press("#deny-list input", "right");

        assertThat(browser.valueOf("#deny-list input")).isEqualTo("right");
    }

    @Test
    void aTagThatAWindowLacksIsNotSwappedForAnother() {
        post("/v1/tags/fraud/add", "tagged");
        long window = publish("tagged,card:5");

        browser.open(direct + "#overview?tag=mule");
        browser.await("#by-tag", "No account has the tag mule in window " + window);
        browser.open(direct + "#ring?account=tagged&tag=mule");
        browser.await("#tagged", "None has it in window " + window);
    }

    /** Returns once the node has answered, while the page still waits. */
    private void retractUpToTheReply(String account) {
        gateway.hold(RETRACTING);
        confirmRetraction(account);
        gateway.awaitHeld();
    }

    /** Leaves an order in the browser's storage of which the cluster has not heard. */
    private void loseRequestFor(String account) {
        gateway.holdRequests(RETRACTING);
        confirmRetraction(account);
        gateway.awaitHeld();
        browser.open("about:blank");
        gateway.loseHeld();
    }

    /** Makes an account the busiest, and confirms its retraction. */
    private void confirmRetraction(String account) {
        publish(account + "," + account + ":card", account + "," + account);
        browser.open(gateway.url() + "#ring?account=" + account);
        // Turn off the page's time-out of 30 s for a call, since on a slow machine the test may hold one for longer.
        browser.driver().executeScript("AbortSignal.timeout = () => new AbortController().signal");
        browser.click(RETRACT);
        browser.agreeToRetract("");
    }

    private void assertMade(int count) {
        browser.await("#orders:empty");
        assertThat(retractions()).hasSize(retractionsBefore + count);
    }

    private static JsonNode retractions() {
        return cluster.get(0, "/v1/retractions").json().get("retractions");
    }

    private static void retract(String account) {
        post("/v1/retractions", account);
        applyRetractions();
    }

    private static void applyRetractions() {
        RunningCluster.await("the retractions", () -> {
            cluster.publish(++latestWindow);
            return retractions()
                    .valueStream()
                    .allMatch(each -> each.get("state").asString().equals("applied"));
        });
    }

    private static void post(String path, String account) {
        String body = Caller.toJson(Map.of("accounts", List.of(account)));
        assertThat(cluster.ask(0, node -> node.post(path, body)).status()).isIn(200, 202);
    }

    private static long publish(String... pairs) {
        String time = "," + ++latestWindow * WINDOW_MILLIS + "\n";
        cluster.send(0, "window-" + latestWindow, String.join(time, pairs) + time);
        return cluster.publish(latestWindow).get("window").asLong();
    }
}
