package dev.windlass.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import dev.windlass.client.ClientOptions;
import dev.windlass.client.WindlassClient;
import dev.windlass.client.Writers.Writer;
import dev.windlass.server.backup.SavedTurns;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/** The backup lists a slow group. A fast one has passed window 8, and looks just as the slow one has closed windows 1 and 2. */
class ConvoyTest {
    @AutoClose
    private final ModelCluster cluster = new ModelCluster();

    @AutoClose
    private final WindlassClient client =
            new WindlassClient(List.of(cluster.url()), ClientOptions.defaults().withPatience(Duration.ZERO));

    ConvoyTest() throws Exception {
        cluster.restore(0, new SavedTurns(true, List.of(new SavedTurns.Saved("kafka-readers-0", 1, "slow-/slow"))));
    }

    @Test
    void aGroupThatHasJustClosedItsOwnWindowsIsNotTakenForGivenUp() {
        assertThat(limitsAtTheSlowOnesClose()).containsExactly(3L);
    }

    @Test
    void norIsItIfAFullClusterHasTakenOnlyItsMark() {
        cluster.lastWindowOfShortage = 1;
        cluster.otherWriters = List.of(new Writer("slow", 3_000), new Writer("program", 5_000));

        assertThat(limitsAtTheSlowOnesClose()).containsExactly(3L);
    }

    @Test
    void oneWhoseWindowAnOperatorHasClosedIsGivenUp() {
        cluster.otherWriters = List.of(new Writer("slow", 1_000));
        cluster.closeBefore(3);

        assertThat(convoyOf("fast").limit(9, client.status())).isEqualTo(9);
    }

    private List<Long> limitsAtTheSlowOnesClose() {
        List<Long> limits = new ArrayList<>();
        convoyOf("slow")
                .advance(
                        3,
                        /* isIdle= */ false,
                        client.status(),
                        window -> {
                            cluster.closeBefore(window);
                            limits.add(convoyOf("fast").limit(9, client.status()));
                        });
        return limits;
    }

    private Convoy convoyOf(String group) {
        return new Convoy(new Keys(client, group + "-", group, /* tag= */ null), client, /* mayMissGroups= */ false);
    }
}
