package dev.windlass.bench.whole;

import dev.windlass.traffic.Giant;
import java.util.stream.IntStream;

/**
 * Says when the links of a {@link Giant}, one huge test ring, are sent and retracted. Each step retracts one group of its links, and
 * sends as many spare ones. The giant's <em>keystone</em> links are retracted at the start of the first phase.
 *
 * @param perStep how many links a group has
 */
record Cuts(Giant giant, int perStep, int steps) {
    /** A group number that stands for the giant's keystone links. */
    static final int KEYSTONE = -2;

    Cuts {
        if ((long) perStep * steps > giant.ordinary()) {
            throw new IllegalArgumentException("so many removals need more --giant-accounts");
        }
    }

    /** Returns the numbers of a group's links. */
    IntStream linksOf(int group) {
        return group == KEYSTONE
                ? IntStream.range(giant.ordinary(), giant.loaded())
                : IntStream.range(group * perStep, (group + 1) * perStep).map(giant::removed);
    }

    IntStream groups() {
        return IntStream.concat(IntStream.of(KEYSTONE), IntStream.range(0, steps));
    }

    boolean hasKeystone() {
        return giant.loaded() > giant.ordinary();
    }

    /** Counts the giant's links that have been sent by the end of a step. The step may also be before the first or after the last. */
    int sent(long step) {
        return (int) Math.min(giant.links(), giant.loaded() + perStep * Math.clamp(step + 1, 0, (long) steps));
    }
}
