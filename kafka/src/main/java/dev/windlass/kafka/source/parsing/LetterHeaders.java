package dev.windlass.kafka.source.parsing;

/** The headers of a dead letter that matter when it is read again as a record. {@link CountedLinks} is a further one. */
public final class LetterHeaders {
    /** Holds the record's timestamp. With that as its own, retention could delete a letter at once. */
    public static final String TIMESTAMP = "windlass-timestamp";

    public static final String REASON = "windlass-reason";

    /** The reason of a letter whose record has some links that count. */
    public static final String PARTIAL = "partial";

    private LetterHeaders() {}
}
