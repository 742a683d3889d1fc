package dev.windlass.engine.loop;

/**
 * What one window's loop did in a superstep. Summed over all nodes, it tells each of them what the loop does next.
 *
 * @param messages how many were sent, after combining
 * @param votedToContinue by an explicit vote, or by sending a message on a channel that is not marked as trailing
 */
public record LoopTally(long messages, boolean votedToContinue, long[] aggregates) {
    static LoopTally empty(Catalog catalog) {
        return new LoopTally(0, false, catalog.identities());
    }

    LoopTally plus(LoopTally other, Catalog catalog, long window) {
        return new LoopTally(
                messages + other.messages,
                votedToContinue || other.votedToContinue,
                catalog.fold(window, aggregates, other.aggregates));
    }
}
