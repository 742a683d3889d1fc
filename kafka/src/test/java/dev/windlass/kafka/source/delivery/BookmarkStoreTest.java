package dev.windlass.kafka.source.delivery;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.windlass.client.CompactLinks;
import dev.windlass.client.Link;
import dev.windlass.client.WindlassClient;
import dev.windlass.kafka.source.ModelCluster;
import dev.windlass.kafka.source.delivery.Rejections.Span;
import dev.windlass.kafka.source.log.Position;
import dev.windlass.kafka.source.log.ReadProgress;
import dev.windlass.kafka.source.log.RecordChecksum;
import dev.windlass.kafka.source.time.LinkTimes;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

class BookmarkStoreTest {
    @AutoClose
    private final ModelCluster cluster = new ModelCluster();

    @AutoClose
    private final WindlassClient client = new WindlassClient(cluster.url());

    private final BookmarkStore bookmarkStore =
            new BookmarkStore(new LastingKeys(client, new Commits("links", "id", "group", cluster.id), null), 0);

    BookmarkStoreTest() throws IOException {}

    @Test
    void theLargestBookmarkFitsAMemoAndIsReadAsItWasWritten() {
        int epoch = 1_000_000;
        long offset = 1_000_000_000_000_000L;
        ReadProgress progress = ReadProgress.upTo(Position.at(offset));
        for (int more = 0; more < 2 * ReadProgress.MAX_EPOCHS; more++) {
            progress = progress.movedTo(new Position(offset, epoch + more));
        }
        List<Span> spans = LongStream.range(0, Rejections.SPANS_PER_PAGE)
                .mapToObj(span -> {
                    long from = offset + span * 1_000_000_000_000L;
                    return new Span(epoch + 1_000 * (int) span, from, from + 1_000_000, "unconfirmed");
                })
                .toList();
        Bookmark largest = new Bookmark(
                offset,
                progress,
                new RecordChecksum(offset, RecordChecksum.MAX_CHECKSUM),
                LinkTimes.UNKNOWN,
                offset,
                new TimeBounds(offset, Collections.nCopies(4, new TimeBounds.BackedUp(progress.position(), offset))),
                Bookmark.NOT_ASKED,
                new Bookmark.Batch(offset, Delivery.MAX_BATCH_RECORDS),
                LinkTimes.NONE,
                new Rejections(offset, spans),
                new Milestones(offset, offset),
                new Milestones(offset + 1, offset + 2));

        assertThat(largest.asTurn().memo()).hasSizeLessThanOrEqualTo(ModelCluster.MAX_MEMO_CHARS);
        assertThat(Bookmark.of(largest.asTurn())).isEqualTo(largest);
        Bookmark first = Bookmark.startingAt(Position.at(0));
        assertThat(Bookmark.of(first.asTurn())).isEqualTo(first);
    }

    @Test
    void ofTwoBatchesForOneTurnOnlyTheFirstCountsHoweverLateTheOtherIs() throws Exception {
        Bookmark bookmark = next(Bookmark.startingAt(Position.at(0)));
        var first = bookmark.asTurn();
        var rival = List.of(CompactLinks.of(List.of(new Link("a", "b", 0))).orElseThrow());
        for (int turn = 1; turn <= 2 * BookmarkStore.KEYS; turn++, bookmark = next(bookmark)) {
            var _ = bookmarkStore.send(bookmark.asTurn(), List.of(), List.of(), batch -> batch);

            assertThat(bookmarkStore.latest()).isEqualTo(bookmark.asTurn());
            assertThatThrownBy(() -> bookmarkStore.send(first, rival, List.of(), batch -> batch))
                    .matches(failure -> Delivery.isLostTurn((RuntimeException) failure));
        }
        assertThat(cluster.accepted()).isEmpty();
    }

    /** Sources store pages for turns that they never get, and the log loses its end. */
    @Test
    void theRejectionsStayExactWhateverRivalsAndTruncationsDo() {
        Random random = new Random(1);
        Bookmark bookmark = Bookmark.startingAt(Position.at(0));
        List<Span> expected = new ArrayList<>();
        for (int round = 0; round < 40; round++) {
            long end = bookmark.rejections().until();
            if (random.nextInt(5) == 0) {
                long offset = Math.max(0, end - random.nextInt(900));
                bookmark = next(bookmark.with(bookmarkStore.cut(bookmark.rejections(), offset)));
                expected.removeIf(span -> span.from() >= offset);
            } else {
                // The rival has heard the verdict, which this source then cannot.
                if (random.nextBoolean()) {
                    var _ = bookmarkStore.shelve(
                            next(bookmark.settled(LinkTimes.NONE, everyOther(end, 300, "denied"))));
                    bookmark = bookmarkStore.shelve(
                            next(bookmark.settled(LinkTimes.NONE, everyOther(end, 1, "unconfirmed"))));
                    expected.addAll(everyOther(end, 1, "unconfirmed"));
                }
                List<Span> more = everyOther(bookmark.rejections().until(), random.nextInt(300), "late");
                bookmark = bookmarkStore.shelve(next(bookmark.settled(LinkTimes.NONE, more)));
                expected.addAll(more);
            }

            Rejections rejections = Bookmark.of(bookmark.asTurn()).rejections();
            long from = random.nextLong(rejections.until() + 1);
            assertThat(LongStream.rangeClosed(bookmarkStore.firstPageAfter(rejections, from), rejections.pages())
                            .boxed()
                            .flatMap(page -> bookmarkStore.page(rejections, page).stream())
                            .filter(span -> span.until() > from))
                    .containsExactlyElementsOf(expected.stream()
                            .filter(span -> span.until() > from)
                            .toList());
            assertThat(bookmarkStore.keptFrom(rejections, from)).isEqualTo(from);
        }
    }

    @Test
    void rejectionsWhosePagesHaveBeenReplacedAreKnownToBeGone() {
        int spans = 3 * Rejections.SPANS_PER_PAGE + 1;
        Rejections late = new Rejections(10_000, everyOther(500, spans, "late"));
        Rejections stored = bookmarkStore
                .shelve(next(Bookmark.startingAt(Position.at(0)).with(late)))
                .rejections();

        assertThat(bookmarkStore.keptFrom(stored, 0)).isEqualTo(501);
        assertThat(bookmarkStore.keptFrom(stored, 600)).isEqualTo(600);
    }

    private static Bookmark next(Bookmark bookmark) {
        return bookmark.next(List.of(), bookmark.position());
    }

    private static List<Span> everyOther(long from, int count, String reason) {
        return LongStream.range(0, count)
                .mapToObj(span -> new Span(0, from + 2 * span + 1, from + 2 * span + 2, reason))
                .toList();
    }
}
