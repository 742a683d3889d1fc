package dev.windlass.cli.remote;

import static org.assertj.core.api.Assertions.assertThat;

import dev.windlass.cli.CommandRun;
import dev.windlass.client.Removal;
import dev.windlass.client.WindlassClient;
import java.io.IOException;
import java.net.URI;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A row that {@code ingest} calls accepted must count. */
class IngestAfterRetractionIT extends ReplayedCluster {
    @Test
    void aCorrectedFileBringsBackWhatARangeRemovedAndNothingTwice() throws IOException {
        String bad = file("a1,a2,@\na3,a4,@\na3,a4," + (start + 5_000) + "\na5,wrong,@\n");
        run("ingest " + bad);
        retractTimes(start, start + 1_000);
        applyRetractions();

        CommandRun again = run("ingest " + bad);
        assertThat(again.out()).contains("2 accepted, 2 refused (2 retracted)");
        assertThat(again.err()).contains("line 2: retracted: r-", "line 5: retracted");

        String corrected = "ingest --late restamp " + file("a1,a2,@\na3,a4,@\na5,a6,@\n");
        assertThat(run(corrected + " --keep-open").out()).contains("3 accepted");
        assertThat(run(corrected).out()).contains("3 accepted");
        assertThat(latestLinks()).map(link -> link.substring(0, 5)).containsExactlyInAnyOrder("a1,a2", "a5,a6");

        retractTimes(start + MINUTE, firstOpenWindow() * MINUTE);
        applyRetractions();
        assertThat(areJoined("a1 a2")).isFalse();
        assertThat(run(corrected).out()).contains("3 accepted");
        assertThat(List.of("a1 a2", "a3 a4", "a5 a6")).allMatch(ReplayedCluster::areJoined);
    }

    @Test
    void rowsAreMovedPastAPendingRangeOrRefused() throws IOException {
        run("ingest " + file("b1,b2,@\n"));
        retractTimes(start, start + 10 * MINUTE);
        String corrected = "ingest " + file("b1,b2,@\nb3,b4,@\nb5,b6," + (start + MINUTE) + "\n");

        assertThat(run(corrected + " --keep-open").out()).contains("0 accepted, 3 refused (2 late, 1 retracted)");
        assertThat(run(corrected + " --late restamp --keep-open").out()).contains("3 accepted");
        assertThat(run(corrected + " --late restamp").out()).contains("3 accepted");

        assertThat(latestLinks()).hasSize(3);
        applyRetractions();
        assertThat(List.of("b1 b2", "b3 b4", "b5 b6")).allMatch(ReplayedCluster::areJoined);
    }

    @Test
    void whatARetractionNamesIsRefusedEvenOnceItsRequestHasExpired() throws IOException {
        run("retract --account hub --link c3 c2");
        String ingest =
                "ingest --late restamp " + file("c1,hub,@\nc2,c3,@\nc2,c4,@\nc5,hub," + (start + MINUTE) + "\n");
        String totals = "2 accepted, 2 refused (2 retracted)";

        assertThat(run(ingest).out()).contains(totals);
        applyRetractions();
        assertThat(run(ingest).out()).contains(totals);
        expireInput();
        assertThat(run(ingest).out()).contains(totals);

        assertThat(List.of("c1 hub", "c2 c3", "c2 c4", "c5 hub"))
                .filteredOn(ReplayedCluster::areJoined)
                .containsExactly("c2 c4", "c5 hub");
    }

    @Test
    void aRefusedRetractionLeavesTheDenyListAsItWas() {
        run("retract --deny --key once --account d1");

        CommandRun refused = run("retract --deny --key once --account d1 d2");

        assertThat(refused.exitCode()).isOne();
        assertThat(run("deny-list").out()).isEqualTo("account\nd1\n");

        cluster.send(0, "of-links", "d3,d4," + start + "\n");
        assertThat(run("retract --deny --key of-links --account d1 d2").err()).contains("the deny-list is as before");
        assertThat(run("deny-list").out()).isEqualTo("account\nd1\n");
        applyRetractions();
    }

    @Test
    void aRepeatedCommandDeniesNothingThatHasBeenAllowedSince() {
        String retract = "retract --deny --key again --account h1";
        String first = run(retract).out();
        run("deny-list --remove h1");

        CommandRun repeat = run(retract);

        assertThat(run("deny-list").out()).doesNotContain("h1");
        assertThat(repeat.exitCode()).isZero();
        assertThat(repeat.out()).isEqualTo(first);
        assertThat(repeat.err()).contains("Not on the deny-list now: h1");
        applyRetractions();
    }

    @Test
    void aRowThatAPendingRangeSparesIsAcceptedAndNotRestamped() throws IOException {
        run("ingest --keep-open " + file("e1,e2," + (start + 5_000) + "\n"));
        retractTimes(start, start + 1_000);
        // The sighting that spares e3 comes in a later batch.
        String ingest = "ingest --keep-open "
                + file("e1,e2,@\ne3,e4,@\ne5,e6,@\n" + ("1,2," + (start + 5_000) + "\n").repeat(40_000) + "e4,e3,"
                        + (start + 5_000) + "\n");

        CommandRun first = run(ingest);
        assertThat(first.out()).contains("1 refused (1 retracted)");
        assertThat(first.err()).contains("line 4: retracted");
        assertThat(run(ingest + " --late restamp").err()).contains("\n1 of them were late");

        applyRetractions();
        assertThat(List.of("e1 e2", "e3 e4", "e5 e6")).allMatch(ReplayedCluster::areJoined);
    }

    @Test
    void twoPendingRangesSpareALinkThatWasSeenInBoth() throws IOException {
        String ingest = "ingest " + file("f1,f2,@\nf1,f2," + (start + 5_000) + "\n");
        run(ingest);
        retractTimes(start, start + 1_000);
        retractTimes(start + 5_000, start + 6_000);

        assertThat(run(ingest).out()).contains("2 accepted");

        applyRetractions();
        assertThat(areJoined("f1 f2")).isTrue();
    }

    @Test
    void aRefusedRetractionIsAlsoUndoneByATokenThatMayNotReadTheList() throws IOException {
        // The key of a retraction would be refused before any denial.
        cluster.send(0, "twice", "g1,g3," + start + "\n");

        try (HttpProxy proxy = new HttpProxy(cluster.port(), 403, (path, _) -> !path.equals("/v1/deny-list"))) {
            CommandRun refused =
                    CommandRun.of("retract", "--deny", "--key", "twice", "--account", "g2", "--url", proxy.url());
            assertThat(refused.exitCode()).isOne();
            assertThat(refused.err()).contains("The accounts are on the deny-list", "the deny-list is as before");
        }

        assertThat(run("deny-list").out()).doesNotContain("g2");
        applyRetractions();
    }

    @Test
    void aCommandThatLosesItsKeyToAnotherAllowsNothingThatBothHaveDenied() throws IOException {
        try (WindlassClient other = new WindlassClient(URI.create("http://127.0.0.1:" + cluster.port()));
                HttpProxy proxy = new HttpProxy(cluster.port(), 403, (path, _) -> {
                    if (path.equals("/v1/retractions")) {
                        var _ = other.retractions().submit(Removal.ofAccounts(List.of("k1")), "raced");
                    }
                    return true;
                })) {
            CommandRun loser =
                    CommandRun.of("retract", "--deny", "--key", "raced", "--account", "k1", "k2", "--url", proxy.url());

            assertThat(run("deny-list").out()).contains("k1");
            assertThat(loser.err()).contains("stay on the deny-list");
        } finally {
            run("deny-list --remove k1 k2");
            applyRetractions();
        }
    }

    @Test
    void aBoundThatIsGivenAsADateIsNotDoubted() {
        CommandRun retract = run("retract --kind none --seen-from 1975-01-02T00:00:00Z --seen-to 2999-12-31T00:00:00Z");

        assertThat(retract.out()).as(retract.err()).contains(",157852800000,32503593600000,");
        applyRetractions();
    }

    private static void retractTimes(long from, long to) {
        assertThat(run("retract --seen-from " + from + " --seen-to " + to).exitCode())
                .isZero();
    }
}
