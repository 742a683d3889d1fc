package dev.windlass.kafka.source.feeds;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.windlass.client.Link;
import dev.windlass.client.WindlassClient;
import dev.windlass.kafka.source.ModelCluster;
import dev.windlass.kafka.source.SourceFixture;
import dev.windlass.kafka.source.delivery.Bookmark;
import dev.windlass.kafka.source.delivery.BookmarkStore;
import dev.windlass.kafka.source.delivery.Commits;
import dev.windlass.kafka.source.delivery.Delivery;
import dev.windlass.kafka.source.delivery.LastingKeys;
import dev.windlass.kafka.source.delivery.ParsedRecord;
import dev.windlass.kafka.source.delivery.ReplayedStamps;
import dev.windlass.kafka.source.letters.DeadLetters;
import dev.windlass.kafka.source.letters.LostRejections;
import dev.windlass.kafka.source.letters.OwedLetters;
import dev.windlass.kafka.source.log.LeaderLog;
import dev.windlass.kafka.source.log.Position;
import dev.windlass.kafka.source.parsing.LinkParser;
import dev.windlass.kafka.source.takeover.Takeover;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.stream.LongStream;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.common.TopicPartition;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/** What a feed waits for before it cuts a batch. */
class FeedTest {
    @AutoClose
    private final ModelCluster cluster = new ModelCluster();

    @AutoClose
    private final WindlassClient client = new WindlassClient(cluster.url());

    private final Feed feed;

    FeedTest() throws Exception {
        Position start = Position.at(0);
        BookmarkStore bookmarkStore =
                new BookmarkStore(new LastingKeys(client, new Commits("links", "id", "group", cluster.id), null), 0);
        var taken = new Takeover.Start(
                new LeaderLog(Position.NO_EPOCH, start, List.of()),
                bookmarkStore,
                Bookmark.startingAt(start),
                new OwedLetters(0, 0, 0),
                new LostRejections(bookmarkStore),
                /* hasLostRecords= */ false);
        feed = new Feed(
                new TopicPartition("links", 0),
                taken,
                Duration.ZERO,
                /* restamps= */ false,
                ReplayedStamps.NONE,
                1 << 20);
        var empty = new Delivery.Judgement(new long[0], 0, 0, List.of(), 0, 0);
        feed.settle(new PendingBatch.Outcome(taken.bookmark(), empty, new DeadLetters.Posting(false, null)), 0);
    }

    @Test
    void noRecordIsSentBeforeKafkaHasACommitUnderThisLeader() {
        fetchOne();
        feed.noteSameTopic(1);
        assertThat(nextBatch()).isEmpty();

        feed.noteCommitted(feed.newCommit().orElseThrow());

        assertThat(nextBatch()).hasSize(1);
    }

    @Test
    void aRecordThatWasFetchedAfterTheTopicWasCheckedMayBeAnotherTopicsAndWaits() {
        feed.noteCommitted(feed.newCommit().orElseThrow());
        fetchOne();
        fetchOne();
        assertThat(nextBatch()).isEmpty();

        feed.noteSameTopic(1);

        assertThat(nextBatch()).hasSize(1);
        assertThat(feed.awaitsTopicCheck()).isTrue();
    }

    @Test
    void theLinksOfItsRecordsCountAgainstItsShareOfTheHeap() {
        List<Link> links = Collections.nCopies(64, new Link("a".repeat(50), "b".repeat(50), 0));
        LinkParser parser = (_, _) -> links;
        var records = LongStream.range(0, Feeds.RECORDS_PER_POLL)
                .mapToObj(offset -> new ConsumerRecord<>("links", 0, offset, new byte[0], new byte[0]))
                .toList();

        assertThat(feed.add(records, Position.after(records.getLast()), parser)).isTrue();

        assertThat(feed.nextOffset() * links.size() * 100).isBetween(1L << 19, 1L << 20);
        assertThat(feed.wantsMore(/* mayBorrow= */ true)).isFalse();
    }

    private void fetchOne() {
        var record = new ConsumerRecord<>(
                "links",
                0,
                feed.nextOffset(),
                new byte[0],
                SourceFixture.link(0, 0).getBytes(UTF_8));
        LinkParser parser = (value, _) -> SourceFixture.parse(value, 0L);
        assertThat(feed.add(List.of(record), Position.after(record), parser)).isTrue();
    }

    private List<ParsedRecord> nextBatch() {
        feed.cut(Delivery.MAX_BATCH_RECORDS, client.status(), _ -> true);
        return feed.pendingBatch().map(PendingBatch::entries).orElse(List.of());
    }
}
