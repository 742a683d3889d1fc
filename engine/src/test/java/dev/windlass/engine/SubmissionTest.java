package dev.windlass.engine;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.windlass.api.Rows;
import dev.windlass.api.Schema;
import dev.windlass.api.SourceFormat;
import java.util.List;
import java.util.function.ToLongFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class SubmissionTest {
    private static final Verdict FROM_5000 = new Verdict(5_000, 9_000, new byte[0], Verdict.NO_READING);

    record Stay(long time, long end) {
        Stay {
            if (end < time) {
                throw new IllegalArgumentException("it ends before it begins");
            }
        }
    }

    record Visit(String time, String user) {}

    @Test
    void aRestampedRecordHasItsNewTimeInItsOwnColumn() {
        assertThat(restamped(Stay.class, Stay::time, List.of(new Stay(1, 7_000), new Stay(6_000, 8_000))))
                .containsExactly(new Stay(5_000, 7_000), new Stay(6_000, 8_000));
        assertThat(restamped(Visit.class, visit -> Long.parseLong(visit.time()), List.of(new Visit("1", "ann"))))
                .containsExactly(new Visit("5000", "ann"));
    }

    @Test
    void aRecordThatWouldFailItsWindowWithTheNewTimeIsRefused() {
        assertThatThrownBy(() -> restamped(Stay.class, Stay::time, List.of(new Stay(1, 2))))
                .isInstanceOf(EngineException.class)
                .hasMessageContainingAll("cannot be restamped", "it ends before it begins");
    }

    @Test
    void orderedRecordsClaimNoRoomOfAnEarlierWindow() {
        assertThat(Submission.ordered("key", 1, new Rows(1), new byte[0]).heldTime())
                .isNull();
    }

    private static <T> List<T> restamped(Class<T> type, ToLongFunction<T> timeOf, List<T> records) {
        SourceFormat<T> format = new SourceFormat<>(Schema.of(type));
        Rows sent = new Rows(format.width());
        for (T record : records) {
            format.write(record, sent);
            sent.set(sent.size() - 1, 0, timeOf.applyAsLong(record));
        }
        Rows logged = new Submission(
                        "key", 1, sent, new byte[0], 0, Verdict.NO_READING, null, null, /* restamps= */ true)
                .recordsUnder(FROM_5000, format);
        return IntStream.range(0, logged.size())
                .mapToObj(row -> format.read(logged, row))
                .toList();
    }
}
