package dev.windlass.client;

import java.util.function.Supplier;
import java.util.stream.LongStream;

/** A batch that has been begun. It is either sent or given up, once. */
interface Sending {
    /** Returns the verdict. {@code times} gives those of the batch's links, and is seldom asked. */
    Verdict send(Call batch, Supplier<LongStream> times);

    default void giveUp() {}
}
