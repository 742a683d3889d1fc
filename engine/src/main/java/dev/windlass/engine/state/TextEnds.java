package dev.windlass.engine.state;

import dev.windlass.engine.page.PageArray;
import dev.windlass.engine.page.PagePool;
import java.lang.invoke.VarHandle;
import java.util.Arrays;

/**
 * Where the text of each row of a table ends. A row has only the low half of its offset, and the few rows at which the high half
 * goes up are listed. Other threads may read earlier rows while one adds more.
 */
final class TextEnds implements AutoCloseable {
    /** Only rows up to the last one with text have an element. */
    private final PageArray lowHalves;

    private int[] carries = {};
    private int count;

    TextEnds(PagePool pool) {
        this.lowHalves = PageArray.startingSmall(pool);
    }

    long get(int slot) {
        int known = count;
        if (known == 0) {
            return 0;
        }
        // Rows after the last with text end where that does. A row that is being added may have raised the count just
        // now.
        VarHandle.acquireFence();
        int last = Math.min(slot, known - 1);
        long highHalf = 0;
        for (int carry : carries) {
            highHalf += carry <= last ? 1 : 0;
        }
        return highHalf << Integer.SIZE | Integer.toUnsignedLong(lowHalves.getInt(last));
    }

    /**
     * Loads the text ends of some rows into the processor's cache. It is for the thread that adds rows, once any has
     * text.
     */
    void prefetch(int[] slots, int from, int to, long[] scratch) {
        for (int index = from; index < to; index++) {
            scratch[index - from] = Math.clamp(slots[index], 0, count - 1) / (Long.BYTES / Integer.BYTES);
        }
        lowHalves.gather(scratch, to - from);
    }

    /** Notes the text of a row after the last that has any. If it throws, it has noted nothing. */
    void add(int slot, long start, long end) {
        lowHalves.reserve((slot + 1L) * Integer.BYTES);
        for (int earlier = count; earlier < slot; earlier++) {
            lowHalves.setInt(earlier, (int) start);
        }
        lowHalves.setInt(slot, (int) end);
        if (end >>> Integer.SIZE > carries.length) {
            int[] more = Arrays.copyOf(carries, carries.length + 1);
            more[carries.length] = slot;
            VarHandle.releaseFence();
            carries = more;
        }
        VarHandle.releaseFence();
        count = slot + 1;
    }

    /** Drops all but the first rows. */
    void truncate(int rows) {
        count = Math.min(count, rows);
        carries = Arrays.stream(carries).filter(carry -> carry < rows).toArray();
    }

    @Override
    public void close() {
        lowHalves.close();
    }
}
