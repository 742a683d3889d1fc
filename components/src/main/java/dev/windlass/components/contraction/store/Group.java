package dev.windlass.components.contraction.store;

import dev.windlass.api.Outbox;
import dev.windlass.api.RowView;
import dev.windlass.api.Rows;

/**
 * What some rings add up to: their size, their smallest label and their {@linkplain MainParts main part}. As a row it tells a survivor of
 * the roots that one partition has attached to it in one pass. One instance serves for many groups in turn.
 */
public final class Group {
    /** Field 0 is the survivor's address. The row's bytes are the label's. */
    private static final int LABEL = 1;

    static final int SIZE = 2;

    /** Where the group's hooks start in the {@link Joins}. */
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

    /** Sets the addresses of its survivor and of its first hook. */
    public void begin(long survivorAddress, long firstHookAddress) {
        survivor = survivorAddress;
        firstHook = firstHookAddress;
    }

    public void sendAndClear(Outbox survivors) {
        message.truncate(0);
        survivors.sendCopy(message, moveTo(message));
    }

    /** Adds its row to others, and returns that. The group is then empty. */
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

    /** Adds a ring as an earlier window left it, given a row that describes it and its root's address. */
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
