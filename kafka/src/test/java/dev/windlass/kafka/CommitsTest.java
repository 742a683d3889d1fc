package dev.windlass.kafka;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.windlass.kafka.Bookmark.Intent;
import java.util.Collections;
import java.util.List;
import java.util.stream.LongStream;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.Uuid;
import org.junit.jupiter.api.Test;

class CommitsTest {
    private static final String CLUSTER = "0f8fad5b-d9cb-469f-a165-70867728950e";
    private static final Times OLD_TIMES = new Times(Times.UNKNOWN, 5, 6);

    private static final Judged OLD_RECORDS = Judged.NONE.with(Earlier.unknownUntil(4));

    private final Commits commits = new Commits("links", "id", "group", CLUSTER);

    @Test
    void aRestoredClusterTakesOnlyItsOwnCommitsAndThoseOfATool() {
        Commits restored = commits.withRestored(true);

        for (String old : List.of("1 5 6", "2 5 6", "3 id 4 5 6", "4 id 4 2 1:4, 5 6")) {
            assertThatThrownBy(() -> restored.read(new OffsetAndMetadata(4, "windlass " + old)))
                    .hasMessageContainingAll("another cluster", "--to-datetime", "--to-current");
        }
        assertThat(restored.read(commits.write(Bookmark.at(3)))).contains(Bookmark.at(3));
        assertThat(restored.read(new OffsetAndMetadata(4))).isEmpty();
        assertThat(restored.read(new OffsetAndMetadata(1, "windlass 4 id 4 2 1:4, 5 6")))
                .isEmpty();
    }

    @Test
    void aBookmarkSurvivesACommit() {
        Bookmark bookmark = Bookmark.at(3)
                .intendingUntil(new Position(5, 1))
                .intendingUntil(new Position(8, 1))
                .settling(new Times(6, 7, 8, 9, 10, 11), new Marks(77, Marks.MAX), List.of(new Judged.Range(1, 3, 4)))
                .in(new LeaderLog(2, new Position(5, 1), List.of(new Position(5, 1), new Position(9, 2))))
                .movedTo(new Position(6, 2))
                .intendingUntil(new Position(9, 2))
                .intendingUntil(Position.at(12));

        assertThat(commits.read(commits.write(bookmark))).contains(bookmark);
        String memo = commits.writeMemo(bookmark, new Marks(Marks.MAX, 1));
        assertThat(commits.readMemo(memo)).isEqualTo(bookmark);
        assertThat(Commits.marksOf(memo)).isEqualTo(new Marks(Marks.MAX, 1));
        for (Earlier earlier :
                List.of(Earlier.unknownUntil(2), new Earlier(1, 2, new Judged.Range(4, 5, 6, new Marks(7, 8))))) {
            Bookmark longRead = bookmark.recalling(bookmark.judged().with(earlier));
            assertThat(commits.read(commits.write(longRead))).contains(longRead);
        }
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
        List<Intent> batches =
                Collections.nCopies(Bookmark.MAX_INTENTS, new Intent("100000000000", new Position(offset, epoch)));
        long far = 1_000_000_000;
        List<Debt.Span> spans = LongStream.range(0, Debt.MAX_SPANS)
                .mapToObj(span ->
                        new Debt.Span(offset + (2 * span + 1) * far, offset + (2 * span + 2) * far, "unconfirmed"))
                .toList();
        List<Judged.Range> ranges =
                Collections.nCopies(Judged.MAX_RANGES, new Judged.Range(epoch, offset, offset + far));
        List<Judged.Range> marked = Collections.nCopies(
                Judged.MAX_RANGES, new Judged.Range(epoch, offset, offset + far, new Marks(Marks.MAX, Marks.MAX)));
        Bookmark largest = new Bookmark(
                progress,
                new Debt(offset, offset + 2 * far * spans.size(), new Debt.Pages(CLUSTER, offset, offset), spans),
                Times.NONE,
                batches,
                batches,
                new Judged(100_000_000_000L, marked, ranges, new Earlier(offset, offset, marked.getFirst())));

        assertThat(new Commits("links", Uuid.randomUuid().toString(), "group", CLUSTER)
                        .writeMemo(largest, marked.getFirst().marks()))
                .hasSizeLessThan(4_096);
    }

    @Test
    void theFormatsOfEarlierReleasesAreRead() {
        Intent first = new Intent("kafka-1", Position.at(9));
        Intent second = new Intent("kafka-csv-2", Position.at(12));

        assertThat(commits.read(new OffsetAndMetadata(4, "windlass 1 5 6 kafka-1 9")))
                .contains(new Bookmark(
                        Progress.upTo(Position.at(4)), Debt.NONE, OLD_TIMES, List.of(first), List.of(), OLD_RECORDS));
        assertThat(commits.read(new OffsetAndMetadata(4, "windlass 2 5 6 kafka-1 9 kafka-csv-2 12")))
                .contains(new Bookmark(
                        Progress.upTo(Position.at(4)),
                        Debt.NONE,
                        OLD_TIMES,
                        List.of(first, second),
                        List.of(),
                        OLD_RECORDS));
        Position position = new Position(4, 1);
        assertThat(commits.read(position.with("windlass 3 id 4 5 6 kafka-csv-3 9 2")))
                .contains(new Bookmark(
                        Progress.upTo(position),
                        Debt.NONE,
                        OLD_TIMES,
                        List.of(new Intent("kafka-csv-3", new Position(9, 2))),
                        List.of(),
                        OLD_RECORDS));
    }

    @Test
    void theFormatOfTheThirdReleaseIsRead() {
        Position position = new Position(4, 1);

        assertThat(commits.read(position.with("windlass 4 id 4 2 1:4, 5 6 kafka-csv-3 9 2")))
                .contains(new Bookmark(
                        Progress.upTo(position).under(2),
                        Debt.NONE,
                        OLD_TIMES,
                        List.of(new Intent("kafka-csv-3", new Position(9, 2))),
                        List.of(),
                        OLD_RECORDS));
    }

    @Test
    void theOffsetStaysBeforeLettersThatAreOwed() {
        Bookmark bookmark = Bookmark.at(0)
                .movedTo(new Position(90, 1))
                .owing(new Debt(
                        7,
                        40,
                        new Debt.Pages(CLUSTER, 5, 9),
                        List.of(new Debt.Span(9, 11, "late"), new Debt.Span(39, 40, "denied"))));

        assertThat(commits.write(bookmark).offset()).isEqualTo(7);
        assertThat(commits.read(commits.write(bookmark))).contains(bookmark);
    }

    @Test
    void anotherProgramsOffsetIsNoBookmark() {
        assertThat(commits.read(new OffsetAndMetadata(4))).isEmpty();
    }

    @Test
    void aNewerFormatIsRefused() {
        assertThatThrownBy(() -> commits.read(new OffsetAndMetadata(4, "windlass 6 x")))
                .hasMessageContaining("newer");
    }
}
