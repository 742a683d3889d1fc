package dev.windlass.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import dev.windlass.knownbugs.KnownBug;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.junit.jupiter.api.Test;
import org.slf4j.LoggerFactory;

/** A link that has counted is not called invalid by a source whose options cannot read it. */
class ChangedOptionsTest extends SourceFixture {
    @Test
    void countedLinksGetNoLettersWhenTheOffsetsAreLost() throws Exception {
        produce(0, 0, 3, 0);
        readUpTo(3);

        goOnWithOtherOptionsAndLoseTheOffsets(3);

        assertThat(reasons()).isEmpty();
        assertThat(cluster.accepted()).isEqualTo(ids(4));
    }

    @Test
    void amongManyInvalidRecordsTheyAreUnconfirmed() throws Exception {
        int runs = Judged.MAX_RANGES + 4;
        for (int id = 0; id < runs; id++) {
            var _ = producer.send(new ProducerRecord<>(topic, 0, null, "junk"));
            produce(0, id, id + 1, 0);
        }
        readUpTo(2L * runs);

        goOnWithOtherOptionsAndLoseTheOffsets(2L * runs);

        assertThat(letters(reasons().size()))
                .filteredOn(letter -> !letter.value().equals("junk"))
                .extracting(letter -> header(letter, "reason"))
                .containsOnly("unconfirmed");
        assertThat(cluster.accepted()).isEqualTo(ids(runs + 1));
    }

    @Test
    void soAreThoseBetweenRecordsWhoseLettersAreOwed() throws Exception {
        produce(0, 0, 3, 0);
        SourceSettings settings = settings(NEVER, NEVER);
        readOnlyIdsFrom(3);
        Debt debt = new Debt(0, 3, List.of(new Debt.Span(0, 1, "invalid"), new Debt.Span(2, 3, "invalid")));

        try (Topics topics = new Topics(settings);
                DeadLetters deadLetters = new DeadLetters(settings)) {
            var _ = topics.prepare(cluster.id);
            new Repayment(settings, parser, deadLetters, topics, LoggerFactory.getLogger(getClass()))
                    .start(new TopicPartition(topic, 0), Integer.MAX_VALUE, debt)
                    .get();
        }

        assertThat(reasons()).containsExactly("invalid", "unconfirmed", "invalid");
    }

    @Test
    @KnownBug(fails = "the letters' reasons")
    void theLinksOfABatchThatIsRepeatedAreNotCalledInvalid() throws Exception {
        produce(0, 0, 3, 0);
        leaveUnfinished(3);
        readOnlyIdsFrom(3);

        readUpTo(3);

        assertThat(reasons()).as("the letters' reasons").doesNotContain("invalid");
    }

    private void goOnWithOtherOptionsAndLoseTheOffsets(long offset) throws Exception {
        int nextId = cluster.accepted().size();
        readOnlyIdsFrom(nextId);
        produce(0, nextId, nextId + 1, 0);
        readUpTo(offset + 1);
        admin.deleteConsumerGroups(List.of(group)).all().get();
        readUpTo(offset + 1);
    }

    private void readOnlyIdsFrom(int first) {
        parser = (value, timestamp) -> {
            var link = parse(value, timestamp);
            if (Integer.parseInt(link.src()) < first) {
                throw new IllegalArgumentException("A field is missing");
            }
            return link;
        };
    }

    private List<String> reasons() throws Exception {
        TopicPartition partition = new TopicPartition(topic + "-rejected", 0);
        long count = admin.listOffsets(Map.of(partition, OffsetSpec.latest()))
                .partitionResult(partition)
                .get()
                .offset();
        return letters((int) count).stream()
                .map(letter -> header(letter, "reason"))
                .toList();
    }
}
