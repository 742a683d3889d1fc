package dev.windlass.components.contraction.removal;

/**
 * A set of retractions, given by a time for each {@link Lane}. It has those that only name accounts and pairs if their
 * {@code until} is at most {@code quick}, and those of a range of time if it is at most {@code slow}. So the former can
 * take effect ahead of the latter. In a cut that takes effect, {@code quick} is never less than {@code slow}.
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
