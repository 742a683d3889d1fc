package dev.windlass.engine.exchange;

import java.util.stream.IntStream;

/**
 * The members of a plan, laid out so that each has few peers and yet reaches all others in a few hops.
 *
 * <p>The members are split into {@code side} nearly equal parts, each of those again, and so on down to single members.
 * Hop 0 is made inside the smallest blocks, and each later hop between the parts of the next larger ones. In a hop, a
 * member hears from exactly one member of every other part of its block. Direct exchange is a grid with one hop.
 */
record Grid(int members, int side, int hops) implements Routes {
    /**
     * The most parts in a block, which limits a member's peers in one hop. A frame costs far more than the few messages
     * that it usually holds, so more hops beat more peers.
     */
    private static final int MAX_SIDE = 8;

    static Grid direct(int members) {
        return new Grid(members, members, 1);
    }

    /** Returns the grid with the fewest hops, but at least two, whose side is not too long. */
    static Grid relayed(int members) {
        for (int hops = 2; ; hops++) {
            for (int side = 2; side <= MAX_SIDE; side++) {
                if (Math.pow(side, hops) >= members) {
                    return new Grid(members, side, hops);
                }
            }
        }
    }

    @Override
    public int next(int hop, int holder, int receiver) {
        return hop == hops - 1 ? receiver : block(hop, holder).speakerTo(next(hop + 1, holder, receiver));
    }

    @Override
    public int[] targets(int hop, int member) {
        Block part = block(hop - 1, member);
        return block(hop, member)
                .members()
                .filter(other -> other != member && part.speakerTo(other) == member)
                .toArray();
    }

    @Override
    public int[] senders(int hop, int member) {
        return block(hop, member)
                .members()
                .filter(other -> other != member && block(hop - 1, other).speakerTo(member) == other)
                .toArray();
    }

    /** Returns the block of members among which a member exchanges in a hop. Before hop 0 that is the member alone. */
    private Block block(int hop, int member) {
        Block block = new Block(0, members);
        for (int outer = hops - 1; outer > hop; outer--) {
            block = block.partOf(member, side);
        }
        return block;
    }

    private record Block(int first, int size) {
        IntStream members() {
            return IntStream.range(first, first + size);
        }

        Block partOf(int member, int parts) {
            int part = (member - first) * parts / size;
            int start = Math.ceilDiv(part * size, parts);
            return new Block(first + start, Math.ceilDiv((part + 1) * size, parts) - start);
        }

        /** Returns the member of this block through which all of its messages for a listener go. */
        int speakerTo(int listener) {
            return first + Math.floorMod(listener - first, size);
        }
    }
}
