package dev.windlass.engine;

import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * The terms on which the cluster forgets a named writer. A null field leaves the setting as it is, or at its default
 * for a new writer.
 *
 * @param timeoutMillis how long the writer may go without a call
 * @param sole whether it is kept beyond that time-out, for as long as no other sender's batch has been accepted
 *     since its last call
 * @param caughtUp whether it has just sent all the input that it had. That ends its part in a replay, even if
 *     long windows or a long grace keep its mark far behind the present.
 */
public record WriterTerms(
        @Nullable Long timeoutMillis, @Nullable Boolean sole, boolean caughtUp) {
    public static final WriterTerms UNCHANGED = new WriterTerms(null, null);
    public static final Duration DEFAULT_TIMEOUT = Duration.ofSeconds(10);

    public WriterTerms(@Nullable Long timeoutMillis, @Nullable Boolean sole) {
        this(timeoutMillis, sole, /* caughtUp= */ false);
    }

    public static WriterTerms lasting(Duration timeout) {
        return new WriterTerms(timeout.toMillis(), null);
    }
}
