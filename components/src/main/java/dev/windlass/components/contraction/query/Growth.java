package dev.windlass.components.contraction.query;

import dev.windlass.api.PublishedWindow;
import dev.windlass.components.contraction.removal.RetractionReader;
import dev.windlass.components.link.AccountId;
import dev.windlass.components.read.RingReader.Ring;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.function.IntFunction;

/**
 * Corrects the growth of rings in a window with retractions. What is stored counts from a ring's largest piece, but several pieces may have
 * been one ring in the window before.
 *
 * @param largestShares as {@link Heirs#largestShares} gives them
 */
record Growth(Map<AccountId, Long> largestShares) {
    static Growth in(PublishedWindow window, Heirs heirs) {
        return new Growth(new RetractionReader(window).appliedHere() == 0 ? Map.of() : heirs.largestShares());
    }

    List<Ring> correct(List<Ring> rings) {
        return rings.stream().map(this::correct).toList();
    }

    /** Returns the rings that grew most, given the first so many by their stored growth. That is never too low. */
    List<Ring> rank(int limit, IntFunction<List<Ring>> stored) {
        for (int asked = limit; ; asked *= 2) {
            List<Ring> candidates = stored.apply(asked);
            List<Ring> best = correct(candidates).stream()
                    .filter(ring -> ring.growth() > 0)
                    .sorted(Comparator.comparingLong(Ring::growth).reversed().thenComparing(Ring::label))
                    .limit(limit)
                    .toList();
            if (candidates.size() < asked
                    || (best.size() == limit
                            && best.getLast().growth() >= candidates.getLast().growth())) {
                return best;
            }
        }
    }

    private Ring correct(Ring ring) {
        long growth = Math.min(ring.growth(), ring.size() - largestShares.getOrDefault(ring.label(), 0L));
        return new Ring(ring.label(), ring.size(), growth, ring.tags());
    }
}
