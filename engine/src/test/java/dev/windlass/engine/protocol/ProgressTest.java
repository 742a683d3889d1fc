package dev.windlass.engine.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import dev.windlass.engine.ClockMode;
import dev.windlass.engine.Keeping;
import dev.windlass.engine.Kept;
import dev.windlass.engine.state.Version;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/** What a node keeps under a control record of release 0.3.0, which does not say. */
class ProgressTest {
    private static final Keeping OWN = new Keeping(10, 5);

    @Test
    void nothingBeforeARestoredWindowIsKept() {
        Origin restored = new Origin(1, 3, true, true);

        assertThat(published(5, restored).keptBy(OWN)).isEqualTo(new Kept(3, 4));
        assertThat(published(20, restored).keptBy(OWN)).isEqualTo(new Kept(11, 16));
        assertThat(published(5, null).keptBy(OWN)).isEqualTo(new Kept(0, 1));
    }

    @Test
    void aRestoreThatMayStillBeGivenUpExpiresNothing() {
        assertThat(published(-1, new Origin(1, 3, false, false)).keptBy(OWN)).isEqualTo(Kept.ALL);
    }

    private static Progress published(long window, @Nullable Origin origin) {
        return new Progress(
                1, ClockMode.MANUAL, window + 1, window, Version.EMPTY, 0, origin, Voters.UNKNOWN, null, 0, 0, 0);
    }
}
