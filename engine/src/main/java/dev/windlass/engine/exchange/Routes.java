package dev.windlass.engine.exchange;

/** A way for all members to reach each other in a few hops. Members are named by their place in the plan. */
sealed interface Routes permits Grid, Stars {
    int hops();

    /** Returns the member that holds a message for {@code receiver} after {@code holder} has made the hop. */
    int next(int hop, int holder, int receiver);

    /** Returns the other members to which one sends in a hop. */
    int[] targets(int hop, int member);

    /** Returns the other members that send to one in a hop. */
    int[] senders(int hop, int member);

    /** Tells whether a member is told the sum of all tallies in a hop, and so must not add its own. */
    default boolean bringsTotal(int hop, int member) {
        return false;
    }
}
