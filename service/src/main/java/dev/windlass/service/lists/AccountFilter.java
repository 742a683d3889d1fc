package dev.windlass.service.lists;

import dev.windlass.api.KeyedRows;
import dev.windlass.api.Rows;
import dev.windlass.components.link.AccountId;
import dev.windlass.components.link.AccountIds;
import dev.windlass.components.link.LinkEnd;
import dev.windlass.server.input.VerdictNote;
import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;

/** Finds the links that name any of some accounts, or an account with any of some prefixes. It never changes, so threads may share it. */
public final class AccountFilter {
    private static final byte[] NO_NOTE = {};
    private static final int NO_ENTRY = -1;

    /** 32 KiB of bits stay in a core's cache, and spare the table 24 in 25 lookups even when the list is full. */
    private static final int SIEVE_HASH_BITS = 18;

    private static final long GOLDEN_RATIO = 0x9e3779b97f4a7c15L;

    public static final AccountFilter EMPTY = of(DenyList.Entries.NONE, 0);

    /**
     * What a filter made of a batch.
     *
     * @param denied the rows that name an account
     * @param counts each row counts once: for its src before its dst, and for an account before its shortest prefix
     * @param note the entries that have counts, from which {@link #fromNote} makes a filter with the same outcome
     */
    public record Outcome(BitSet denied, List<DeniedLinks> counts, byte[] note) {}

    /** Tells which of the links that name an entry pass all the same. */
    public interface Sparing {
        Sparing NONE = (_, _) -> false;

        boolean spares(Rows links, int row);
    }

    private final KeyedRows accounts = new KeyedRows(1);
    private final long[] sieve = new long[(1 << SIEVE_HASH_BITS) / Long.SIZE];

    private final List<String> prefixes;
    private final Prefixes trie;
    private final int edition;
    private final Sparing sparing;

    private AccountFilter(Rows distinct, List<String> prefixes, int edition, Sparing sparing) {
        this.sparing = sparing;
        this.edition = edition;
        this.prefixes = prefixes;
        trie = new Prefixes(prefixes);
        accounts.addAll(distinct);
        for (int row = 0; row < distinct.size(); row++) {
            int bit = sieveBit(distinct.get(row, 0));
            sieve[bit / Long.SIZE] |= 1L << (bit % Long.SIZE);
        }
    }

    static AccountFilter of(DenyList.Entries entries, int edition) {
        return of(entries, edition, Sparing.NONE);
    }

    static AccountFilter of(DenyList.Entries entries, int edition, Sparing sparing) {
        AccountIds ids =
                AccountIds.of(entries.accounts().stream().map(AccountId::parse).toArray(AccountId[]::new));
        Rows rows = new Rows(1);
        for (int row = 0; row < ids.size(); row++) {
            rows.addCopy(ids.rows(), row);
        }
        return new AccountFilter(rows, entries.prefixes(), edition, sparing);
    }

    public static AccountFilter fromNote(byte[] note) {
        if (note.length == 0) {
            return EMPTY;
        }
        VerdictNote entries = VerdictNote.FORMAT.decode(note);
        BitSet spared = BitSet.valueOf(entries.spared());
        return new AccountFilter(entries.accounts(), entries.prefixes(), 0, (_, row) -> spared.get(row));
    }

    /** Returns a number that each change of the stored list raises. It is 0 if the filter is not made from that. */
    public int edition() {
        return edition;
    }

    public Outcome apply(Rows links) {
        BitSet denied = new BitSet();
        if (accounts.size() == 0 && prefixes.isEmpty()) {
            return new Outcome(denied, List.of(), NO_NOTE);
        }
        BitSet spared = new BitSet();
        Int2IntOpenHashMap counts = new Int2IntOpenHashMap();
        byte[] scratch = new byte[Prefixes.MAX_INTEGER_BYTES];
        for (int row = 0; row < links.size(); row++) {
            int entry = find(LinkEnd.SRC, links, row, scratch);
            if (entry == NO_ENTRY) {
                entry = find(LinkEnd.DST, links, row, scratch);
            }
            if (entry != NO_ENTRY && sparing.spares(links, row)) {
                spared.set(row);
            } else if (entry != NO_ENTRY) {
                denied.set(row);
                counts.addTo(entry, 1);
            }
        }
        return counts.isEmpty() ? new Outcome(denied, List.of(), NO_NOTE) : outcomeOf(denied, spared, counts);
    }

    /** Returns the number of an entry. The accounts come first, and then the prefixes. */
    private int find(LinkEnd end, Rows links, int row, byte[] scratch) {
        long key = end.key(links, row);
        int bit = sieveBit(key);
        if ((sieve[bit / Long.SIZE] & 1L << (bit % Long.SIZE)) != 0) {
            int slot = accounts.find(key, links.bytes(), end.textOffset(links, row), end.textLength(links, row));
            if (slot != KeyedRows.ABSENT) {
                return slot;
            }
        }
        if (prefixes.isEmpty()) {
            return NO_ENTRY;
        }
        int length = end.textLength(links, row);
        int prefix =
                length == 0 ? trie.find(key, scratch) : trie.find(links.bytes(), end.textOffset(links, row), length);
        return prefix == Prefixes.NONE ? NO_ENTRY : accounts.size() + prefix;
    }

    private Outcome outcomeOf(BitSet denied, BitSet spared, Int2IntOpenHashMap counts) {
        VerdictNote note = new VerdictNote(new Rows(1), new ArrayList<>(), 0, new byte[0]);
        List<DeniedLinks> byEntry = new ArrayList<>();
        counts.keySet().intStream().sorted().forEachOrdered(entry -> {
            if (entry < accounts.size()) {
                note.accounts().addCopy(accounts, entry);
                byEntry.add(new DeniedLinks(AccountId.read(accounts, entry, 0).toString(), null, counts.get(entry)));
            } else {
                note.prefixes().add(prefixes.get(entry - accounts.size()));
                byEntry.add(new DeniedLinks(null, note.prefixes().getLast(), counts.get(entry)));
            }
        });
        return new Outcome(denied, byEntry, VerdictNote.FORMAT.encode(note.withSpared(spared)));
    }

    private static int sieveBit(long key) {
        return (int) ((key * GOLDEN_RATIO) >>> (Long.SIZE - SIEVE_HASH_BITS));
    }
}
