package dev.windlass.cli.jobs;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.windlass.api.JobPlan;
import dev.windlass.engine.Verdict;
import dev.windlass.server.input.Batch;
import dev.windlass.server.input.Encoding;
import dev.windlass.server.input.RecordBodies;
import dev.windlass.service.lists.AccountFilter;
import dev.windlass.text.InputColumns;
import java.nio.ByteBuffer;
import java.util.HashSet;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class RecordReadingTest {
    private static final int ROWS = 70;

    /** For rows 3 and 40. */
    private static final int READING_OF_LAST_RELEASE = 2 + 31 * 4 + 41;

    private final RecordBodies bodies = new RecordBodies(new InputColumns(JobPlan.of(new FaultyJob(), Map.of())));

    @Test
    void noTwoSmallSetsOfInvalidRecordsShareANote() {
        Set<ByteBuffer> notes = new HashSet<>();
        for (int first = 0; first < ROWS; first++) {
            for (int second = first; second < ROWS; second++) {
                assertThat(notes.add(ByteBuffer.wrap(
                                withInvalid(first, second).note().orElseThrow())))
                        .as("rows %d and %d", first, second)
                        .isTrue();
            }
        }
    }

    @Test
    void aVerdictOfThisReleaseOrTheLastCoversOnlyTheSameRecords() {
        Batch batch = withInvalid(3, 40);
        Verdict ours = new Verdict(0, 1, batch.note().orElseThrow(), batch.reading());

        assertThat(batch.isCoveredBy(ours)).isTrue();
        assertThat(batch.isCoveredBy(new Verdict(0, 1, new byte[0], READING_OF_LAST_RELEASE)))
                .isTrue();
        assertThat(withInvalid(4, 9).isCoveredBy(ours)).isFalse();
    }

    @Test
    void theLastReleaseFindsItsOwnReadingAndNothingDenied() {
        Batch batch = withInvalid(3, 40);

        assertThat(batch.reading()).isEqualTo(READING_OF_LAST_RELEASE);
        assertThat(AccountFilter.fromNote(batch.note().orElseThrow())
                        .apply(batch.rows())
                        .counts())
                .isEmpty();
    }

    @Test
    void aVerdictIsRepeatedUnderAJobThatRefusesOtherRecords() {
        Batch first = withInvalid(3, 40);
        Verdict verdict = new Verdict(0, 1, first.note().orElseThrow(), first.reading());

        assertThat(withInvalid(4, 9).asJudgedIn(verdict)).hasValueSatisfying(batch -> {
            assertThat(batch.invalid()).extracting(Batch.Invalid::index).containsExactly(3, 40);
            assertThat(batch.size()).isEqualTo(ROWS);
        });
        assertThat(first.asJudgedIn(new Verdict(0, 1, new byte[0], Batch.ALL_VALID)))
                .hasValueSatisfying(batch -> assertThat(batch.rows().size()).isEqualTo(ROWS));
        assertThat(withInvalid(5, 6).asJudgedIn(new Verdict(0, 1, new byte[0], READING_OF_LAST_RELEASE)))
                .isEmpty();
    }

    private Batch withInvalid(int first, int second) {
        String body = IntStream.range(0, ROWS)
                .mapToObj(row -> row == first || row == second ? "0,al,many" : "0,al,1")
                .collect(Collectors.joining("\n", "time,account,amount\n", "\n"));
        return bodies.decode(Encoding.CSV, body.getBytes(UTF_8), 1 << 20, new LongSummaryStatistics());
    }
}
