package dev.windlass.simulation.platform;

import static org.assertj.core.api.Assertions.assertThat;

import dev.windlass.engine.host.Platform;
import dev.windlass.engine.platform.Ledgers;
import dev.windlass.engine.platform.Metadata;
import dev.windlass.simulation.world.NodeProcess;
import dev.windlass.simulation.world.World;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** The simulated stores keep their contracts, and use the freedom that the contracts leave them. */
class StoresTest {
    private static final byte[] BYTES = {1};

    private record Nodes(Site site, List<Platform> platforms) {
        Ledgers ledgers(int node) {
            return platforms.get(node).ledgers();
        }

        Metadata metadata(int node) {
            return platforms.get(node).metadata();
        }

        void kill(int node) {
            site.topology().machine(node).process().kill();
        }

        boolean succeeds(CompletableFuture<?> call) {
            assertThat(site.world().await(call, 5_000)).isTrue();
            return !call.isCompletedExceptionally();
        }
    }

    private static void onManySeeds(int count, Consumer<Nodes> script) {
        for (int seed = 0; seed < 100; seed++) {
            Site site = new Site(new World(seed), count);
            List<Platform> platforms = IntStream.range(0, count)
                    .mapToObj(node -> {
                        NodeProcess process = site.topology().machine(node).boot();
                        return site.platformFor(process, new SimScratch(site.meter(), process), 0);
                    })
                    .toList();
            site.world().run(() -> script.accept(new Nodes(site, platforms)));
        }
    }

    @Test
    void sealingKeepsConfirmedEntriesAndUnconfirmedOnesGoEitherWay() {
        Set<Integer> sizes = new HashSet<>();
        onManySeeds(3, nodes -> {
            Ledgers.Writer writer = nodes.ledgers(0).create("owner").join();
            writer.append(BYTES).join();
            nodes.kill(2);
            assertThat(nodes.succeeds(writer.append(BYTES))).isFalse();
            while (!nodes.succeeds(nodes.metadata(1).read("key"))) {
                nodes.site.world().sleep(100);
            }
            int size = nodes.ledgers(1).seal(writer.id()).join().size();
            assertThat(nodes.ledgers(0).seal(writer.id()).join().size()).isEqualTo(size);
            sizes.add(size);
        });
        assertThat(sizes).containsExactlyInAnyOrder(1, 2);
    }

    @Test
    void aSealedLedgerConfirmsNothingMore() {
        onManySeeds(3, nodes -> {
            Ledgers.Writer writer = nodes.ledgers(0).create("owner").join();
            nodes.ledgers(1).seal(writer.id()).join();
            assertThat(nodes.succeeds(writer.append(BYTES))).isFalse();
        });
    }

    @Test
    void aWriterMovesToASpareWhenADiskIsFull() {
        onManySeeds(4, nodes -> {
            Ledgers.Writer writer = nodes.ledgers(0).create("owner").join();
            nodes.site.topology().machine(1).setDiskFull(true);
            assertThat(nodes.succeeds(writer.append(BYTES))).isTrue();
            nodes.site.topology().machine(2).setDiskFull(true);
            assertThat(nodes.succeeds(writer.append(BYTES))).isFalse();
        });
    }

    @Test
    void aWriteFromTheMinorityFailsAndMayLandAfterTheCutIsMended() {
        Set<Boolean> landed = new HashSet<>();
        onManySeeds(5, nodes -> {
            List<Integer> minority = List.of(0, 1);
            List<Integer> majority = List.of(2, 3, 4);
            nodes.site.topology().cut(minority, majority);
            assertThat(nodes.succeeds(nodes.metadata(0).compareAndSet("key", Metadata.ABSENT, BYTES)))
                    .isFalse();
            assertThat(nodes.site.metadata().keys()).isZero();
            nodes.site.topology().mend(minority, majority);
            nodes.site.world().sleep(20_000);
            landed.add(nodes.metadata(4).read("key").join().isPresent());
        });
        assertThat(landed).containsExactlyInAnyOrder(true, false);
    }
}
