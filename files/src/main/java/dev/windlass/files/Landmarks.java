package dev.windlass.files;

import dev.windlass.api.Rows;
import dev.windlass.components.link.LinkRows;
import java.util.Optional;
import java.util.function.IntToLongFunction;
import java.util.stream.IntStream;

/** Hashes of a file's two earliest and two latest links. A file that overlaps it in time has one pair, where an unrelated one may share a single link. */
public record Landmarks(long earliest, long second, long lastButOne, long latest, long lastWindow) {
    /** Finds them for a file that runs in one direction of time, which says which of several links with one time is outermost. */
    static final class Search {
        private final Outermost earliest;
        private final Outermost latest;

        Search(boolean isNewestFirst) {
            earliest = new Outermost(/* isLatest= */ false, isNewestFirst);
            latest = new Outermost(/* isLatest= */ true, !isNewestFirst);
        }

        void add(Rows links, IntToLongFunction hashOfRow) {
            earliest.add(links, hashOfRow);
            latest.add(links, hashOfRow);
        }

        /** Returns nothing for fewer than two links. */
        Optional<Landmarks> result(long windowMillis) {
            return latest.count < 2
                    ? Optional.empty()
                    : Optional.of(new Landmarks(
                            earliest.hashes[0],
                            earliest.hashes[1],
                            latest.hashes[1],
                            latest.hashes[0],
                            Math.floorDiv(latest.times[0], windowMillis)));
        }
    }

    /** Finds the two links of a file that are furthest in one direction of time. Their lines break ties. */
    private static final class Outermost {
        private final boolean isLatest;
        private final boolean prefersLaterLines;
        private final long[] times = new long[2];
        private final long[] hashes = new long[2];
        private int count;

        Outermost(boolean isLatest, boolean prefersLaterLines) {
            this.prefersLaterLines = prefersLaterLines;
            this.isLatest = isLatest;
        }

        void add(Rows links, IntToLongFunction hashOfRow) {
            int[] rows = {-1, -1};
            for (int row = 0; row < links.size(); row++) {
                long time = LinkRows.time(links, row);
                int rank = passes(time, 0) ? 0 : 1;
                if (passes(time, rank)) {
                    times[1] = times[rank];
                    hashes[1] = hashes[rank];
                    rows[1] = rows[rank];
                    times[rank] = time;
                    rows[rank] = row;
                    count = Math.min(2, count + 1);
                }
            }
            IntStream.of(0, 1)
                    .filter(rank -> rows[rank] >= 0)
                    .forEach(rank -> hashes[rank] = hashOfRow.applyAsLong(rows[rank]));
        }

        private boolean passes(long time, int rank) {
            return rank >= count || (time == times[rank] ? prefersLaterLines : isLatest == (time > times[rank]));
        }
    }
}
