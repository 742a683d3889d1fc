package dev.windlass.cli.remote;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Suppliers;
import dev.windlass.cli.CommandRun;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;

/** Retractions that are made during an {@code ingest}, or long before it. */
class IngestBesideRetractionIT extends ReplayedCluster {
    @Test
    void rowsThatAreRetractedWhileTheyAreSentAreReportedAndStayAway() throws IOException {
        String file = file("a1,a2,@\nhub,a3," + (start + 5_000) + "\na4,a5," + (start + 5_000) + "\n");

        Supplier<Integer> retractOnce = Suppliers.memoize(() -> cluster.node(0)
                .post(
                        "/v1/retractions",
                        "{\"accounts\": [\"hub\"], \"seen\": {\"from\": %d, \"to\": %d}}"
                                .formatted(start, start + 1_000))
                .status());

        CommandRun ingest = restampWith(
                file, "/v1/links", () -> assertThat(retractOnce.get()).isEqualTo(202));

        assertThat(ingest.out()).contains("1 accepted, 2 refused (2 retracted)");
        applyRetractions();
        assertThat(List.of("a1 a2", "hub a3", "a4 a5"))
                .filteredOn(ReplayedCluster::areJoined)
                .containsExactly("a4 a5");
    }

    @Test
    void historyFromBeforeTheFirstLinkBringsBackNothingThatAnExpiredRequestNamed() throws IOException {
        run("ingest " + file("card,b1,@\nb2,b3,@\n"));
        run("retract --link b2 b3 --account card "
                + rows(5_000, row -> "other" + row).strip().replace('\n', ' '));
        applyRetractions();
        expireInput();

        CommandRun older = run("ingest --late restamp " + file("card,b4,7\nb3,b2,7\nb1,b2,7\n"));

        assertThat(older.out()).contains("1 accepted, 2 refused (2 retracted)");
        assertThat(List.of("card b4", "b2 b3", "b1 b2"))
                .filteredOn(ReplayedCluster::areJoined)
                .containsExactly("b1 b2");
        assertThat(cluster.get(0, "/v1/removals?from=" + start)
                        .text()
                        .lines()
                        .skip(1)
                        .count())
                .isEqualTo(5_002);
    }

    @Test
    void theRowsOfHubsInARetractedRangeTakeFewReads() throws IOException {
        String bad = rows(3_000, row -> "shop" + row % 3 + ",c" + row + ",@");
        run("ingest " + file(bad + rows(3_000, row -> "shop" + row % 3 + ",c" + 4 * row + "," + (start + 5_000))));
        run("retract --seen-from " + start + " --seen-to " + (start + 1_000));
        applyRetractions();
        AtomicInteger reads = new AtomicInteger();

        CommandRun corrected = restampWith(file(bad), "/v1/account-links", reads::incrementAndGet);

        assertThat(corrected.out()).contains("3000 accepted");
        assertThat(latestLinks()).hasSize(2_250);
        assertThat(reads).hasValueBetween(1, 30);
    }

    private static CommandRun restampWith(String file, String watchedPath, Runnable beforeEach) throws IOException {
        try (HttpProxy proxy = new HttpProxy(cluster.port(), 413, (path, _) -> {
            if (path.equals(watchedPath)) {
                beforeEach.run();
            }
            return true;
        })) {
            return CommandRun.of("ingest", file, "--late", "restamp", "--url", proxy.url());
        }
    }
}
