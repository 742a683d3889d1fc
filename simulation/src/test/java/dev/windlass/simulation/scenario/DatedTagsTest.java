package dev.windlass.simulation.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import dev.windlass.api.Rows;
import dev.windlass.components.contraction.tags.TagRows;
import dev.windlass.components.link.AccountId;
import dev.windlass.components.link.AccountIds;
import dev.windlass.components.link.LinkRows;
import dev.windlass.simulation.workload.TaggedRings;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Changes of tags that have times of their own wait for their windows through failures. The invariants check every window. */
class DatedTagsTest {
    private static final int ACCOUNTS = 24;
    private static final int STEPS = 4;
    private static final int WINDOWS_IN_A_STEP = 40;

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3})
    void eachCountsInItsWindowAndPutsOffNoOtherChange(long seed) {
        Scenario s = new Scenario(seed);
        s.workload = new TaggedRings(ACCOUNTS, 0);
        s.futureWindows = STEPS * WINDOWS_IN_A_STEP;
        s.run(() -> {
            for (int step = 0; step < STEPS; step++) {
                long open = (long) step * WINDOWS_IN_A_STEP;
                s.submit(open, 8);
                s.clients.writer().submitInOrder(changes(s, open + 1, s.futureWindows - 1));
                assertThat(undatedWindow(s)).isEqualTo(open);

                s.cluster.nodes().forEach(node -> s.crash(s.cluster.process(node), 100));
                s.world.sleep(200);
                s.clients.awaitHealth();
                assertThat(undatedWindow(s)).isEqualTo(open);
                s.close(open + WINDOWS_IN_A_STEP - 1);
            }
            s.close(2L * s.futureWindows);
            s.clients.verify(2 * s.futureWindows);
        });
    }

    private static long undatedWindow(Scenario s) {
        Rows change = TagRows.of("card", true, AccountIds.of(AccountId.of(1)));
        return s.clients.writer().submitInOrder(change).fromTime() / s.windowMillis;
    }

    /** Returns changes of tags that are spread over more windows than a batch keeps apart, so that some are stored in a bundle. */
    private static Rows changes(Scenario s, long firstWindow, int windows) {
        Rows rows = new Rows(LinkRows.WIDTH);
        for (int row = 0; row < 150; row++) {
            AccountId account = AccountId.of(s.world.random().nextInt(ACCOUNTS));
            rows.addCopy(TagRows.of("fraud", s.world.random().nextBoolean(), AccountIds.of(account)), 0);
            rows.set(row, TagRows.TIME, (firstWindow + s.world.random().nextInt(windows)) * s.windowMillis + row);
        }
        return rows;
    }
}
