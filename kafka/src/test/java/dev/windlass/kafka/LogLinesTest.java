package dev.windlass.kafka;

import static dev.windlass.kafka.SourceStats.Dependency.CLUSTER;
import static dev.windlass.kafka.SourceStats.Dependency.KAFKA;
import static org.assertj.core.api.Assertions.assertThat;

import dev.windlass.kafka.source.delivery.Letter;
import dev.windlass.kafka.source.letters.VerdictCounts;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.stream.IntStream;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.junit.jupiter.api.Test;
import org.slf4j.Logger;
import org.slf4j.event.EventRecordingLogger;
import org.slf4j.event.SubstituteLoggingEvent;
import org.slf4j.helpers.MessageFormatter;
import org.slf4j.helpers.SubstituteLogger;

/** What goes on for long is logged once for each cause. */
class LogLinesTest {
    private final Queue<SubstituteLoggingEvent> events = new ArrayDeque<>();
    private final Logger log = new EventRecordingLogger(new SubstituteLogger("test", events, false), events);

    @Test
    void anOutageHasALineForEachCauseAndOneForItsEnd() {
        Outages outages = new Outages(log);
        for (int second = 0; second <= 1_000; second += 5) {
            outages.note(
                    CLUSTER, second < 100 ? "no node answers" : "node 2 is at " + second + "% of its disk", at(second));
            outages.endCalmOnes(at(second));
        }
        outages.note(KAFKA, "no broker answers", at(1_005));
        assertThat(outages.waitingFor()).containsExactlyInAnyOrder(CLUSTER, KAFKA);

        outages.endCalmOnes(at(1_010));

        assertThat(outages.waitingFor()).containsExactly(KAFKA);
        assertThat(lines())
                .containsExactly(
                        "WARN Waiting for the cluster: no node answers",
                        "WARN Waiting for the cluster: node 2 is at 100% of its disk",
                        "WARN Waiting for Kafka: no broker answers",
                        "INFO No longer waiting for the cluster, 1000 s after the first warning");
    }

    @Test
    void deadLettersOfOneKindHaveOneLineAnHour() {
        VerdictCounts tally = new VerdictCounts(log, "rejected");
        List<Letter> letters = IntStream.range(0, 10_000)
                .mapToObj(offset -> letter(offset, offset == 0 ? "denied" : "invalid", "src is missing"))
                .toList();

        List.of(0, 3_599, 3_600).forEach(second -> tally.count(7, letters, at(second)));

        String line =
                "WARN Record links/0/1 is invalid, and goes to topic 'rejected' with any others like it: src is missing";
        assertThat(lines()).containsExactly(line, line);
        assertThat(tally.records())
                .containsEntry("accepted", 21L)
                .containsEntry("invalid", 29_997L)
                .containsEntry("denied", 3L);
    }

    @Test
    void recordsCanNeitherFloodTheLogNorForgeItsLines() {
        List<Letter> letters = IntStream.range(0, 100)
                .mapToObj(offset -> letter(offset, "invalid", "x".repeat(offset) + "\r\nWARN " + "y".repeat(9_000)))
                .toList();

        new VerdictCounts(log, "rejected").count(0, letters, 0);

        assertThat(lines())
                .hasSize(VerdictCounts.MAX_KINDS_PER_REASON)
                .allSatisfy(line -> assertThat(line).doesNotContain("\r", "\n").hasSizeLessThan(500));
    }

    private static Letter letter(long offset, String reason, String detail) {
        return new Letter(new ConsumerRecord<>("links", 0, offset, null, null), reason, detail);
    }

    private static long at(int second) {
        return Duration.ofSeconds(second).toNanos();
    }

    private List<String> lines() {
        return events.stream()
                .map(event -> event.getLevel() + " "
                        + MessageFormatter.basicArrayFormat(event.getMessage(), event.getArgumentArray()))
                .toList();
    }
}
