package dev.windlass.api;

/**
 * One partition's share of carried state that keeps a set of values for each key, such as the neighbours of each vertex. It is as
 * durable as a {@link Table}, but lives on disk, sorted and packed. Adding never reads, so it costs the same for a set of any size.
 *
 * <p>A key is any long, and need not be one that this partition owns. A value is a long and a short string of bytes, which is often
 * empty. The store keeps each value of a key once, with the first and the last time at which it was added.
 *
 * <p>Times are not negative, and each is later than every time that an earlier window has added here. Those of the source's
 * records are so. They tell which windows hold a value, so every kept window can be read at no further cost.
 *
 * <p>Dense keys and values pack best, such as a table's slots and {@linkplain Keys#address addresses}.
 */
public interface Sets extends SetsView {
    int MAX_VALUE_BYTES = 255;

    /** Adds a value without bytes. */
    void add(long key, long value, long time);

    /** Adds a value that was seen from one time to another, which may be the same. */
    void add(long key, long value, long firstTime, long lastTime, byte[] bytes, int offset, int length);
}
