package dev.windlass.api;

import java.util.OptionalLong;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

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
 *
 * <p><b>Removing</b> takes back what was added to a value before some time, and may be spread over many windows:
 *
 * <ol>
 *   <li>{@link #fence} that time before anything from it on is added. The store then keeps the two sides apart.
 *   <li>Once all before it has been added, {@link #remove} any values, and then {@link #lift} the fence. Reads do not change yet.
 *   <li>{@link #enact} the removals. Earlier windows still show the values, whose room is freed once none of those is kept.
 * </ol>
 *
 * <p>Each removal is in one of two <em>lanes</em>, 0 and 1. A lane's are enacted in the order of their times.
 */
public interface Sets extends SetsView {
    int MAX_VALUE_BYTES = 255;
    int LANES = 2;

    /** Adds a value without bytes. */
    void add(long key, long value, long time);

    /** Adds a value to a key's set, as seen from {@code firstTime} to {@code lastTime}, which may be equal. */
    void add(long key, long value, long firstTime, long lastTime, byte[] bytes, int offset, int length);

    /** Sets a fence, unless the lane has it. The time is positive, and not before that of any earlier fence. */
    void fence(int lane, long until);

    /** Returns the times of a lane's fences, in any order. */
    LongStream fences(int lane);

    default OptionalLong firstFence(int lane) {
        return fences(lane).min();
    }

    /** Removes what was added to a value before one of a lane's fences, if anything. Like adding, it never reads. */
    void remove(int lane, long until, long key, long value, byte[] bytes, int offset, int length);

    /**
     * Like {@link #remove} at a fence above 1, but the removal is visible in every {@link #past} up to that fence. A backup may hold
     * removals that were made after its window. So this is the only way for a restored job to tell the removals that it makes first
     * at a fence from those that it makes later because of them.
     */
    void removeOpenly(int lane, long until, long key, long value, byte[] bytes, int offset, int length);

    /** Lifts a lane's earliest fence. */
    void lift(int lane);

    /** Makes reads show a lane's removals up to a time, from this window on. Their fences must have been lifted. */
    void enact(int lane, long until);

    /**
     * Returns what was added before a time, as if each lane's removals were enacted up to another. The first time is that of a fence, or
     * {@link Long#MAX_VALUE}.
     */
    SetsView view(long before, long... enacted);

    /**
     * Like {@link #view}, but with a value's whole past in the order of time: a row for each removal, and one for what was added between
     * any two removals or fences. A read's limit counts values.
     */
    SetsView past(long before, long... removalsThrough);

    /**
     * Finds the values that become due, by {@code ages}, from {@code fromTime} up to but not including {@code toTime}. It scans from
     * a position towards the end of {@code lastKey}'s set, until it has found about {@code limit} values or has looked at about
     * {@code mostEntries}.
     *
     * <p>For each block that it has read, the store remembers in the heap when the next value there is due. So a search with the
     * same ages as the last one, which begins at that one's {@code toTime}, reads only the blocks that have a due value or are new.
     */
    Due findDue(Ages ages, long fromTime, long toTime, Position from, long lastKey, int limit, int mostEntries);

    /**
     * What {@link #findDue} has found.
     *
     * @param places the distinct keys and values, in order. Some may have been added again since, or removed, so the caller must
     *     check them.
     * @param entriesRead how many entries the search has looked at
     * @param next where to go on, or null if nothing is left
     */
    record Due(Rows places, long entriesRead, @Nullable Position next) {}
}
