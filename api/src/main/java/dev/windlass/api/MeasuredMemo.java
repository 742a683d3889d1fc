package dev.windlass.api;

/** A {@linkplain LoopPhase#memo memo} that is large enough for its node to track its size in the memory account. */
public interface MeasuredMemo {
    /** Returns the heap that the memo takes. Any thread may call this, even while a loop uses the memo. */
    long heapBytes();
}
