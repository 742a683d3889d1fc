package dev.windlass.kafka.source;

import static org.assertj.core.api.Assertions.assertThat;

import dev.windlass.kafka.source.delivery.Rejections;
import java.util.List;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.junit.jupiter.api.Test;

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
    void norDoTheyAmongManyInvalidRecords() throws Exception {
        int runs = Rejections.SPANS_PER_PAGE + 4;
        for (int id = 0; id < runs; id++) {
            var _ = producer.send(new ProducerRecord<>(topic, 0, null, "junk"));
            produce(0, id, id + 1, 0);
        }
        readUpTo(2L * runs);

        goOnWithOtherOptionsAndLoseTheOffsets(2L * runs);

        assertThat(letters(reasons().size())).extracting(ConsumerRecord::value).containsOnly("junk");
        assertThat(cluster.accepted()).isEqualTo(ids(runs + 1));
    }

    @Test
    void anUnfinishedBatchStopsTheSourceUntilTheOptionsAreAsTheyWere() throws Exception {
        leaveABatchAndChangeTheOptions();

        parser = SourceFixture::parse;
        readUpTo(4);

        assertThat(reasons()).containsExactly("invalid");
        assertThat(cluster.accepted()).isEqualTo(ids(3));
    }

    @Test
    void orUntilTheOffsetIsPastIt() throws Exception {
        leaveABatchAndChangeTheOptions();

        commit(4, "");
        produce(0, 3, 4, 0);
        readUpTo(5);

        assertThat(reasons()).isEmpty();
        assertThat(cluster.accepted()).isEqualTo(ids(4));
    }

    @Test
    void soDoesOneThatIsNowTooLargeToRepeat() throws Exception {
        produce(0, 0, 100, 0);
        leaveUnfinished(100);
        cluster.maxBodyBytes = 500;
        assertThatItStops(start(NEVER, NEVER)).hasMessageContainingAll("Offsets 0 to 99", "proxy", "--to-offset 100 ");

        commit(100, "");
        produce(0, 100, 200, 0);
        readUpTo(200);

        assertThat(reasons()).isEmpty();
        assertThat(cluster.accepted()).isEqualTo(ids(200));
    }

    private void leaveABatchAndChangeTheOptions() throws Exception {
        var _ = producer.send(new ProducerRecord<>(topic, 0, null, "junk"));
        produce(0, 0, 3, 0);
        leaveUnfinished(3);
        readOnlyIdsFrom(3);
        assertThatItStops(start(NEVER, NEVER)).hasMessageContainingAll("Offsets 0 to 3", "options", "--to-offset 4 ");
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
        changesABatch = true;
        parser = (value, timestamp) -> {
            var links = parse(value, timestamp);
            if (Integer.parseInt(links.getFirst().src()) < first) {
                throw new IllegalArgumentException("A field is missing");
            }
            return links;
        };
    }

    private List<String> reasons() throws Exception {
        return letters((int) letterCount()).stream()
                .map(letter -> header(letter, "reason"))
                .toList();
    }
}
