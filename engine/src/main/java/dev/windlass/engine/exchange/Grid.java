package dev.windlass.engine.exchange;

import java.util.stream.IntStream;

/**
 * The members of a plan, laid out in rows and columns. A message goes along its sender's row and then along its
 * receiver's column, so a node has about 2 * sqrt(n) peers instead of n. Direct exchange is a grid of one row.
 *
 * <p>Members are named by their place in the plan. The last row may be short, and then borrows relays from the others.
 */
record Grid(int members, int columns) {
    /** The two legs of a message's way. */
    enum Hop {
        ALONG_ROW,
        ALONG_COLUMN
    }

    static Grid of(int members, boolean square) {
        return new Grid(members, square ? (int) Math.ceil(Math.sqrt(members)) : members);
    }

    /** Returns the member that holds a message for {@code receiver} after {@code holder} has made the hop. */
    int next(Hop hop, int holder, int receiver) {
        if (hop == Hop.ALONG_COLUMN) {
            return receiver;
        }
        int row = holder / columns;
        int relay = row * columns + receiver % columns;
        return relay < members ? relay : holder % columns % row * columns + receiver % columns;
    }

    /** Returns the other members to which one sends in a hop. */
    int[] targets(Hop hop, int member) {
        IntStream all = hop == Hop.ALONG_ROW
                ? IntStream.range(0, columns).map(column -> next(hop, member, column))
                : IntStream.iterate(member % columns, other -> other < members, other -> other + columns);
        return all.filter(other -> other != member).toArray();
    }

    /** Returns the other members that send to one in a hop. */
    int[] senders(Hop hop, int member) {
        return hop == Hop.ALONG_COLUMN
                ? targets(hop, member)
                : IntStream.range(0, members)
                        .filter(other -> other != member && next(hop, other, member) == member)
                        .toArray();
    }
}
