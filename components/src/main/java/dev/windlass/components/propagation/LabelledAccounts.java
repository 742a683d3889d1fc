package dev.windlass.components.propagation;

import dev.windlass.api.Keys;
import dev.windlass.api.LoopPhase;
import dev.windlass.api.Rows;
import dev.windlass.api.Table;
import dev.windlass.api.TableSpec;
import dev.windlass.api.TableView;
import dev.windlass.components.common.AccountLayout;
import dev.windlass.components.link.AccountId;

/** One partition's accounts, each with its label. The account that is the label holds its component's size. */
final class LabelledAccounts {
    /**
     * The table of accounts. Its name carries the version of all that this job stores, so that a release with another
     * format refuses the state.
     */
    private static final TableSpec TABLE = new TableSpec("labelled-accounts-v1", 5);

    private static final int LABEL_ADDRESS = 1;

    /**
     * The field with an integer label, or with a text label's slot in {@link AccountLayout#LABEL_TEXTS}. It is not set
     * while the label is the account's own id.
     */
    private static final int LABEL = 2;

    private static final int SIZE = 3;
    private static final int FLAGS = 4;
    private static final long TEXT_LABEL = 1;
    private static final long HUB = 2;

    static final AccountLayout LAYOUT = new AccountLayout() {
        @Override
        public TableSpec table() {
            return TABLE;
        }

        @Override
        public long parent(TableView accounts, int partition, int slot) {
            return accounts.get(slot, LABEL_ADDRESS);
        }

        @Override
        public long size(TableView accounts, int slot) {
            return accounts.get(slot, SIZE);
        }

        @Override
        public int addLabel(TableView accounts, TableView labelTexts, int slot, Rows out) {
            return AccountLayout.addKey(accounts, slot, out);
        }
    };

    private final Table table;
    private final Table labelTexts;
    private final int partition;
    private final Rows scratch = new Rows(1);

    LabelledAccounts(LoopPhase phase, int partition) {
        this.table = phase.table(TABLE);
        this.labelTexts = phase.table(AccountLayout.LABEL_TEXTS);
        this.partition = partition;
    }

    /** Returns the slots of some ids. An account that is new starts as a component of its own. */
    int[] insert(Rows ids) {
        int firstNew = table.size();
        int[] slots = table.insertKeysOf(ids);
        for (int slot = firstNew; slot < table.size(); slot++) {
            table.set(slot, LABEL_ADDRESS, address(slot));
            table.set(slot, SIZE, 1);
        }
        return slots;
    }

    int count() {
        return table.size();
    }

    int newCount() {
        return table.size() - table.carriedSize();
    }

    long address(int slot) {
        return Keys.address(partition, slot);
    }

    long labelAddress(int slot) {
        return table.get(slot, LABEL_ADDRESS);
    }

    boolean isHub(int slot) {
        return (table.get(slot, FLAGS) & HUB) != 0;
    }

    void markHub(int slot) {
        table.set(slot, FLAGS, table.get(slot, FLAGS) | HUB);
    }

    void addToSize(int slot, long change) {
        table.set(slot, SIZE, table.get(slot, SIZE) + change);
    }

    /** Adds an {@linkplain Offers offer} of an account's label, and returns its row. */
    int addOffer(int slot, long receiver, Rows offers) {
        int row = addLabel(slot, offers);
        offers.set(row, Offers.LABEL, offers.get(row, 0));
        offers.set(row, Offers.LABEL_ADDRESS, labelAddress(slot));
        offers.set(row, 0, receiver);
        return row;
    }

    /** Takes an offered label if it is smaller than the account's, and tells whether it was. */
    boolean accept(int slot, Rows offers, int row) {
        scratch.truncate(0);
        if (AccountId.compare(offers, row, Offers.LABEL, scratch, addLabel(slot, scratch), 0) >= 0) {
            return false;
        }
        long label = offers.get(row, Offers.LABEL);
        long flags = table.get(slot, FLAGS) & ~TEXT_LABEL;
        if (offers.bytesLength(row) > 0) {
            label = labelTexts.insert(label, offers.bytes(), offers.bytesOffset(row), offers.bytesLength(row));
            flags |= TEXT_LABEL;
        }
        table.set(slot, LABEL_ADDRESS, offers.get(row, Offers.LABEL_ADDRESS));
        table.set(slot, LABEL, label);
        table.set(slot, FLAGS, flags);
        return true;
    }

    private int addLabel(int slot, Rows out) {
        if (labelAddress(slot) == address(slot)) {
            return AccountLayout.addKey(table, slot, out);
        }
        long label = table.get(slot, LABEL);
        return (table.get(slot, FLAGS) & TEXT_LABEL) == 0
                ? out.add(label)
                : AccountLayout.addKey(labelTexts, (int) label, out);
    }
}
