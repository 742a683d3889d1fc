package dev.windlass.simulation.scenario;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import dev.windlass.api.Rows;
import dev.windlass.components.contraction.Contraction;
import dev.windlass.components.contraction.removal.RetractionRows;
import dev.windlass.components.contraction.removal.Seen;
import dev.windlass.components.contraction.tags.TagRows;
import dev.windlass.components.link.AccountId;
import dev.windlass.components.link.AccountIds;
import dev.windlass.components.link.Link;
import dev.windlass.components.link.LinkRows;
import dev.windlass.engine.ClockMode;
import dev.windlass.engine.Submission;
import dev.windlass.engine.Verdict;
import dev.windlass.engine.platform.Lineup;
import dev.windlass.simulation.workload.RetractedLinks;
import dev.windlass.simulation.world.Machine;
import java.time.Duration;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Which window a retraction or a change of tags gets while several are open. */
class DatingTest {
    private static final AccountId HUB = AccountId.parse("card:TEST");

    private final RetractedLinks workload = new RetractedLinks(24, 0, Map.of());
    private Scenario s;

    @Test
    void aRetractionGetsTheWindowOfItsLastLinkOrOfTheOneBeforeIt() {
        prepare(1, ClockMode.MANUAL);
        s.run(() -> {
            send(1, 2, 1, "card");
            send(1, 2, 2, "device");
            send(3, 4, 3, "card");
            send(3, 4, 4, "card");
            send(5, 6, 6, "device");
            send(7, 8, 8, "");

            assertThat(retract(names -> names.addAccount(HUB), null)).isZero();
            assertThat(retract(names -> names.addPair(AccountId.of(2), AccountId.of(1), "card"), null))
                    .isEqualTo(1);
            assertThat(retract(names -> names.addPair(AccountId.of(2), AccountId.of(1), null), null))
                    .isEqualTo(2);
            assertThat(retract(_ -> {}, Seen.of(0, 4_000, null))).isEqualTo(3);
            assertThat(retract(_ -> {}, Seen.of(0, 9_000, "card"))).isEqualTo(4);
            assertThat(retract(names -> names.addAccount(AccountId.of(6)), null))
                    .isEqualTo(6);
            restartAll();
            assertThat(retract(names -> names.addAccount(HUB), null)).isEqualTo(6);
            assertThat(tag("meanwhile")).isZero();
        });
    }

    /** No new plan follows, so the other nodes still have it among the members. */
    @Test
    void aRetractionIsDatedOnceANodeWithoutPartitionsHasDied() {
        prepare(1, ClockMode.MANUAL);
        s.partitions = 3;
        s.run(() -> {
            send(1, 2, 4, "card");
            int idle = s.clients.status().nodes().stream()
                    .filter(node -> node.partitions() == 0)
                    .toList()
                    .getLast()
                    .id();
            s.cluster.crash(idle);
            s.world.sleep(10_000);

            assertThat(retract(names -> names.addAccount(AccountId.of(1)), null))
                    .isEqualTo(4);
        });
    }

    @Test
    void aRetractionIsDatedOnceANodeHasRetired() {
        prepare(1, ClockMode.MANUAL);
        s.nodes = 6;
        s.run(() -> {
            send(1, 2, 4, "card");
            s.cluster.site().setLineup(new Lineup(6, Set.of(5), Set.of(), true), 0);
            s.await(
                    "hand the partitions over",
                    () -> s.clients.status().nodes().get(5).partitions() == 0);
            s.cluster.site().setLineup(new Lineup(6, Set.of(), Set.of(5), false), 0);
            s.cluster.crash(5);
            s.world.sleep(10_000);

            assertThat(retract(names -> names.addAccount(AccountId.of(1)), null))
                    .isEqualTo(4);
        });
    }

    @Test
    void aLinkIsFoundInABatchOfManyWindows() {
        prepare(1, ClockMode.MANUAL);
        s.futureWindows = 3_000;
        s.run(() -> {
            Rows links = new Rows(LinkRows.WIDTH);
            LongStream.range(0, 3_000).forEach(window -> LinkRows.add(links, window, -1, window * s.windowMillis));
            s.clients.writer().submit(links);

            assertThat(retract(names -> names.addAccount(AccountId.of(2_900)), null))
                    .isEqualTo(2_900);
        });
    }

    /** The writer checks each window that a retraction gets. */
    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3})
    void aHubIsGoneAlthoughItsWindowsWereHeldAndNodesFail(long seed) {
        prepare(seed, ClockMode.WALL);
        s.run(() -> {
            s.clients.writer().hold("feed", now(), Duration.ofMinutes(10));
            for (int account = 0; account < 6; account++) {
                s.world.sleep(3_000);
                s.clients.writer().submit(linkOf(HUB, AccountId.of(account), now(), ""));
                LinkStoreTest.strike(s);
                retract(names -> names.addAccount(HUB), null);
                s.world.sleep(9_000);
                s.clients.awaitHealth();
            }
            s.clients.writer().releaseHold("feed");
            long last = now() / s.windowMillis + 20;
            s.await(
                    "publish the held windows",
                    () -> BackupTest.call(s, node -> node.latestWindow().orElse(0)) >= last);

            long[] sizes = BackupTest.call(
                    s,
                    node -> Contraction.reader(node.open(last))
                            .lookup(AccountIds.of(HUB))
                            .sizes());
            assertThat(sizes).containsExactly(0);
        });
    }

    @Test
    void aTagGetsThePresentWindowWhileEarlierOnesAreHeld() {
        prepare(1, ClockMode.WALL);
        s.run(() -> {
            s.clients.writer().hold("feed", now(), Duration.ofMinutes(10));
            for (int change = 0; change < 20; change++) {
                s.world.sleep(s.windowMillis - now() % s.windowMillis + s.windowMillis / 2);
                long present = now() / s.windowMillis;
                assertThat(tag("change-" + change)).isEqualTo(present);
            }
        });
    }

    @Test
    void aBatchThatAnOlderDenyListLetThroughCannotComeInBehindARetraction() {
        prepare(1, ClockMode.MANUAL);
        s.run(() -> {
            Submission before = new Submission("before", 1, linkOf(HUB, HUB, 1_000, ""), new byte[0]).screenedBy(1);
            Submission stuck = new Submission("stuck", 1, linkOf(HUB, HUB, 5_000, ""), new byte[0]);
            submit(before);
            submit(retractionOfHub().screenedBy(2));

            assertThatThrownBy(() -> submit(stuck.screenedBy(1))).hasMessageContaining("send it again");
            assertThat(submit(before).accepts(1_000)).isTrue();
            assertThat(submit(stuck.screenedBy(2)).accepts(5_000)).isTrue();
        });
    }

    @Test
    void suchABatchIsAlsoRefusedByANodeThatHasRestartedSince() {
        prepare(1, ClockMode.MANUAL);
        s.run(() -> {
            submit(retractionOfHub().screenedBy(2));
            restartAll();
            Submission stuck = new Submission("stuck", 1, linkOf(HUB, HUB, 5_000, ""), new byte[0]).screenedBy(1);

            assertThat(catchThrowable(() -> submit(stuck)))
                    .as("the refusal of the stuck batch")
                    .isNotNull();
        });
    }

    @Test
    void suchABatchIsRefusedInEveryPartitionOnceANodeThatWasDownIsBack() {
        prepare(1, ClockMode.MANUAL);
        s.run(() -> {
            s.clients.awaitHealth();
            s.crash(s.cluster.process(2), 20_000);
            s.world.sleep(10_000);
            submit(retractionOfHub().screenedBy(2));
            s.world.sleep(120_000);
            s.clients.awaitHealth();
            for (int key = 0; key < 30; key++) {
                Submission stuck = new Submission("stuck-" + key, 1, linkOf(HUB, HUB, 5_000, ""), new byte[0]);
                assertThatThrownBy(() -> submit(stuck.screenedBy(1))).hasMessageContaining("send it again");
                assertThat(submit(stuck.screenedBy(2)).accepts(5_000)).isTrue();
            }
        });
    }

    @Test
    void aLinkMonthsAheadDoesNotPutOffAllRetractions() {
        prepare(1, ClockMode.MANUAL);
        s.run(() -> {
            long time = Machine.START_MILLIS + Duration.ofDays(60).toMillis();
            submit(new Submission(
                    "stray",
                    1,
                    linkOf(HUB, HUB, time, ""),
                    new byte[0],
                    time + 1,
                    Verdict.NO_READING,
                    null,
                    null,
                    false));

            assertThatThrownBy(() -> submit(retractionOfHub())).hasMessageContaining("Narrow it");
            assertThat(retract(names -> names.addAccount(AccountId.of(1)), null))
                    .isZero();
        });
    }

    @Test
    void theKeyOfARetractionNeverExpires() {
        prepare(1, ClockMode.MANUAL);
        s.keyRetention = Duration.ofSeconds(20);
        s.run(() -> {
            Submission retraction = retractionOfHub();
            submit(retraction);
            s.close(5);
            s.world.sleep(60_000);
            restartAll();
            s.world.sleep(60_000);

            assertThat(submit(retraction).fromTime()).isZero();
        });
    }

    private void prepare(long seed, ClockMode clock) {
        s = new Scenario(seed);
        s.workload = workload;
        s.clock = clock;
    }

    private long now() {
        return s.clients.watermark().now();
    }

    private void restartAll() {
        s.cluster.nodes().forEach(node -> s.crash(s.cluster.process(node), 100));
        s.world.sleep(200);
        s.clients.awaitHealth();
    }

    private void send(long src, long dst, long window, String kind) {
        s.clients.writer().submit(linkOf(AccountId.of(src), AccountId.of(dst), window * s.windowMillis, kind));
    }

    private long retract(Consumer<RetractionRows> naming, @Nullable Seen seen) {
        RetractionRows names = new RetractionRows();
        naming.accept(names);
        return s.clients
                        .writer()
                        .submitInOrder(workload.retraction(names, seen))
                        .fromTime()
                / s.windowMillis;
    }

    private Submission retractionOfHub() {
        RetractionRows names = new RetractionRows();
        names.addAccount(HUB);
        return Submission.covering("hub", 1, workload.retraction(names, null), new byte[0]);
    }

    private long tag(String key) {
        Rows change = TagRows.of("fraud", true, AccountIds.of(HUB));
        return submit(Submission.ordered(key, 1, change, new byte[0])).fromTime() / s.windowMillis;
    }

    private Verdict submit(Submission submission) {
        return BackupTest.call(s, node -> node.submit(submission));
    }

    private static Rows linkOf(AccountId src, AccountId dst, long time, String kind) {
        Rows rows = new Rows(LinkRows.WIDTH);
        Link.FORMAT.write(new Link(src, dst, time, kind), rows);
        return rows;
    }
}
