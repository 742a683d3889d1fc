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
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.apache.kafka.clients.producer.Producer;
import org.apache.kafka.clients.producer.ProducerConfig;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.IsolationLevel;

/**
 * Decides which of two sinks goes on: the one that has started last. Each writes its claim to the progress topic, as
 * {@code 2 NAME STARTED_AT CLAIMED_AT}. The later claim wins, unless its sink was waiting for Kafka when the other started.
 *
 * <p>Kafka lets only one of them write, but its errors do not tell a sink whether it has a successor or the broker a bad moment.
 */
final class Claim {
    static final String KEY = "sink";

    private static final Pattern WITH_TIMES = Pattern.compile("2 \\S+ ([0-9]{1,18}) ([0-9]{1,18})");

    private final SinkSettings settings;
    private final String name = UUID.randomUUID().toString();
    private final long startedAt = System.currentTimeMillis();
    private boolean isMade;

    Claim(SinkSettings settings) {
        this.settings = settings;
    }

    /** Claims the topic at the first call. Later ones throw if another sink has claimed it since. */
    void uphold(ProgressTopic topic) throws InterruptedException, ExecutionException {
        // Read uncommitted records too: an earlier sink's open transaction would hide the claims written after it.
        Optional<String> latest = isMade ? topic.last(KEY::equals, IsolationLevel.READ_UNCOMMITTED) : Optional.empty();
        if (latest.isEmpty() || isOfEarlierSink(latest.get())) {
            write();
            isMade = true;
        } else if (!latest.get().contains(name)) {
            throw new Halt("Another sink has taken over topic '" + settings.topic() + "'");
        }
    }

    /**
     * Tells whether a claim is that of a sink which was still waiting for Kafka when this one started. If start
     * times alone decided, a sink whose clock is slow could never take over.
     */
    private boolean isOfEarlierSink(String claim) {
        Matcher times = WITH_TIMES.matcher(claim);
        return times.matches()
                && Long.parseLong(times.group(1)) < startedAt
                && startedAt <= Long.parseLong(times.group(2));
    }

    private void write() throws InterruptedException, ExecutionException {
        String claim = "2 " + name + " " + startedAt + " " + System.currentTimeMillis();
        Map<String, Object> config = new HashMap<>(settings.kafka());
        config.remove(ProducerConfig.TRANSACTIONAL_ID_CONFIG);
        Producer<byte[], byte[]> producer = Clients.producer(config);
        try {
            producer.send(new ProducerRecord<>(settings.progressTopic(), 0, KEY.getBytes(UTF_8), claim.getBytes(UTF_8)))
                    .get();
        } finally {
            producer.close(Duration.ZERO);
        }
    }
}
