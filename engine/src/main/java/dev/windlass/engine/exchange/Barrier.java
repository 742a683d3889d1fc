package dev.windlass.engine.exchange;

import java.util.Comparator;

/** The end of one superstep of one window. Within an epoch, barriers are passed in ascending order. */
public record Barrier(long window, int pass, int number) implements Comparable<Barrier> {
    private static final Comparator<Barrier> ORDER = Comparator.comparingLong(Barrier::window)
            .thenComparingInt(Barrier::pass)
            .thenComparingInt(Barrier::number);

    @Override
    public int compareTo(Barrier other) {
        return ORDER.compare(this, other);
    }
}
