package dev.windlass.kafka.source;

import static org.assertj.core.api.Assertions.assertThat;

import dev.windlass.client.Link;
import dev.windlass.client.Turn;
import dev.windlass.client.WindlassClient;
import dev.windlass.kafka.source.delivery.BackupPlace;
import dev.windlass.kafka.source.delivery.Bookmark;
import dev.windlass.kafka.source.delivery.LastingKeys;
import dev.windlass.kafka.source.delivery.ReadingGroups;
import dev.windlass.kafka.source.time.LinkTimes;
import dev.windlass.kafka.source.time.RecentTimes;
import dev.windlass.server.backup.SavedTurns;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import org.apache.kafka.clients.admin.NewPartitions;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.clients.admin.RecordsToDelete;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.junit.jupiter.api.Test;

/** After a restore, each record that the backup lacks counts once, and none that it has. */
class RestoredClusterTest extends SourceFixture {
    @Test
    void changesOfATagGoOnBehindThoseOfTheBackupsWindow() throws Exception {
        tagInThreeWindows();

        restore(0, cluster.backUp(0));
        readUpTo(3);

        assertThat(cluster.accepted()).containsExactly("+1", "+2");
    }

    @Test
    void soTheyDoWhenTheOffsetsAreLost() throws Exception {
        tagInThreeWindows();

        restore(1, cluster.backUp(1));
        admin.deleteConsumerGroups(List.of(group)).all().get();
        from = OffsetSpec.latest();
        start(NEVER, NEVER);

        await(() -> !cluster.accepted().isEmpty());
        assertThat(cluster.accepted()).containsExactly("+2");
    }

    @Test
    void aChangeWhoseVerdictNoSourceHeardIsPlacedByItsKey() throws Exception {
        tagInThreeWindows();
        tag(3);
        leaveUnfinished(4);
        cluster.closeBefore(4);
        SavedTurns without = cluster.backUp(2);

        restore(3, cluster.backUp(3));
        readUpTo(4);
        assertThat(cluster.accepted()).isEmpty();

        restore(2, without);
        readUpTo(4);
        assertThat(cluster.accepted()).containsExactly("+3");
    }

    @Test
    void aBackupOfARestoredClusterKeepsThePlacesOfGroupsThatHaveNotStarted() throws Exception {
        tagInThreeWindows();
        restore(1, cluster.backUp(1));
        cluster.closeBefore(6);

        restore(5, cluster.backUp(5));
        readUpTo(3);

        assertThat(cluster.accepted()).containsExactly("+2");
    }

    @Test
    void aResetPastRecordsThatTheBackupLacksStopsTheSource() throws Exception {
        tagInThreeWindows();
        restore(0, cluster.backUp(0));
        commit(2, "");

        assertThatSourcesAskUntilResetTo(1, "lacks records from offset 1");
        readUpTo(3);

        assertThat(cluster.accepted()).containsExactly("+1", "+2");
    }

    @Test
    void soDoesTheirDeletion() throws Exception {
        tagInThreeWindows();
        restore(0, cluster.backUp(0));
        deleteBefore(2);
        commit(2, "");

        assertThatItStops(start(NEVER, NEVER)).hasMessageContaining("deleted offsets 1 to 1");
        believesOffsets = true;
        readUpTo(3);

        assertThat(cluster.accepted()).containsExactly("+2");
    }

    @Test
    void aBackupOfAnEarlierReleaseNeedsTheExactOffsetForTags() throws Exception {
        tagInThreeWindows();
        restore(1, SavedTurns.UNKNOWN);

        assertThatSourcesAskUntilResetTo(2, "exactly", "--from offsets");
        believesOffsets = true;
        readUpTo(3);

        assertThat(cluster.accepted()).containsExactly("+2");
    }

    @Test
    void andDoesNotLetLostOffsetsStartAtTheEnd() throws Exception {
        produce(0, 0, 1, 1_000);
        cluster.restore(0, SavedTurns.UNKNOWN);
        from = OffsetSpec.latest();

        assertThatSourcesAskUntilResetTo(0, "--from latest");
        readUpTo(1);

        assertThat(cluster.accepted()).isEqualTo(ids(1));
    }

    @Test
    void linksCountAgainIfTheyWereRestampedPastTheBackupOrHaveALaterTime() throws Exception {
        restamps = true;
        produce(0, 0, 1, 0);
        readUpTo(1);
        cluster.closeBefore(1);
        produce(0, 1, 2, 2_500);
        produce(0, 2, 3, 0);
        readUpTo(3);
        cluster.closeBefore(2);
        produce(0, 3, 4, 0);
        readUpTo(4);
        // This is how a node judges that has not yet heard of the close.
        cluster.closeBefore(1);
        produce(0, 4, 5, 1_500);
        readUpTo(5);
        assertThat(cluster.held()).anyMatch(batch -> batch.body().equals("\"4\",\"hub\",2000\n"));

        restore(1, cluster.backUp(1));
        leaveUnfinished(3);
        readUpTo(5);

        assertThat(cluster.accepted()).containsExactly("1", "3", "4");
    }

    @Test
    void oneTopicClosesNoWindowThatAnotherHasYetToDeliver() throws Exception {
        String devices = topic;
        produce(0, 0, 1, 0);
        readUpTo(1);
        produce(0, 1, 3, 1_500);
        topic += "-payments";
        group = topic;
        producer.close();
        createTopicAndProducer();
        produce(0, 3, 4, 0);
        readUpTo(1);
        produce(0, 4, 6, 5_500);
        cluster.closeBefore(1);
        restore(0, cluster.backUp(0));
        cluster.awaitsSenders = true;

        start(Duration.ZERO, NEVER);
        await(() -> cluster.firstOpenWindow() > 1 || cluster.latestMarkedWindow() == 5);
        topic = devices;
        group = topic;
        reset();
        start(Duration.ZERO, NEVER);
        await(() -> cluster.holds().size() == 2);
        cluster.awaitsSenders = false;

        await(() -> committedOffsets() == 3 && cluster.firstOpenWindow() == 5);
        assertThat(cluster.accepted()).containsExactly("4", "5", "1", "2");
    }

    @Test
    void aResetPastALinkThatWasReadAheadOfItsWindowStopsTheSource() throws Exception {
        produce(0, 0, 2, 0);
        produce(0, 2, 3, 1_000);
        readUpTo(3);
        produce(0, 3, 4, 0);
        readUpTo(4);
        cluster.closeBefore(1);
        restore(0, cluster.backUp(0));
        commit(4, "");

        assertThatSourcesAskUntilResetTo(2, "lacks records from offset 2");
        readUpTo(4);

        assertThat(cluster.accepted()).containsExactly("2");
    }

    @Test
    void aLateResetIsNoticedThoughThousandsOfWindowsFollowedTheBackups() throws Exception {
        restoreLongPastWindow();
        commit(4, "");

        assertThatItAsksBeforeSkipping();
        assertThatSourcesAskUntilResetTo(2, "lacks records from offset 2");
        readUpTo(5);

        assertThat(cluster.accepted()).containsExactly("2", "4");
    }

    @Test
    void soIsADeletionOfLinksThatSuchABackupLacks() throws Exception {
        restoreLongPastWindow();
        deleteBefore(3);
        commit(3, "");

        assertThatItAsksBeforeSkipping();
        believesOffsets = true;
        readUpTo(5);

        assertThat(cluster.accepted()).containsExactly("4");
    }

    /** The consent to a deletion would cover the reset too. */
    @Test
    void aLateResetIsNamedBeforeADeletion() throws Exception {
        restoreLongPastWindow();
        deleteBefore(1);
        commit(4, "");

        assertThatItStopsBeforeOffset(5, "lacks records from offset 2");
        commit(2, "");
        assertThatItStopsBeforeOffset(5, "deleted offsets 0 to 0");
    }

    @Test
    void soItIsIfKafkaHasDeletedThePlaceItself() throws Exception {
        tagInThreeWindows();
        restore(0, cluster.backUp(0));
        deleteBefore(2);
        commit(3, "");

        assertThatItStops(start(NEVER, NEVER)).hasMessageContaining("lacks records from offset 2");
    }

    @Test
    void aBackupWithNoPlaceMayLackAnyRecordThatKafkaHasDeleted() throws Exception {
        produce(0, 0, 2, 1_000);
        cluster.restore(0, SavedTurns.UNKNOWN);
        deleteBefore(1);
        commit(1, "");

        assertThatItStopsBeforeOffset(2, "deleted offsets 0 to 0");
    }

    @Test
    void aLateResetIsNoticedThoughTheBackupHasNoPlace() throws Exception {
        produce(0, 0, 1, 0);
        produce(0, 1, 4, 1_000);
        cluster.restore(0, SavedTurns.UNKNOWN);
        commit(3, "");

        assertThatItStopsBeforeOffset(4, "lacks records from offset 1");
        commit(1, "");
        readUpTo(4);

        assertThat(cluster.accepted()).containsExactly("1", "2", "3");
    }

    /** Kafka takes its partitions from a source that does not poll, which then begins them again. */
    @Test
    void aSearchThatOutlastsTheGroupsPatienceIsNotRepeated() throws Exception {
        restoreLongPastWindow();
        commit(2, "");
        kafka.put("max.poll.interval.ms", 2_000);
        AtomicInteger searches = countSearches(Duration.ofSeconds(3));

        start(NEVER, NEVER);
        await(() -> searches.get() > 1 || committedOffsets() == 5);

        assertThat(searches).hasValue(1);
        assertThat(cluster.accepted()).containsExactly("2", "4");
    }

    @Test
    void aSourceThatBelievesTheOffsetsDoesNotSearch() throws Exception {
        restoreLongPastWindow();
        commit(2, "");
        believesOffsets = true;
        AtomicInteger searches = countSearches(Duration.ZERO);

        readUpTo(5);

        assertThat(searches).hasValue(0);
    }

    /** Counts and delays each reading of the first record. */
    private AtomicInteger countSearches(Duration delay) {
        AtomicInteger searches = new AtomicInteger();
        parser = (value, timestamp) -> {
            List<Link> links = parse(value, timestamp);
            if (links.getFirst().src().equals("0")) {
                searches.incrementAndGet();
                var _ = new CompletableFuture<Boolean>()
                        .completeOnTimeout(true, delay.toMillis(), TimeUnit.MILLISECONDS)
                        .join();
            }
            return links;
        };
        return searches;
    }

    /** The backup lacks offset 2. The key that told so had been replaced when it was taken. */
    private void restoreLongPastWindow() throws Exception {
        produce(0, 0, 2, 0);
        produce(0, 2, 3, 1_000);
        produce(0, 3, 4, 0);
        readUpTo(4);
        cluster.closeBefore(1);
        List<SavedTurns.Saved> turns = cluster.backUp(0).turns().stream()
                .filter(saved -> !saved.name().endsWith("-later-reach"))
                .map(saved -> saved.name().endsWith("-reach")
                        ? new SavedTurns.Saved(saved.name(), saved.window(), BackupPlace.UNKNOWN)
                        : saved)
                .toList();
        restore(0, new SavedTurns(true, turns));
        produce(0, 4, 5, 1_000);
    }

    private void assertThatItAsksBeforeSkipping() throws Exception {
        Running running = start(NEVER, NEVER);
        sources.remove(running);
        await(() -> running.task().isDone() || committedOffsets() == 5);
        assertThat(running.task().isDone()).as("whether it stopped").isTrue();
        assertThatItStops(running).hasMessageContainingAll("backup lacks", "--from offsets");
        assertThat(cluster.accepted()).isEmpty();
    }

    /** The nodes are upgraded, and the source is not. It lists no group, and has no writer. */
    @Test
    void aBackupDoesNotTakeTagsThatASourceOfRelease5HasReadForNew() throws Exception {
        producer.send(new ProducerRecord<>(topic, 0, null, "+1")).get();
        try (WindlassClient client = new WindlassClient(cluster.url())) {
            String memo = "windlass/6/0/0/" + Bookmark.NOT_ASKED + "/0:1/0:1//0:1/" + LinkTimes.NONE.word() + "/0/";
            var _ = client.tag("fraud")
                    .changeInTurn(
                            LastingKeys.prefixOf(commits().topicId(), group) + "0-1",
                            new Turn(1, memo),
                            /* adds= */ true,
                            List.of("1"));
        }
        cluster.closeBefore(1);
        cluster.hasRunRelease5 = true;
        cluster.restore(0, cluster.backUp(0));
        commit(0, "");
        tagParser = new ContentsTest.SignedAccounts();

        assertThatSourcesAskUntilResetTo(1, "exactly", "--from offsets");
        believesOffsets = true;
        producer.send(new ProducerRecord<>(topic, 0, null, "junk")).get();
        readUpTo(2);

        assertThat(cluster.accepted()).as("the changes that applied again").isEmpty();
    }

    @Test
    void tagsDoNotApplyAgainAfterABackupOfAnEarlierReleaseWhenTheOffsetsHaveExpired() throws Exception {
        tagInThreeWindows();
        cluster.restore(1, SavedTurns.UNKNOWN);
        admin.deleteConsumerGroups(List.of(group)).all().get();

        Running running = start(NEVER, NEVER);
        sources.remove(running);
        await(() -> running.task().isDone() || !cluster.accepted().isEmpty());
        running.source().stop();

        assertThat(cluster.accepted()).isEmpty();
        assertThatItStops(running).hasMessageContainingAll("exactly", "if the group is new");
    }

    @Test
    void aPartitionThatIsAddedAfterSuchARestoreIsReadFromItsStart() throws Exception {
        tagParser = new ContentsTest.SignedAccounts();
        cluster.restore(0, SavedTurns.UNKNOWN);
        tag(0);
        believesOffsets = true;
        readUpTo(1);
        admin.createPartitions(Map.of(topic, NewPartitions.increaseTo(PARTITIONS + 1)))
                .all()
                .get();
        producer.send(new ProducerRecord<>(topic, PARTITIONS, null, "+1")).get();

        believesOffsets = false;
        readUpTo(2);

        assertThat(cluster.accepted()).containsExactly("+0", "+1");
    }

    @Test
    void aResetPastRecordsOfAPartitionThatTheBackupDoesNotKnowStopsTheSource() throws Exception {
        produce(0, 0, 1, 0);
        produce(0, 1, 3, 1_000);
        cluster.restore(0, SavedTurns.NONE);
        commit(2, "");

        assertThatSourcesAskUntilResetTo(1, "lacks records from offset 1");

        readUpTo(3);
        assertThat(cluster.accepted()).containsExactly("1", "2");
    }

    /** The first cluster's own grace, or a lagging partition, may have kept its window open. */
    @Test
    void aReplayWaitsForALinkThatIsFurtherOutOfOrderThanTheGrace() throws Exception {
        int part = 2 * RecentTimes.WITNESSES;
        for (int window = 1; window <= 4; window++) {
            produce(0, (window - 1) * part, window * part, window * 1_000L);
        }
        produce(0, 4 * part, 4 * part + 1, 2_500);
        produce(0, 4 * part + 1, 5 * part, 5_000);
        cluster.restore(0, SavedTurns.NONE);
        believesOffsets = true;
        cluster.refusesTime = time -> time == 2_500;

        start(Duration.ZERO, NEVER);
        await(() -> cluster.lastRefused != null
                && committedOffsets() == cluster.accepted().size()
                && cluster.firstOpenWindow() >= 2);

        assertThat(commits()
                        .read(new TopicPartition(topic, 0), firstCommit())
                        .times()
                        .firm())
                .isLessThan(3_000);
        cluster.refusesTime = _ -> false;
        await(() -> committedOffsets() == 5L * part && cluster.firstOpenWindow() == 5);
        assertThat(cluster.accepted().size()).isEqualTo(5 * part);
    }

    @Test
    void aLongGraceOfTheClusterLengthensThatWait() throws Exception {
        int part = 2 * RecentTimes.WITNESSES;
        long step = Duration.ofMinutes(10).toMillis();
        for (int index = 0; index < 4; index++) {
            produce(0, index * part, (index + 1) * part, (index + 1) * step);
        }
        long straggler = step + 5_000;
        produce(0, 4 * part, 4 * part + 1, straggler);
        produce(0, 4 * part + 1, 5 * part, 5 * step);
        cluster.restore(0, SavedTurns.NONE);
        cluster.graceMillis = 4 * step;
        believesOffsets = true;
        cluster.refusesTime = time -> time == straggler;

        start(Duration.ZERO, Duration.ofSeconds(1));
        await(() -> cluster.lastRefused != null
                && committedOffsets() == cluster.accepted().size()
                && cluster.firstOpenWindow() >= straggler / ModelCluster.WINDOW_MILLIS);

        assertThat(commits()
                        .read(new TopicPartition(topic, 0), firstCommit())
                        .times()
                        .firm())
                .isLessThanOrEqualTo(straggler);
    }

    @Test
    void aLinkThatWasRejectedAsFutureBeforeTheBackupStaysOutOnceItsTimeHasCome() throws Exception {
        long lead = Duration.ofHours(1).toMillis();
        produce(0, 0, 1, System.currentTimeMillis() + lead);
        readUpTo(1);
        cluster.closeBefore(1);
        produce(0, 1, 2, 1_000);
        restore(0, cluster.backUp(0));
        cluster.clockLeadMillis = lead;

        readUpTo(2);

        assertThat(cluster.accepted()).containsExactly("1");
    }

    @Test
    void aLinkForALaterWindowCountsAgainThoughNoSourceHadHeardItsVerdict() throws Exception {
        produce(0, 0, 1, 1_000);
        leaveUnfinished(1);
        cluster.closeBefore(1);
        restore(0, cluster.backUp(0));

        readUpTo(1);

        assertThat(cluster.accepted()).containsExactly("0");
    }

    @Test
    void orCouldHearItAnyMore() throws Exception {
        produce(0, 0, 1, 1_000);
        produce(0, 1, 2, 1_000);
        leaveUnfinished(2);
        broker.truncate(topic, 1);
        produce(0, 2, 4, 0);
        readUpTo(3);
        cluster.closeBefore(1);
        restore(0, cluster.backUp(0));

        readUpTo(3);

        assertThat(cluster.accepted()).containsExactly("0");
    }

    /** The first cluster was on the wall clock, and gave the change the window of the moment when it was written. */
    @Test
    void aChangeOfATagIsNotDatedBack() throws Exception {
        tagParser = new ContentsTest.SignedAccounts();
        for (long window : List.of(1L, 9L, 20L)) {
            producer.send(new ProducerRecord<>(topic, 0, window * 1_000, null, "+" + window))
                    .get();
        }
        cluster.restore(0, SavedTurns.NONE.ofLiveCluster());
        cluster.windowOfOthers = 1;

        start(NEVER, NEVER);
        await(() -> committedOffsets() >= 1);
        cluster.closeBefore(9);
        await(() -> committedOffsets() >= 2);

        assertThat(cluster.backUp(8)
                        .turnOf(LastingKeys.prefixOf(commits().topicId(), group) + "0-tags")
                        .memo())
                .as("the place behind the changes of window 8")
                .startsWith("7/0:1/");
        assertThat(cluster.accepted()).containsExactly("+1", "+9");
        cluster.useWallClock();
        await(() -> committedOffsets() == 3);
    }

    @Test
    void aBackupTellsWhetherASourceClosedWindowsAsTimePassed() throws Exception {
        produce(0, 0, 1, 0);
        readUpTo(1);
        assertThat(cluster.backUp(0).turnOf(ReadingGroups.LIVE_KEY).number()).isZero();

        live = true;
        produce(0, 1, 2, 0);
        readUpTo(2);

        assertThat(cluster.backUp(0).turnOf(ReadingGroups.LIVE_KEY).number()).isOne();
    }

    @Test
    void aFutureLinkAlsoStaysOutBehindRecordsThatTheBackupLacks() throws Exception {
        long lead = Duration.ofHours(1).toMillis();
        long ahead = System.currentTimeMillis() + lead;
        produce(0, 0, 1, 1_000);
        produce(0, 1, 2, ahead);
        readUpTo(2);
        cluster.clockLeadMillis = lead;
        produce(0, 2, 3, ahead);
        produce(0, 3, 4, ahead + lead);
        readUpTo(4);
        cluster.closeBefore(1);
        restore(0, cluster.backUp(0));
        cluster.clockLeadMillis = 2 * lead;
        produce(0, 4, 5, ahead + lead);

        readUpTo(5);

        assertThat(cluster.accepted()).containsExactly("0", "2", "4");
    }

    @Test
    void aNewerGroupsResetIsHeldAgainstTheBackupThoughOthersHaveClosedWindows() throws Exception {
        produce(0, 0, 2, 1_000);
        cluster.restore(0, SavedTurns.NONE);
        cluster.closeBefore(5);
        commit(1, "");

        assertThatItStopsBeforeOffset(2, "lacks records from offset 0");
    }

    @Test
    void aNewerGroupStopsAtRecordsThatKafkaHasDeleted() throws Exception {
        produce(0, 0, 2, 1_000);
        cluster.restore(0, SavedTurns.NONE);
        deleteBefore(1);
        commit(1, "");

        assertThatItStopsBeforeOffset(2, "deleted offsets 0 to 0");
    }

    @Test
    void aClusterThatIsShortOfRoomStillHasItsWindowsClosed() throws Exception {
        produce(0, 0, 2, 5_500);
        cluster.restore(0, SavedTurns.NONE);
        believesOffsets = true;
        cluster.lastWindowOfShortage = 1;

        start(Duration.ZERO, NEVER);

        await(() -> cluster.firstOpenWindow() > 1);
        assertThat(cluster.firstOpenWindow()).isEqualTo(5);
    }

    @Test
    void anAddedPartitionIsAlsoReadIfTheBackupKnewAllEarlierOnes() throws Exception {
        tagParser = new ContentsTest.SignedAccounts();
        for (int partition = 0; partition < PARTITIONS; partition++) {
            producer.send(new ProducerRecord<>(topic, partition, null, "+0")).get();
        }
        readUpTo(PARTITIONS);
        cluster.closeBefore(1);
        cluster.hasRunRelease5 = true;
        restore(0, cluster.backUp(0));
        readUpTo(PARTITIONS);
        admin.createPartitions(Map.of(topic, NewPartitions.increaseTo(PARTITIONS + 1)))
                .all()
                .get();
        producer.send(new ProducerRecord<>(topic, PARTITIONS, null, "+1")).get();

        readUpTo(PARTITIONS + 1);

        assertThat(cluster.accepted()).containsExactly("+1");
    }

    private void assertThatItStopsBeforeOffset(long offset, String words) throws Exception {
        Running running = start(NEVER, NEVER);
        sources.remove(running);
        await(() -> running.task().isDone() || committedOffsets() == offset);
        running.source().stop();
        assertThatItStops(running).hasMessageContaining(words);
    }

    private void deleteBefore(long offset) throws Exception {
        admin.deleteRecords(Map.of(new TopicPartition(topic, 0), RecordsToDelete.beforeOffset(offset)))
                .all()
                .get();
    }

    private void tagInThreeWindows() throws Exception {
        tagParser = new ContentsTest.SignedAccounts();
        for (int window = 0; window < 3; window++) {
            tag(window);
            readUpTo(window + 1L);
            cluster.closeBefore(window + 1L);
        }
    }

    private void tag(int account) throws Exception {
        producer.send(new ProducerRecord<>(topic, 0, null, "+" + account)).get();
    }

    private void restore(long window, SavedTurns backup) throws Exception {
        cluster.restore(window, backup);
        reset();
    }

    private void reset() throws Exception {
        admin.deleteConsumerGroups(List.of(group)).all().get();
        commit(0, "");
    }
}
