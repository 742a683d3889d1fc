package dev.windlass.bench.timeline;

import java.util.List;

/**
 * One node's part in one run of the loop. Times are in milliseconds.
 *
 * @param end when the node was ready to report the pass as done
 */
record Pass(Name name, long end, long length, Chores chores, List<Superstep> supersteps) {
    /** Identifies a pass across all nodes, by its windows and its number. */
    record Name(long firstWindow, long lastWindow, int number) {}

    /** How long the work before and after the supersteps took. */
    record Chores(long input, long finish, long encoding, long sync, long standbys) {}

    /** How long the node computed in one superstep, and how long it then waited at the barrier. */
    record Superstep(long computing, long waiting) {}

    long start() {
        return end - length;
    }

    /** Returns when the node passed the last barrier. */
    long loopEnd() {
        return finishEnd() - chores.finish();
    }

    long finishEnd() {
        return end - chores.standbys() - chores.sync() - chores.encoding();
    }

    boolean covers(long window) {
        return name.firstWindow() <= window && window <= name.lastWindow();
    }
}
