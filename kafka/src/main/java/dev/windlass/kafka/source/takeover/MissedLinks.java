package dev.windlass.kafka.source.takeover;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;

import dev.windlass.client.Link;
import dev.windlass.client.Turn;
import dev.windlass.kafka.source.delivery.BackupPlace;
import dev.windlass.kafka.source.delivery.Bookmark;
import dev.windlass.kafka.source.delivery.BookmarkStore;
import dev.windlass.kafka.source.delivery.LastingKeys;
import dev.windlass.kafka.source.delivery.Letter;
import dev.windlass.kafka.source.delivery.ParsedRecord;
import dev.windlass.kafka.source.delivery.Rejections.Span;
import dev.windlass.kafka.source.letters.DeadLetters;
import dev.windlass.kafka.source.letters.VerdictCounts;
import dev.windlass.kafka.source.log.Rereading;
import dev.windlass.kafka.source.parsing.CountedLinks;
import dev.windlass.kafka.source.parsing.LetterHeaders;
import dev.windlass.kafka.source.parsing.NamedField;
import dev.windlass.kafka.source.parsing.RecordParser;
import dev.windlass.kafka.source.parsing.RecordParser.Links;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.common.TopicPartition;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Recovers links that a mistyped field name has left out. A partition's first records count even if a named field
 * is in none of them, so such a mistake loses their links. Once the name is corrected, each record that has such a
 * link gets a dead letter, which adds only that link when it is sent again.
 *
 * <p>For that, the partition's stored keys {@code parts-0} and on list the
 * {@linkplain RecordParser#parts link rules} that it has been read with, as {@code 7/DIGEST/...}. Each key's number
 * (its turn) is the offset at which those rules began, plus one. Another key records that the group has seen all
 * fields of a list. In a restored cluster, the lists of the backup come before these.
 */
record MissedLinks(Takeover.Means means, TopicPartition partition, BookmarkStore bookmarkStore, Rereading records) {
    private static final Logger LOG = LoggerFactory.getLogger(MissedLinks.class);
    private static final String KEY = "parts-";

    /**
     * A list of link rules, and the offset from which the partition was read with it. {@code isProven} means that all its fields
     * have been seen in some record.
     */
    private record Reading(long from, String parts, boolean isProven, boolean isOfBackup) {}

    /** A range of offsets that was read with one list of link rules, and the lists that were used after it. */
    private record Stretch(Reading reading, long until, String laterParts) {}

    /** Records that all of a parser's fields have been seen in a record, so that none is mistyped and no links were missed. */
    static void ruleOut(RecordParser parser, LastingKeys keys) {
        if (!parser.parts().isEmpty()) {
            keys.offer(keyOfProof(partsOf(parser), keys), new Turn(1, ""));
        }
    }

    /**
     * Writes the dead letters for the missed links of the records before a bookmark, all of which must have their verdicts. Call it
     * before any later record is read.
     */
    void makeUp(Bookmark read) throws InterruptedException {
        if (means.parser().parts().isEmpty()) {
            return;
        }
        String own = partsOf(means.parser());
        List<Reading> here = Stream.iterate(0, index -> index + 1)
                .map(index -> bookmarkStore.get(KEY + index))
                .takeWhile(list -> list.number() > 0)
                .map(list ->
                        new Reading(list.number() - 1, list.memo(), /* isProven= */ false, /* isOfBackup= */ false))
                .toList();
        if (!here.isEmpty() && here.getLast().parts().equals(own)) {
            return;
        }
        List<Reading> readings = new ArrayList<>();
        long readUntil = read.offset();
        if (means.closer().cluster().restored()) {
            String place = backedUp(Integer.toString(partition.partition())).memo();
            Turn lists = backedUp("parts");
            if (lists.number() == 0 && !place.isEmpty() && here.isEmpty()) {
                requireSameFieldsAsBackup();
            }
            readings.addAll(readingsIn(lists.memo()));
            if (!place.isEmpty() && !place.equals(BackupPlace.UNKNOWN)) {
                readUntil =
                        Math.max(readUntil, BackupPlace.parse(place).position().offset());
            }
        }
        readings.addAll(here);
        if (!readings.isEmpty() && readings.getLast().parts().equals(own)) {
            return;
        }
        if (readings.isEmpty() && read.offset() > read.knownFrom()) {
            LOG.warn(
                    "No source has noted with which fields of --link {} was read up to offset {}. If you have corrected a name, the links that it left out get no letters",
                    partition,
                    read.offset());
        }
        long until = Math.min(readUntil, NamedField.OFFSETS_WITHOUT_PROOF);
        StringBuilder later = new StringBuilder();
        for (Reading reading : readings.reversed()) {
            if (reading.from() < until && !isProven(reading)) {
                writeLetters(read, new Stretch(reading, until, later.toString()));
            }
            until = Math.min(until, reading.from());
            later.append(reading.parts());
        }
        bookmarkStore.offer(KEY + here.size(), new Turn(readUntil + 1, own));
    }

    private boolean isProven(Reading reading) {
        return reading.isProven()
                || means.keys().get(keyOfProof(reading.parts(), means.keys())).number() > 0;
    }

    private Turn backedUp(String name) {
        return means.keys().backedUp(means.keys().prefix() + name);
    }

    /** Parses this partition's lists of link rules from a backup's text, {@code PARTITION:TURN:PROVEN:LIST;...}. */
    private List<Reading> readingsIn(String memo) {
        return Stream.of(memo.split(";", -1))
                .map(word -> word.split(":", 4))
                .filter(fields -> fields[0].equals(Integer.toString(partition.partition())))
                .map(fields -> new Reading(
                        Long.parseLong(fields[1]) - 1,
                        fields[3],
                        Boolean.parseBoolean(fields[2]),
                        /* isOfBackup= */ true))
                .toList();
    }

    /**
     * Checks the named fields against a backup that has no lists of link rules. That still tells which fields its group had seen,
     * and any other may be a name that has been corrected since.
     */
    private void requireSameFieldsAsBackup() {
        if (means.settings().believesOffsets() || records.logStart() >= NamedField.OFFSETS_WITHOUT_PROOF) {
            return;
        }
        String seen = backedUp(FieldSearch.KEY).memo();
        for (NamedField field : means.parser().namedFields()) {
            if (!seen.contains(FieldSearch.digestOf(field))) {
                throw new Takeover.Halt(
                        ("The cluster's backup does not tell whether %s was read with %s. If that name was mistyped then, its links are missing from the first records, and get no letters: "
                                        + "send those links another way. Then, or if the name has not changed, start with --from offsets")
                                .formatted(partition, field));
            }
        }
    }

    private void writeLetters(Bookmark read, Stretch stretch) throws InterruptedException {
        boolean isOfBackup = stretch.reading().isOfBackup();
        long from = Math.max(stretch.reading().from(), Math.max(isOfBackup ? 0 : read.knownFrom(), records.logStart()));
        long until = stretch.until();
        // Skip the rejected records, since their own dead letters will bring all missing links. The exception is a
        // letter that only says that the backup has the record, since nobody sends that again.
        List<Span> rejected = LongStream.rangeClosed(
                        bookmarkStore.firstPageAfter(read.rejections(), 0),
                        read.rejections().pages())
                .mapToObj(page -> bookmarkStore.page(read.rejections(), page))
                .flatMap(List::stream)
                .takeWhile(span -> span.from() < until)
                .filter(span -> !(isOfBackup && Letter.reasonOf(span.reason()).equals(Letter.LATE)))
                .toList();
        VerdictCounts verdictCounts = new VerdictCounts(LOG, means.settings().deadLetterTopic());
        try (DeadLetters deadLetters =
                new DeadLetters(means.settings(), means.commits().clusterId())) {
            records.read(from, until, some -> {
                List<Letter> letters = some.stream()
                        .filter(record -> rejected.stream()
                                .noneMatch(span -> span.from() <= record.offset() && record.offset() < span.until()))
                        .filter(record -> !read.willSend(ParsedRecord.of(record, means.parser())))
                        .flatMap(record -> letterFor(record, stretch).stream())
                        .toList();
                deadLetters.write(letters);
                verdictCounts.count(0, letters, System.nanoTime());
            });
        }
    }

    /**
     * Returns the dead letter for a record's missed links, if it has any. One letter brings all that a record lacks, so a record
     * that got one after an earlier correction gets no other.
     */
    private Optional<Letter> letterFor(ConsumerRecord<byte[], byte[]> record, Stretch stretch) {
        List<Link> counted = new ArrayList<>();
        List<String> missed = new ArrayList<>();
        means.parser().parts().forEach((name, part) -> {
            List<Link> links = linksOf(record, part);
            if (stretch.reading().parts().contains(digestOf(name))) {
                counted.addAll(links);
            } else if (!links.isEmpty()) {
                missed.add(digestOf(name));
            }
        });
        // A record of which no link counted was rejected as invalid, and already has its dead letter.
        return missed.isEmpty() || counted.isEmpty() || missed.stream().anyMatch(stretch.laterParts()::contains)
                ? Optional.empty()
                : Optional.of(new Letter(
                        record,
                        LetterHeaders.PARTIAL,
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
                .collect(joining("/", Bookmark.FORMAT_WITH_PLACE + "/", ""));
    }

    private static String keyOfProof(String parts, LastingKeys keys) {
        return keys.prefix() + "parts-" + digestOf(parts);
    }

    private static String digestOf(String text) {
        return UUID.nameUUIDFromBytes(text.getBytes(UTF_8)).toString();
    }
}
