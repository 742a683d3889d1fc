package dev.windlass.cluster.resize;

import static org.assertj.core.api.Assertions.assertThat;

import dev.windlass.cluster.NodeAddress;
import dev.windlass.cluster.NodeList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Certificates belong to hosts, so a host has left only when its last node has. */
class FormerHostsTest {
    private static final List<String> SHARED = List.of("shared");

    private final NodeList first =
            NodeList.first(Stream.of("a:7400", "b:7400", "c:7400", "d:7400", "e:7400", "shared:7400", "shared:7410")
                    .map(FormerHostsTest::address)
                    .toList());

    @Test
    void aHostLeavesWithItsLastNodeAndReturnsOnceItIsAnnounced() {
        NodeList one = Steps.finishRetiring(Steps.begin(Steps.retire(first, List.of(5))), 5);
        NodeList retiring = Steps.begin(Steps.retire(one, List.of(6)));
        NodeList none = Steps.finishRetiring(retiring, 6);
        NodeList announced = Steps.add(none, List.of(new NodeAddress("Shared", 7400)));

        assertThat(List.of(first, one, retiring, announced, Steps.begin(announced)))
                .noneMatch(list -> list.hasLeft(SHARED));
        assertThat(List.of(none, Steps.cancel(announced), NodeList.FORMAT.decode(NodeList.FORMAT.encode(none))))
                .allMatch(list -> list.hasLeft(SHARED));
    }

    @Test
    void aReplacementOnTheSameHostKeepsItIn() {
        assertThat(replaced("a:7410").hasLeft(List.of("a"))).isFalse();
        assertThat(replaced("f:7400").hasLeft(List.of("a", "balancer"))).isTrue();
    }

    @Test
    void aHostStaysWhileANodeHasAnotherSpellingOfIt() {
        assertThat(replaced("f:7400").hasLeft(List.of("a", "b"))).isFalse();
    }

    private NodeList replaced(String address) {
        return Steps.begin(Steps.replace(first, 0, address(address)));
    }

    private static NodeAddress address(String text) {
        String[] parts = text.split(":", -1);
        return new NodeAddress(parts[0], Integer.parseInt(parts[1]));
    }
}
