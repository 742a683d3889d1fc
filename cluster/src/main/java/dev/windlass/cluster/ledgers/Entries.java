package dev.windlass.cluster.ledgers;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.util.ReferenceCounted;
import java.nio.ByteBuffer;
import java.security.GeneralSecurityException;
import org.apache.bookkeeper.client.BKException;
import org.apache.bookkeeper.client.BookKeeper;
import org.apache.bookkeeper.client.api.DigestType;
import org.apache.bookkeeper.client.api.LedgerEntry;
import org.apache.bookkeeper.proto.checksum.DigestManager;

/**
 * The form of a ledger's entries. Each starts with its ledger's id and its own, and has a checksum. The first is a
 * header that the engine never sees: writing it shows that the bookies can take copies, and its absence shows a loss.
 */
final class Entries {
    static final DigestType CHECKSUM = DigestType.CRC32C;

    /** BookKeeper's entry id for the engine's entry 0. */
    static final int FIRST_ENTRY_ID = 1;

    /** The length of an entry's header: the ledger's and the entry's id, the last confirmed entry, the ledger's size and the checksum. */
    private static final int HEAD_BYTES = DigestManager.METADATA_LENGTH + Integer.BYTES;

    private static final byte[] KEY = deriveKey();

    static final long NO_LEDGER_ID = 0;

    /** A ledger that is in no catalog, to which anyone may write to see whether a bookie answers. */
    static final long PROBE_LEDGER_ID = 1;

    /**
     * The entry id under which a writer sends {@link Receipts} to their {@link Notary}, as an entry of the ledger
     * {@link #PROBE_LEDGER_ID}.
     */
    static final long RECEIPTS_ENTRY_ID = 1;

    static final long FIRST_LEDGER_ID = PROBE_LEDGER_ID + 1;

    /**
     * No real entry has an id from here on. A read of {@code GENERATION_ZERO_ID + n} tells a bookie that the catalog has {@code n}
     * as its {@link StoreGeneration}. The bookie compares that with its own, and then answers that it has no such entry.
     */
    static final long GENERATION_ZERO_ID = 1L << 32;

    /**
     * A read of the entry id {@code RECEIPT_ZERO_ID + n} asks a {@link Notary} whether it has a receipt for entry {@code n}. If it
     * has, it answers like a copy that has lost the entry, and otherwise like one that never had it.
     */
    static final long RECEIPT_ZERO_ID = 1L << 62;

    /** An entry's bytes, and the total size of the ledger up to its end, which BookKeeper stores with it. */
    record Entry(long id, long ledgerBytes, byte[] data) {
        static Entry copyOf(LedgerEntry entry) {
            return new Entry(entry.getEntryId(), entry.getLength(), ByteBufUtil.getBytes(entry.getEntryBuffer()));
        }

        /** Copies an entry from the form in which a bookie stores it. The entry must be intact. */
        static Entry copyOf(ByteBuf stored) {
            int start = stored.readerIndex();
            byte[] data = ByteBufUtil.getBytes(stored, start + HEAD_BYTES, stored.readableBytes() - HEAD_BYTES);
            return new Entry(entryIdOf(stored), stored.getLong(start + 3 * Long.BYTES), data);
        }
    }

    private Entries() {}

    /** Ledgers have no password. This is the key that BookKeeper derives from an empty one. */
    static byte[] key() {
        return KEY.clone();
    }

    private static byte[] deriveKey() {
        try {
            return DigestManager.generateMasterKey(new byte[0]);
        } catch (GeneralSecurityException e) {
            throw new IllegalStateException(e);
        }
    }

    static long ledgerIdOf(ByteBuf stored) {
        return stored.getLong(stored.readerIndex());
    }

    static long entryIdOf(ByteBuf stored) {
        return stored.getLong(stored.readerIndex() + Long.BYTES);
    }

    static boolean holdsReceipts(ByteBuf stored) {
        return ledgerIdOf(stored) == PROBE_LEDGER_ID && entryIdOf(stored) == RECEIPTS_ENTRY_ID;
    }

    /** Returns the payload of a stored entry, without its header and without a copy. */
    static ByteBuffer dataOf(ByteBuf stored) {
        return stored.nioBuffer(stored.readerIndex() + HEAD_BYTES, stored.readableBytes() - HEAD_BYTES);
    }

    /** Returns the last entry that had been confirmed when this one was written. */
    static long lastConfirmedOf(ByteBuf stored) {
        return stored.getLong(stored.readerIndex() + 2 * Long.BYTES);
    }

    /** Tells whether an entry, as a bookie stores it, matches its checksum. */
    static boolean isIntact(ByteBuf stored) {
        if (stored.readableBytes() < HEAD_BYTES) {
            return false;
        }
        try {
            checksums(ledgerIdOf(stored)).verifyDigestAndReturnData(entryIdOf(stored), stored.slice());
            return true;
        } catch (BKException.BKDigestMatchException _) {
            return false;
        }
    }

    /** Returns the request that adds an entry to a bookie. */
    static ReferenceCounted addRequest(long ledgerId, Entry entry, long lastConfirmed, int flags) {
        return checksums(ledgerId)
                .computeDigestAndPackageForSending(
                        entry.id(),
                        lastConfirmed,
                        entry.ledgerBytes(),
                        Unpooled.wrappedBuffer(entry.data()),
                        key(),
                        flags);
    }

    private static DigestManager checksums(long ledgerId) {
        try {
            return DigestManager.instantiate(
                    ledgerId,
                    new byte[0],
                    BookKeeper.DigestType.toProtoDigestType(BookKeeper.DigestType.fromApiDigestType(CHECKSUM)),
                    ByteBufAllocator.DEFAULT,
                    true);
        } catch (GeneralSecurityException e) {
            throw new IllegalStateException(e);
        }
    }
}
