package dev.windlass.kafka.source;

import static org.assertj.core.api.Assertions.assertThat;

import dev.windlass.kafka.Broker;
import java.util.List;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;

/** Topics are deleted under a running source, and the broker creates none by itself. */
class DeletedTopicsTest extends SourceFixture {
    @BeforeAll
    static void forbidCreation() throws Exception {
        broker.close();
        broker = new Broker("auto.create.topics.enable=false");
    }

    @Test
    void aSourceOfTagsStops() throws Exception {
        tagParser = new ContentsTest.SignedAccounts();
        producer.send(new ProducerRecord<>(topic, 0, null, "+1")).get();
        Running running = start(NEVER, NEVER);
        await(() -> committedOffsets() == 1);

        admin.deleteTopics(List.of(topic)).all().get();

        assertThatItStops(running).hasMessageContaining("was deleted");
    }

    @Test
    void theTopicForDeadLettersIsCreatedAgain() throws Exception {
        producer.send(new ProducerRecord<>(topic, 0, null, "junk")).get();
        start(NEVER, NEVER);
        await(() -> committedOffsets() == 1);
        admin.deleteTopics(List.of(topic + "-rejected")).all().get();
        await(() -> !admin.listTopics().names().get().contains(topic + "-rejected"));

        producer.send(new ProducerRecord<>(topic, 0, null, "more junk")).get();

        await(() -> committedOffsets() == 2);
        assertThat(deadLetters(1)).containsOnly("invalid " + topic + "/0/1 more junk");
    }
}
