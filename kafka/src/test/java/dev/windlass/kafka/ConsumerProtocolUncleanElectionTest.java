package dev.windlass.kafka;

import java.util.Map;

/** The same tests under the group protocol of Kafka 4, for which its client has another implementation. */
class ConsumerProtocolUncleanElectionTest extends UncleanElectionTest {
    @Override
    Map<String, Object> groupSettings() {
        return Map.of("group.protocol", "consumer");
    }
}
