package dev.windlass.api;

/** A {@linkplain LoopPhase#memo memo} that is large enough to count in its node's account of memory. */
public interface MeasuredMemo {
    /** Any thread may call this, even while a loop uses the memo. */
    long heapBytes();
}
