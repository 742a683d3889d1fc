package dev.windlass.engine.loop;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.windlass.api.Job;
import dev.windlass.api.JobPlan;
import dev.windlass.api.Schema;
import dev.windlass.api.TableSpec;
import dev.windlass.engine.EngineException;
import java.util.Map;
import org.junit.jupiter.api.Test;

class ReplacedJobTest {
    @Test
    void aCutOfALoopThatTheJobNoLongerHasFailsTheAttempt() {
        Job oneLoop = flow -> flow.source(Schema.of(Long.class)).sink(new TableSpec("table", 1));
        PartitionLoop loop = new PartitionLoop(Catalog.of(JobPlan.of(oneLoop, Map.of())), 7, 1, 0, 0, 1);
        var header = new CutPart.Header(new Position(1, 5, 9, new long[0]), new long[0]);

        assertThatThrownBy(() -> loop.restoreHeader(header))
                .isInstanceOf(EngineException.class)
                .hasMessageContaining("Window 7 failed while restoring loop 1");
    }
}
