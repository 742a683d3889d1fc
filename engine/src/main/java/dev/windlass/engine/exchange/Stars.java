package dev.windlass.engine.exchange;

import java.util.stream.IntStream;

/**
 * Routes for a superstep with few messages, in which most members send one frame and get one. The members form groups,
 * or <em>stars</em>. Each member sends everything to its star's centre, the centres exchange among themselves, and each
 * centre delivers to its members.
 *
 * <p>The first members are the centres. With one star the middle hop is empty. See
 * journal/decisions/loop/the-time-of-a-superstep.md.
 */
record Stars(int members, int stars) implements Routes {
    private static final int INWARDS = 0;
    private static final int ACROSS = 1;
    private static final int OUTWARDS = 2;

    static Stars of(int members, int maxStarMembers) {
        return new Stars(members, Math.ceilDiv(members, maxStarMembers));
    }

    @Override
    public int hops() {
        return OUTWARDS + 1;
    }

    @Override
    public int next(int hop, int holder, int receiver) {
        return switch (hop) {
            case INWARDS -> holder == receiver ? holder : centreOf(holder);
            case ACROSS -> isCentre(holder) ? centreOf(receiver) : holder;
            default -> isCentre(holder) && centreOf(receiver) == holder ? receiver : holder;
        };
    }

    @Override
    public int[] targets(int hop, int member) {
        return IntStream.range(0, members)
                .filter(other -> sends(hop, member, other))
                .toArray();
    }

    @Override
    public int[] senders(int hop, int member) {
        return IntStream.range(0, members)
                .filter(other -> sends(hop, other, member))
                .toArray();
    }

    @Override
    public boolean bringsTotal(int hop, int member) {
        return hop == OUTWARDS && !isCentre(member);
    }

    private boolean sends(int hop, int sender, int target) {
        return sender != target
                && switch (hop) {
                    case INWARDS -> target == centreOf(sender);
                    case ACROSS -> isCentre(sender) && isCentre(target);
                    default -> sender == centreOf(target);
                };
    }

    private boolean isCentre(int member) {
        return member < stars;
    }

    private int centreOf(int member) {
        return member % stars;
    }
}
