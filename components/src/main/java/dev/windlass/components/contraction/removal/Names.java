package dev.windlass.components.contraction.removal;

import dev.windlass.api.ArchiveSpec;
import dev.windlass.api.Channel;
import dev.windlass.api.Dataflow;
import dev.windlass.api.KeyedRows;
import dev.windlass.api.Keys;
import dev.windlass.api.Outbox;
import dev.windlass.api.Rows;
import dev.windlass.api.TableView;
import dev.windlass.components.contraction.store.Forest;
import dev.windlass.components.link.LinkRows;
import dev.windlass.components.link.RowType;

/** Looks up the accounts and pairs that a lane's retractions name, and turns them into {@link Listings}. It is valid for one superstep. */
record Names(Cutter cutter, Listings listings) {
    private static final int AT_ONCE = 4_096;
    private static final int UNTIL = LinkRows.WIDTH;

    static void declareIn(Dataflow flow, Lane lane) {
        flow.declare(backlogOf(lane).spec(), pairsOf(lane));
    }

    /**
     * Returns a lane's stored queue of named accounts and pairs, as {@link RetractionRows} with their {@code until}.
     * Each waits at the owner of its first id, since that id may still get its first link before the {@code until}.
     */
    static Backlog backlogOf(Lane lane) {
        return new Backlog(
                new ArchiveSpec(lane.nameOf("retracted-names-v1"), LinkRows.WIDTH), Progress.NAMES_DONE, lane);
    }

    /**
     * Returns the channel that passes a retracted pair on to the owner of its {@code dst}. The row has the address of the
     * {@code src} in place of its key, and the {@code until} last.
     */
    private static Channel pairsOf(Lane lane) {
        return Channel.byKey(lane.nameOf("retracted-pairs"), UNTIL + 1);
    }

    void receive() {
        TableView accounts = cutter.step.table(Forest.ACCOUNTS);
        for (Rows pairs : cutter.step.inbox(pairsOf(cutter.lane))) {
            for (int row = 0; row < pairs.size(); row++) {
                int slot = RetractionRows.find(accounts, pairs, row, RetractionRows.DST);
                if (slot != KeyedRows.ABSENT) {
                    listings.addPair(
                            Keys.address(cutter.partition, slot),
                            pairs.get(row, RetractionRows.SRC),
                            RowType.of(pairs, row) == RowType.RETRACTED_LINK ? RetractionRows.kind(pairs, row) : null,
                            pairs.get(row, UNTIL));
                }
            }
        }
    }

    void advance() {
        TableView accounts = cutter.step.table(Forest.ACCOUNTS);
        Rows names = backlogOf(cutter.lane).take(cutter.step, cutter.until, Math.min(AT_ONCE, cutter.sliceEntries()));
        cutter.count(names.size());
        for (int row = 0; row < names.size(); row++) {
            int slot = RetractionRows.find(accounts, names, row, RetractionRows.SRC);
            if (slot == KeyedRows.ABSENT) {
                if (RowType.of(names, row) == RowType.RETRACTED_ACCOUNT) {
                    RetractedIds.addPending(
                            cutter.step,
                            cutter.window,
                            RetractionRows.account(names, row, RetractionRows.SRC),
                            cutter.lane,
                            names.get(row, 0));
                }
                continue;
            }
            long own = Keys.address(cutter.partition, slot);
            if (RowType.of(names, row) == RowType.RETRACTED_ACCOUNT) {
                cutter.noteRetracted(own, names.get(row, 0));
                listings.addAccount(own, names.get(row, 0));
            } else {
                long dst = names.get(row, RetractionRows.DST);
                Outbox out = cutter.outbox(pairsOf(cutter.lane));
                out.send(dst, own, dst, names.get(row, 0));
                out.appendBytes(names.bytes(), names.bytesOffset(row), names.bytesLength(row));
            }
        }
    }

    boolean isDone() {
        return !backlogOf(cutter.lane).hasAny(cutter.step, cutter.until);
    }
}
