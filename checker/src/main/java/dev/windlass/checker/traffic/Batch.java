package dev.windlass.checker.traffic;

/**
 * One request's worth of links, which {@link Traffic} expands.
 *
 * @param number counts the run's batches from 0
 * @param timeMs when its producer made it, by the checker's clock
 * @param population its links name accounts below about this number
 */
public record Batch(int number, long timeMs, int size, int population, Encoding encoding) {
    /** Named writers take the batches in turn. */
    public int writerAmong(int writers) {
        return number % writers;
    }
}
