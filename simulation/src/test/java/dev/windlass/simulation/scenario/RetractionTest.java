package dev.windlass.simulation.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import dev.windlass.api.Rows;
import dev.windlass.components.contraction.Contraction;
import dev.windlass.components.contraction.removal.Expiry;
import dev.windlass.components.contraction.removal.RetractionRows;
import dev.windlass.components.link.AccountId;
import dev.windlass.components.link.AccountIds;
import dev.windlass.components.link.Link;
import dev.windlass.components.link.LinkRows;
import dev.windlass.engine.Tuning;
import dev.windlass.simulation.workload.RetractedLinks;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Every window is what an oracle makes of the links and retractions, while nodes and their files are lost. */
class RetractionTest {
    private static final int GIANT = 150;

    private Scenario s;
    private RetractedLinks workload;
    private long window;
    private int retractions;

    static LongStream seeds() {
        return LongStream.range(0, Long.getLong("seeds", 4));
    }

    /** Few windows are kept, so merges purge what was removed, and attachments replace runs that still have it. */
    @ParameterizedTest
    @MethodSource("seeds")
    void removedLinksNeverComeBack(long seed) {
        prepare(seed, seed % 2 == 0 ? Map.of() : Map.of(Expiry.AGES, "card=1500,%2A=4000", Expiry.EVERY, "2500"));
        s.keptWindows = 4;
        s.run(() -> {
            while (window < 30) {
                LinkStoreTest.submit(s, window, 80);
                s.clients.writer().submitInOrder(workload.anyRetraction(s.world.random()));
                LinkStoreTest.submit(s, window, 40);
                publish();
            }
            LinkStoreTest.loseAllCopies(s);
            s.clients.verify(4);
        });
        assertThat(workload.applied()).isGreaterThan(seed % 2 == 0 ? 20 : 35);
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void theHardCasesAreExact(long seed) {
        prepare(seed, Map.of());
        s.run(() -> {
            aHubHoldsTheLabel();
            aLinkThatJoinedNothingIsNeededLater();
            aCycleIsCutOnceAndTwice();
            twoGiantsLoseTheirTwoBridges();
            aLinkIsSentAgainBeforeAndAfterItsRemoval();
            oneWindowMergesAndSplits();
            s.clients.verify(2);
        });
    }

    @Test
    void theDisksLevelOffUnderSteadyExpiry() {
        prepare(1, Map.of(Expiry.AGES, "%2A=3000", Expiry.EVERY, "2000"));
        s.keptWindows = 4;
        List<Long> bytes = new ArrayList<>();
        s.run(() -> {
            for (; window < 120; window++) {
                Rows batch = new Rows(LinkRows.WIDTH);
                for (int link = 0; link < 600; link++) {
                    Link.FORMAT.write(
                            new Link(
                                    AccountId.of(link % 7),
                                    AccountId.of(link % 11),
                                    window * s.windowMillis,
                                    window + "/" + link),
                            batch);
                }
                s.clients.writer().submit(batch);
                s.clients.publish(window);
                s.world.sleep(2_000);
                bytes.add(s.cluster.site().ledgers().bytes()
                        + s.cluster.nodes().stream()
                                .mapToLong(node -> s.cluster.site().disk(node).bytes())
                                .sum());
            }
        });
        assertThat(Collections.max(bytes.subList(80, 120))).isLessThan(Collections.max(bytes.subList(0, 40)) * 3 / 2);
    }

    private void aHubHoldsTheLabel() {
        send(
                window,
                IntStream.range(10, 70)
                        .flatMap(account -> IntStream.of(0, account, account, account ^ 1))
                        .toArray());
        retract(names -> names.addAccount(AccountId.of(0)));
        assertThat(sizesOnceApplied(0, 10)).containsExactly(0, 2);
    }

    private void aLinkThatJoinedNothingIsNeededLater() {
        send(window, 100, 101, 101, 102);
        publish();
        send(window, 102, 100);
        retractPair(100, 101);
        assertThat(sizesOnceApplied(100)).containsExactly(3);
    }

    private void aCycleIsCutOnceAndTwice() {
        send(
                window,
                IntStream.range(0, 40)
                        .flatMap(step -> IntStream.of(200 + step, 200 + (step + 1) % 40))
                        .toArray());
        retractPair(200, 201);
        assertThat(sizesOnceApplied(200)).containsExactly(40);
        retractPair(211, 210);
        assertThat(sizesOnceApplied(200, 201)).containsExactly(30, 10);
    }

    private void twoGiantsLoseTheirTwoBridges() {
        for (int first : new int[] {1_000, 2_000}) {
            send(
                    window,
                    IntStream.range(1, GIANT)
                            .flatMap(next ->
                                    IntStream.of(first + next, first + next / 2, first + next, first + next / 3))
                            .toArray());
        }
        send(window, 1_005, 2_005, 1_100, 2_100);
        retractPair(1_005, 2_005);
        assertThat(sizesOnceApplied(1_000)).containsExactly(2 * GIANT);
        retractPair(2_100, 1_100);
        assertThat(sizesOnceApplied(1_000, 2_000)).containsExactly(GIANT, GIANT);
    }

    private void aLinkIsSentAgainBeforeAndAfterItsRemoval() {
        send(window, 2, 3, 4, 5);
        retractPair(2, 3);
        send(window + 1, 2, 3);
        retract(names -> names.addAccount(AccountId.of(4)));
        send(window, 4, 5);
        assertThat(sizesOnceApplied(2, 4, 5)).containsExactly(2, 0, 1);
        send(window, 5, 4);
        assertThat(sizesOnceApplied(4)).containsExactly(2);
    }

    private void oneWindowMergesAndSplits() {
        send(window, 300, 301, 301, 302);
        retractPair(300, 301);
        int joined = 0;
        while (workload.applied() < retractions) {
            send(window, 302, 303 + joined++);
            publish();
            assertThat(joined).isLessThan(20);
        }
        assertThat(sizesOnceApplied(300, 301)).containsExactly(1, 2 + joined);
    }

    private void prepare(long seed, Map<String, String> parameters) {
        s = LinkStoreTest.scenario(seed);
        workload = new RetractedLinks(24, s.world.pick(List.of(0, 16_384)), parameters);
        s.workload = workload;
        s.tuning = s.tuning
                .withStandbys(List.of(Tuning.Standbys.values()).get((int) (seed % 3)))
                .withCutEverySupersteps(s.world.pick(List.of(2, 1_000)));
    }

    private void send(long inWindow, int... ends) {
        Rows batch = new Rows(LinkRows.WIDTH);
        for (int end = 0; end < ends.length; end += 2) {
            LinkRows.add(
                    batch,
                    ends[end],
                    ends[end + 1],
                    inWindow * s.windowMillis + s.world.random().nextInt(s.windowMillis));
        }
        s.clients.writer().submit(batch);
    }

    private void retractPair(long src, long dst) {
        retract(names -> names.addPair(AccountId.of(src), AccountId.of(dst), null));
    }

    private void retract(Consumer<RetractionRows> naming) {
        RetractionRows names = new RetractionRows();
        naming.accept(names);
        s.clients.writer().submitInOrder(workload.retraction(names, null));
        retractions++;
    }

    private void publish() {
        s.close(window);
        if (s.world.chance(0.3)) {
            s.world.sleep(s.world.random().nextInt(150));
            LinkStoreTest.strike(s);
        }
        s.clients.publish(window);
        s.world.sleep(s.world.pick(List.of(0, 1_000, 5_000)));
        s.clients.readWhole(Math.max(0, window - 2));
        s.clients.readWhole(window++);
    }

    private long[] sizesOnceApplied(long... accounts) {
        long limit = window + 20;
        do {
            publish();
            assertThat(window).isLessThan(limit);
        } while (workload.applied() < retractions);
        AccountIds ids = new AccountIds();
        Arrays.stream(accounts).forEach(ids::add);
        return BackupTest.call(
                s, node -> Contraction.reader(node.open(window - 1)).lookup(ids).sizes());
    }
}
