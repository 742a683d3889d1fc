package dev.windlass.kafka.source.takeover;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.windlass.client.Turn;
import dev.windlass.kafka.Clients;
import dev.windlass.kafka.SourceSettings;
import dev.windlass.kafka.source.delivery.Bookmark;
import dev.windlass.kafka.source.delivery.LastingKeys;
import dev.windlass.kafka.source.log.Rereading;
import dev.windlass.kafka.source.parsing.NamedField;
import dev.windlass.kafka.source.parsing.RecordParser;
import dev.windlass.kafka.source.takeover.Takeover.Halt;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import java.util.function.LongSupplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.common.IsolationLevel;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.RetriableException;

/**
 * Checks that each {@link NamedField} of the parser occurs in some record of the topic, to catch a mistyped name.
 * The cluster and its backups store the fields found as {@code 7/DIGEST/...}, so a rare one need be found only
 * once.
 */
public final class FieldSearch {
    /** About how many offsets the search reads in all, half at the partitions' starts and half at their ends. */
    private static final int OFFSETS = 200_000;

    private static final int MIN_OFFSETS_AT_AN_END = 100;

    /**
     * After this many records in all, a field that none has had is taken to be mistyped. The parser has such a
     * limit for each partition, but a topic can have many partitions.
     */
    private static final int RECORDS_WITHOUT_PROOF = 1_000;

    static final String KEY = "fields";

    /**
     * The most field names whose digests are stored, so that they fit the text of one key. One parser has up to
     * 128.
     */
    private static final int MAX_REMEMBERED = 200;

    private final SourceSettings settings;
    private final RecordParser parser;
    private final List<NamedField> unstored;
    private long searched;
    private boolean awaitsProof;

    public FieldSearch(SourceSettings settings, RecordParser parser) {
        this.settings = settings;
        this.parser = parser;
        unstored = new ArrayList<>(parser.namedFields());
        awaitsProof = !unstored.isEmpty();
    }

    /** Throws a {@link Halt} if records lack a field, and none is found that has it. */
    public void requireFields(LastingKeys keys, boolean isRestored, int partitions) throws InterruptedException {
        if (!hasSeenAll()) {
            String key = keys.prefix() + KEY;
            String seen =
                    keys.get(key).memo() + (isRestored ? keys.backedUp(key).memo() : "");
            unstored.stream().filter(field -> seen.contains(digestOf(field))).forEach(NamedField::noteSeen);
        }
        Optional<RetriableException> failure = hasSeenAll() ? Optional.empty() : search(partitions);
        for (NamedField field : unstored) {
            if (field.isInDoubt() || (searched > RECORDS_WITHOUT_PROOF && !field.isSeen())) {
                throw failure.isPresent()
                        ? failure.get()
                        : new Halt(
                                "None of the first and last records of topic '%s' has %s. Correct its name, which is a path such as /after/%s if the field is inside an object. If it is right, start with --rare-fields"
                                        .formatted(
                                                settings.topic(),
                                                field,
                                                field.name().replaceAll(".*/", "")));
            }
        }
    }

    /**
     * Stores the fields that have just been seen, and throws if one is still unseen after many accepted records.
     * Call it often: it asks the cluster only when a field has just been seen.
     */
    public void tend(LastingKeys keys, LongSupplier accepted) {
        for (NamedField field : List.copyOf(unstored)) {
            if (accepted.getAsLong() > RECORDS_WITHOUT_PROOF) {
                field.requireSeen();
            }
            if (field.isSeen()) {
                remember(field, keys);
                unstored.remove(field);
            }
        }
        if (awaitsProof && unstored.isEmpty()) {
            MissedLinks.ruleOut(parser, keys);
            awaitsProof = false;
        }
    }

    /** Looks for the fields at both ends of each partition. Returns the failure if a partition could not be read. */
    private Optional<RetriableException> search(int partitions) throws InterruptedException {
        int offsets = Math.max(MIN_OFFSETS_AT_AN_END, OFFSETS / 2 / partitions);
        Optional<RetriableException> failure = Optional.empty();
        searched = 0;
        try (var consumer = Clients.loneConsumer(settings.kafka(), "-fields", IsolationLevel.READ_COMMITTED)) {
            for (int partition = 0; partition < partitions && !hasSeenAll(); partition++) {
                try {
                    readBothEnds(new Rereading(consumer, new TopicPartition(settings.topic(), partition)), offsets);
                } catch (RetriableException e) {
                    failure = Optional.of(e);
                }
            }
        }
        return failure;
    }

    private void readBothEnds(Rereading log, int offsets) throws InterruptedException {
        long start = log.logStart();
        long end = log.logEnd();
        long tail = Math.max(start, end - offsets);
        log.readWhile(() -> !hasSeenAll(), tail, end, this::parse);
        log.readWhile(() -> !hasSeenAll(), start, Math.min(tail, start + offsets), this::parse);
    }

    private void parse(List<ConsumerRecord<byte[], byte[]>> records) {
        for (ConsumerRecord<byte[], byte[]> record : records) {
            try {
                var _ = parser.parse(record);
                searched++;
            } catch (NamedField.Unseen | IllegalArgumentException _) {
                // Ignored: the record is parsed only so that the fields note having been seen.
            }
        }
    }

    private boolean hasSeenAll() {
        return unstored.stream().allMatch(NamedField::isSeen);
    }

    private static void remember(NamedField field, LastingKeys keys) {
        String key = keys.prefix() + KEY;
        for (Turn seen = keys.get(key); !seen.memo().contains(digestOf(field)); seen = keys.get(key)) {
            String memo = Stream.concat(
                            Stream.of(digestOf(field)),
                            Stream.of(seen.memo().split("/", -1)).skip(1))
                    .limit(MAX_REMEMBERED)
                    .collect(Collectors.joining("/", Bookmark.FORMAT_WITH_PLACE + "/", ""));
            keys.offer(key, new Turn(seen.number() + 1, memo));
        }
    }

    static String digestOf(NamedField field) {
        return HexFormat.of()
                .toHexDigits(
                        UUID.nameUUIDFromBytes(field.name().getBytes(UTF_8)).getLeastSignificantBits());
    }
}
