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
    static final int FIRST_HOOK = 3;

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

    public void sendAndClear(Outbox survivors) {
        message.truncate(0);
        message.add(survivor, label.key(), size, firstHook);
        main.writeTo(message, 0, MAIN_PART);
        label.appendTextTo(message);
        survivors.sendCopy(message, 0);
        clear();
    }

    /** Adds the group that a row describes, and tells whether its label is the smallest so far. */
    boolean add(RowView groups, int row) {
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
