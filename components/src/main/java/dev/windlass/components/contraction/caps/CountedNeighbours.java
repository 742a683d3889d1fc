package dev.windlass.components.contraction.caps;

import dev.windlass.api.HeapGate;
import dev.windlass.api.Keys;
import dev.windlass.api.MeasuredMemo;
import dev.windlass.components.contraction.store.ForestPhase;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;

/**
 * A cache of the neighbours that one partition's {@link NeighbourBounds} have counted, so that a repeated link need not raise a
 * bound again. It may forget a neighbour, but never reports one that was not added.
 *
 * <p>Several accounts share each bucket. An entry is one number that encodes both the account within its bucket and the neighbour's
 * whole address. That takes 4 bytes with 10 million accounts, and 5 with 2 billion. A new entry is put in the middle of its bucket,
 * and moves to the front when it is found again. So links that come only once do not push out those that keep coming.
 */
final class CountedNeighbours implements MeasuredMemo, ForestPhase.OfBothForests {
    private static final VarHandle WORDS = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);
    private static final int BUCKET_BYTES = 96;
    private static final int MAX_BYTES = 1 << 30;
    private static final int MAX_ENTRY_BYTES = Long.BYTES - 1;
    private static final long EMPTY = 0;

    /**
     * The cache is sized for two eighths more accounts than there are, and is cleared and resized once three quarters of that margin
     * are used.
     */
    private static final int ACCOUNTS_PER_SPARE_SLOT = 8;

    /**
     * A fixed number of spare slots on top of that margin, since partitions with few accounts differ in size by more
     * than an eighth.
     */
    private static final int LEAST_SPARE_SLOTS = 64;

    private volatile long heapBytes;
    private byte[] entries = {};
    private int buckets;
    private int partitions;

    /** The limit on slots that entries can encode. A link whose account or neighbour has this slot or a higher one is not cached. */
    private long slots;

    private long slotsPerBucket;
    private int entryBytes;
    private int usedBucketBytes;
    private long entryMask;

    @Override
    public long heapBytes() {
        return heapBytes;
    }

    /**
     * Clears the cache and resizes it to {@code bytes}, unless it has about that size already and can encode the slots of
     * {@code accounts} accounts.
     */
    void fit(int accounts, int allPartitions, long bytes) {
        int wanted = bytes <= 0 ? 0 : Math.clamp(bytes / BUCKET_BYTES, 1, MAX_BYTES / BUCKET_BYTES);
        long spare = (long) LEAST_SPARE_SLOTS + accounts / ACCOUNTS_PER_SPARE_SLOT;
        if (accounts + spare / 2 <= slots && wanted <= 2L * buckets && buckets <= 2L * wanted) {
            return;
        }
        partitions = allPartitions;
        slots = accounts + 2 * spare;
        slotsPerBucket = Math.ceilDiv(slots, Math.max(1, wanted));
        entryBytes = Math.ceilDiv(bitsOf(slots * partitions) + bitsOf(slotsPerBucket), Byte.SIZE);
        entryMask = (1L << (entryBytes * Byte.SIZE)) - 1;
        usedBucketBytes = BUCKET_BYTES - BUCKET_BYTES % entryBytes;
        buckets = entryBytes > MAX_ENTRY_BYTES ? 0 : wanted;
        entries = HeapGate.newBytes(buckets * BUCKET_BYTES + Long.BYTES);
        heapBytes = entries.length;
    }

    /** Remembers a neighbour of the account at {@code slot}. Returns false if it was already remembered. */
    boolean add(int slot, long neighbour) {
        int neighbourSlot = Keys.addressIndex(neighbour);
        if (buckets == 0 || slot >= slots || Integer.toUnsignedLong(neighbourSlot) >= slots) {
            return true;
        }
        long number = (long) neighbourSlot * partitions + Keys.addressPartition(neighbour);
        long entry = 1 + number * slotsPerBucket + slot / buckets;
        int start = slot % buckets * BUCKET_BYTES;
        int last = start + usedBucketBytes - entryBytes;
        int at = start;
        long found = get(at);
        while (found != entry && found != EMPTY && at < last) {
            at += entryBytes;
            found = get(at);
        }
        int place = found == entry ? start : Math.min(at, start + BUCKET_BYTES / 2 / entryBytes * entryBytes);
        System.arraycopy(entries, place, entries, place + entryBytes, at - place);
        set(place, entry);
        return found != entry;
    }

    /** Forgets all of an account's neighbours. */
    void forget(int slot) {
        if (buckets == 0) {
            return;
        }
        int start = slot % buckets * BUCKET_BYTES;
        int kept = start;
        for (int at = start; at < start + usedBucketBytes && get(at) != EMPTY; at += entryBytes) {
            long entry = get(at);
            set(at, EMPTY);
            if ((entry - 1) % slotsPerBucket != slot / buckets) {
                set(kept, entry);
                kept += entryBytes;
            }
        }
    }

    private long get(int at) {
        return (long) WORDS.get(entries, at) & entryMask;
    }

    private void set(int at, long entry) {
        WORDS.set(entries, at, ((long) WORDS.get(entries, at) & ~entryMask) | entry);
    }

    private static int bitsOf(long number) {
        return Long.SIZE - Long.numberOfLeadingZeros(number);
    }
}
