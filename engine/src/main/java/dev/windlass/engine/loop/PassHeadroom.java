package dev.windlass.engine.loop;

/** The part of a {@link dev.windlass.api.Headroom} that holds for a whole pass. */
public record PassHeadroom(long memoryBytes, long diskBytes, long heapBytes, boolean isBehind) {
    public static final PassHeadroom UNLIMITED =
            new PassHeadroom(Long.MAX_VALUE, Long.MAX_VALUE, Long.MAX_VALUE, /* isBehind= */ false);
}
