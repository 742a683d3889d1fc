package dev.windlass.cli.console;

import static org.assertj.core.api.Assertions.assertThat;

import dev.windlass.fixtures.RunningCluster;
import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** What the console says of a cluster on the wall clock whose windows are held up, and whose nodes die. */
class TroubledConsoleIT {
    @Test
    void itNamesEachTroubleAndOffersAWayOn(@TempDir Path directory) throws IOException {
        try (Browser browser = Browser.start(directory);
                RunningCluster cluster =
                        RunningCluster.create(directory, 3, "--window", "1s", "--grace", "500ms", "--zones", "3")) {
            browser.open("http://127.0.0.1:" + cluster.port() + "/");
            browser.await("#window-age", "Live");
            browser.await("#health", "Healthy");

            browser.enter("#window-number", "3");
            browser.await(".message", "from before the cluster’s first link");
            browser.click("#latest");
            browser.await("#window-age", "Live");

            showsTheAgeOfHeldUpData(browser, cluster);
            showsAFullClusterThatAlsoLacksANode(browser);
            countsTheNodesThatRun(browser, cluster);
            offersAnotherNode(browser, cluster);
            assertThat(browser.errors()).isEmpty();
        }
    }

    private static void showsTheAgeOfHeldUpData(Browser browser, RunningCluster cluster) throws IOException {
        cluster.ask(0, node -> node.post("/v1/holds/backfill?ttl=1h&time=" + System.currentTimeMillis(), ""))
                .text();
        browser.await("#window-age", "Delayed");
        browser.await("#notice", "by the hold 'backfill'");
        assertThat(browser.texts(".figures dt")).contains("Age of the data").noneMatch(name -> name.contains("lag"));
        assertThat(browser.measure(".data-age", "parseInt(element.textContent)"))
                .isGreaterThanOrEqualTo(6);
        browser.screenshot("delayed-overview");
        browser.click("nav a[href='#cluster']");
        browser.await("h1", "Delayed");
        assertThat(browser.texts("h1, #health")).noneMatch(text -> text.contains("Healthy"));

        cluster.ask(0, node -> node.send(node.request("/v1/holds/backfill").DELETE()))
                .text();
        browser.await("h1", "Healthy");
        browser.await("#notice:empty");
    }

    private static void countsTheNodesThatRun(Browser browser, RunningCluster cluster) throws IOException {
        cluster.process(2).destroyForcibly();
        browser.await(".figures dd", "2 of 3");
        browser.await("#zones td", "0 of 1");
        browser.await("#failures td", "Node 2 has crashed");
        browser.await("#failures td", "Not over");
        browser.await(
                "#nodes td",
                cluster.get(0, "/v1/status").json().at("/nodes/0/release").asString());
        browser.await("#notice", "Waiting for nodes [2]");
        assertThat(browser.texts("main").getFirst()).doesNotContain("bookie", "ledger");
        browser.screenshot("node-down");
    }

    private static void offersAnotherNode(Browser browser, RunningCluster cluster) throws IOException {
        cluster.process(0).destroyForcibly();
        browser.await("#notice", "Node 0, which serves this page, does not answer");
        browser.screenshot("no-answer");
        browser.click("#notice a");
        browser.await("#nodes td", "serves this page");
        assertThat(browser.url()).isEqualTo(cluster.entry(1).get("url").asString() + "/#cluster");
        browser.await("#nodes td", "has no coordinator");
        browser.await("#nodes td", "does not answer node 1");
        browser.screenshot("no-coordinator");
    }

    /** Filling a real cluster takes minutes, so the page's own code is given the status of one. */
    private static void showsAFullClusterThatAlsoLacksANode(Browser browser) {
        Object badges = browser.driver().executeScript("""
                const status = { ready: true, fully_replicated: false, budgets: [{ warning: 'At 80%' }] };
                return import('/console/health.js').then(({ healthBadges }) => healthBadges(status).textContent);""");

        assertThat(badges).asString().contains("Nearly full", "Degraded");
    }
}
