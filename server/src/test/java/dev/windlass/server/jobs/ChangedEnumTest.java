package dev.windlass.server.jobs;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import dev.windlass.api.Dataflow;
import dev.windlass.api.Job;
import dev.windlass.api.JobPlan;
import dev.windlass.api.keyed.KeyedLoop;
import dev.windlass.api.keyed.Store;
import dev.windlass.knownbugs.KnownBug;
import java.util.Map;
import org.junit.jupiter.api.Test;

class ChangedEnumTest {
    public enum Kind {
        CARD,
        DEVICE
    }

    public enum FewerKinds {
        CARD
    }

    public record Sighting(String account) {}

    /** The parameter stands for a later jar, whose stored enum has lost a constant. */
    public static final class KindsJob implements Job {
        @Override
        public void define(Dataflow flow) {
            var loop = KeyedLoop.over(
                    flow.source(Sighting.class),
                    String.class,
                    Long.class,
                    (sighting, to) -> to.accept(sighting.account(), 1L));
            Class<?> kinds = flow.parameter("later").isPresent() ? FewerKinds.class : Kind.class;
            var _ = loop.state(Store.carried("kinds", String.class, kinds));
            loop.entry(_ -> {});
        }
    }

    @Test
    @KnownBug(fails = "the refusal of the later job")
    void aJobThatCannotReadAStoredConstantIsRefused() {
        ColumnPlaces stored = ColumnPlaces.of(JobPlan.of(new KindsJob(), Map.of()));
        ColumnPlaces later = ColumnPlaces.of(JobPlan.of(new KindsJob(), Map.of("later", "yes")));

        assertThat(catchThrowable(() -> stored.followedBy(later)))
                .as("the refusal of the later job")
                .isInstanceOf(IllegalArgumentException.class);
    }
}
