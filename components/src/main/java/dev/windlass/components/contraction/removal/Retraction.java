package dev.windlass.components.contraction.removal;

import dev.windlass.api.Rows;
import dev.windlass.components.link.RowType;
import java.util.List;
import java.util.OptionalLong;
import java.util.stream.IntStream;

/**
 * A retraction, as of some window.
 *
 * @param number its position in the cluster's log of retractions, from 1, or 0 if it is not logged yet
 * @param percent an estimate of how much of its present stage is done, if that is a long one
 * @param window the first window that shows it, once that is published
 */
public record Retraction(long number, RetractionId id, Summary summary, Stage stage, int percent, OptionalLong window) {
    public enum Stage {
        /** The retraction's window is still open, or not yet published. */
        WAITING,
        REMOVING,
        RELABELLING,
        APPLIED,
        /** The retraction would need links or last sightings that the cluster lacks, and so removes nothing. */
        FAILED
    }

    public static Retraction waiting(RetractionId id, Summary summary) {
        return new Retraction(0, id, summary, Stage.WAITING, 0, OptionalLong.empty());
    }

    /** Returns the retractions whose first rows are in a batch of input, in order. */
    public static List<Retraction> waitingIn(Rows input, long windowMillis) {
        return IntStream.range(0, input.hasBytes() ? input.size() : 0)
                .filter(row -> RowType.of(input, row) == RowType.RETRACTION)
                .mapToObj(row -> waiting(
                        new RetractionId(input.get(row, 0) / windowMillis, input.get(row, RetractionRows.SERIAL)),
                        RetractionRows.summaryIn(input, row)))
                .toList();
    }
}
