package dev.windlass.kafka.source.parsing;

import dev.windlass.client.Link;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.jspecify.annotations.Nullable;

/** Reads a record. It is called on many threads, and must always give the same content for the same record. */
public interface RecordParser {
    /** What a record has for the cluster. */
    sealed interface Content {}

    /** One link or more, all of the same time. {@code refusal} says why the record's other links are invalid, if it has any. */
    record Links(List<Link> all, @Nullable String refusal) implements Content {
        public Links {
            if (all.isEmpty()) {
                throw new IllegalArgumentException("The record has no link");
            }
        }

        public Links(List<Link> all) {
            this(all, null);
        }

        public long time() {
            return all.getFirst().time();
        }
    }

    /** An account gets the parser's {@link #tag}, or loses it. */
    record TagChange(String account, boolean isAdded) implements Content {}

    /** The record is another group's dead letter, which is being tried again for that group alone. */
    record ForOthers() implements Content {}

    /** Throws an {@link IllegalArgumentException} with the detail for a dead letter, if the record is invalid. */
    Content parse(ConsumerRecord<byte[], byte[]> record);

    /** Returns the tag that all records change, or null if all have links. */
    default @Nullable String tag() {
        return null;
    }

    /**
     * Returns a description of what this parser takes from a record. Sources may share a group only if their
     * descriptions are equal.
     */
    default String reading() {
        return tag() == null ? "links" : "tag " + tag();
    }

    /**
     * Returns the optional fields that the options name. A record may lack one only once another record has had it,
     * which shows that the name is not mistyped.
     */
    default List<NamedField> namedFields() {
        return List.of();
    }

    /**
     * If a record can give several links and may lack some, returns a parser for each link's pair of fields, keyed
     * by a name for the pair.
     */
    default Map<String, RecordParser> parts() {
        return Map.of();
    }

    /** Returns this parser with a {@link #reading} that also names the fields from which it takes ids. */
    default RecordParser ofFields(List<String> fields) {
        RecordParser parser = this;
        return new RecordParser() {
            @Override
            public Content parse(ConsumerRecord<byte[], byte[]> record) {
                return parser.parse(record);
            }

            @Override
            public @Nullable String tag() {
                return parser.tag();
            }

            @Override
            public List<NamedField> namedFields() {
                return parser.namedFields();
            }

            @Override
            public Map<String, RecordParser> parts() {
                return parser.parts();
            }

            @Override
            public String reading() {
                return parser.reading() + " " + fields;
            }
        };
    }
}
