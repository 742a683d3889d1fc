package dev.windlass.kafka.source.delivery;

import dev.windlass.kafka.SourceSettings;
import dev.windlass.kafka.source.log.Position;
import dev.windlass.kafka.source.parsing.LetterHeaders;
import dev.windlass.kafka.source.parsing.NamedField;
import dev.windlass.kafka.source.parsing.RecordParser;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.jspecify.annotations.Nullable;

/**
 * Reads as another parser does, but keeps the dead letters that are tried again from counting twice.
 *
 * <ul>
 *   <li>Every group that reads the topic sees such a letter, but only the one that wrote it had rejected the record.
 *   <li>A replay judges records anew, so a letter of the {@link FirstCluster} is invalid if its record is among those. That record either
 *       counts here or gets a new letter, so nothing is lost. It follows from the letter and the backup alone, so partitions need not
 *       wait for each other.
 * </ul>
 */
public record RetriedLetters(RecordParser parser, FirstCluster first, String clusterId, SourceSettings settings)
        implements RecordParser {
    private static final Set<String> REASONS_OF_TAGS = Set.of(Letter.INVALID, Letter.UNCONFIRMED);
    private static final Pattern ORIGIN = Pattern.compile("(.+)/(\\d{1,9})/(\\d{1,18})");

    @Override
    public Content parse(ConsumerRecord<byte[], byte[]> record) {
        if (!LetterHeaders.isLetter(record)) {
            return parser.parse(record);
        }
        if (isOfOtherGroup(record)) {
            return new ForOthers();
        }
        Content content = parser.parse(record);
        if (content instanceof Links links && first.exists() && isUnchangedOfOtherCluster(record)) {
            Matcher origin = ORIGIN.matcher(
                    LetterHeaders.textOf(record, LetterHeaders.ORIGIN).orElse(""));
            if (origin.matches()
                    && origin.group(1).equals(record.topic())
                    && isJudgedAnew(Integer.parseInt(origin.group(2)), Long.parseLong(origin.group(3)), links.time())) {
                throw new IllegalArgumentException(
                        "It is a letter from before the restore, and its record %s is judged anew here. That counts, or has a letter of its own"
                                .formatted(origin.group()));
            }
        }
        return content;
    }

    /** Letters of 0.7.0 and earlier releases name no group, but a source of tags never rejects a record for its time or its account. */
    private boolean isOfOtherGroup(ConsumerRecord<byte[], byte[]> letter) {
        return LetterHeaders.textOf(letter, LetterHeaders.GROUP)
                .map(group -> !group.equals(settings.group()))
                .orElseGet(() -> tag() != null
                        && !REASONS_OF_TAGS.contains(LetterHeaders.textOf(letter, LetterHeaders.REASON)
                                .orElse("")));
    }

    private boolean isUnchangedOfOtherCluster(ConsumerRecord<byte[], byte[]> letter) {
        String writtenFor = LetterHeaders.textOf(letter, LetterHeaders.CLUSTER).orElse(null);
        if (writtenFor == null) {
            // Letters of 0.7.0 and earlier releases lack both headers. Only invalid ones need a correction.
            return first.mayHaveRead(letter)
                    && !LetterHeaders.textOf(letter, LetterHeaders.REASON)
                            .orElse("")
                            .equals(Letter.INVALID);
        }
        return !writtenFor.equals(clusterId)
                && LetterHeaders.textOf(letter, LetterHeaders.CHECKSUM)
                        .orElse("")
                        .equals(LetterHeaders.checksumOf(letter.value()));
    }

    /** Tells whether the replay sends a record's links, and they are not bound to be late. */
    private boolean isJudgedAnew(int partition, long offset, long time) {
        BackedUpReading saved = first.savedOf(partition);
        return (settings.restamps() || time >= first.backupEnd())
                && time >= saved.had().of(offset, Position.NO_EPOCH, time)
                && !saved.hasRejected(offset, Position.NO_EPOCH);
    }

    @Override
    public @Nullable String tag() {
        return parser.tag();
    }

    @Override
    public String reading() {
        return parser.reading();
    }

    @Override
    public List<NamedField> namedFields() {
        return parser.namedFields();
    }

    @Override
    public Map<String, RecordParser> parts() {
        return parser.parts();
    }
}
