package dev.windlass.engine.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import dev.windlass.api.ArchiveSpec;
import dev.windlass.api.JobPlan;
import dev.windlass.api.Schema;
import dev.windlass.api.SourceFormat;
import dev.windlass.api.TableSpec;
import java.util.List;
import org.junit.jupiter.api.Test;

class ShapeTest {
    record Input(long value) {}

    private static final JobPlan JOB = new JobPlan(
            new SourceFormat<>(Schema.of(Input.class)),
            List.of(),
            List.of(new TableSpec("totals", 2), new ArchiveSpec("log", 3)));

    private static final Shape CURRENT = shape("log[3]", "totals[2]");

    @Test
    void dataMayLackAnArchiveOfTheJob() {
        assertThat(shape("totals[2]").withGainsOf(JOB)).isEqualTo(CURRENT);
        assertThat(CURRENT.withGainsOf(JOB)).isEqualTo(CURRENT);
    }

    @Test
    void aGainedTableALostArchiveAndAnotherWidthStillDiffer() {
        assertThat(List.of(shape("log[3]"), shape("log[3]", "old[1]", "totals[2]"), shape("log[2]", "totals[2]")))
                .allSatisfy(stored -> assertThat(stored.withGainsOf(JOB)).isNotEqualTo(CURRENT));
    }

    @Test
    void dataMayLackATableThatMayStartEmpty() {
        JobPlan job = new JobPlan(JOB.input(), List.of(), List.of(new TableSpec("totals", 2).startingEmpty()));

        assertThat(shape("log[3]").withGainsOf(job)).isEqualTo(CURRENT);
        assertThat(shape("log[3]", "totals[1]").withGainsOf(job)).isNotEqualTo(CURRENT);
    }

    private static Shape shape(String... state) {
        return new Shape(8, 1_000, 2, List.of(state));
    }
}
