package dev.windlass.server.lists;

import dev.windlass.api.KeyedRows;
import dev.windlass.api.Rows;
import dev.windlass.components.link.AccountId;
import dev.windlass.components.link.AccountIds;
import dev.windlass.components.link.LinkEnd;
import dev.windlass.engine.wire.StoredFormat;
import java.util.BitSet;
import java.util.List;

/** Finds the links that name any of some accounts. It never changes, so threads may share it. */
public final class AccountFilter {
    private static final StoredFormat<Note> FORMAT =
            new StoredFormat<>("note on denied links", Note.class, "DeniedNote");
    private static final byte[] NO_NOTE = {};

    /** 32 KiB of bits stay in a core's cache, and spare the table 24 in 25 lookups even when the list is full. */
    private static final int SIEVE_HASH_BITS = 18;

    private static final long GOLDEN_RATIO = 0x9e3779b97f4a7c15L;

    public static final AccountFilter EMPTY = of(List.of());

    private record Note(Rows accounts) {}

    /**
     * What a filter made of a batch.
     *
     * @param denied the rows that name an account
     * @param note the accounts that they name, from which {@link #fromNote} makes a filter that denies the same rows
     */
    public record Outcome(BitSet denied, byte[] note) {
        /** Returns the other rows of the batch. */
        public Rows allowed(Rows links) {
            if (denied.isEmpty()) {
                return links;
            }
            Rows allowed = new Rows(links.width(), links.size() - denied.cardinality());
            int from = 0;
            for (int row = denied.nextSetBit(0); row >= 0; row = denied.nextSetBit(from)) {
                allowed.addRange(links, from, row);
                from = row + 1;
            }
            allowed.addRange(links, from, links.size());
            return allowed;
        }
    }

    private final KeyedRows accounts = new KeyedRows(1);
    private final long[] sieve = new long[(1 << SIEVE_HASH_BITS) / Long.SIZE];

    private AccountFilter(Rows distinct) {
        accounts.addAll(distinct);
        for (int row = 0; row < distinct.size(); row++) {
            int bit = sieveBit(distinct.get(row, 0));
            sieve[bit / Long.SIZE] |= 1L << (bit % Long.SIZE);
        }
    }

    static AccountFilter of(List<AccountId> distinct) {
        AccountIds ids = AccountIds.of(distinct.toArray(AccountId[]::new));
        Rows rows = new Rows(1);
        for (int row = 0; row < ids.size(); row++) {
            rows.addCopy(ids.rows(), row);
        }
        return new AccountFilter(rows);
    }

    public static AccountFilter fromNote(byte[] note) {
        return note.length == 0 ? EMPTY : new AccountFilter(FORMAT.decode(note).accounts());
    }

    public Outcome apply(Rows links) {
        BitSet denied = new BitSet();
        if (accounts.size() == 0) {
            return new Outcome(denied, NO_NOTE);
        }
        BitSet named = new BitSet();
        for (int row = 0; row < links.size(); row++) {
            int slot = find(LinkEnd.SRC, links, row);
            if (slot == KeyedRows.ABSENT) {
                slot = find(LinkEnd.DST, links, row);
            }
            if (slot != KeyedRows.ABSENT) {
                denied.set(row);
                named.set(slot);
            }
        }
        return new Outcome(denied, noteOf(named));
    }

    private int find(LinkEnd end, Rows links, int row) {
        long key = end.key(links, row);
        int bit = sieveBit(key);
        return (sieve[bit / Long.SIZE] & 1L << (bit % Long.SIZE)) == 0
                ? KeyedRows.ABSENT
                : accounts.find(key, links.bytes(), end.textOffset(links, row), end.textLength(links, row));
    }

    private byte[] noteOf(BitSet slots) {
        Rows named = new Rows(1);
        slots.stream().forEach(slot -> named.addCopy(accounts, slot));
        return named.isEmpty() ? NO_NOTE : FORMAT.encode(new Note(named));
    }

    private static int sieveBit(long key) {
        return (int) ((key * GOLDEN_RATIO) >>> (Long.SIZE - SIEVE_HASH_BITS));
    }
}
