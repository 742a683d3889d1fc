package dev.windlass.kafka.source;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Stream;
import org.apache.kafka.clients.admin.ConsumerGroupDescription;
import org.apache.kafka.clients.consumer.CooperativeStickyAssignor;
import org.apache.kafka.clients.consumer.RangeAssignor;
import org.apache.kafka.clients.consumer.RoundRobinAssignor;
import org.apache.kafka.common.metrics.KafkaMetric;
import org.apache.kafka.common.metrics.MetricsReporter;
import org.junit.jupiter.api.Test;

/** A source works with what users put into the settings of Kafka's clients. */
class ClientSettingsTest extends SourceFixture {
    private static final String STRATEGY = "partition.assignment.strategy";

    @Test
    void aRunningGroupChangesItsAssignorThroughAListOfThem() throws Exception {
        Running old = start(NEVER, NEVER);
        await(() -> isGroupOf(1, "range"));

        offer(CooperativeStickyAssignor.class, RoundRobinAssignor.class, RangeAssignor.class);
        start(NEVER, NEVER);
        await(() -> isGroupOf(2, "range"));
        old.stop();
        await(() -> isGroupOf(1, "cooperative-sticky"));

        produce(0, 0, 5, 0);
        await(() -> committedOffsets() == 5);
        assertThat(cluster.accepted()).isEqualTo(ids(5));
    }

    @Test
    void aLaterAssignorOfTheListKeepsOutOtherFieldsToo() throws Exception {
        start(NEVER, NEVER);
        await(() -> isGroupOf(1, "range"));

        offer(CooperativeStickyAssignor.class, RangeAssignor.class);
        tagParser = parser.ofFields(List.of("src", "device"));

        assertThatItStops(start(NEVER, NEVER)).hasStackTraceContaining("reads other fields");
    }

    @Test
    void anAdminClientWhoseThreadHasDiedIsReplaced() throws Exception {
        kafka.put("metric.reporters", KillsAnAdminThread.class.getName());
        produce(0, 0, 5, 0);

        start(NEVER, NEVER);

        await(() -> committedOffsets() == 5);
        assertThat(KillsAnAdminThread.HAS_KILLED).isTrue();
    }

    private void offer(Class<?>... assignors) {
        kafka.put(
                STRATEGY,
                String.join(",", Stream.of(assignors).map(Class::getName).toList()));
    }

    private boolean isGroupOf(int members, String assignor) throws Exception {
        if (admin.listGroups().all().get().stream()
                .noneMatch(listed -> listed.groupId().equals(group))) {
            return false;
        }
        ConsumerGroupDescription described =
                admin.describeConsumerGroups(List.of(group)).all().get().get(group);
        return described.members().size() == members
                && described.partitionAssignor().equals(assignor);
    }

    /** A metrics reporter that kills an admin client's thread, which calls it when it first connects to a broker. */
    public static final class KillsAnAdminThread implements MetricsReporter {
        static final AtomicBoolean HAS_KILLED = new AtomicBoolean();

        @Override
        public void metricChange(KafkaMetric metric) {
            if (Thread.currentThread().getName().startsWith("kafka-admin-client-thread")
                    && !HAS_KILLED.getAndSet(true)) {
                throw new LinkageError("This ends the thread");
            }
        }

        @Override
        public void init(List<KafkaMetric> metrics) {}

        @Override
        public void metricRemoval(KafkaMetric metric) {}

        @Override
        public void configure(Map<String, ?> settings) {}

        @Override
        public void close() {}
    }
}
