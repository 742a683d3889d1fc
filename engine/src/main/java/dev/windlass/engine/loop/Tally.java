package dev.windlass.engine.loop;

/**
 * What rides on a superstep's barrier. Summed over all nodes, it tells each of them what to do next.
 *
 * @param messages how many were sent, after combining
 * @param votedToContinue by a call, or by sending a message that is not trailing
 * @param cutWanted whether some node asks for the loop to be saved before the next superstep
 */
public record Tally(long messages, boolean votedToContinue, boolean cutWanted, long[] aggregates) {
    public static Tally empty(Catalog catalog) {
        return new Tally(0, false, false, catalog.identities());
    }

    public Tally plus(Tally other, Catalog catalog) {
        return new Tally(
                messages + other.messages,
                votedToContinue || other.votedToContinue,
                cutWanted || other.cutWanted,
                catalog.fold(aggregates, other.aggregates));
    }

    public Tally withCutWanted(boolean wanted) {
        return new Tally(messages, votedToContinue, wanted, aggregates);
    }

    public boolean endsLoop() {
        return !votedToContinue;
    }
}
