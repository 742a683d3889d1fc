package dev.windlass.engine.replica;

import static org.assertj.core.api.Assertions.assertThat;

import dev.windlass.engine.fiber.Fibers;
import dev.windlass.engine.fiber.Scope;
import org.junit.jupiter.api.Test;

class ReplicasTest {
    private static final int MAX_LOOKS = 1_000;

    private final Bench bench = new Bench();
    private final Fibers fibers = bench.node.fibers();

    @Test
    void anOwnerThatIsStoppedBeforeItGetsTheReplicaLeavesNothingLoaded() {
        bench.writeWindows(0, 100);

        fibers.enter(() -> {
            Replicas replicas = new Replicas(bench.node);
            Replica replica = replicas.own(0);
            Scope owner = fibers.newScope();
            // As a standby does, which keeps the replica until its step on a compute thread has ended.
            replica.use(() -> {
                replica.followInMemory(bench.journal(), Bench.allThrough(99));
                owner.spawn(() -> replica.use(replica::unload));
                owner.cancel();
                replicas.disown(0);
            });
            for (int look = 0; look < MAX_LOOKS && bench.pool.usedBytes() > 0; look++) {
                fibers.sleep(10);
            }
            return true;
        });

        assertThat(bench.pool.usedBytes()).isZero();
    }
}
