package dev.windlass.kafka.source;

import static org.assertj.core.api.Assertions.assertThat;

import dev.windlass.kafka.source.delivery.Rejections;
import dev.windlass.server.backup.SavedTurns;
import java.util.List;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The manual's ways to get rejected links in. Each adds them once, also through a restore of window 0. */
class RetriedLettersTest extends SourceFixture {
    private int written;

    @BeforeEach
    void readAFirstLink() throws Exception {
        write(0, 500);
        read();
        cluster.closeBefore(1);
    }

    @Test
    void aLateLetterIsRestampedThoughOtherLateLinksAreNot() throws Exception {
        write(1, 600);
        read();
        write(2, 700);
        retry(letters(1).getFirst(), 0);
        write(3, 800);

        read();

        assertThat(cluster.stamps()).containsExactly("0@500", "1@1000");
    }

    @Test
    void soItIsAfterARestore() throws Exception {
        SavedTurns backup = cluster.backUp(0);
        write(1, 600);
        read();
        retry(letters(1).getFirst(), 0);
        read();

        replayFrom(backup);

        assertThat(cluster.stamps()).containsExactly("1@1000");
    }

    @Test
    void aNewGroupAddsOldLinksOnlyIfItRestampsAll() throws Exception {
        restamps = true;
        group = "cautious";
        read();
        assertThat(cluster.stamps()).containsExactly("0@500");

        restampsAll = true;
        group = "again";
        read();

        assertThat(cluster.stamps()).containsExactly("0@500", "0@1000");
    }

    @Test
    void aRecordThatIsJudgedAnewCountsInPlaceOfItsLetter() throws Exception {
        SavedTurns backup = cluster.backUp(0);
        retry(denyAndAllow(), 1);
        read();
        assertThat(cluster.accepted()).containsExactly("0", "1");

        replayFrom(backup);

        assertThat(cluster.accepted()).containsExactly("1");
    }

    @Test
    void soItDoesIfTheLetterIsFromRelease7() throws Exception {
        SavedTurns backup = cluster.backUp(0);
        var letter = denyAndAllow();
        letter.headers().remove("windlass-cluster").remove("windlass-checksum");
        retry(letter, 1);

        replayFrom(backup);

        assertThat(cluster.accepted()).containsExactly("1");
    }

    @Test
    void orIfTheLetterIsTriedOnlyAfterTheReplay() throws Exception {
        SavedTurns backup = cluster.backUp(0);
        var letter = denyAndAllow();
        replayFrom(backup);

        retry(letter, 0);
        read();

        assertThat(cluster.accepted()).containsExactly("1");
    }

    @Test
    void aRecordThatIsRejectedAgainCountsByItsNewLetter() throws Exception {
        SavedTurns backup = cluster.backUp(0);
        denyAndAllow();
        cluster.denied = "1";
        replayFrom(backup);
        cluster.denied = "";

        for (var letter : letters((int) letterCount())) {
            retry(letter, 0);
        }
        read();

        assertThat(cluster.accepted()).containsExactly("1");
    }

    @Test
    void aLetterCountsIfItsRecordHadItsVerdictBeforeTheBackup() throws Exception {
        var letter = denyAndAllow();
        SavedTurns backup = cluster.backUp(0);
        retry(letter, 1);

        replayFrom(backup);

        assertThat(cluster.accepted()).containsExactly("1");
    }

    @Test
    void whatWasRejectedAfterTheBackupsWindowButBeforeTheBackupStaysOut() throws Exception {
        int pairs = 2 * Rejections.SPANS_PER_PAGE;
        cluster.closeBefore(3);
        for (int id = 1; id <= pairs; id++) {
            write(id, 3_500);
            write(-id, 1_500);
        }
        read();
        retry(letters(1).getFirst(), 1);
        read();
        List<String> first = cluster.stamps().stream().skip(1).toList();
        assertThat(first).hasSize(pairs + 1).contains("-1@3000");

        replayFrom(cluster.backUp(0));

        assertThat(cluster.stamps()).containsExactlyInAnyOrderElementsOf(first);
    }

    @Test
    void aLetterThatWasCorrectedCounts() throws Exception {
        SavedTurns backup = cluster.backUp(0);
        var letter = denyAndAllow();
        producer.send(new ProducerRecord<>(topic, 0, letter.key(), link(2, 1_500), letter.headers()))
                .get();
        written++;
        cluster.denied = "1";

        replayFrom(backup);

        assertThat(cluster.accepted()).containsExactly("2");
    }

    @Test
    void anotherGroupPassesALetterOver() throws Exception {
        var letter = denyAndAllow();
        retry(letter, 0);

        group = "other";
        read();

        assertThat(cluster.accepted()).containsExactly("0", "1");
        assertThat(deadLetters((int) letterCount())).noneMatch(each -> each.contains("/0/2 "));
    }

    /** Returns the letter of link 1, which was denied by mistake. */
    private ConsumerRecord<String, String> denyAndAllow() throws Exception {
        cluster.denied = "1";
        write(1, 1_500);
        read();
        cluster.denied = "";
        return letters(1).getFirst();
    }

    private void write(int id, long time) {
        produce(0, id, id + 1, time);
        written++;
    }

    private void retry(ConsumerRecord<String, String> letter, int partition) throws Exception {
        tryAgain(letter, partition);
        written++;
    }

    private void read() throws Exception {
        readUpTo(written);
    }

    private void replayFrom(SavedTurns backup) throws Exception {
        cluster.restore(0, backup);
        admin.deleteConsumerGroups(List.of(group)).all().get();
        commit(0, "");
        read();
    }
}
