package dev.windlass.kafka.source;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.windlass.kafka.source.delivery.ParsedRecord;
import dev.windlass.kafka.source.delivery.Rejections;
import dev.windlass.kafka.source.parsing.LinkParser;
import dev.windlass.kafka.source.parsing.RecordParser;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.junit.jupiter.api.Test;

/** Records that have several links, or that change a tag. */
class ContentsTest extends SourceFixture {
    static final class SignedAccounts implements RecordParser {
        @Override
        public Content parse(ConsumerRecord<byte[], byte[]> record) {
            String value = new String(record.value(), UTF_8);
            if (value.equals("junk")) {
                throw new IllegalArgumentException("It has no sign");
            }
            return new TagChange(value.substring(1), value.startsWith("+"));
        }

        @Override
        public String tag() {
            return "fraud";
        }
    }

    @Test
    void eachLinkOfARecordCountsOnceAndTheRecordGetsAtMostOneLetter() throws Exception {
        cluster.closeBefore(1);
        List<String> values = List.of(
                links("a&b&c", 1_000),
                "junk",
                links("d&denied&e", 1_000),
                links("f&g", 0),
                links("denied&denied", 1_000),
                links("h", 1_000));
        write(values);

        leaveUnfinished(6);
        readUpTo(values.size());

        assertThat(cluster.accepted()).containsExactly("a", "b", "c", "d", "e", "h");
        var letters = letters(4);
        assertThat(letters.stream()
                        .map(letter -> header(letter, "reason")
                                + header(letter, "origin").replace(topic, "")))
                .containsExactly("invalid/0/1", "partial/0/2", "late/0/3", "denied/0/4");
    }

    @Test
    void aPartialLetterNamesTheRejectedLink() throws Exception {
        write(List.of(links("a&b", 0), links("c&denied&d", 0)));

        readUpTo(2);

        assertThat(header(letters(1).getFirst(), "detail")).contains("other links count", "link 2 is denied");
    }

    @Test
    void changesOfATagApplyOnceAndInOrderThroughACrashAndAResetAndHoldNoWindow() throws Exception {
        tagParser = new SignedAccounts();
        write(List.of("+1"));
        leaveUnfinished(1);
        SplittableRandom random = new SplittableRandom(1);
        List<String> values = new ArrayList<>(List.of("+1"));
        // The invalid ones fill more than a page.
        for (int change = 0; change < 2 * Rejections.SPANS_PER_PAGE; change++) {
            values.addAll(List.of((random.nextInt(20) == 0 ? "-" : "+") + random.nextInt(3), "junk"));
        }
        write(values.subList(1, values.size()));

        readUpTo(values.size());
        commit(0, "");
        readUpTo(values.size());

        values.removeIf("junk"::equals);
        assertThat(cluster.accepted()).isEqualTo(values);
        assertThat(deadLetters(1)).startsWith("invalid " + topic + "/0/2 junk");
        assertThat(cluster.isHeld()).isFalse();
    }

    @Test
    void aSourceOfOtherFieldsCannotJoinARunningOne() throws Exception {
        produce(0, 0, 1, 0);
        start(NEVER, NEVER);
        await(() -> committedOffsets() == 1);
        tagParser = parser.ofFields(List.of("src", "device"));

        assertThatItStops(start(NEVER, NEVER)).hasMessageContaining("--group of its own");

        for (int partition = 0; partition < PARTITIONS; partition++) {
            produce(partition, 1 + partition, 2 + partition, 0);
        }
        await(() -> cluster.accepted().size() == 1 + PARTITIONS);
    }

    @Test
    void norCanOneThatReturnsAsAStaticMember() throws Exception {
        kafka.put("group.instance.id", "first");
        produce(0, 0, 1, 0);
        Running first = start(NEVER, NEVER);
        await(() -> committedOffsets() == 1);
        kafka.put("group.instance.id", "second");
        Running second = start(NEVER, NEVER);
        await(() -> second.source().stats().partitions() > 0
                && first.source().stats().partitions() > 0);
        second.stop();
        tagParser = parser.ofFields(List.of("src", "device"));

        Running other = start(NEVER, NEVER);
        while (!other.task().isDone()) {
            assertThat(other.source().stats().partitions()).isZero();
            Thread.sleep(20);
        }

        assertThatItStops(other).hasMessageContaining("--group of its own");
    }

    @Test
    void aSourceOfTagsDoesNotGoOnFromTheOffsetsOfLinks() throws Exception {
        produce(0, 0, 1, 0);
        readUpTo(1);
        tagParser = new SignedAccounts();

        assertThatItStops(start(NEVER, NEVER)).hasMessageContainingAll("has read links", "--group of its own");
    }

    @Test
    void aLetterThatIsTriedAgainHasItsRecordsTimeAndHeaders() throws Exception {
        cluster.closeBefore(2);
        var original = new ProducerRecord<String, String>(topic, 0, 1_500L, null, "{\"src\": 1, \"dst\": 2}");
        original.headers().add("trace", new byte[] {7});
        producer.send(original).get();
        start(NEVER, NEVER);
        var letter = letters(1).getFirst();

        producer.send(new ProducerRecord<>(
                        topic, 0, letter.timestamp(), letter.key(), letter.value(), letter.headers()))
                .get();
        await(() -> committedOffsets() == 2);

        assertThat(cluster.accepted()).isEmpty();
        assertThat(letters(2)).allSatisfy(each -> {
            assertThat(header(each, "timestamp")).isEqualTo("1500");
            assertThat(each.headers().headers("trace"))
                    .containsExactly(original.headers().lastHeader("trace"));
            assertThat(each.headers().headers("windlass-reason")).hasSize(1);
        });
    }

    @Test
    void aPartialLetterThatIsTriedAgainAddsOnlyItsRejectedLinks() throws Exception {
        write(List.of(links("a&denied&b", 0)));
        readUpTo(1);
        tryAgain(letters(1).getFirst(), links("a&denied&b", 0));
        readUpTo(2);
        tryAgain(letters(2).getLast(), links("b&a&mended", 0));
        readUpTo(3);

        assertThat(cluster.accepted()).containsExactly("a", "b", "mended");
    }

    @Test
    void oneThatDoesNotTellWhichLinksCountComesBack() throws Exception {
        write(List.of(links("a&denied", 0)));
        leaveUnfinished(1);
        readUpTo(1);
        for (int tries = 1; tries <= 2; tries++) {
            tryAgain(letters(tries).getLast(), links("a&mended", 0));
            readUpTo(1L + tries);
        }

        assertThat(cluster.accepted()).containsExactly("a");
        assertThat(header(letters(3).getLast(), "detail")).contains("does not tell which");
    }

    @Test
    void aRecordInWhichItsParserFindsNoLinkIsInvalid() {
        LinkParser none = (_, _) -> List.of();

        assertThat(ParsedRecord.of(new ConsumerRecord<>(topic, 0, 0, null, new byte[0]), none)
                        .fault())
                .isEqualTo("The record has no link");
    }

    private void tryAgain(ConsumerRecord<String, String> letter, String value) throws Exception {
        producer.send(new ProducerRecord<>(topic, 0, letter.key(), value, letter.headers()))
                .get();
    }

    private static String links(String sources, long time) {
        return link(0, time).replaceFirst("0", '"' + sources + '"');
    }

    private void write(List<String> values) {
        for (String value : values) {
            var _ = producer.send(new ProducerRecord<>(topic, 0, null, value));
        }
        producer.flush();
    }
}
