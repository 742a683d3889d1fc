package dev.windlass.kafka;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;

import dev.windlass.client.Link;
import dev.windlass.client.Turn;
import dev.windlass.kafka.DeadLetters.Letter;
import dev.windlass.kafka.RecordParser.Links;
import dev.windlass.kafka.Rejections.Span;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A partition's first records count even if a field has been in none of them, so a mistyped name leaves out their links. Once it is
 * corrected, each record that has such a link gets a dead letter, which brings only that link when it is tried again.
 *
 * <p>For that, the partition's keys {@code parts-0} and on list the {@linkplain RecordParser#parts parts} that it has been read with, as
 * {@code 7/DIGEST/...}. Each one's turn is one more than the offset at which that began. Another key says that the group has seen all fields of a list.
 */
record MissedLinks(Takeover.Means means, Memos memos, Rereading records) {
    private static final Logger LOG = LoggerFactory.getLogger(MissedLinks.class);
    private static final String KEY = "parts-";

    /** Offsets that were read with one list, and the lists that have followed it. */
    private record Stretch(long from, long until, String parts, String laterParts) {}

    /** Notes that all of a parser's fields have been in a record, so that it has missed nothing. */
    static void ruleOut(RecordParser parser, Keys keys) {
        if (!parser.parts().isEmpty()) {
            keys.offer(keyOfProof(partsOf(parser), keys), new Turn(1, ""));
        }
    }

    /** Writes the letters for the records before a bookmark that has its last verdict. It must come before any later record is read. */
    void makeUp(Bookmark read) throws InterruptedException {
        if (means.parser().parts().isEmpty()) {
            return;
        }
        String own = partsOf(means.parser());
        List<Turn> lists = Stream.iterate(0, index -> index + 1)
                .map(index -> memos.get(KEY + index))
                .takeWhile(list -> list.number() > 0)
                .toList();
        if (!lists.isEmpty() && lists.getLast().memo().equals(own)) {
            return;
        }
        long until = Math.min(read.offset(), NamedField.OFFSETS_WITHOUT_PROOF);
        StringBuilder later = new StringBuilder();
        for (Turn list : lists.reversed()) {
            long from = list.number() - 1;
            if (from < until
                    && means.keys().get(keyOfProof(list.memo(), means.keys())).number() == 0) {
                writeLetters(read, new Stretch(from, until, list.memo(), later.toString()));
            }
            until = Math.min(until, from);
            later.append(list.memo());
        }
        memos.offer(KEY + lists.size(), new Turn(read.offset() + 1, own));
    }

    private void writeLetters(Bookmark read, Stretch stretch) throws InterruptedException {
        long from = Math.max(stretch.from(), Math.max(read.knownFrom(), records.logStart()));
        long until = stretch.until();
        // The letters that these have will bring all links that have not counted.
        List<Span> rejected = LongStream.rangeClosed(
                        memos.firstPageAfter(read.rejections(), 0),
                        read.rejections().pages())
                .mapToObj(page -> memos.page(read.rejections(), page))
                .flatMap(List::stream)
                .takeWhile(span -> span.from() < until)
                .toList();
        Tally tally = new Tally(LOG, means.settings().deadLetterTopic());
        try (DeadLetters deadLetters = new DeadLetters(means.settings())) {
            records.read(from, until, some -> {
                List<Letter> letters = some.stream()
                        .filter(record -> rejected.stream()
                                .noneMatch(span -> span.from() <= record.offset() && record.offset() < span.until()))
                        .flatMap(record -> letterFor(record, stretch).stream())
                        .toList();
                deadLetters.write(letters);
                tally.count(0, letters, System.nanoTime());
            });
        }
    }

    /** One letter brings all that its record lacks, so a record that an earlier correction has given one gets no other. */
    private Optional<Letter> letterFor(ConsumerRecord<byte[], byte[]> record, Stretch stretch) {
        List<Link> counted = new ArrayList<>();
        List<String> missed = new ArrayList<>();
        means.parser().parts().forEach((name, part) -> {
            List<Link> links = linksOf(record, part);
            if (stretch.parts().contains(digestOf(name))) {
                counted.addAll(links);
            } else if (!links.isEmpty()) {
                missed.add(digestOf(name));
            }
        });
        return missed.isEmpty() || missed.stream().anyMatch(stretch.laterParts()::contains)
                ? Optional.empty()
                : Optional.of(new Letter(
                        record,
                        Letter.PARTIAL,
                        "Its other links count, but it was read before the name of a field of --link was corrected",
                        CountedLinks.with(record, counted.stream())));
    }

    private static List<Link> linksOf(ConsumerRecord<byte[], byte[]> record, RecordParser part) {
        try {
            return CountedLinks.rest(record, (Links) part.parse(record));
        } catch (IllegalArgumentException _) {
            return List.of();
        }
    }

    private static String partsOf(RecordParser parser) {
        return parser.parts().keySet().stream()
                .map(MissedLinks::digestOf)
                .sorted()
                .collect(joining("/", Bookmark.FORMAT + "/", ""));
    }

    private static String keyOfProof(String parts, Keys keys) {
        return keys.prefix() + "parts-" + digestOf(parts);
    }

    private static String digestOf(String text) {
        return UUID.nameUUIDFromBytes(text.getBytes(UTF_8)).toString();
    }
}
