package dev.windlass.engine.read;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.windlass.api.JobPlan;
import dev.windlass.api.Schema;
import dev.windlass.engine.ClockMode;
import dev.windlass.engine.EngineSettings;
import dev.windlass.engine.Tuning;
import dev.windlass.engine.memory.MemoryAccount;
import dev.windlass.engine.platform.Lineup;
import dev.windlass.engine.platform.Platform;
import dev.windlass.engine.platform.ThreadScheduler;
import dev.windlass.engine.protocol.NodeContext;
import dev.windlass.engine.protocol.Publication;
import java.time.Duration;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class LatestWindowTest {
    /** The only voter has not read the control record, and so answers no question. */
    @Test
    void whoeverWaitsForTheStartOfARoundGoesOnWhenThatIsGivenUp() {
        Platform platform = new Platform(
                new UUID(0, 0),
                "tested",
                new ThreadScheduler(1),
                null,
                null,
                null,
                null,
                null,
                MemoryAccount.unlimited(),
                null,
                () -> Lineup.of(1));
        EngineSettings settings = EngineSettings.of(1, Duration.ofMinutes(1), Duration.ZERO, ClockMode.MANUAL);
        JobPlan job = new JobPlan(Schema.of(Long.class), List.of(), List.of());
        LatestWindow latest = new LatestWindow(NodeContext.create(0, settings, Tuning.defaults(), job, platform));

        CompletableFuture<Publication> queued;
        CompletableFuture<Void> start;
        // The lock keeps the first round from being given up before the second is queued.
        synchronized (latest) {
            var _ = latest.find();
            queued = latest.find();
            start = latest.nextStart();
            assertThat(start).isNotDone();
        }

        assertThatThrownBy(queued::join).hasMessageContaining("Too few voters");
        assertThat(start).succeedsWithin(Duration.ofSeconds(30));
    }
}
