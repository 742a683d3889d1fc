package dev.windlass.server.lists;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.windlass.api.Rows;
import dev.windlass.components.link.AccountId;
import dev.windlass.components.link.LinkRows;
import dev.windlass.engine.EngineException;
import dev.windlass.server.support.MemoryMetadata;
import java.time.Duration;
import java.util.Set;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

class DenyListTest {
    private static final Duration LEASE = Duration.ofMillis(300);

    private final MemoryMetadata here = new MemoryMetadata();
    private final MemoryMetadata there = here.fromAnotherNode();

    @Test
    void aNodeThatIsCutOffStopsUsingItsCopyBeforeAChangeReturns() throws InterruptedException {
        DenyList remote = new DenyList(there, LEASE);
        assertThat(denies(remote, 7)).isFalse();
        there.cutOff = true;

        new DenyList(here, LEASE).add(Set.of(AccountId.of(7)));

        AtomicInteger heldUp = new AtomicInteger();
        assertThatThrownBy(() -> remote.inForce(heldUp::incrementAndGet)).isInstanceOf(EngineException.class);
        assertThat(heldUp).hasPositiveValue();
        there.cutOff = false;
        assertThat(denies(remote, 7)).isTrue();
    }

    @Test
    void aCopyServesThroughAnOutageWithinItsLease() throws InterruptedException {
        new DenyList(here, Duration.ZERO).add(Set.of(AccountId.of(7)));
        DenyList remote = new DenyList(there, Duration.ofHours(1));
        assertThat(denies(remote, 7)).isTrue();

        there.cutOff = true;

        assertThat(denies(remote, 7)).isTrue();
        assertThat(denies(remote, 8)).isFalse();
    }

    @Test
    void changesThroughSeveralNodesAtOnceAreAllKept() {
        try (ExecutorService threads = Executors.newCachedThreadPool()) {
            for (int id = 0; id < 8; id++) {
                Set<AccountId> account = Set.of(AccountId.of(id));
                var _ = threads.submit(() -> new DenyList(here.fromAnotherNode(), LEASE).add(account));
            }
        }

        assertThat(new DenyList(here, LEASE).accounts()).containsExactly("0", "1", "2", "3", "4", "5", "6", "7");
    }

    private static boolean denies(DenyList list, long account) throws InterruptedException {
        Rows link = new Rows(LinkRows.WIDTH);
        LinkRows.add(link, -1, account, 0);
        return list.inForce(() -> {}).apply(link).denied().get(0);
    }
}
