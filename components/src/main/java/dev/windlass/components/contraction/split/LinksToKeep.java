package dev.windlass.components.contraction.split;

import dev.windlass.api.Channel;
import dev.windlass.api.Keys;
import dev.windlass.api.Loop;
import dev.windlass.api.LoopContext;
import dev.windlass.api.Rows;
import dev.windlass.api.SetsView;
import dev.windlass.api.Superstep;
import dev.windlass.components.contraction.removal.LinksLeft;

/** Reads the links that the leaving accounts have left, by which they will be joined anew. */
final class LinksToKeep implements Loop {
    /** An address in a partition that has some of an account's links, and the account. */
    static final Channel ELSEWHERE = Channel.byAddress("links-elsewhere", 2);

    private static final int FIRST_LIMIT = 256;
    private static final int MOST_DOUBLINGS = 8;

    private final int partition;
    private final Repair repair;
    private final LinkReads reads;

    LinksToKeep(LoopContext context, Repair repair) {
        this.partition = context.partition();
        this.repair = repair;
        this.reads = new LinkReads(context);
    }

    @Override
    public void entry(Superstep step) {
        for (int row = 0; row < repair.leaving.size(); row++) {
            reads.add(0, Keys.address(partition, (int) repair.leaving.get(row, 0)), LinkReads.NOBODY);
        }
        repair.requireRoom(step);
        step(step);
    }

    @Override
    public void step(Superstep step) {
        repair.countSuperstep(step);
        for (Rows wanted : step.inbox(ELSEWHERE)) {
            for (int row = 0; row < wanted.size(); row++) {
                reads.add(0, wanted.get(row, 1), LinkReads.NOBODY);
            }
        }
        reads.read(LinksLeft.view(step, repair.to()), new LinkReads.Reader() {
            @Override
            public int limit(int tag) {
                return FIRST_LIMIT << Math.min(step.number(), MOST_DOUBLINGS);
            }

            @Override
            public void link(int tag, long account, long neighbour, Rows entries, int row) {
                repair.links().add(account, neighbour, entries.get(row, SetsView.FIRST_TIME));
                repair.links().appendBytesOf(entries, row);
            }

            @Override
            public void elsewhere(int tag, long account, long skipped, int other) {
                step.outbox(ELSEWHERE).send(Keys.address(other, 0), account);
            }

            @Override
            public boolean spend(int tag, int entries) {
                return repair.spend(entries);
            }
        });
        if (reads.size() > 0) {
            step.voteToContinue();
        }
    }
}
