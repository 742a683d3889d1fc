package dev.windlass.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.windlass.client.Batch;
import dev.windlass.client.ClientOptions;
import dev.windlass.client.Link;
import dev.windlass.client.Removal;
import dev.windlass.client.Retraction;
import dev.windlass.client.Verdict;
import dev.windlass.client.WindlassClient;
import dev.windlass.fixtures.Launch;
import dev.windlass.fixtures.RunningCluster;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Random;
import java.util.UUID;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Follows docs/replay.md, and compares the restored cluster with the first. Windows last a second. */
class SameRingsAfterRestoreIT {
    private static final int BACKED_UP = 2;
    private static final int BACKUP_TAKEN_IN = 6;
    private static final int LAST_WITH_LINKS = 14;
    private static final int LAST = 24;
    private static final String[] SETTINGS = {
        "--clock",
        "manual",
        "--window",
        "1s",
        "--cap",
        "device:=3",
        "--expire",
        "*=9s",
        "--expire-every",
        "2s",
        "--forget-unlinked"
    };

    @TempDir
    private Path directory;

    @AutoClose
    private RunningCluster cluster;

    @AutoClose
    private WindlassClient client;

    /** One account is denied before the backup, a prefix after it, and there are retractions on both sides of it. */
    @Test
    void randomTrafficGivesTheSameRingsInEveryWindow() throws IOException {
        Random random = new Random(1);
        List<Link> sent = new ArrayList<>();
        List<List<Object>> madeAgain = new ArrayList<>();
        start("first", SETTINGS);
        for (int window = 0; window <= LAST; window++) {
            long start = window * 1_000L;
            if (window <= LAST_WITH_LINKS) {
                sent.addAll(send(linksFrom(start, random)));
                if (window == 4) {
                    client.denyList().add(List.of("card:1"));
                } else if (window == 9) {
                    client.denyList().addPrefixes(List.of("card:2"));
                    madeAgain.add(List.of("deny-list", "--add-prefix", "card:2", "--from", start + 500));
                }
                if (window % 3 == 2) {
                    String device = "device:" + random.nextInt(20);
                    Retraction made = client.retractions().submit(Removal.ofAccounts(List.of(device)), "r" + window);
                    // The backup has some of these. Under their keys they remove nothing more.
                    madeAgain.add(
                            List.of("retract", "--account", device, "--key", "r" + window, "--until", made.until()));
                }
                sent.addAll(send(linksFrom(start + 500, random)));
            }
            if (window == BACKUP_TAKEN_IN) {
                windlass("backup", directory.resolve("backup"), "--window", BACKED_UP)
                        .output();
            }
            cluster.publish(window);
        }
        List<String> first = rings();

        restore();
        for (List<Object> command : madeAgain) {
            windlass(command.toArray()).output();
        }
        Verdict verdict = client.send(batchOf(sent.stream()
                .filter(link -> link.time() >= (BACKED_UP + 1) * 1_000)
                .toList()));
        cluster.publish(LAST);

        assertThat(verdict.rejected())
                .map(Verdict.Rejection::reason)
                .isNotEmpty()
                .containsOnly("denied");
        assertThat(rings()).isEqualTo(first);
    }

    @Test
    void aRepeatedBatchKeepsItsVerdictOnceTheWindowsHavePassedADenial() throws IOException {
        start("first", "--clock", "manual", "--window", "1s");
        cluster.publish(0);
        Batch batch = batchOf(List.of(new Link("ann", "card:1", 1_100, null), new Link("bob", "card:1", 1_200, null)));
        var _ = send(List.of(new Link("ann", "card:1", 1_100, null)));
        client.denyList().add(List.of("card:1"));
        assertThatThrownBy(() -> client.denyList().addFrom(0, List.of("card:2"), List.of()))
                .hasMessageContaining("restored");
        assertThatThrownBy(() -> client.retractions()
                        .submit(Removal.ofAccounts(List.of("cy")).until(2_000)))
                .hasMessageContaining("restored");
        windlass("backup", directory.resolve("backup")).output();

        restore();
        Verdict verdict = client.send(batch);
        assertThat(verdict.rejected()).map(Verdict.Rejection::index).containsExactly(1);
        cluster.publish(2);

        RunningCluster.await(
                "the denial of a late link",
                () -> !client.send(batchOf(List.of(new Link("cy", "card:1", 1_000, null)))
                                .restamping())
                        .rejected()
                        .isEmpty());
        assertThat(client.send(batch)).isEqualTo(verdict);
        assertThatThrownBy(() -> client.retractions()
                        .submit(Removal.ofAccounts(List.of("cy")).until(2_000)))
                .hasMessageContaining("have closed");
        var _ = client.retractions().submit(Removal.ofAccounts(List.of("cy")).until(9_000));
        assertThatThrownBy(() -> client.retractions()
                        .submit(Removal.ofAccounts(List.of("di")).until(8_000)))
                .hasMessageContaining("oldest first");
    }

    @Test
    void aDenialWhoseDateIsStillAheadTakesForceAtGoLive() throws IOException {
        start("first", "--window", "1s", "--grace", "1s", "--future-windows", "3600");
        assertThat(sendToCard("ann", 3_000_000).rejected()).isEmpty();
        client.denyList().add(List.of("card:1"));
        RunningCluster.await(
                "a published window", () -> cluster.get(0, "/v1/labels").status() == 200);
        windlass("backup", directory.resolve("backup")).output();

        restore();
        windlass("go-live").output();

        assertThat(sendToCard("bob", 60_000).rejected())
                .map(Verdict.Rejection::reason)
                .containsExactly("denied");
    }

    @Test
    void aReplayedFileIsNotRestampedPastTheRangeThatRemovedIt() throws IOException {
        start("first", "--clock", "manual", "--window", "1s");
        var _ = send(List.of(new Link("cy", "di", 0, null)));
        cluster.publish(0);
        windlass("backup", directory.resolve("backup")).output();
        Path file = Files.writeString(directory.resolve("since.csv"), "src,dst,time\nann,bob,1970-01-01T00:00:01Z\n");

        restore();
        var _ = client.retractions().submit(Removal.ofSeen(1_000, 2_000).until(2_000));
        CommandRun run = CommandRun.of(
                "ingest", file.toString(), "--keep-open", "--late=restamp", "--url=http://127.0.0.1:" + cluster.port());
        cluster.publish(LAST);

        assertThat(cluster.get(0, "/v1/labels").text()).contains("di,cy").doesNotContain("bob,ann");
        assertThat(run.out() + run.err()).contains("retracted");
    }

    @Test
    void anExpiryThatTheNodesWereGivenReplacesTheBackups() throws IOException {
        start("first", SETTINGS);
        var _ = send(List.of(new Link("ann", "bob", 0, null)));
        cluster.publish(0);
        windlass("backup", directory.resolve("backup")).output();

        restore("--expire", "*=90s");

        cluster.publish(50);
        assertThat(cluster.get(0, "/v1/labels?window=50").text()).contains("bob,ann");
        cluster.publish(100);
        assertThat(cluster.get(0, "/v1/labels?window=100").text()).doesNotContain("bob");
    }

    private Verdict sendToCard(String account, long aheadMillis) {
        return client.send(Batch.of(
                account, List.of(new Link(account, "card:1", System.currentTimeMillis() + aheadMillis, null))));
    }

    /** Returns links for half a window. One in ten is late. */
    private static List<Link> linksFrom(long start, Random random) {
        return IntStream.range(0, 20)
                .mapToObj(_ -> new Link(
                        "cust:" + random.nextInt(200),
                        random.nextBoolean() ? "device:" + random.nextInt(20) : "card:" + random.nextInt(4),
                        start > 3_000 && random.nextInt(10) == 0 ? start - 3_000 : start + random.nextInt(500),
                        null))
                .toList();
    }

    /** Sends links, and returns them with the times that they got. It leaves out those that were both late and denied. */
    private List<Link> send(List<Link> links) {
        Verdict verdict = client.send(batchOf(links).restamping());
        List<Link> stamped = new ArrayList<>(links);
        verdict.restamped().forEach(moved -> {
            Link link = links.get(moved.index());
            stamped.set(moved.index(), new Link(link.src(), link.dst(), moved.time(), null));
        });
        long open = Objects.requireNonNull(client.status().firstOpenWindow()) * 1_000;
        return stamped.stream().filter(link -> link.time() >= open).toList();
    }

    private static Batch batchOf(List<Link> links) {
        return Batch.of(UUID.randomUUID().toString(), links).acceptedUntil(LAST * 1_000L);
    }

    private List<String> rings() {
        return IntStream.rangeClosed(BACKED_UP, LAST)
                .mapToObj(window -> Stream.of("labels", "full-accounts")
                        .flatMap(read -> cluster.get(0, "/v1/" + read + "?window=" + window)
                                .text()
                                .lines()
                                .sorted())
                        .toList()
                        .toString())
                .toList();
    }

    private void restore(String... options) throws IOException {
        client.close();
        cluster.close();
        String backup = directory.resolve("backup").toString();
        start(
                "second",
                Stream.concat(Stream.of("--for-backup", backup), Stream.of(options))
                        .toArray(String[]::new));
        windlass("restore", backup).output();
    }

    private void start(String name, String... options) throws IOException {
        cluster = RunningCluster.create(Files.createDirectory(directory.resolve(name)), 1, options);
        client = new WindlassClient(
                List.of(URI.create("http://127.0.0.1:" + cluster.port())),
                ClientOptions.defaults().withAutomaticHolds(false));
    }

    private Launch windlass(Object... arguments) throws IOException {
        return Launch.start(directory, List.of(arguments), "--url", "http://127.0.0.1:" + cluster.port());
    }
}
