package dev.windlass.kafka.source.delivery;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.windlass.kafka.source.delivery.Commits.Commit;
import dev.windlass.kafka.source.log.Position;
import dev.windlass.kafka.source.time.LinkTimes;
import java.util.List;
import java.util.UUID;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.Uuid;
import org.junit.jupiter.api.Test;

class CommitsTest {
    private static final TopicPartition PARTITION = new TopicPartition("links", 2);

    private final Commits commits = new Commits("links", "id", "group", "cluster");

    @Test
    void aCommitIsReadAsItWasWritten() {
        Commit commit = new Commit(7, new Position(90, 1), true, new LinkTimes(6, 7, 8, 9, 10, 11), false);

        assertThat(commits.write(commit).offset()).isEqualTo(7);
        assertThat(commits.read(PARTITION, commits.write(commit))).isEqualTo(commit);
        assertThat(commits.read(PARTITION, commits.write(Commit.at(3)))).isEqualTo(Commit.at(3));
    }

    @Test
    void theLargestCommitIsShort() {
        long offset = 1_000_000_000_000_000L;
        Commits real = new Commits(
                "links",
                Uuid.randomUuid().toString(),
                "group",
                UUID.randomUUID().toString());

        assertThat(real.write(new Commit(offset, new Position(offset, 1_000_000), false, LinkTimes.NONE, false))
                        .metadata())
                .hasSizeLessThan(260);
    }

    @Test
    void anOffsetThatAToolHasSetTellsNothingElse() {
        for (String metadata : List.of(
                "", "windlass 4 id 3 2 1:3, 5 6", commits.write(Commit.at(3)).metadata())) {
            assertThat(commits.read(PARTITION, new OffsetAndMetadata(4, metadata)))
                    .isEqualTo(new Commit(4, Position.at(4), false, LinkTimes.NONE, true));
        }
    }

    @Test
    void aCommitThatNamesNoClusterIsRefusedWithTheRemedy() {
        for (String old : List.of("1 5 6", "2 5 6 kafka-1 9", "3 id 4 5 6", "4 id 4 2 1:4, 5 6")) {
            assertThatThrownBy(() -> commits.read(PARTITION, new OffsetAndMetadata(4, "windlass " + old)))
                    .hasMessageContainingAll("offset 4 of links-2", "--to-current", "--to-earliest", "--to-datetime");
        }
    }

    @Test
    void aNewerFormatIsRefused() {
        assertThatThrownBy(() -> commits.read(PARTITION, new OffsetAndMetadata(4, "windlass 9 x")))
                .hasMessageContaining("newer");
    }
}
