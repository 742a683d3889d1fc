package dev.windlass.components.contraction.removal;

/**
 * A set of retractions: those whose {@code until} is at most {@code quick}, if they only name accounts and pairs, or at most {@code slow},
 * if they have {@code seen}. So the first kind can overtake the second. In a cut that takes effect, {@code quick} is never less than
 * {@code slow}.
 */
public record Cut(long quick, long slow) {
    public static final Cut NONE = new Cut(0, 0);

    public long until(Lane lane) {
        return lane == Lane.QUICK ? quick : slow;
    }

    public boolean includes(Lane lane, long until) {
        return until <= until(lane);
    }
}
