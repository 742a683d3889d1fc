package dev.windlass.kafka.source.parsing;

/** The headers of a dead letter that matter when it is read again as a record. {@link CountedLinks} describes one more. */
public final class LetterHeaders {
    /**
     * The header with the original record's timestamp. If the letter had that as its own timestamp, the topic's retention could
     * delete it at once.
     */
    public static final String TIMESTAMP = "windlass-timestamp";

    public static final String REASON = "windlass-reason";

    /** The reason in the dead letter of a record some of whose links were accepted. */
    public static final String PARTIAL = "partial";

    private LetterHeaders() {}
}
