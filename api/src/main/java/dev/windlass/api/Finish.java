package dev.windlass.api;

/** One partition's last turn in a loop. Only {@linkplain Channel#trailing trailing} messages are left, and none can be sent. */
public interface Finish extends LoopPhase {
    /** Passes rows to the stream that follows the loop. They must not be changed afterwards. */
    void emit(Rows rows);

    /** Contributes to a total that is published with this window, and with the empty windows that follow it. */
    void publish(Aggregate total, long value);
}
