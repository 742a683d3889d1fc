package dev.windlass.components.contraction.store;

import dev.windlass.api.Outbox;
import dev.windlass.api.RowView;
import dev.windlass.api.Rows;

/**
 * What some rings add up to: their size, their smallest label and their {@linkplain MainParts main part}. As a message,
 * it tells a surviving root of all the rings that one partition has attached to it in one pass. One instance is reused
 * for many groups.
 */
public final class Group {
    /**
     * The fields of a group's row. Field 0 is the survivor's address, and the row's bytes are the label's text, if it
     * has any.
     */
    private static final int LABEL = 1;

    static final int SIZE = 2;

    /** The field with the address of the group's first hook: its partition, and its row in the {@link Joins}. */
    public static final int FIRST_HOOK = 3;

    private static final int MAIN_PART = 4;
    public static final int WIDTH = MAIN_PART + MainParts.WIDTH;

    final SmallestLabel label = new SmallestLabel();
    final MainParts.Main main = new MainParts.Main();
    long survivor;
    long firstHook;
    long size;

    private final Rows message = new Rows(WIDTH);

    public boolean isEmpty() {
        return size == 0;
    }

    public long size() {
        return size;
    }

    /** Sets the addresses of the group's survivor and of its first hook. */
    public void begin(long survivorAddress, long firstHookAddress) {
        survivor = survivorAddress;
        firstHook = firstHookAddress;
    }

    public void sendAndClear(Outbox survivors) {
        message.truncate(0);
        survivors.sendCopy(message, moveTo(message));
    }

    /** Appends the group as a row to {@code out}, and returns that row's number. The group is then empty. */
    public int moveTo(Rows out) {
        int row = out.add(survivor, label.key(), size, firstHook);
        main.writeTo(out, row, MAIN_PART);
        label.appendTextTo(out);
        clear();
        return row;
    }

    /** Adds an account that is new in this window, given a row whose key is its id. */
    public void addNew(RowView ids, int row) {
        size++;
        label.consider(ids, row, 0);
    }

    /**
     * Adds a ring that an earlier window left, as a candidate for the main part too, given a row that describes it and
     * its root's address.
     */
    public void addPart(RowView rings, int row, long root) {
        size += rings.get(row, SIZE);
        main.consider(rings.get(row, SIZE), rings.get(row, LABEL), root);
        label.consider(rings, row, LABEL);
    }

    /** Adds the group that a row describes, and tells whether its label is the smallest so far. */
    public boolean add(RowView groups, int row) {
        size += groups.get(row, SIZE);
        main.consider(groups, row, MAIN_PART);
        return label.consider(groups, row, LABEL);
    }

    void clear() {
        size = 0;
        label.clear();
        main.clear();
    }
}
