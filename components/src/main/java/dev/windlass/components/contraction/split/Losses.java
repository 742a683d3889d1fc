package dev.windlass.components.contraction.split;

import dev.windlass.api.Channel;
import dev.windlass.api.KeyedRows;
import dev.windlass.api.Keys;
import dev.windlass.api.LoopContext;
import dev.windlass.api.LoopPhase;
import dev.windlass.api.Outbox;
import dev.windlass.api.RowView;
import dev.windlass.api.Rows;
import dev.windlass.api.Superstep;
import dev.windlass.api.TableView;
import dev.windlass.components.contraction.store.Forest;
import dev.windlass.components.link.AccountId;
import java.util.stream.IntStream;

/**
 * Tells each ring's root how many accounts are to leave the ring, and whether its label is among them. The root then decides whether
 * so little remains that all accounts should leave and be joined again.
 */
final class Losses {
    /**
     * Reports to a root the accounts of one partition that leave its ring. A row has the root's address, their smallest id, and
     * their number.
     */
    static final Channel CHANNEL = Channel.byAddress("losses", 3);

    // The fields of a sum of leaving accounts, after their root: the slot of their smallest id, and their number.
    private static final int SMALLEST = 1;
    private static final int COUNT = 2;
    static final int SUM_WIDTH = 3;

    /**
     * A ring that loses its label is joined again as a whole if fewer accounts stay than this times
     * {@link Effort#smallRing} for each partition, since a {@link LabelSearch} would seldom find its label.
     */
    private static final int SPARSE_RING_PER_PARTITION = 4;

    /** Stands in place of a ring's size if the ring has been merged into another since its leaving accounts looked up their root. */
    private static final long OUTDATED = -1;

    private final LoopContext context;
    private final Repair repair;
    private final WholeRings wholeRings;
    private final KeyedRows ended;

    Losses(LoopContext context, Repair repair) {
        this.context = context;
        this.repair = repair;
        wholeRings = new WholeRings(context, repair);
        ended = context.keyedRows("ended-rings", 1);
    }

    /**
     * Tells whether the rings that lose accounts are unchanged, so that what their roots have decided still holds. A ring that goes
     * on may have grown.
     */
    static boolean stillHold(Superstep step, Repair repair) {
        TableView accounts = step.table(Forest.ACCOUNTS);
        return IntStream.range(0, repair.rings.size()).allMatch(ring -> {
            int root = (int) repair.rings.get(ring, 0);
            long then = repair.rings.get(ring, Repair.STATE);
            long now = Forest.state(accounts, root);
            return repair.rings.get(ring, Repair.SIZE) != OUTDATED
                    && (repair.endsWhole(ring) ? now == then : Forest.kind(now) == Forest.kind(then))
                    && accounts.get(root, Forest.VALUE) == repair.rings.get(ring, Repair.VALUE);
        });
    }

    void startAgain() {
        repair.spend(-repair.leaving.size());
        repair.leaving.clear();
        repair.rings.clear();
        ended.clear();
    }

    /**
     * Runs one superstep: reports the repair's leaving accounts from row {@code reported} on to their roots, and counts the reports
     * that have arrived.
     */
    void advance(Superstep step, int reported) {
        if (reported < repair.leaving.size()) {
            report(step, sum(step, repair.leaving, reported));
        }
        step.inbox(CHANNEL)
                .forEach(losses -> IntStream.range(0, losses.size()).forEach(row -> count(step, losses, row)));
        for (int ring = 0; ring < repair.rings.size(); ring++) {
            int next = ended.size();
            if (repair.endsWhole(ring) && ended.insert(ring) == next && repair.hasToList(ring)) {
                wholeRings.begin(step, (int) repair.rings.get(ring, 0), repair.rings.get(ring, Repair.STATE));
            }
        }
        wholeRings.advance(step);
    }

    /** Sends each of the {@linkplain #sum sums} of leaving accounts to the root of their ring. */
    static void report(Superstep step, KeyedRows sums) {
        TableView accounts = step.table(Forest.ACCOUNTS);
        Outbox outbox = step.outbox(CHANNEL);
        for (int row = 0; row < sums.size(); row++) {
            int smallest = (int) sums.get(row, SMALLEST);
            byte[] text = accounts.copyBytes(smallest);
            outbox.send(sums.get(row, 0), accounts.get(smallest, 0), sums.get(row, COUNT));
            outbox.appendBytes(text, 0, text.length);
        }
    }

    /**
     * Groups the rows of {@code leaving} (a slot and a root) from row {@code from} on by root. Each resulting row has the root, the
     * slot of the group's smallest id, and the group's size.
     */
    static KeyedRows sum(LoopPhase phase, RowView leaving, int from) {
        TableView accounts = phase.table(Forest.ACCOUNTS);
        KeyedRows sums = new KeyedRows(SUM_WIDTH);
        for (int row = from; row < leaving.size(); row++) {
            add(sums, accounts, leaving.get(row, Repair.OLD_ROOT), (int) leaving.get(row, 0), 1);
        }
        return sums;
    }

    /** Adds the sum in one row of {@code more} to the row of {@code sums} that has the same root. */
    static void addTo(KeyedRows sums, LoopPhase phase, Rows more, int row) {
        add(sums, phase.table(Forest.ACCOUNTS), more.get(row, 0), (int) more.get(row, SMALLEST), more.get(row, COUNT));
    }

    private static void add(KeyedRows sums, TableView accounts, long root, int smallest, long count) {
        int row = sums.insert(root);
        if (sums.get(row, COUNT) == 0
                || AccountId.read(accounts, smallest, 0)
                                .compareTo(AccountId.read(accounts, (int) sums.get(row, SMALLEST), 0))
                        < 0) {
            sums.set(row, SMALLEST, smallest);
        }
        sums.set(row, COUNT, sums.get(row, COUNT) + count);
    }

    private void count(Superstep step, Rows losses, int row) {
        TableView accounts = step.table(Forest.ACCOUNTS);
        KeyedRows rings = repair.rings;
        int root = Keys.addressIndex(losses.get(row, 0));
        int next = rings.size();
        int ring = rings.insert(root);

        if (ring == next) {
            rings.set(ring, Repair.SIZE, Forest.isRoot(accounts, root) ? Forest.size(accounts, root) : OUTDATED);
            rings.set(ring, Repair.VALUE, accounts.get(root, Forest.VALUE));
            rings.set(ring, Repair.STATE, Forest.state(accounts, root));
        }
        if (!Forest.isRoot(accounts, root)) {
            rings.set(ring, Repair.SIZE, OUTDATED);
        }
        rings.set(ring, Repair.REPORTED, rings.get(ring, Repair.REPORTED) + losses.get(row, 2));
        long size = rings.get(ring, Repair.SIZE);
        if (size == OUTDATED || repair.endsWhole(ring)) {
            return;
        }
        long lost = rings.get(ring, Repair.LOST) + losses.get(row, 2);
        if (lost < size && AccountId.compare(Repair.labelOf(step, root), 0, 0, losses, row, 1) == 0) {
            rings.set(ring, Repair.LOSES_LABEL, 1);
        }
        rings.set(ring, Repair.LOST, staysOn(size, lost, rings.get(ring, Repair.LOSES_LABEL) != 0) ? lost : size);
    }

    /**
     * Tells whether a ring goes on after losing accounts. It does only if at least half of it stays, so the rest is the largest
     * piece and not mostly empty nodes.
     */
    private boolean staysOn(long size, long lost, boolean losesLabel) {
        long least =
                (long) repair.effort.smallRing() * (losesLabel ? SPARSE_RING_PER_PARTITION * context.partitions() : 1);
        return size - lost >= Math.max(least, lost);
    }
}
