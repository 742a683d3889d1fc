package dev.windlass.kafka.sink;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.windlass.kafka.Clients;
import dev.windlass.kafka.sink.Failures.Halt;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.ExecutionException;
import org.apache.kafka.clients.producer.Producer;
import org.apache.kafka.clients.producer.ProducerConfig;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.IsolationLevel;

/**
 * Decides which of two sinks goes on: the one that has started last. Each writes its claim to the progress topic once.
 *
 * <p>Kafka lets only one of them write, but its errors do not tell a sink whether it has a successor or the broker a bad moment.
 */
final class Claim {
    static final String KEY = "sink";

    private final SinkSettings settings;
    private final String name = UUID.randomUUID().toString();
    private boolean isMade;

    Claim(SinkSettings settings) {
        this.settings = settings;
    }

    /** Claims the topic at the first call. Later ones throw if another sink has claimed it since. */
    void uphold(ProgressTopic topic) throws InterruptedException, ExecutionException {
        // A predecessor's open transaction would hide the claims behind it.
        Optional<String> latest = isMade ? topic.last(KEY::equals, IsolationLevel.READ_UNCOMMITTED) : Optional.empty();
        if (latest.isEmpty()) {
            write();
            isMade = true;
        } else if (!latest.get().equals(name)) {
            throw new Halt("Another sink has taken over topic '" + settings.topic() + "'");
        }
    }

    private void write() throws InterruptedException, ExecutionException {
        Map<String, Object> config = new HashMap<>(settings.kafka());
        config.remove(ProducerConfig.TRANSACTIONAL_ID_CONFIG);
        Producer<byte[], byte[]> producer = Clients.producer(config);
        try {
            producer.send(new ProducerRecord<>(settings.progressTopic(), 0, KEY.getBytes(UTF_8), name.getBytes(UTF_8)))
                    .get();
        } finally {
            producer.close(Duration.ZERO);
        }
    }
}
