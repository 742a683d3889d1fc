package dev.windlass.engine.ingest;

import dev.windlass.api.Keys;
import dev.windlass.engine.page.PageArray;
import dev.windlass.engine.page.PagePool;

/**
 * A Bloom filter of keys' hashes, in pages. It has every hash that was added, and 1 in 15,000 of the others. Its bits are part
 * of the stored format of a {@link Run}.
 */
final class KeyFilter implements AutoCloseable {
    private static final int BITS_PER_KEY = 20;
    private static final int PROBES = 14;

    private final PageArray words;
    private final long bytes;

    KeyFilter(PagePool pool, long bytes) {
        this.words = new PageArray(pool);
        this.bytes = bytes;
        words.reserveOrClose(bytes);
    }

    static long bytesFor(long keys) {
        return Math.max(1, Math.ceilDiv(keys * BITS_PER_KEY, Long.SIZE)) * Long.BYTES;
    }

    long bytes() {
        return bytes;
    }

    void add(long hash) {
        for (int probe = 0; probe < PROBES; probe++) {
            long bit = bitOf(hash, probe);
            words.setLong(bit / Long.SIZE, words.getLong(bit / Long.SIZE) | 1L << bit);
        }
    }

    boolean mayHold(long hash) {
        for (int probe = 0; probe < PROBES; probe++) {
            long bit = bitOf(hash, probe);
            if ((words.getLong(bit / Long.SIZE) & 1L << bit) == 0) {
                return false;
            }
        }
        return true;
    }

    byte[] getPiece(long offset, int maxBytes) {
        byte[] piece = new byte[(int) Math.min(maxBytes, bytes - offset)];
        words.getBytes(offset, piece, 0, piece.length);
        return piece;
    }

    void setPiece(long offset, byte[] piece) {
        words.setBytes(offset, piece, 0, piece.length);
    }

    @Override
    public void close() {
        words.close();
    }

    /**
     * Returns the bit that one probe checks for a hash. The probe is numbered from 1 before mixing, since the plain mix
     * of the hash picks the partition, and so has the same high bits for all keys here.
     */
    private long bitOf(long hash, int probe) {
        return Math.unsignedMultiplyHigh(Keys.mix(hash + (probe + 1) * 0x9e3779b97f4a7c15L), bytes * Byte.SIZE);
    }
}
