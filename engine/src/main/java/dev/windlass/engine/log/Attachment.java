package dev.windlass.engine.log;

import java.util.List;
import java.util.Optional;

/** Names a sequence of records that is stored beside a {@link Journal}, and appears there whole or not at all. */
public sealed interface Attachment {
    /** Stands in for the journal's records about the windows up to the given one. */
    record Checkpoint(long window) implements Attachment {}

    /**
     * A merged copy of the job's stored sets, which replaces their sorted runs in the journal's records for the windows
     * up to the given one.
     *
     * @param bytes about how large it is
     * @param replaces where the records are that may still have such runs
     */
    record Sets(long window, long bytes, Span replaces) implements Attachment {
        public static Optional<Sets> among(List<Attachment> attachments) {
            return attachments.stream()
                    .filter(Sets.class::isInstance)
                    .map(Sets.class::cast)
                    .findFirst();
        }
    }

    /** A window's loop, as it was saved part-way in some epoch, after that many supersteps. */
    record Cut(long epoch, long window, int barriers) implements Attachment {}

    /**
     * A run of verdicts on idempotency keys. Its name tells all that is needed to merge it or let it expire.
     *
     * @param id random, since an attach that seems to have failed may yet succeed
     * @param level how many merges lie behind it
     * @param oldestAt when its first verdict was decided
     * @param newestAt when its last verdict was decided
     * @param lastWindow the latest window that any of its submissions added to
     * @param index where its index is
     */
    record Verdicts(long id, int level, long keys, long oldestAt, long newestAt, long lastWindow, Span index)
            implements Attachment {}
}
