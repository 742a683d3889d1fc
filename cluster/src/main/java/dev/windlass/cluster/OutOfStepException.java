package dev.windlass.cluster;

import java.io.IOException;

/** Parts of a cluster's data do not belong together. Only the operator can say which is right, so no new start would help. */
public final class OutOfStepException extends IOException {
    public OutOfStepException(String message) {
        super(message);
    }

    public Departure departure() {
        return new Departure(Departure.STAY_DOWN, "its data is out of step. " + getMessage());
    }
}
