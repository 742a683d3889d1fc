package dev.windlass.kafka.source;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.junit.jupiter.api.Test;

/** No record is too large or too odd for a dead letter, and a letter that Kafka refuses is named. */
class DeadLettersTest extends SourceFixture {
    @Test
    void aLetterIsCutUntilItsTopicTakesIt() throws Exception {
        createLetterTopic("max.message.bytes", "2000");
        producer.send(new ProducerRecord<>(topic, 0, "k".repeat(300_000), "v".repeat(400_000)))
                .get();
        produce(0, 0, 1, 0);
        start(NEVER, NEVER);

        await(() -> committedOffsets() == 2);

        assertThat(cluster.accepted()).isEqualTo(ids(1));
        assertThat(letters(1)).singleElement().satisfies(letter -> {
            assertThat(header(letter, "origin")).isEqualTo(topic + "/0/0");
            assertThat(letter.value()).matches("v{100,2000}").hasSize(Integer.parseInt(header(letter, "cut")));
        });
    }

    @Test
    void lettersThatFitOnlyOneByOneStayWhole() throws Exception {
        createLetterTopic("max.message.bytes", "2000");
        String value = "v".repeat(1_000);
        for (int record = 0; record < 50; record++) {
            var _ = producer.send(new ProducerRecord<>(topic, 0, null, value));
        }
        producer.flush();
        start(NEVER, NEVER);

        await(() -> committedOffsets() == 50);

        assertThat(letters(50)).hasSize(50).allSatisfy(letter -> {
            assertThat(letter.value()).isEqualTo(value);
            assertThat(letter.headers().lastHeader("windlass-cut")).isNull();
        });
    }

    @Test
    void aLargeLetterThatFitsStaysWhole() throws Exception {
        String value = "v".repeat(700_000);
        producer.send(new ProducerRecord<>(topic, 0, null, value)).get();
        start(NEVER, NEVER);

        assertThat(letters(1).getFirst().value()).hasSameSizeAs(value);
    }

    @Test
    void aRecordWithNoValueGetsALetter() throws Exception {
        producer.send(new ProducerRecord<>(topic, 0, "gone", null)).get();
        start(NEVER, NEVER);

        assertThat(deadLetters(1)).containsExactly("invalid " + topic + "/0/0 null");
    }

    @Test
    void aLetterThatNoCutMakesFitStopsTheSourceWithItsOrigin() throws Exception {
        assertThatALetterIsNamedWith("max.message.bytes", "100");
    }

    @Test
    void aLetterThatLacksTheKeyThatItsTopicNeedsStopsTheSourceWithItsOrigin() throws Exception {
        assertThatALetterIsNamedWith("cleanup.policy", "compact");
    }

    private void assertThatALetterIsNamedWith(String setting, String value) throws Exception {
        createLetterTopic(setting, value);
        producer.send(new ProducerRecord<>(topic, 0, null, "not json")).get();

        assertThatItStops(start(NEVER, NEVER)).hasMessageContainingAll(topic + "/0/0", topic + "-rejected");
        assertThat(committedOffsets()).isZero();
    }

    private void createLetterTopic(String setting, String value) throws Exception {
        admin.createTopics(List.of(new NewTopic(topic + "-rejected", 1, (short) 1).configs(Map.of(setting, value))))
                .all()
                .get();
    }
}
