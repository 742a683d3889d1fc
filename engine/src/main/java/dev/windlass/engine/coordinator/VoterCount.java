package dev.windlass.engine.coordinator;

import dev.windlass.engine.protocol.Voters;
import java.util.function.IntToLongFunction;
import java.util.function.LongSupplier;
import java.util.stream.IntStream;

/** Takes the stored {@link Voters} through their two steps when a small cluster grows. */
final class VoterCount {
    private static final long NOT_YET = Long.MAX_VALUE;

    private final LongSupplier nextSequence;
    private final IntToLongFunction echoOf;

    /** The first of this coordinator's directives that is sure to tell the nodes that the set of voters is growing. */
    private long toldFrom = NOT_YET;

    /** {@code echoOf} gives the sequence of the last directive that a node is known to have heard. */
    VoterCount(LongSupplier nextSequence, IntToLongFunction echoOf) {
        this.nextSequence = nextSequence;
        this.echoOf = echoOf;
    }

    /** Returns what is to be stored next, for a cluster that has so many voters now. */
    Voters after(Voters stored, int voters) {
        if (!stored.isGrowing()) {
            toldFrom = NOT_YET;
            return new Voters(stored.present(), Math.max(stored.present(), voters));
        }
        toldFrom = Math.min(toldFrom, nextSequence.getAsLong());
        int informed = IntStream.range(0, stored.former())
                .filter(voter -> echoOf.applyAsLong(voter) >= toldFrom)
                .map(voter -> 1 << voter)
                .sum();
        return Voters.of(stored.former()).hasQuorumIn(informed) ? Voters.of(stored.present()) : stored;
    }
}
