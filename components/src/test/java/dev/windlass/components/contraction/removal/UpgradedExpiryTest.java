package dev.windlass.components.contraction.removal;

import static org.assertj.core.api.Assertions.assertThat;

import dev.windlass.api.Finish;
import dev.windlass.api.JobPlan;
import dev.windlass.api.Loop;
import dev.windlass.api.Rows;
import dev.windlass.api.Superstep;
import dev.windlass.components.contraction.Contraction;
import dev.windlass.components.link.LinkRows;
import dev.windlass.engine.local.LocalRunner;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class UpgradedExpiryTest {
    private static final long WINDOW_MILLIS = 1_000;
    private static final long UPGRADE = 130;

    /** Links go after 100 windows. That of window 120 came while release 0.5.0 ran without its rules. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aLinkThatAnEarlierReleaseDidNotNoteExpiresOnTime(boolean hasLaterInput) {
        JobPlan with = JobPlan.of(new Contraction(), Map.of(Expiry.AGES, "%2A=100000", Expiry.EVERY, "1000"));
        JobPlan.Stage upgraded = with.stages().getFirst();
        JobPlan.Stage paused = JobPlan.of(new Contraction(), Map.of()).stages().getFirst();
        JobPlan.Stage changing = upgraded.withLoop(context -> context.window() < UPGRADE
                ? pausedSinceWindowZero(paused.loop().create(context))
                : upgraded.loop().create(context));
        var options = LocalRunner.Options.defaults().withPartitions(1).withWindowMillis(WINDOW_MILLIS);
        try (var runner = new LocalRunner(new JobPlan(with.input(), List.of(changing), with.declarations()), options)) {
            for (long window = 0; window <= 224; window++) {
                Rows link = new Rows(LinkRows.WIDTH);
                LinkRows.add(link, 1, window == 120 ? 2 : 1, window * WINDOW_MILLIS);
                var _ = runner.run(
                        window, window == 120 || (hasLaterInput && window == 140) ? List.of(link) : List.of());
            }

            assertThat(Contraction.reader(runner.open(219)).components()).isOne();
            assertThat(Contraction.reader(runner.open(224)).components()).isEqualTo(2);
        }
    }

    private static Loop pausedSinceWindowZero(Loop loop) {
        return new Loop() {
            @Override
            public void entry(Superstep step) {
                loop.entry(step);
            }

            @Override
            public void step(Superstep step) {
                loop.step(step);
            }

            @Override
            public void finish(Finish finish) {
                loop.finish(finish);
                finish.wakeAt(UPGRADE);
                Progress.EXPIRY.set(finish, 0, WINDOW_MILLIS);
                Progress.EXPIRY.set(finish, 1, WINDOW_MILLIS);
            }
        };
    }
}
