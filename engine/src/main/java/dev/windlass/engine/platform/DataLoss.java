package dev.windlass.engine.platform;

/** Confirmed entries are gone, and no other copy exists. The message tells an operator what is lost, and what to do. */
public final class DataLoss extends RuntimeException {
    public DataLoss(String message) {
        super(message);
    }
}
