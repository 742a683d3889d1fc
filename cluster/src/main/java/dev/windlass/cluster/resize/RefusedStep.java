package dev.windlass.cluster.resize;

/** Says why a change of the nodes would be unsafe, or makes no sense. Nothing has been changed. */
public final class RefusedStep extends RuntimeException {
    RefusedStep(String reason) {
        super(reason);
    }
}
