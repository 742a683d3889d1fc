package dev.windlass.engine.page;

/** A local file does not hold what was written to it. The ledgers still do. */
public final class DamagedCopy extends RuntimeException {
    public DamagedCopy(String message) {
        super(message);
    }
}
