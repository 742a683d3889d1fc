package dev.windlass.cli.console;

import static org.assertj.core.api.Assertions.assertThat;

import dev.windlass.fixtures.Caller;
import dev.windlass.fixtures.RunningCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.openqa.selenium.Keys;
import org.openqa.selenium.interactions.Actions;

/** Holds what the console says to what is so, while its user does not wait, pastes ids, selects text or comes back late. */
class TruthfulConsoleIT {
    private static final long WINDOW_MILLIS = 60_000;
    private static final String DENY_INPUT = "#deny-list input";

    private static Browser browser;
    private static RunningCluster cluster;
    private static String home;
    private static long latestWindow = -1;

    @BeforeAll
    static void start(@TempDir Path directory) throws IOException {
        browser = Browser.start(directory);
        cluster = RunningCluster.create(directory, 1, "--clock", "manual", "--no-strict-ids");
        home = "http://127.0.0.1:" + cluster.port() + "/";
        publish("1,2");
    }

    @AfterEach
    void thePageHadNoErrors() {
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
    void aDenyGoesOnAfterItsViewIsLeft() {
        browser.open(home + "#hubs");
        deny("left");
        browser.click("nav a[href='#path']");
        browser.type("main input[name=from]", "half an id");

        assertThat(awaitOutcomes(1)).containsExactly("left is denied from now on.");
        assertThat(browser.valueOf("main input[name=from]")).isEqualTo("half an id");
    }

    @Test
    void aRingShowsItsTagsAndTheOverviewRanksByThem() throws IOException {
        cluster.ask(0, node -> node.post("/v1/tags/fraud/add", "{\"accounts\": [\"mule:1\", \"mule:3\"]}"))
                .text();
        cluster.ask(0, node -> node.post("/v1/tags/constructor/add", "{\"accounts\": [\"mule:2\"]}"))
                .text();
        long window = publish("mule:1,mule:2", "mule:2,mule:3");

        browser.open(home + "#overview");
        browser.click("by-tag", "fraud");
        browser.await("#by-tag th", "With fraud");
        assertThat(browser.texts("#by-tag td")).containsExactly("mule:1", "3", "+3", "2");
        browser.screenshot("rings-by-tag");
        browser.click("by-tag", "mule:1");
        browser.await("#tagged td", "mule:2");
        browser.click("tags", "fraud");
        browser.await("#tagged td", "mule:3");
        assertThat(browser.texts("#tags td")).containsExactly("constructor", "1", "fraud", "2");
        assertThat(browser.export("tagged", "fraud-members-window-" + window + ".csv"))
                .hasSize(3);
        browser.screenshot("ring-tags");
    }

    @Test
    void twoDeniesAtOnceAreBothReported() {
        publish("hub:1,hub:2");
        browser.open(home + "#hubs");
        browser.click("busiest", "Deny");
        browser.confirm();
        deny("hub:2");

        assertThat(awaitOutcomes(2))
                .containsExactlyInAnyOrder("hub:1 is denied from now on.", "hub:2 is denied from now on.");
        browser.await("#deny-list td", "hub:1");
        browser.await("#deny-list td", "hub:2");
    }

    @Test
    void aPastedSpaceIsPartOfAnIdOnlyIfALinkSaysSo() throws IOException {
        publish("pasted,spaced ");
        browser.open(home + "#hubs");
        String question = deny("pasted ");
        awaitOutcomes(1);
        assertThat(accountsOf("/v1/deny-list")).contains("pasted").doesNotContain("pasted ");
        assertThat(question).contains("“pasted”").doesNotContain("No link");

        browser.open(home + "#watchlists");
        browser.type("#watchlists input[name=account]", "pasted\u00a0");
        browser.enter("#watchlists input[name=name]", "spaces");
        browser.await("#watched td");
        browser.enter("#watched input", "spaced ");
        browser.await("#watched td", "spaced ");
        assertThat(accountsOf("/v1/watchlists/spaces")).containsExactly("pasted", "spaced ");
        browser.screenshot("spaces");
    }

    @Test
    void aLineEndInAnIdSurvivesAPrefilledField() {
        publish("\"cust:9\r\",ended", "cust:9,other");
        browser.open(home + "#ring?account=cust:9%0D");
        browser.await("h1", "cust:9\u240d");
        browser.click("main .heading .actions > button");
        browser.enter("#watchlists input[name=name]", "ends");
        browser.await("#watched td");
        assertThat(accountsOf("/v1/watchlists/ends")).containsExactly("cust:9\r");

        browser.open(home + "#path?from=cust:9%0D");
        browser.enter("main input[name=to]", "ended");
        browser.await(".figures", "1 link");
    }

    @Test
    void anIdWithSpacesAtItsEndsIsQuotedEverywhere() {
        publish("trail ,trailer");
        browser.open(home + "#ring?account=trail%20");
        assertThat(browser.await(".graph text")).contains("“trail ”");
        assertThat(browser.texts(".graph a > title")).contains("“trail ”");
        assertThat(browser.texts(".graph line > title").getFirst()).startsWith("“trail ” → trailer");
        assertThat(browser.driver().getTitle()).startsWith("“trail ”");

        browser.open(home + "#hubs");
        deny("trail ");
        assertThat(awaitOutcomes(1)).containsExactly("“trail ” is denied from now on.");
    }

    @Test
    void watchingFromAPastWindowLeadsToThePresent() {
        long past = publish("past:1,past:2");
        publish("3,4");
        browser.open(home + "#ring?account=past:1&window=" + past);
        browser.click("main .heading .actions > button");
        browser.enter("#watchlists input[name=name]", "past");
        browser.await("#watched td");
        assertThat(browser.url()).doesNotContain("window=");

        publish("past:2,past:3");
        browser.await("#changes tr", "past:12 → 3+1");

        browser.open(home + "#watchlists?name=past&window=" + past);
        browser.enter("#watched input", "past:4");
        browser.await("#watched td", "past:4");
        assertThat(browser.url()).doesNotContain("window=");
    }

    @Test
    void theLineForAPathThatIsNotDrawnIsLongEnoughToSee() throws IOException {
        publish(IntStream.range(0, 399)
                .mapToObj(at -> "c" + at + ",c" + (at + 1))
                .toArray(String[]::new));
        publish("c399,c400");

        browser.open(home + "#ring?account=c0");

        RunningCluster.await("a drawn line", () -> browser.measure("line.untraced", "element.getTotalLength()") > 0);
        browser.screenshot("long-chain");
        String shortest =
                "Math.min(...[...document.querySelectorAll('line.untraced')].map((line) => line.getTotalLength()))";
        assertThat(browser.measure("line.untraced", shortest)).isGreaterThan(60);
    }

    @Test
    void hubsShowsAColleaguesChangeAndKeepsWhatIsBeingTyped() {
        browser.open(home + "#hubs");
        browser.type(DENY_INPUT, "half an id");

        cluster.ask(0, node -> node.post("/v1/deny-list/add", "{\"accounts\": [\"by-a-colleague\"]}"))
                .text();

        browser.await("#deny-list td", "by-a-colleague");
        assertThat(browser.valueOf(DENY_INPUT)).isEqualTo("half an id");
    }

    @Test
    void aPrefixThatIsPastedFromAnExportLosesItsApostrophe() {
        browser.open(home + "#hubs");
        browser.enter("#deny-list input[name=prefix]", "'exported:");

        assertThat(browser.confirm()).contains("“exported:”");
        browser.await("#deny-list td", "Starts with exported:");
    }

    @Test
    void denyingAnUnseenAccountSaysSo() throws IOException {
        browser.open(home + "#hubs");

        assertThat(deny("misspelt")).contains("No link names it yet");

        browser.await("#deny-list tr", "misspeltnot seen yet");
        browser.screenshot("unseen");
    }

    @Test
    void aWatchlistShowsChangesFromLongAgo() throws IOException {
        watch("old", "old:1");
        watch("quiet", "nobody");
        long window = publish("old:1,old:2");
        latestWindow += 200;
        publish("3,4");

        browser.open(home + "#watchlists?name=old");
        browser.await("#changes tr", "old:10 → 2+2");
        assertThat(browser.texts("#changes td").getFirst()).isEqualTo(Long.toString(window));
        browser.screenshot("old-changes");
        browser.open(home + "#watchlists?name=quiet");
        browser.await("#changes", "No ring grew or split while it was watched, up to window");
    }

    @Test
    void aWatchlistOwnsUpToWindowsThatAreGone() throws IOException {
        watch("expired", "expired:1");
        publish("expired:1,expired:2");
        latestWindow += 5_000;
        publish("3,4");

        browser.open(home + "#watchlists?name=expired");

        browser.await("#changes", "Earlier windows are no longer kept");
        browser.await("#changes", "while it was watched, in windows " + (latestWindow - 1_438) + " to " + latestWindow);
        browser.screenshot("expired-changes");
        browser.open(home + "#overview?window=" + (latestWindow - 2_000));
        browser.await(".message", "is no longer kept. The oldest is " + (latestWindow - 1_439));
    }

    @Test
    void aWatchlistSaysThatItShowsOnlyItsNewestChanges() {
        List<String> accounts =
                IntStream.range(0, 201).mapToObj(id -> "many:" + id).toList();
        watch("many", accounts.toArray(String[]::new));
        publish(accounts.stream().map(account -> account + ",many").toArray(String[]::new));

        browser.open(home + "#watchlists?name=many");

        browser.await("#changes .hint", "The newest 200");
        assertThat(browser.texts("#changes tbody tr")).hasSize(200);
    }

    @Test
    void aChangeIsReportedAsRefusedOnlyIfItWas(@TempDir Path directory) throws IOException {
        try (RunningCluster secured = RunningCluster.create(directory, 1, "--secure", "--clock", "manual")) {
            secured.send(0, "one", "7,8,0");
            secured.publish(0);
            secured.ask(0, node -> node.post("/v1/watchlists/theirs/add", "{\"accounts\": [7]}"))
                    .text();
            browser.open("https://127.0.0.1:" + secured.port() + "/#watchlists");
            browser.await("dialog[open]");
            browser.enter(
                    "dialog input",
                    Files.readString(directory.resolve("data/credentials/read.token"))
                            .strip());
            browser.await("#watchlists tr", "theirsfirst-admin1");
            browser.await("#user", " · reader");
            browser.screenshot("owners");
            browser.click("watchlists", "theirs");
            browser.await("#watched", "Only first-admin or an administrator");
            assertThat(browser.texts("main button")).containsExactly("Export CSV");
            browser.click("nav a[href='#hubs']");
            browser.await("#busiest td", "7");
            assertThat(browser.texts("main button")).containsExactly("Export CSV");
            browser.click("busiest", "7");
            browser.await("#own-links td", "8");
            assertThat(browser.texts("main button")).noneMatch(text -> text.contains("Retract"));

            // The list changes hands while its page is open.
            browser.click("nav a[href='#watchlists']");
            browser.type("#watchlists input[name=account]", "7");
            browser.enter("#watchlists input[name=name]", "mine");
            browser.await("#watched button", "Remove");
            secured.ask(0, node -> node.post("/v1/watchlists/mine/owner", "{\"owner\": \"first-admin\"}"))
                    .text();
            browser.click("watched", "Remove");
            browser.confirm();
            assertThat(browser.awaitToast("belongs to first-admin")).doesNotContain("may or may not");

            ProcessHandle node = secured.process(0);
            node.destroyForcibly();
            node.onExit().join();
            browser.click("watched", "Remove");
            browser.confirm();
            browser.awaitToast("may or may not have been made");
            browser.await("#changes", "Not live");
            browser.open("about:blank");
        }
    }

    @Test
    void aWatchlistsSizesFollowItsChanges() throws IOException {
        watch("sizes", "size:1");
        long before = publish("size:1,size:2");
        browser.open(home + "#watchlists?name=sizes");
        browser.await("#watched tr", "size:1size:12");

        long window = publish("size:2,size:3");

        browser.await("#watched tr", "size:1size:13");
        assertThat(browser.valueOf("#window-number")).isEqualTo(Long.toString(window));
        assertThat(browser.export("watched", "sizes-window-" + window + ".csv")).contains("\"'size:1\",\"'size:1\",3");
        browser.click("#earlier");
        browser.await("#watched", "In window " + before);
        browser.await("#watched tr", "size:1size:12");
    }

    @Test
    void aLinkToOneWindowListsNoLaterChanges() {
        watch("shared", "shared:1");
        long window = publish("shared:1,shared:2");
        publish("shared:2,shared:3");
        browser.open(home + "#watchlists?name=shared&window=" + window);
        browser.await("#changes .hint", "up to window " + window);

        publish("shared:3,shared:4");
        browser.await("#window-age", "2 windows ago");

        assertThat(browser.texts("#changes tbody tr"))
                .singleElement()
                .asString()
                .endsWith("shared:10 → 2+2");
    }

    @Test
    void removingAnAccountAsksFirstAndKeepsItsChanges() {
        watch("leaving", "leaving:1");
        publish("leaving:1,leaving:2");
        browser.open(home + "#watchlists?name=leaving");
        browser.click("watched", "Remove");
        browser.decline();
        assertThat(accountsOf("/v1/watchlists/leaving")).containsExactly("leaving:1");

        browser.click("watched", "Remove");
        assertThat(browser.confirm()).contains("leaving:1");

        browser.await("#watched", "The list is empty");
        browser.await("#changes tr", "leaving:10 → 2+2");
    }

    @Test
    void aFormKeepsTheFocusForTheNextId() {
        watch("typing", "typed:1");
        browser.open(home + "#watchlists?name=typing");
        browser.enter("#watched input", "typed:2");
        browser.await("#watched td", "typed:2");

        new Actions(browser.driver()).sendKeys("typed:3" + Keys.ENTER).perform();

        browser.await("#watched td", "typed:3");
        assertThat(accountsOf("/v1/watchlists/typing")).containsExactly("typed:1", "typed:2", "typed:3");
        browser.await("#window-age", "Live");
    }

    @Test
    void accountsAreDeniedAndWatchedBeforeTheFirstWindow(@TempDir Path directory) throws IOException {
        try (RunningCluster fresh = RunningCluster.create(directory, 1, "--clock", "manual")) {
            browser.open("http://127.0.0.1:" + fresh.port() + "/#hubs");
            deny("early");
            browser.await("#deny-list tr", "earlynot seen yet");
            browser.screenshot("before-first-window");
            browser.click("nav a[href='#watchlists']");
            browser.type("#watchlists input[name=account]", "ann");
            browser.enter("#watchlists input[name=name]", "first");
            browser.await("#watched tr", "annnot seen yet");

            assertThat(fresh.send(0, "first", "early,ann,0\nann,bob,0")
                            .get("accepted")
                            .asInt())
                    .isOne();
            fresh.publish(0);

            browser.await("#watched tr", "annann2");
            browser.await("#changes tr", "ann0 → 2+2");
            browser.open("about:blank");
        }
    }

    @Test
    void aViewThatStandsStillForASelectionSaysSo() throws IOException {
        browser.open(home);
        browser.await("#window-age", "Live");
        browser.select(".figures dd");
        publish("later:1,later:2");
        browser.await("#window-age", "Paused");
        assertThat(browser.texts("#window-age").getFirst()).doesNotContain("Live");
        browser.screenshot("paused-overview");
        browser.selectNothing();
        browser.await("#by-growth td", "later:1");
        browser.await("#window-age", "Live");

        browser.click("#health");
        browser.await("h1", "Healthy");
        browser.select("#nodes td");
        browser.await("h1", "Paused");
        assertThat(browser.texts("h1").getFirst()).doesNotContain("Healthy");
        browser.screenshot("paused-cluster");
        browser.selectNothing();
        browser.await("h1", "Healthy");
    }

    @Test
    void aSilentNodeIsNeitherLiveNorHealthy(@TempDir Path directory) throws IOException, InterruptedException {
        try (RunningCluster silent = RunningCluster.create(directory, 1, "--clock", "manual")) {
            silent.publish(0);
            browser.open("http://127.0.0.1:" + silent.port());
            browser.await(".figures");
            browser.await("#window-age", "Live");
            browser.await("#health", "Healthy");

            silent.signal(0, "STOP");
            try {
                browser.await("#window-age", "Not live");
                browser.await("#health", "No answer");
                browser.screenshot("silent");
            } finally {
                silent.process(0).destroyForcibly();
                browser.open("about:blank");
            }
        }
    }

    /** Denies an account with the form, and returns the question that was confirmed. */
    private static String deny(String account) {
        browser.enter(DENY_INPUT, account);
        return browser.confirm();
    }

    private static List<String> awaitOutcomes(int count) {
        RunningCluster.await(count + " outcomes", () -> outcomes().size() >= count);
        return outcomes();
    }

    private static List<String> outcomes() {
        return browser.toasts().stream()
                .filter(toast -> !toast.startsWith("Waiting"))
                .toList();
    }

    private static List<String> accountsOf(String list) {
        return cluster.get(0, list)
                .json()
                .get("accounts")
                .valueStream()
                .map(id -> id.asString())
                .toList();
    }

    private static void watch(String list, String... accounts) {
        String body = Caller.toJson(Map.of("accounts", List.of(accounts)));
        cluster.ask(0, node -> node.post("/v1/watchlists/" + list + "/add", body))
                .text();
    }

    /** Publishes pairs of ids as the next window, and returns its number. */
    private static long publish(String... pairs) {
        long window = ++latestWindow;
        cluster.ask(0, node -> node.watermark(window * WINDOW_MILLIS)).text();
        String rest = "," + window * WINDOW_MILLIS + "\n";
        cluster.send(0, "window-" + window, String.join(rest, pairs) + rest);
        cluster.publish(window);
        return window;
    }
}
