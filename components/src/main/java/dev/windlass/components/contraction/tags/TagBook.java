package dev.windlass.components.contraction.tags;

import static java.nio.charset.StandardCharsets.US_ASCII;

import dev.windlass.api.Aggregate;
import dev.windlass.api.KeyedRows;
import dev.windlass.api.Keys;
import dev.windlass.api.PartitionView;
import dev.windlass.api.Rows;
import dev.windlass.api.TableSpec;
import dev.windlass.api.TableView;
import dev.windlass.components.common.RingTags;
import dev.windlass.components.contraction.store.Forest;
import dev.windlass.components.contraction.store.Nodes;
import dev.windlass.components.read.TagCounts;
import java.util.Arrays;
import java.util.function.Function;

/**
 * Reads what one partition stores of tags. An account's <em>own</em> tags belong to its id, whether or not it exists. A root
 * also has a count for each tag of the accounts <em>below</em> it. So an account that is alone costs nothing, and a tag that comes from a
 * prefix needs no row for its account.
 *
 * <pre>
 * ann (root)      own: fraud     below: fraud 1, card 2     the ring has fraud 2, card 2
 * +- card:1       own: card
 * +- card:2       own: card, fraud
 * </pre>
 */
public final class TagBook {
    /** Each tag's name and its number, which is the position of its bit. Every partition has them all. */
    static final TableSpec NAMES = new TableSpec("tag-names", 2).startingEmpty();

    /** The prefixes of ids that give a tag: the tag's number, with the prefix as the bytes. Every partition has them all. */
    static final TableSpec PREFIXES = new TableSpec("tag-prefixes", 1).startingEmpty();

    /**
     * The changes of tags by hand: an id, the bits of the tags added to it, and those of the tags removed, which a prefix then does
     * not give.
     */
    public static final TableSpec MARKS = new TableSpec("tag-marks", 3).startingEmpty();

    public static final TableSpec BELOW = Forest.TAG_COUNTS;

    /** How many ids, in all partitions, have had their tags changed by hand, and so have a row of {@link #MARKS}. */
    public static final Aggregate MARKED = Aggregate.sum("marked-accounts");

    public static final RingTags OF_RINGS = new RingTags() {
        @Override
        public boolean areUsed(PartitionView state) {
            return state.table(NAMES).size() > 0;
        }

        @Override
        public Appender in(PartitionView state) {
            return areUsed(state) ? new TagBook(state).new Counts() : NONE.in(state);
        }
    };

    /** Stands in place of the number of a tag that has never been used. */
    public static final int UNKNOWN = -1;

    public static final int COUNT = 1;
    static final int NUMBER = 1;
    public static final int ADDED = 1;
    public static final int REMOVED = 2;

    private static final int TAG_BITS = 6;

    private final TableView accounts;
    private final TableView names;
    private final TableView marks;
    private final TableView below;
    private final byte[][] prefixes;
    private final long[] prefixTags;
    private final boolean mayPrefixIntegers;

    public TagBook(PartitionView state) {
        this(state::table);
    }

    TagBook(Function<TableSpec, TableView> tables) {
        accounts = tables.apply(Forest.ACCOUNTS);
        names = tables.apply(NAMES);
        marks = tables.apply(MARKS);
        below = tables.apply(BELOW);
        TableView stored = tables.apply(PREFIXES);
        prefixes = new byte[stored.size()][];
        prefixTags = new long[stored.size()];
        boolean fitsIntegers = false;
        for (int rule = 0; rule < prefixes.length; rule++) {
            prefixes[rule] = stored.copyBytes(rule);
            prefixTags[rule] = 1L << stored.get(rule, 0);
            fitsIntegers |= prefixes[rule][0] == '-' || Character.isDigit(prefixes[rule][0]);
        }
        mayPrefixIntegers = fitsIntegers;
    }

    /**
     * Writes roots' counts of tags into an answer. Every step of a lookup creates one and most rings have no tag, so it reads the
     * tags' names only when it first needs them.
     */
    private final class Counts implements RingTags.Appender {
        private record Tag(byte[] name, int row) {}

        /** Caches of each tag's number and name, indexed by the tag's row in the table of names. */
        private final int[] numbers = new int[tags()];

        private final long[] counts = new long[numbers.length];
        private Tag[] byName = {};

        Counts() {
            for (int row = 0; row < numbers.length; row++) {
                numbers[row] = (int) names.get(row, NUMBER);
            }
        }

        @Override
        public void appendTo(Rows out, int root) {
            long own = ownOfSlot(root);
            boolean hasAny = false;
            for (int row = 0; row < counts.length; row++) {
                counts[row] = below(root, numbers[row]) + (has(own, numbers[row]) ? 1 : 0);
                hasAny |= counts[row] > 0;
            }
            if (!hasAny) {
                return;
            }
            if (byName.length == 0) {
                byName = new Tag[counts.length];
                Arrays.setAll(byName, row -> new Tag(names.copyBytes(row), row));
                Arrays.sort(byName, (one, other) -> Arrays.compare(one.name, other.name));
            }
            for (Tag tag : byName) {
                if (counts[tag.row] > 0) {
                    TagCounts.append(out, tag.name, counts[tag.row]);
                }
            }
        }
    }

    public static boolean has(long tags, int tag) {
        return (tags >>> tag & 1) != 0;
    }

    /** Packs a slot or an address, and a tag's number, into the key of a count. */
    static long countKey(long place, int tag) {
        return place << TAG_BITS | tag;
    }

    public static long placeIn(long countKey) {
        return countKey >>> TAG_BITS;
    }

    public static int tagIn(long countKey) {
        return (int) (countKey & (1 << TAG_BITS) - 1);
    }

    /** Returns how many tags have a name. They are numbered from 0. */
    public int tags() {
        return names.size();
    }

    /** Returns the tag's name in a row of {@link #NAMES}. The rows are in no particular order. */
    public String nameInRow(int row) {
        return new String(names.copyBytes(row), US_ASCII);
    }

    /** Returns a tag's number, or {@link #UNKNOWN}. */
    public int numberOf(byte[] name) {
        int row = names.find(Keys.hash(name, 0, name.length), name, 0, name.length);
        return row == KeyedRows.ABSENT ? UNKNOWN : (int) names.get(row, NUMBER);
    }

    /** Tells whether a prefix gives a tag, so that ids may have it without a row of {@link #MARKS}. */
    public boolean hasPrefix(int tag) {
        return Arrays.stream(prefixTags).anyMatch(tags -> has(tags, tag));
    }

    /** Returns the own tags of a node's account, as bits. A node that its account has left has none. */
    public long ownOfSlot(int slot) {
        return Nodes.isEmpty(accounts, slot) ? 0 : own(accounts.get(slot, 0), accounts.copyBytes(slot));
    }

    /** Returns the own tags of an id of this partition, as bits. */
    public long own(long key, byte[] text) {
        byte[] spelling =
                text.length == 0 && mayPrefixIntegers ? Long.toString(key).getBytes(US_ASCII) : text;
        long tags = 0;
        for (int rule = 0; rule < prefixes.length; rule++) {
            int length = prefixes[rule].length;
            if (length <= spelling.length && Arrays.equals(spelling, 0, length, prefixes[rule], 0, length)) {
                tags |= prefixTags[rule];
            }
        }
        int mark = marks.size() == 0 ? KeyedRows.ABSENT : marks.find(key, text, 0, text.length);
        return mark == KeyedRows.ABSENT ? tags : (tags & ~marks.get(mark, REMOVED)) | marks.get(mark, ADDED);
    }

    public long below(int root, int tag) {
        int row = Forest.size(accounts, root) == 1 ? KeyedRows.ABSENT : below.find(countKey(root, tag));
        return row == KeyedRows.ABSENT ? 0 : below.get(row, COUNT);
    }
}
