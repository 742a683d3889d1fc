package dev.windlass.simulation.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import dev.windlass.simulation.world.Topology;
import dev.windlass.simulation.world.Topology.Port;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;

/** A firewall cuts some nodes off on one port, and leaves the others open. Node 0 is always among them, since it stands first. */
class CutPortsTest {
    enum Direction {
        INWARD,
        OUTWARD,
        BOTH
    }

    record Side(int nodes, int zones, List<Integer> away) {}

    private static final Side TWO_NODES = new Side(5, 0, List.of(0, 1));

    static Stream<Arguments> cuts() {
        return Stream.of(Port.ENGINE, Port.STORAGE, Port.METADATA)
                .flatMap(port -> Stream.of(Direction.values())
                        .flatMap(direction -> Stream.of(
                                        new Side(5, 0, List.of(0)), TWO_NODES, new Side(15, 3, List.of(0, 3, 6, 9, 12)))
                                .map(side -> Arguments.of(port, direction, side))));
    }

    @ParameterizedTest
    @MethodSource("cuts")
    void aCutCostsAFailoverAndItsNodesReturnAfterIt(Port port, Direction direction, Side side) {
        Scenario s = new Scenario(1);
        s.nodes = side.nodes();
        s.partitions = 2 * side.nodes();
        s.runFromTheStart(() -> {
            if (side.zones() > 0) {
                s.cluster.site().setZones(side.zones(), 0);
            }
            s.clients.awaitHealth();
            s.submit(0, 100);
            long cutAt = cut(s, port, direction, side);
            s.world.sleep(5_000);
            s.submit(0, 100);
            s.clients.publish(0);
            assertThat(s.world.millis() - cutAt).isLessThan(port == Port.ENGINE ? 10_000 : 30_000);
            s.clients.verify(1);

            s.cluster.site().topology().mendPorts();
            s.clients.awaitHealth();
        });
    }

    @Test
    void theStatusNamesTheNodesThatAreCutOffAndTheyStayOut() {
        Scenario s = new Scenario(1);
        s.run(() -> {
            s.submit(0, 100);
            cut(s, Port.STORAGE, Direction.BOTH, TWO_NODES);
            s.close(0);
            s.world.sleep(6_000);
            assertThat(s.clients.status().blockedBy())
                    .isEqualTo("Node 0 reports that it cannot reach the storage port of nodes [2, 3, 4]. "
                            + "Node 1 reports that it cannot reach the storage port of nodes [2, 3, 4]");
            s.clients.verify(1);

            s.world.sleep(20_000);
            long epoch = s.clients.status().epoch();
            s.world.sleep(120_000);
            assertThat(s.clients.status().epoch()).isEqualTo(epoch);
        });
    }

    @Test
    void aNodeThatWritesNothingFindsItsCutOnceAnotherHas() {
        Scenario s = new Scenario(1);
        s.run(() -> {
            s.submit(0, 100);
            cut(s, Port.STORAGE, Direction.BOTH, TWO_NODES);
            while (nodesThatSayTheyAreCutOff(s) == 0) {
                s.submit(0, 1);
            }

            assertThat(nodesThatSayTheyAreCutOff(s)).isEqualTo(2);
        });
    }

    private static long nodesThatSayTheyAreCutOff(Scenario s) {
        return s.clients.status().nodes().stream()
                .filter(node -> node.detail().contains("cannot reach the storage"))
                .count();
    }

    /** They need the metadata only for a new ledger, which the loss of a third node's copies calls for. */
    @Test
    void twoNodesWithoutTheMetadataLoseTheirPartitionsOnceTheyNeedIt() {
        Scenario s = new Scenario(1);
        s.nodes = 6;
        s.partitions = 24;
        s.run(() -> {
            s.submit(0, 100);
            cut(s, Port.METADATA, Direction.BOTH, TWO_NODES);
            s.cluster.site().topology().cutPort(Port.STORAGE, s.cluster.nodes(), List.of(5));
            s.clients.verify(1);
            assertThat(s.clients.status().nodes().subList(0, 2))
                    .allMatch(node -> node.partitions() == 0 && node.detail().contains("cannot reach the metadata"));
        });
    }

    private static long cut(Scenario s, Port port, Direction direction, Side side) {
        Topology topology = s.cluster.site().topology();
        List<Integer> others = s.cluster.nodes().stream()
                .filter(node -> !side.away().contains(node))
                .toList();
        s.clients.leaveOut(Set.copyOf(side.away()));
        if (direction != Direction.OUTWARD) {
            topology.cutPort(port, others, side.away());
        }
        if (direction != Direction.INWARD) {
            topology.cutPort(port, side.away(), others);
        }
        return s.world.millis();
    }
}
