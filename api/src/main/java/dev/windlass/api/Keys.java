package dev.windlass.api;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;

/**
 * Keys and addresses, and the partitions that own them. Stored state depends on these functions.
 *
 * <p>A <em>key</em> is a long and a string of bytes. A number is its own key, with no bytes. A text's key is its {@link
 * #hash hash} and its bytes. Keys are equal only if both parts are, so two keys never merge through hashing.
 *
 * <p>An <em>address</em> names a partition directly, together with any index that means something there.
 */
public final class Keys {
    private static final VarHandle WORDS = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

    private Keys() {}

    /** Returns the partition that owns keys with this long part. */
    public static int partitionOf(long key, int partitions) {
        return (int) (((mix(key) >>> Integer.SIZE) * partitions) >>> Integer.SIZE);
    }

    /** Returns the long part of the key for a text. */
    public static long hash(byte[] bytes, int offset, int length) {
        long hash = mix(length);
        int end = offset + length;
        int position = offset;
        for (; position + Long.BYTES <= end; position += Long.BYTES) {
            hash = mix(hash ^ (long) WORDS.get(bytes, position));
        }
        long tail = 0;
        for (; position < end; position++) {
            tail = tail << Byte.SIZE | Byte.toUnsignedLong(bytes[position]);
        }
        return mix(hash ^ tail);
    }

    /** Scrambles a long, one to one, with Stafford's Mix13. The high half picks a partition, the low half a bucket. */
    public static long mix(long value) {
        long mixed = (value ^ (value >>> 30)) * 0xbf58476d1ce4e5b9L;
        mixed = (mixed ^ (mixed >>> 27)) * 0x94d049bb133111ebL;
        return mixed ^ (mixed >>> 31);
    }

    public static long address(int partition, int index) {
        return (long) partition << Integer.SIZE | Integer.toUnsignedLong(index);
    }

    public static int addressPartition(long address) {
        return (int) (address >>> Integer.SIZE);
    }

    public static int addressIndex(long address) {
        return (int) address;
    }
}
