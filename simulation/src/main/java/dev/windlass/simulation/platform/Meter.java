package dev.windlass.simulation.platform;

import dev.windlass.simulation.world.NodeProcess;
import java.util.ArrayList;
import java.util.List;

/** Counts the operations of all nodes, and lets a fault strike at an exact one. */
public final class Meter {
    /** Is shown each operation just before it starts, and may kill or pause any process. */
    @FunctionalInterface
    public interface Trap {
        /** Returns true to be removed. */
        boolean springs(Operation operation, NodeProcess process);
    }

    private final List<Trap> traps = new ArrayList<>();
    private long total;

    public void set(Trap trap) {
        traps.add(trap);
    }

    public long total() {
        return total;
    }

    /** Tells whether an operation goes ahead. A process that is killed in mid-turn runs on, but to no effect. */
    boolean admits(Operation operation, NodeProcess process) {
        if (process.isAlive()) {
            total++;
            traps.removeIf(trap -> trap.springs(operation, process));
        }
        return process.isAlive();
    }
}
