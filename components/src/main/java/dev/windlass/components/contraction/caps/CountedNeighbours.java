package dev.windlass.components.contraction.caps;

import dev.windlass.api.HeapGate;
import dev.windlass.api.Keys;
import dev.windlass.api.MeasuredMemo;
import dev.windlass.components.contraction.store.ForestPhase;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;

/**
 * Remembers some of the neighbours that one partition's {@link NeighbourBounds} have counted, so that a repeated link need not count again. It
 * may forget any of them, but never takes one for another.
 *
 * <p>Accounts share buckets. An entry is one number that tells both which of its bucket's accounts it is for, and the neighbour's whole
 * address. That takes 4 bytes with 10 million accounts, and 5 with 2 billion. An entry starts in the middle of its bucket, and moves to the
 * front when it is found. So links that come only once do not push out those that keep coming.
 */
final class CountedNeighbours implements MeasuredMemo, ForestPhase.OfBothForests {
    private static final VarHandle WORDS = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);
    private static final int BUCKET_BYTES = 96;
    private static final int MAX_BYTES = 1 << 30;
    private static final int MAX_ENTRY_BYTES = Long.BYTES - 1;
    private static final long EMPTY = 0;

    /** It leaves slots for twice this share of further accounts, and starts anew once three quarters of those are used. */
    private static final int ACCOUNTS_PER_SPARE_SLOT = 8;

    /** Partitions with few accounts differ by more than that share. */
    private static final int LEAST_SPARE_SLOTS = 64;

    private volatile long heapBytes;
    private byte[] entries = {};
    private int buckets;
    private int partitions;

    /** It has no entry with a slot from this one on, at either end. */
    private long slots;

    private long slotsPerBucket;
    private int entryBytes;
    private int usedBucketBytes;
    private long entryMask;

    @Override
    public long heapBytes() {
        return heapBytes;
    }

    /** Starts anew in so many bytes, unless it has about that size and suits so many accounts in each partition. */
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

    /** Notes an account's neighbour, and returns false if it had that already. */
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
