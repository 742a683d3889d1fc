package dev.windlass.kafka;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.windlass.kafka.Bookmark.Intent;
import java.util.Collections;
import java.util.List;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.junit.jupiter.api.Test;

class CommitsTest {
    private final Commits commits = new Commits("links", "id", "group");

    @Test
    void aBookmarkSurvivesACommit() {
        Bookmark bookmark = Bookmark.at(3)
                .intending(Intent.until(new Position(5, 1)))
                .intending(Intent.until(new Position(8, 1)))
                .settling(7, 8)
                .in(new LeaderLog(2, new Position(5, 1), List.of(new Position(5, 1), new Position(9, 2))))
                .movedTo(new Position(6, 2))
                .intending(Intent.until(new Position(9, 2)))
                .intending(Intent.until(Position.at(12)));

        assertThat(commits.read(commits.write(bookmark))).contains(bookmark);
        assertThat(commits.read(commits.write(Bookmark.at(3)))).contains(Bookmark.at(3));
    }

    @Test
    void theLargestCommitFitsABrokersDefaultLimit() {
        int epoch = 1_000_000;
        long offset = 1_000_000_000_000_000L;
        Progress progress = Progress.upTo(Position.at(offset));
        for (int more = 0; more < 2 * Progress.MAX_EPOCHS; more++) {
            progress = progress.movedTo(new Position(offset, epoch + more));
        }
        List<Intent> batches = Collections.nCopies(Bookmark.MAX_INTENTS, Intent.until(new Position(offset, epoch)));
        Bookmark largest = new Bookmark(progress, Bookmark.NO_TIME, Bookmark.NO_TIME, batches, batches);

        assertThat(commits.write(largest).metadata()).hasSizeLessThan(4_096);
    }

    @Test
    void theFormatsOfEarlierReleasesAreRead() {
        Intent first = new Intent("kafka-1", Position.at(9));
        Intent second = new Intent("kafka-csv-2", Position.at(12));

        assertThat(commits.read(new OffsetAndMetadata(4, "windlass 1 5 6 kafka-1 9")))
                .contains(new Bookmark(Progress.upTo(Position.at(4)), 5, 6, List.of(first), List.of()));
        assertThat(commits.read(new OffsetAndMetadata(4, "windlass 2 5 6 kafka-1 9 kafka-csv-2 12")))
                .contains(new Bookmark(Progress.upTo(Position.at(4)), 5, 6, List.of(first, second), List.of()));
        Position position = new Position(4, 1);
        assertThat(commits.read(position.with("windlass 3 id 4 5 6 kafka-csv-3 9 2")))
                .contains(new Bookmark(
                        Progress.upTo(position),
                        5,
                        6,
                        List.of(new Intent("kafka-csv-3", new Position(9, 2))),
                        List.of()));
    }

    @Test
    void anotherProgramsOffsetIsNoBookmark() {
        assertThat(commits.read(new OffsetAndMetadata(4))).isEmpty();
    }

    @Test
    void aNewerFormatIsRefused() {
        assertThatThrownBy(() -> commits.read(new OffsetAndMetadata(4, "windlass 5 x")))
                .hasMessageContaining("newer");
    }
}
