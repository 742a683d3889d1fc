package dev.windlass.client;

import java.util.function.Supplier;
import java.util.stream.LongStream;

/** A batch that has been begun. It is either sent or given up, once. */
interface Sending {
    /**
     * Sends the batch, and returns its verdict. {@code times} supplies the times of its links, and is seldom
     * called.
     */
    Verdict send(Call batch, Supplier<LongStream> times);

    default void giveUp() {}
}
