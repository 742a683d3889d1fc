package dev.windlass.kafka.source;

import static org.assertj.core.api.Assertions.assertThat;

import dev.windlass.server.backup.SavedTurns;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The backup is of window 0, and has a retraction of all before 5,000. It removes only what it removed in the first cluster. */
class RestoredRetractionsTest extends SourceFixture {
    private static final Duration IDLE_AFTER = Duration.ofSeconds(2);

    private int written;

    @BeforeEach
    void restore() throws Exception {
        restamps = true;
        grace = Duration.ofSeconds(1);
        write(500, 500);
        readUpTo(written);
        cluster.closeBefore(1);
        // Another sender keeps the restored cluster's first window open.
        cluster.windowOfOthers = 1;
        cluster.restore(0, cluster.backUp(0));
        cluster.retractedUntil = List.of(5_000L);
        resetTo(0);
    }

    @Test
    void linksThatCameAfterAPauseAreRestampedPastIt() throws Exception {
        write(1_500, 1_500);
        write(500, 9_000);
        write(1_500, 9_000);
        write(9_000, 9_000);

        assertThat(replay()).containsExactly("1@1500", "2@5000", "3@5000", "4@9000");
    }

    @Test
    void soAreThoseAmongPunctualOnesThoughTheirWindowIsOpenAgain() throws Exception {
        for (long time = 1_500; time <= 6_500; time += 1_000) {
            write(time, time);
        }
        write(1_500, 6_600);

        assertThat(replay()).startsWith("1@1500").endsWith("6@6500", "7@5000");
    }

    @Test
    void andALateOneThatIsTheFirstToBeRead() throws Exception {
        write(500, 9_000);
        resetTo(1);

        assertThat(replay()).containsExactly("1@5000");
    }

    /** The backed-up cluster may have read the record before window 4 closed, or after that, so its link is in doubt. */
    @Test
    void oneWhoseRecordHasOnlyItsOwnTimeGetsALetterThatBringsItBack() throws Exception {
        write(500, 500);
        write(5_000, 5_000);

        assertThat(replay()).containsExactly("1@1000", "2@5000");
        assertThat(inDoubt()).singleElement().asString().contains("/0/1 ", "removes a link of it here");

        cluster.closeBefore(6);
        var letter = letters((int) letterCount()).getLast();
        producer.send(new ProducerRecord<>(topic, 0, letter.key(), letter.value(), letter.headers()))
                .get();
        written++;
        assertThat(replay()).endsWith("1@6000");
        assertThat(inDoubt()).hasSize(1);
    }

    @Test
    void soDoesOneThatIsMovedPastItWhileWindowsMayHaveWaited() throws Exception {
        write(500, 9_000);
        write(500, 2 * NEVER.toMillis());

        assertThat(replay()).containsExactly("1@5000", "2@5000");
        // Another writer may have held windows for any time, so no timestamp is late enough to be sure.
        assertThat(inDoubt())
                .satisfiesExactly(
                        letter -> assertThat(letter).contains("/0/1 ", "counts here"),
                        letter -> assertThat(letter).contains("/0/2 ", "counts here"));
    }

    @Test
    void butNoneThatTheBackupShowsToHaveComeFirst() throws Exception {
        cluster.retractedUntil = List.of();
        write(1_500, 1_500);
        write(500, 9_000);
        replay();
        SavedTurns backup = cluster.backUp(0);
        write(500, 500);
        cluster.restore(0, backup);
        cluster.retractedUntil = List.of(5_000L);
        resetTo(0);

        assertThat(replay()).containsExactly("1@1500", "2@1000", "3@1000");
        assertThat(inDoubt()).singleElement().asString().contains("/0/3 ");
    }

    @Test
    void aSuccessorWritesTheLetterOfABatchWhoseVerdictWasLost() throws Exception {
        write(500, 500);
        cluster.losesReply = () -> !cluster.accepted().isEmpty();
        Running first = start(IDLE_AFTER, NEVER);
        await(() -> !cluster.accepted().isEmpty());
        first.stop();
        cluster.losesReply = () -> false;

        assertThat(replay()).containsExactly("1@1000");
        assertThat(inDoubt()).singleElement().asString().contains("/0/1 ");
    }

    @Test
    void aLinkThatWasReadBeforeTheBackupGetsTheVeryTimeThatItHad() throws Exception {
        cluster.retractedUntil = List.of();
        cluster.caps = Map.of("hub", 2);
        for (long window = 2; window <= 24; window += 2) {
            cluster.windowOfOthers = window;
            cluster.closeBefore(window);
            write(1_500, 1_500);
            write(window * 1_000 + 1, 1_500);
            replay();
        }
        List<String> first = cluster.stamps();
        assertThat(first).contains("1@2000", "23@24000");
        long earlierLetters = inDoubt().size();

        cluster.windowOfOthers = Long.MAX_VALUE;
        cluster.restore(0, cluster.backUp(0));
        cluster.retractedUntil = List.of(5_000L);
        resetTo(0);

        assertThat(replay()).isEqualTo(first);
        assertThat(inDoubt()).hasSize((int) earlierLetters);
    }

    @Test
    void aLateLinkThatWasReadAfterItGetsALetterIfItHasACap() throws Exception {
        cluster.retractedUntil = List.of();
        cluster.caps = Map.of("hub", 2);
        write(1_500, 1_500);
        write(4_000, 4_000);
        write(4_100, 4_100);
        write(3_900, 3_900);
        write(1_600, 1_600);

        assertThat(replay()).hasSize(5);
        assertThat(inDoubt().stream().filter(letter -> !letter.contains("the punctual records")))
                .singleElement()
                .asString()
                .contains("/0/5 ", "a cap");
        // Where batches end is not fixed, but their letters name each punctual record once.
        assertThat(inDoubt().stream()
                        .flatMap(RestoredRetractionsTest::offsetsOfBatch)
                        .toList())
                .isIn(List.of(1, 2, 3, 4), List.of(1, 2, 3, 4, 5));
    }

    private static Stream<Integer> offsetsOfBatch(String letter) {
        return Pattern.compile("the punctual records from offset (\\d+) to (\\d+)")
                .matcher(letter)
                .results()
                .flatMap(range -> IntStream.rangeClosed(
                                Integer.parseInt(range.group(1)), Integer.parseInt(range.group(2)))
                        .boxed());
    }

    /** The first cluster's windows had gone on without the group, so it restamped a link that shows no sign of being late. */
    @Test
    void soDoesAPunctualOneThatWasRestampedAfterIt() throws Exception {
        cluster.retractedUntil = List.of();
        cluster.caps = Map.of("hub", 2);
        replay();
        SavedTurns backup = cluster.backUp(0);
        cluster.closeBefore(9);
        write(1_500, 1_500);
        assertThat(replay()).containsExactly("1@9000");

        cluster.restore(0, backup);
        resetTo(0);

        assertThat(replay()).containsExactly("1@1500");
        assertThat(inDoubt()).singleElement().asString().contains("offset 1 to 1");
    }

    @Test
    void aLetterAlsoGoesToOneThatMayHaveBeenRestampedIntoARangeOrPastIt() throws Exception {
        cluster.retractedFrom = 3_000;
        write(1_500, 1_500);
        write(3_500, 3_500);
        write(5_000, 5_000);

        assertThat(replay()).containsExactly("1@1500", "2@3500", "3@5000");
        assertThat(inDoubt())
                .satisfiesExactly(
                        letter -> assertThat(letter).contains("/0/1 ", "counts here"),
                        letter -> assertThat(letter).contains("/0/2 ", "removes a link"));
    }

    @Test
    void aLetterThatIsWrittenAgainStillKeepsItsLinksFromCountingTwice() throws Exception {
        write(500, 500);
        write(500, 9_000);
        assertThat(replay()).containsExactly("1@1000", "2@5000");
        int letters = (int) letterCount();
        cluster.closeBefore(6);

        resetTo(0);
        replay();
        List<ConsumerRecord<String, String>> again = letters(2 * letters).subList(letters, 2 * letters);
        for (var letter : again) {
            tryAgain(letter, 0);
            written++;
        }

        assertThat(again).map(letter -> header(letter, "reason")).containsExactly("late", "unconfirmed", "unconfirmed");
        assertThat(replay()).containsExactly("1@1000", "2@5000", "1@6000");
    }

    /** Returns the origin and the detail of each dead letter whose reason is {@code unconfirmed}. */
    private List<String> inDoubt() throws Exception {
        return letters((int) letterCount()).stream()
                .filter(letter -> header(letter, "reason").equals("unconfirmed"))
                .map(letter -> header(letter, "origin") + " " + header(letter, "detail"))
                .toList();
    }

    @Test
    void eachGoesPastOnlyTheRetractionsBeforeIt() throws Exception {
        cluster.retractedUntil = List.of(5_000L, 20_000L);
        write(500, 5_900);
        write(500, 9_000);
        write(500, 30_000);

        assertThat(replay()).containsExactly("1@1000", "2@5000", "3@20000");
    }

    @Test
    void theLinksOfAProducerThatLagsStayInIt() throws Exception {
        for (long time = 1_000; time < 5_000; time += 1_000) {
            write(time, 2 * time);
            write(500, 2 * time + 1_000);
        }

        assertThat(replay()).hasSize(8).noneMatch(stamp -> stamp.endsWith("@5000"));
    }

    @Test
    void soDoThoseOfAHistoryThatWasLoadedWithPauses() throws Exception {
        long later = 2 * NEVER.toMillis();
        write(1_500, later);
        write(500, 2 * later);
        write(2_500, 3 * later);
        resetTo(1);

        assertThat(replay()).containsExactly("1@1500", "2@1000", "3@2500");
    }

    @Test
    void aSuccessorRepeatsSuchABatchAndALaterBackupKnowsThatItLacksIt() throws Exception {
        write(500, 9_000);
        cluster.losesReply = () -> !cluster.accepted().isEmpty();
        Running first = start(IDLE_AFTER, NEVER);
        await(() -> !cluster.accepted().isEmpty());
        first.stop();
        cluster.losesReply = () -> false;
        cluster.closeBefore(3);
        SavedTurns without = cluster.backUp(2);
        write(3_500, 9_000);
        assertThat(replay()).containsExactly("1@5000", "2@5000");

        cluster.restore(2, without);
        resetTo(0);

        assertThat(replay()).containsExactly("1@5000", "2@5000");
    }

    private void write(long time, long timestamp) throws Exception {
        producer.send(new ProducerRecord<>(topic, 0, timestamp, null, link(written++, time)))
                .get();
    }

    private void resetTo(long offset) throws Exception {
        admin.deleteConsumerGroups(List.of(group)).all().get();
        commit(offset, "");
    }

    private List<String> replay() throws Exception {
        Running running = start(IDLE_AFTER, NEVER);
        await(() -> committedOffsets() == written);
        running.stop();
        return cluster.stamps();
    }
}
