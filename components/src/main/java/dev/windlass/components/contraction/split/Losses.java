package dev.windlass.components.contraction.split;

import dev.windlass.api.Channel;
import dev.windlass.api.KeyedRows;
import dev.windlass.api.Keys;
import dev.windlass.api.Loop;
import dev.windlass.api.LoopContext;
import dev.windlass.api.Outbox;
import dev.windlass.api.Rows;
import dev.windlass.api.Superstep;
import dev.windlass.api.TableView;
import dev.windlass.components.contraction.store.Forest;
import dev.windlass.components.link.AccountId;

/** Tells each ring's root how many accounts leave it, and whether its label does. The root decides whether the rest leave too. */
final class Losses implements Loop {
    /** A root's address, the smallest id that leaves one partition, and how many do, or 0 if all must. */
    static final Channel CHANNEL = Channel.byAddress("losses", 3);

    /** A {@link LabelSearch} seldom finds the label of a ring that is smaller than this many small rings in each partition. */
    private static final int SPARSE_RING_PER_PARTITION = 4;

    private final LoopContext context;
    private final Repair repair;

    Losses(LoopContext context, Repair repair) {
        this.context = context;
        this.repair = repair;
    }

    @Override
    public void entry(Superstep step) {
        TableView accounts = step.table(Forest.ACCOUNTS);
        KeyedRows roots = new KeyedRows(3);
        for (int row = 0; row < repair.leaving.size(); row++) {
            int slot = (int) repair.leaving.get(row, 0);
            int root = roots.insert(repair.leaving.get(row, Repair.OLD_ROOT));
            if (roots.get(root, 2) == 0
                    || AccountId.read(accounts, slot, 0)
                                    .compareTo(AccountId.read(accounts, (int) roots.get(root, 1), 0))
                            < 0) {
                roots.set(root, 1, slot);
            }
            roots.set(root, 2, roots.get(root, 2) + 1);
        }
        Outbox outbox = step.outbox(CHANNEL);
        for (int root = 0; root < roots.size(); root++) {
            byte[] text = accounts.copyBytes((int) roots.get(root, 1));
            outbox.send(roots.get(root, 0), accounts.get((int) roots.get(root, 1), 0), roots.get(root, 2));
            outbox.appendBytes(text, 0, text.length);
        }
        for (int row = 0; row < repair.cuts.size(); row++) {
            long size = repair.cuts.get(row, RootSearch.SIZE);
            if (repair.cuts.get(row, Repair.FAR) == Removed.ITSELF ? size == 1 : size < repair.effort.smallRing()) {
                outbox.send(repair.cuts.get(row, RootSearch.ROOT));
            }
        }
    }

    @Override
    public void step(Superstep step) {
        TableView accounts = step.table(Forest.ACCOUNTS);
        KeyedRows rings = repair.rings;
        for (Rows losses : step.inbox(CHANNEL)) {
            for (int row = 0; row < losses.size(); row++) {
                int root = Keys.addressIndex(losses.get(row, 0));
                int ring = rings.insert(root);
                long size = Forest.size(accounts, root);
                long lost = losses.get(row, 2) == 0
                        ? size
                        : Math.min(size, rings.get(ring, Repair.LOST) + losses.get(row, 2));
                if (lost < size && AccountId.compare(Repair.labelOf(step, root), 0, 0, losses, row, 1) == 0) {
                    rings.set(ring, Repair.LOSES_LABEL, 1);
                }
                rings.set(ring, Repair.SIZE, size);
                rings.set(
                        ring, Repair.LOST, staysOn(size, lost, rings.get(ring, Repair.LOSES_LABEL) != 0) ? lost : size);
            }
        }
    }

    /** What stays is thus the largest piece, and is not mostly empty nodes. */
    private boolean staysOn(long size, long lost, boolean losesLabel) {
        long least =
                (long) repair.effort.smallRing() * (losesLabel ? SPARSE_RING_PER_PARTITION * context.partitions() : 1);
        return size - lost >= Math.max(least, lost);
    }
}
