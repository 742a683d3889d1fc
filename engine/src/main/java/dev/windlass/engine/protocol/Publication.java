package dev.windlass.engine.protocol;

import dev.windlass.engine.Kept;
import dev.windlass.engine.state.CarriedState;

/**
 * What readers need to know of the control record. It comes from a record that was stored, so it stays true, and whichever node
 * has it may pass it on.
 *
 * @param window this one and all earlier ones are committed
 * @param epoch one in which, or before which, that happened
 */
public record Publication(long window, long epoch, Voters voters, Kept kept) {
    public static final Publication NONE = new Publication(CarriedState.NO_WINDOW, 0, Voters.UNKNOWN, Kept.ALL);

    /** Returns all that the two say together, which is this one if the other adds nothing. */
    public Publication with(Publication other) {
        Voters later = voters.orLater(other.voters);
        Kept left = kept.and(other.kept);
        if (other.window > window) {
            return new Publication(other.window, other.epoch, later, left);
        }
        return later.equals(voters) && left.equals(kept) ? this : new Publication(window, epoch, later, left);
    }
}
