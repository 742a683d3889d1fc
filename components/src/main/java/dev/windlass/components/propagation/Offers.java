package dev.windlass.components.propagation;

import dev.windlass.api.Aggregate;
import dev.windlass.api.Channel;
import dev.windlass.api.KeyedRows;
import dev.windlass.api.Keys;
import dev.windlass.api.Outbox;
import dev.windlass.api.Rows;
import dev.windlass.api.Superstep;
import dev.windlass.components.link.AccountId;

/**
 * Sends one superstep's offers of labels, so that only the smallest for each receiver leaves the sender. An offer is the
 * receiver's address, the label (with its bytes) and the label's address.
 */
final class Offers {
    static final int LABEL = 1;
    static final int LABEL_ADDRESS = 2;
    static final int WIDTH = 3;

    /** An extra field of an offer on {@link #TO_MIRRORS}, with the hub whose neighbours are to be offered the label. */
    static final int HUB = WIDTH;

    static final Channel TO_ACCOUNTS = Channel.byAddress("offers", WIDTH).combinedBy(Offers::keepSmaller);
    static final Channel TO_MIRRORS = Channel.byAddress("mirror-offers", WIDTH + 1);
    static final Aggregate SENT = Aggregate.sum("offers-sent");

    private final Superstep step;
    private final Outbox accounts;

    /**
     * For each receiver, the row of {@link #textOffers} with the smallest text label so far. That is picked here, since
     * the engine combines only messages with equal bytes.
     */
    private final KeyedRows smallestTextByReceiver = new KeyedRows(2);

    private final Rows textOffers = new Rows(WIDTH + 1);
    private long sent;

    Offers(Superstep step) {
        this.step = step;
        this.accounts = step.outbox(TO_ACCOUNTS);
    }

    /** Offers the label in a row to an account. */
    void send(long receiver, Rows offers, int row) {
        sent++;
        if (offers.bytesLength(row) == 0) {
            accounts.send(receiver, offers.get(row, LABEL), offers.get(row, LABEL_ADDRESS));
            return;
        }
        int next = smallestTextByReceiver.size();
        int slot = smallestTextByReceiver.insert(receiver);
        int smallest = (int) smallestTextByReceiver.get(slot, 1);
        if (slot == next || AccountId.compare(offers, row, LABEL, textOffers, smallest, LABEL) < 0) {
            smallestTextByReceiver.set(slot, 1, textOffers.addCopy(offers, row));
        }
    }

    /** Has every partition offer the label in a row to those of a hub's neighbours that it owns. */
    void sendToMirrors(long hub, Rows offers, int row, int partitions) {
        sent++;
        Outbox mirrors = step.outbox(TO_MIRRORS);
        for (int partition = 0; partition < partitions; partition++) {
            mirrors.send(Keys.address(partition, 0), offers.get(row, LABEL), offers.get(row, LABEL_ADDRESS), hub);
            mirrors.appendBytes(offers.bytes(), offers.bytesOffset(row), offers.bytesLength(row));
        }
    }

    void flush() {
        for (int slot = 0; slot < smallestTextByReceiver.size(); slot++) {
            int row = (int) smallestTextByReceiver.get(slot, 1);
            long receiver = smallestTextByReceiver.get(slot, 0);
            accounts.send(receiver, textOffers.get(row, LABEL), textOffers.get(row, LABEL_ADDRESS));
            accounts.appendBytes(textOffers.bytes(), textOffers.bytesOffset(row), textOffers.bytesLength(row));
        }
        step.contribute(SENT, sent);
    }

    private static void keepSmaller(Rows into, int intoRow, Rows from, int fromRow) {
        if (from.get(fromRow, LABEL) < into.get(intoRow, LABEL)) {
            into.set(intoRow, LABEL, from.get(fromRow, LABEL));
            into.set(intoRow, LABEL_ADDRESS, from.get(fromRow, LABEL_ADDRESS));
        }
    }
}
