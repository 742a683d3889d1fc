package dev.windlass.server.input;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.windlass.api.Job;
import dev.windlass.api.JobPlan;
import dev.windlass.api.keyed.Store;
import dev.windlass.text.InputColumns;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class CharColumnTest {
    public record Keystroke(char key) {}

    @Test
    void aSpaceIsAValueAndOtherValuesMayStillBePadded() {
        Store<Long, Long> counts = Store.carried("counts", Long.class, Long.class);
        Job job = flow -> counts.sink(flow.source(Keystroke.class), stroke -> (long) stroke.key(), _ -> 1L, Long::sum);
        InputColumns input = new InputColumns(JobPlan.of(job, Map.of()));
        byte[] body = "time,key\n0, \n0, a \n0,\n".getBytes(UTF_8);

        Batch batch = new RecordBodies(input).decode(Encoding.CSV, body, 1 << 20, new LongSummaryStatistics());

        assertThat(IntStream.range(0, batch.rows().size())
                        .mapToObj(row -> input.texts(batch.rows(), row).getLast()))
                .containsExactly(" ", "a");
        assertThat(batch.invalid()).hasSize(1);
    }
}
