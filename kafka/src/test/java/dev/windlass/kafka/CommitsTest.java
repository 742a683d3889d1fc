package dev.windlass.kafka;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.windlass.kafka.Bookmark.Intent;
import java.util.List;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.junit.jupiter.api.Test;

class CommitsTest {
    private final Commits commits = new Commits("links", "id", "group");

    @Test
    void aBookmarkSurvivesACommit() {
        Bookmark bookmark = Bookmark.at(3)
                .intending(Intent.until(new Position(5, 1)))
                .settling(7, 8)
                .in(new LeaderLog(2, new Position(5, 1), List.of(new Position(5, 1), new Position(9, 2))))
                .movedTo(new Position(6, 2))
                .intending(Intent.until(new Position(9, 2)))
                .intending(Intent.until(Position.at(12)));

        assertThat(commits.read(commits.write(bookmark))).contains(bookmark);
        assertThat(commits.read(commits.write(Bookmark.at(3)))).contains(Bookmark.at(3));
    }

    @Test
    void theFormatsOfEarlierReleasesAreRead() {
        Intent first = new Intent("kafka-1", Position.at(9));
        Intent second = new Intent("kafka-csv-2", Position.at(12));

        assertThat(commits.read(new OffsetAndMetadata(4, "windlass 1 5 6 kafka-1 9")))
                .contains(new Bookmark(Progress.upTo(Position.at(4)), 5, 6, List.of(first)));
        assertThat(commits.read(new OffsetAndMetadata(4, "windlass 2 5 6 kafka-1 9 kafka-csv-2 12")))
                .contains(new Bookmark(Progress.upTo(Position.at(4)), 5, 6, List.of(first, second)));
        Position position = new Position(4, 1);
        assertThat(commits.read(position.with("windlass 3 id 4 5 6 kafka-csv-3 9 2")))
                .contains(new Bookmark(
                        Progress.upTo(position), 5, 6, List.of(new Intent("kafka-csv-3", new Position(9, 2)))));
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
