package dev.windlass.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class KnownNodesTest {
    @Test
    void aRetiredNodeDepartsThoughSavingTheListHangs() throws Exception {
        KnownNodes known = NodeConfig.onLoopback(5, 6, 1_000, Path.of("unused")).known();
        CompletableFuture<Void> disk = new CompletableFuture<>();
        known.onChange((_, _) -> disk.join());
        List<NodeList.Entry> entries = new ArrayList<>(known.list().entries());
        entries.set(5, NodeList.Entry.RETIRED);
        NodeList without = new NodeList(known.list().cluster(), 1, 0, entries, NodeList.Step.NONE, List.of());

        Thread.ofPlatform().daemon().start(() -> known.adopt(without));

        assertThat(known.departure().get(30, TimeUnit.SECONDS).exitStatus()).isEqualTo(Departure.STAY_DOWN);
        disk.complete(null);
    }
}
