package dev.windlass.engine.exchange;

/** The end of one superstep of one window. Within an epoch, barriers are passed in ascending order. */
public record Barrier(long window, int number) implements Comparable<Barrier> {
    @Override
    public int compareTo(Barrier other) {
        return window != other.window ? Long.compare(window, other.window) : Integer.compare(number, other.number);
    }
}
