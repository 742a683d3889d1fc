package dev.windlass.api;

import java.util.Arrays;
import java.util.function.Supplier;

/**
 * Where a running loop's arrays come from. {@link Rows} and {@link KeyedRows} make theirs through it, so a loop that outgrows the
 * heap fails its window before it can end its node. A job can make large objects of its own through {@link #make} too.
 */
public interface HeapGate {
    /** The engine binds it on the threads that run a loop. */
    ScopedValue<HeapGate> CURRENT = ScopedValue.newInstance();

    /** Anything smaller is not worth a look. */
    int MIN_BYTES = 1 << 10;

    /** Makes something of about that size, or throws if the heap has no room for it. */
    <T> T admit(long bytes, Supplier<T> maker);

    /** Like {@link #admit}, through the calling thread's gate if it has one. */
    static <T> T make(long bytes, Supplier<T> maker) {
        return bytes >= MIN_BYTES && CURRENT.isBound() ? CURRENT.get().admit(bytes, maker) : maker.get();
    }

    static int[] newInts(int length) {
        return make((long) length * Integer.BYTES, () -> new int[length]);
    }

    static long[] newLongs(int length) {
        return make((long) length * Long.BYTES, () -> new long[length]);
    }

    static byte[] newBytes(int length) {
        return make(length, () -> new byte[length]);
    }

    static int[] copyOf(int[] array, int length) {
        return make((long) length * Integer.BYTES, () -> Arrays.copyOf(array, length));
    }

    static long[] copyOf(long[] array, int length) {
        return make((long) length * Long.BYTES, () -> Arrays.copyOf(array, length));
    }

    static byte[] copyOf(byte[] array, int length) {
        return make(length, () -> Arrays.copyOf(array, length));
    }
}
