package dev.windlass.server.jobs;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.windlass.api.Dataflow;
import dev.windlass.api.Job;
import dev.windlass.api.JobPlan;
import dev.windlass.api.keyed.KeyedLoop;
import dev.windlass.api.keyed.SetStore;
import dev.windlass.api.keyed.Store;
import java.util.Arrays;
import java.util.stream.Collectors;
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

    /** A job whose parameters simulate different versions of its jar. */
    public static final class KindsJob implements Job {
        @Override
        public void define(Dataflow flow) {
            var loop = KeyedLoop.over(
                    flow.source(Sighting.class),
                    String.class,
                    Long.class,
                    (sighting, to) -> to.accept(sighting.account(), 1L));
            Class<?> kinds = flow.parameter("fewer").isPresent() ? FewerKinds.class : Kind.class;
            var _ = loop.state(Store.carried("kinds", String.class, kinds));
            if (flow.parameter("store").isPresent()) {
                var _ = loop.state(Store.carried("other", String.class, Long.class));
            }
            Class<?> kindsInSets = flow.parameter("fewer-in-sets").isPresent() ? FewerKinds.class : Kind.class;
            var _ = loop.state(SetStore.carried("seen", String.class, kindsInSets));
            loop.entry(_ -> {});
        }
    }

    @Test
    void aJobThatCannotReadAStoredConstantIsRefused() {
        assertThatThrownBy(() -> placesWith().followedBy(placesWith("fewer")))
                .isInstanceOf(IllegalArgumentException.class)
                .hasMessageContaining("'value' in its store kinds lacks DEVICE");
    }

    @Test
    void aJobThatCannotReadAConstantInItsSetsIsRefused() {
        assertThatThrownBy(() -> placesWith().followedBy(placesWith("fewer-in-sets")))
                .hasMessageContaining("'value' in its set store seen lacks DEVICE");
    }

    @Test
    void anEnumMayGainAConstantWhichMustThenStay() {
        ColumnPlaces grown = placesWith("fewer").followedBy(placesWith());

        assertThat(grown.followedBy(placesWith())).isEqualTo(grown);
        assertThatThrownBy(() -> grown.followedBy(placesWith("fewer"))).hasMessageContaining("DEVICE");
    }

    @Test
    void aJobThatIsRefusedForItsStoresLeavesNoConstantBehind() {
        ColumnPlaces tried = placesWith("fewer").followedBy(placesWith("store"));

        assertThat(tried.followedBy(placesWith("fewer"))).isEqualTo(tried);
    }

    private static ColumnPlaces placesWith(String... changes) {
        return ColumnPlaces.of(JobPlan.of(
                new KindsJob(), Arrays.stream(changes).collect(Collectors.toMap(change -> change, _ -> "yes"))));
    }
}
