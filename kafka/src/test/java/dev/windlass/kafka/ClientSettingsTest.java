package dev.windlass.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicBoolean;
import org.apache.kafka.common.metrics.KafkaMetric;
import org.apache.kafka.common.metrics.MetricsReporter;
import org.junit.jupiter.api.Test;

/** A source works with what users put into the settings of Kafka's clients. */
class ClientSettingsTest extends SourceFixture {
    @Test
    void anAdminClientWhoseThreadHasDiedIsReplaced() throws Exception {
        kafka.put("metric.reporters", KillsAnAdminThread.class.getName());
        produce(0, 0, 5, 0);

        start(NEVER, NEVER);

        await(() -> committedOffsets() == 5);
        assertThat(KillsAnAdminThread.HAS_KILLED).isTrue();
    }

    /** An admin client's thread reports a new metric when it first connects to a broker. */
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
