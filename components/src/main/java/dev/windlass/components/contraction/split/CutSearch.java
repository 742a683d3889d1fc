package dev.windlass.components.contraction.split;

import dev.windlass.api.Channel;
import dev.windlass.api.KeyedRows;
import dev.windlass.api.Loop;
import dev.windlass.api.LoopContext;
import dev.windlass.api.Rows;
import dev.windlass.api.Superstep;
import java.nio.ByteBuffer;

/** Finds the removed links that joined, and gives each to one partition, once. */
final class CutSearch implements Loop {
    /** A hash of the pair, its near account and its far one. */
    static final Channel FOUND = Channel.byKey("cuts-found", 3);

    private final Repair repair;
    private final LinkTests tests;
    private final KeyedRows found;

    CutSearch(LoopContext context, Repair repair) {
        this.repair = repair;
        tests = new LinkTests(context, repair.knownHooks);
        found = context.keyedRows("found", 1);
    }

    @Override
    public void entry(Superstep step) {
        repair.countSuperstep(step);
        if (!Removed.hasAllLinks(step, repair.from(), repair.to())) {
            repair.giveUp();
            return;
        }
        Rows removed = Removed.between(step, repair.from(), repair.to());
        if (!repair.spend((long) Effort.ENTRIES_PER_REMOVED_LINK * removed.size())) {
            return;
        }
        for (int row = 0; row < removed.size(); row++) {
            long own = removed.get(row, Removed.OWN);
            long other = removed.get(row, Removed.OTHER);
            if (other == Removed.ITSELF || other == own) {
                repair.cuts.add(own, 0, 0, Removed.ITSELF);
            } else {
                tests.add(step, own, other, 0);
            }
        }
    }

    @Override
    public void step(Superstep step) {
        tests.advance(
                step,
                (_, account, other, isNear) -> step.outbox(FOUND)
                        .send(Meetings.rankOf(account, other), isNear ? account : other, isNear ? other : account),
                _ -> true);
        ByteBuffer lower = ByteBuffer.allocate(Long.BYTES);
        for (Rows cuts : step.inbox(FOUND)) {
            for (int row = 0; row < cuts.size(); row++) {
                // The hash and one account tell the other.
                lower.putLong(0, Math.min(cuts.get(row, 1), cuts.get(row, 2)));
                int next = found.size();
                if (found.insert(cuts.get(row, 0), lower.array(), 0, Long.BYTES) == next) {
                    repair.cuts.add(cuts.get(row, 1), 0, 0, cuts.get(row, 2));
                }
            }
        }
    }
}
