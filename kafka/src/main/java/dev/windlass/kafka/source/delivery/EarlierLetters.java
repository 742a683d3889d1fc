package dev.windlass.kafka.source.delivery;

import dev.windlass.kafka.SourceSettings;
import dev.windlass.kafka.source.log.Position;
import dev.windlass.kafka.source.parsing.LetterHeaders;
import dev.windlass.kafka.source.parsing.NamedField;
import dev.windlass.kafka.source.parsing.RecordParser;
import java.util.List;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.apache.kafka.clients.consumer.ConsumerRecord;

/**
 * Keeps a record from counting twice in a restored cluster: once itself, since the replay judges it anew, and once by the dead letter
 * that the {@link FirstCluster} gave it, and that somebody tried again. Such a letter is invalid. Its record either counts here or gets
 * a new letter, so nothing is lost. That follows from the letter and the backup alone, so partitions need not wait for each other.
 */
public record EarlierLetters(RecordParser parser, FirstCluster first, String clusterId, SourceSettings settings)
        implements RecordParser {
    private static final Pattern ORIGIN = Pattern.compile("(.+)/(\\d{1,9})/(\\d{1,18})");

    /** Returns a parser that reads as the given one does, but refuses such letters. */
    public static RecordParser refusedBy(
            RecordParser parser, FirstCluster first, String clusterId, SourceSettings settings) {
        return first.exists() ? new EarlierLetters(parser, first, clusterId, settings) : parser;
    }

    @Override
    public Content parse(ConsumerRecord<byte[], byte[]> record) {
        Content content = parser.parse(record);
        if (content instanceof Links links && LetterHeaders.isLetter(record) && isUnchangedOfOtherCluster(record)) {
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
        return (settings.restamps() || time >= first.backupEnd())
                && time >= first.readingOf(partition).had().of(offset, Position.NO_EPOCH, time);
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
