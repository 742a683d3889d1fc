package dev.windlass.cli.console;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import dev.windlass.cli.console.Browser.Swipe;
import dev.windlass.fixtures.Caller;
import dev.windlass.fixtures.Launch;
import dev.windlass.fixtures.RunningCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.LocalDate;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.openqa.selenium.Keys;
import org.openqa.selenium.interactions.Actions;

/** Uses the console in a real browser, on a real node that has read the sample file of docs/investigation.md. */
class ConsoleIT {
    private static final Path SAMPLE = Launch.LAUNCHER.resolveSibling("docs/investigation.csv");
    private static final long LAST_SAMPLE_WINDOW = 20_518;
    private static final String ACCOUNTS_DRAWN = ".graph a > title";
    private static final String FIGURES = ".figures dd";

    private static Browser browser;
    private static RunningCluster cluster;
    private static String home;
    private static long latestWindow = LAST_SAMPLE_WINDOW;

    @BeforeAll
    static void start(@TempDir Path directory) throws IOException {
        browser = Browser.start(directory);
        cluster = RunningCluster.create(directory, 1, "--clock", "manual", "--window", "1d", "--allow-id", "..");
        home = "http://127.0.0.1:" + cluster.port() + "/";

        browser.open(home);
        browser.await(".message", "No window is published yet");
        try (Launch ingest = Launch.start(directory, "ingest", SAMPLE, "--url", home)) {
            ingest.output();
        }
        browser.await("#by-size td", "card:0071");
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
    void aLinkMayNameATimeInPlaceOfAWindow() {
        browser.open(home + "#ring?account=cust:4410&at=2026-03-05T23:59:00Z");

        browser.await(ACCOUNTS_DRAWN);
        assertThat(browser.url()).endsWith("window=20517").doesNotContain("at=");
    }

    @Test
    void anAccountLeadsToItsRingAndToWhyAnotherIsInIt() throws IOException {
        browser.open(home + "#ring?window=" + LAST_SAMPLE_WINDOW);
        browser.enter("main input", "cust:4410");

        List<String> drawn = browser.await(ACCOUNTS_DRAWN);
        assertThat(drawn).hasSize(40).containsExactlyInAnyOrderElementsOf(browser.texts("#members td .id"));
        List<String> links = browser.texts(".graph line > title").stream()
                .map(title -> title.replaceAll("(.*) → (.*)\n(\\S+) (.*) UTC", "$4,$1,$2,$3"))
                .toList();
        assertThat(links).hasSize(39).doesNotHaveDuplicates().isSubsetOf(Files.readAllLines(SAMPLE));
        assertThat(browser.texts("#history tr")).anyMatch(row -> row.matches("20517ring .*2026-03-05 02:14:09"));
        browser.screenshot("ring");

        browser.click(".graph a[href*='to=cust%3A7733'] circle");
        browser.await("#short-drawing h2", "Shortest path");
        browser.click(".heading a[href*='by=joined']");
        browser.await("#short-drawing h2", "The links that joined them");
        assertThat(browser.texts(ACCOUNTS_DRAWN))
                .containsExactly("cust:4410", "device:9f3a", "cust:6351", "card:0071", "cust:2087", "cust:7733");
        assertThat(browser.export("steps", "path-window-20518.csv"))
                .hasSize(6)
                .contains("\"'cust:2087\",\"'card:0071\",2026-03-05T02:14:09.000Z,\"'card\",true");
        browser.screenshot("path");
    }

    @Test
    void aViewStepsThroughWindowsAndItsAddressBringsItBack() {
        browser.open(home + "#path?from=cust:4410&to=cust:7733&window=20517");
        browser.await(FIGURES, "5 links");
        browser.click("#earlier");
        browser.await(".message", "Not linked in window 20516");

        browser.open(browser.url());
        browser.await(".message", "Not linked in window 20516");
        browser.enter("#window-time", "2026-03-05 23:59:00 UTC");
        browser.await(FIGURES, "5 links");
        assertThat(browser.url()).endsWith("window=20517");

        browser.enter("#window-time", "2026-02-30");
        browser.awaitToast("Write a time in UTC");
        browser.enter("#window-number", "3");
        browser.await(".message", "from before the cluster’s first link");
        browser.click("#latest");
        browser.await(FIGURES, "5 links");
        assertThat(browser.url()).doesNotContain("window");
    }

    @Test
    void growingRingsAppearAsWindowsArePublished() throws IOException {
        browser.open(home);
        browser.await("#window-age", "Live");
        publish(List.of("live:1,live:2", "live:2,live:3"));
        browser.await("#by-growth tr", "live:13+3");
        publish(List.of("live:3,live:4"));
        browser.await("#by-growth tr", "live:14+1");
        browser.screenshot("overview");
    }

    @Test
    void idsStayTextInThePageAndInExports() throws IOException {
        List<String> ids = List.of(
                "007",
                "1e5",
                "9223372036854775807",
                "=1+1",
                "@A1",
                "-2",
                "<b>x</b>",
                "a,\"b",
                " a/b?c#d&e=% ",
                "..",
                "Zoë");
        long window = publish(ids.stream()
                .map(id -> "odd,\"" + id.replace("\"", "\"\"") + "\"")
                .toList());
        browser.open(home);
        for (String id : ids) {
            browser.enter("#search input", id);
            browser.await("h1", "Ring of " + id);
        }
        assertThat(browser.await(ACCOUNTS_DRAWN))
                .containsAll(ids.stream()
                        .map(id -> id.equals(id.strip()) ? id : "“" + id + "”")
                        .toList());
        assertThat(browser.texts("#members td .id")).containsAll(ids);
        assertThat(browser.export("members", "members-window-" + window + ".csv"))
                .startsWith("\uFEFFaccount,label")
                .containsAll(ids.stream()
                        .map(id -> "\"'" + id.replace("\"", "\"\"") + "\",\"'-2\"")
                        .toList());

        browser.enter("#search input", "7");
        browser.await(".message", "Account not found");
    }

    @Test
    void aGiantRingIsDrawnInPartListedInPagesAndExportedWhole() throws IOException {
        int size = 120_000;
        long window = publish(IntStream.range(1, size)
                .mapToObj(account -> "g" + account + ",g" + account / 3)
                .toList());
        browser.open(home + "#ring?account=g777");
        assertThat(browser.await(ACCOUNTS_DRAWN)).contains("g777").hasSizeBetween(20, 250);
        browser.screenshot("giant");

        List<String> firstPage = browser.texts("#members td .id");
        browser.click("members", "Next");
        browser.await(".pager", "251–500 of 120,000");
        assertThat(browser.texts("#members td .id")).hasSize(250).doesNotContainAnyElementsOf(firstPage);
        assertThat(browser.export("members", "members-window-" + window + ".csv").stream()
                        .distinct()
                        .count())
                .isEqualTo(1 + size);
    }

    @Test
    void aRingWhosePathsAreTooLongStillShowsItsArrivals() throws IOException {
        publish(IntStream.range(0, 30_000)
                .mapToObj(at -> "far" + at + ",far" + (at + 1))
                .toList());
        publish(List.of("far30000,arrival:1", "far29990,arrival:2"));

        browser.open(home + "#ring?account=far0");

        assertThat(browser.await(ACCOUNTS_DRAWN)).contains("far0", "far30000", "arrival:1", "far29990", "arrival:2");
        assertThat(browser.texts(".graph line.untraced")).contains("A path leads from far0 to far30000");
        browser.screenshot("far");
    }

    @Test
    void theKeyboardPassesAPictureOrATableInOneStep() {
        browser.open(home + "#ring?window=" + LAST_SAMPLE_WINDOW);
        browser.enter("main input", "cust:4410");
        browser.await(ACCOUNTS_DRAWN);
        browser.await("main:focus");

        int tabs = 0;
        for (; tabs < 20 && browser.texts("#members td a:focus").isEmpty(); tabs++) {
            new Actions(browser.driver()).sendKeys(Keys.TAB).perform();
        }
        new Actions(browser.driver()).sendKeys(Keys.ARROW_DOWN, Keys.ARROW_DOWN).perform();

        assertThat(tabs).isLessThan(15);
        assertThat(browser.texts("#members td a:focus"))
                .containsExactly(browser.texts("#members td .id").get(2));
    }

    @Test
    void aWindowThatIsNoNumberIsNamedAsSuch() {
        browser.open(home + "#overview?window=abc");

        browser.await(".message", "“abc” is not a window’s number");
        browser.click(".message a");
        browser.await("#by-size td");
    }

    @Test
    void aSearchLeavesAnOldWindow() {
        publish(List.of("recent:1,recent:2"));
        browser.open(home + "#ring?account=recent:1&window=" + LAST_SAMPLE_WINDOW);
        browser.await(".message", "A later one does");

        browser.enter("#search input", "recent:2");

        browser.await("h1", "Ring of recent:2");
        assertThat(browser.url()).doesNotContain("window");
    }

    @Test
    void anIdIsFoundAsItWasExportedOrPasted() {
        String longest = "x".repeat(128);
        publish(List.of("0012,'quoted", "0012," + longest));
        browser.open(home);

        for (String id : List.of("0012", "'quoted", longest)) {
            browser.enter("#search input", "'" + id);
            browser.await("h1", "Ring of " + id);
        }
        browser.type("main input[name=to]", "'quoted ");
        browser.click("main form button");
        browser.await(FIGURES, "2 links");

        browser.enter("main input[name=to]", "misspelt");
        browser.await(".message", "Account not found");
    }

    @Test
    void everyKindHasItsOwnColourAndALongIdIsShownWhole() throws IOException {
        String hub = "sha256:" + "0123456789abcdef".repeat(4);
        List<String> kinds = List.of("ip", "card", "device", "wire", "cookie", "iban", "login", "wallet", "visit");
        long window = ++latestWindow;
        String time = "," + Duration.ofDays(window).toMillis() + ",";
        cluster.send(
                0,
                "kinds",
                kinds.stream()
                        .map(kind -> hub + "," + kind + ":k" + time + kind)
                        .collect(joining("\n")));
        cluster.publish(window);

        browser.open(home + "#ring?account=" + hub);

        String colours =
                "new Set([...element.querySelectorAll('line')].map((line) => getComputedStyle(line).stroke)).size";
        assertThat(browser.measure(".graph", colours)).isEqualTo(kinds.size());
        assertThat(
                        browser.evaluate(
                                "main",
                                "[...element.querySelectorAll('td, dd, #members .scroll')].some((cell) => cell.scrollWidth > cell.clientWidth)"))
                .isEqualTo(false);
        browser.screenshot("kinds");
    }

    @Test
    void onAPhoneThePictureFollowsFingersAndTablesStayPut() throws IOException {
        browser.usePhoneScreen();
        try {
            browser.open(home + "#ring?account=cust:4410");
            String focus = ".graph .marked";
            String place = "element.transform.baseVal[0].matrix.";
            String spread = "element.x1.baseVal.value - element.x2.baseVal.value";
            browser.await(focus + "[transform]");
            double top = browser.measure(focus, place + "f");
            double length = browser.measure(".graph line", spread);
            assertThat(browser.measure(".graph-foot .joined", "element.scrollWidth - element.clientWidth"))
                    .isZero();
            assertThat(browser.measure("html", "element.scrollWidth")).isLessThanOrEqualTo(390);
            assertThat(browser.measure("header", "element.offsetHeight")).isLessThan(120);
            assertThat(browser.texts(".graph svg > :last-child")).containsExactly("cust:4410");

            browser.touch(".graph svg", new Swipe(0, -50, 0, 50));
            assertThat(browser.measure(focus, place + "f")).isCloseTo(top + 100, within(2.0));
            browser.touch(".graph svg", new Swipe(-40, 0, -80, 0), new Swipe(40, 0, 80, 0));
            assertThat(browser.measure(".graph line", spread) / length).isCloseTo(2, within(0.1));
            browser.click("drawing", "Fit");
            browser.screenshot("phone-ring");
            browser.touch(".graph a[href*='to=card%3A0071'] circle", new Swipe(0, 0, 0, 0));
            browser.await("#steps");

            browser.open(home + "#cluster");
            browser.evaluate("#nodes .scroll", "(element.className += ' old', element.scrollLeft = 60)");
            assertThat(browser.measure("#nodes .scroll:not(.old)", "element.scrollLeft"))
                    .isEqualTo(60);
            browser.screenshot("phone-cluster");
        } finally {
            browser.useDesktopScreen();
        }
    }

    @Test
    void aWatchlistShowsItsRingsGrowing() throws IOException {
        publish(List.of("mule:1,mule:2"));
        browser.open(home + "#ring?account=mule:2");
        browser.click(".heading button");
        browser.enter("#watchlists input[name=name]", "no spaces");
        assertThat(browser.evaluate("#watchlists input[name=name]", "element.validity.patternMismatch"))
                .isEqualTo(true);
        browser.await("#watchlists .rule", "up to 64 letters");
        browser.enter("#watchlists input[name=name]", "case-17");
        browser.await("#watched tr", "mule:2mule:12");

        long window = publish(List.of("mule:1,mule:3"));
        String change = window + LocalDate.ofEpochDay(window).toString() + " 00:00:00mule:22 → 3+1";
        browser.await("#changes tr", change);
        browser.open(browser.url());
        browser.await("#changes tr", change);
        browser.screenshot("watchlist");
        browser.usePhoneScreen();
        try {
            for (String table : List.of("#watched .scroll", "#changes .scroll")) {
                assertThat(browser.measure(table, "element.scrollWidth - element.clientWidth"))
                        .as(table)
                        .isZero();
            }
            browser.screenshot("phone-watchlist");
        } finally {
            browser.useDesktopScreen();
        }

        browser.click(".heading button");
        browser.confirm();
        browser.await("#watchlists", "There are none yet");
    }

    @Test
    void aJunkHubIsFoundAndDenied() throws IOException {
        long window = publish(List.of("card:test,shop:1", "card:test,shop:2", "card:test,shop:3", "shop:4,shop:5"));
        browser.open(home + "#hubs");
        browser.await("#busiest tr", "card:test375.00%");
        browser.click("busiest", "Deny");
        browser.confirm();
        browser.await("#deny-list td", "card:test");
        browser.await("#busiest td", "denied");
        browser.screenshot("hubs");

        String link = "card:test,shop:6," + Duration.ofDays(window + 1).toMillis();
        assertThat(cluster.send(0, "denied", link).at("/rejected/0/reason").asString())
                .isEqualTo("denied");

        browser.enter("#deny-list input[name=prefix]", "shop:4 ");
        assertThat(browser.confirm()).contains("starts with “shop:4”");
        browser.await("#deny-list tr", "Starts with shop:40Allow");
        browser.await("#deny-list tr", "card:test1Allow");
        browser.await("#busiest tr", "shop:4125.00%denied");
    }

    @Test
    void aSecuredClusterAsksForAToken(@TempDir Path directory) throws IOException {
        try (RunningCluster secured = RunningCluster.create(directory, 1, "--secure")) {
            browser.open("https://127.0.0.1:" + secured.port() + "/#cluster");
            browser.await("dialog[open]");
            browser.screenshot("sign-in");
            browser.enter("dialog input", "wrong");
            browser.await("dialog[open] p", "That token is not known");
            browser.enter(
                    "dialog input",
                    Files.readString(directory.resolve("data/credentials/admin.token"))
                            .strip());
            browser.await(FIGURES, "1 of 1");
            assertThat(browser.url()).endsWith("/#cluster");
            browser.await("#user", "first-admin · admin");

            browser.click("#forget-token");
            browser.await(".message", "Sign in to go on");
            browser.open("about:blank");
        }
    }

    @Test
    void theClusterShowsItsHealthAndLag() throws IOException {
        browser.open(home);
        browser.await("#health", "Healthy");
        browser.click("#health");
        browser.await(FIGURES, "1 of 1");
        assertThat(browser.texts("#nodes td")).contains("up", "coordinator, serves this page");
        browser.await(
                "#next-window",
                "until the watermark reaches " + LocalDate.ofEpochDay(latestWindow + 2) + " 00:00:00 UTC");
        assertThat(browser.texts("#lag .bars a")).isNotEmpty();
        browser.screenshot("cluster");
    }

    @Test
    void onlyTheConsolesOwnFilesAreServedAndOnlyThisNodeMayBeUsed() {
        Caller node = cluster.node(0);
        assertThat(node.get("/").header("Content-Security-Policy"))
                .startsWith("default-src 'none'")
                .doesNotContain("unsafe", "http", "*");
        node.get("/console/missing.js").problem(404, "missing.js");
        node.get("/console/..%2Fsimplelogger.properties").problem(404, "There is no file");
    }

    /** Publishes pairs of ids as the next window, and returns its number. */
    private static long publish(List<String> pairs) {
        long window = ++latestWindow;
        String rest = "," + Duration.ofDays(window).toMillis() + "\n";
        cluster.send(0, "window-" + window, pairs.stream().collect(joining(rest, "", rest)));
        cluster.publish(window);
        return window;
    }
}
