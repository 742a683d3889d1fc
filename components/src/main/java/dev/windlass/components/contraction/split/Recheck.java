package dev.windlass.components.contraction.split;

import dev.windlass.api.Channel;
import dev.windlass.api.KeyedRows;
import dev.windlass.api.Loop;
import dev.windlass.api.LoopContext;
import dev.windlass.api.Rows;
import dev.windlass.api.SetsView;
import dev.windlass.api.Superstep;
import dev.windlass.components.contraction.removal.LinksLeft;
import dev.windlass.components.contraction.store.Binding;
import dev.windlass.components.contraction.store.HeapCosts;
import dev.windlass.components.contraction.store.LinkStore;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/**
 * The last stage that only reads, and the first during which the forest must stand still. It reads the links that the leaving accounts have left, by
 * which they will be joined anew. If windows have added anything that matters since the {@link Survey}, that goes on from there.
 */
final class Recheck implements Loop {
    /** An address in a partition that has some of an account's links, and the account. */
    static final Channel ELSEWHERE = Channel.byAddress("links-elsewhere", 2);

    private static final int FIRST_LIMIT = 256;

    private final int partition;
    private final Repair repair;
    private final Survey survey;

    /** One row: of how many leaving accounts it has read the links. */
    private final Rows read;

    Recheck(LoopContext context, LoopContext own, Repair repair) {
        this.partition = context.partition();
        this.repair = repair;
        survey = new Survey(context, repair);
        read = own.rows("accounts-read", 1);
    }

    @Override
    public void entry(Superstep step) {
        // Those of an earlier try no longer take any heap.
        repair.spend(-Effort.entriesOf(repair.links()));
        repair.links().clear();
        read.add(0);
        survey.informant.renewRoots(step);
        step(step);
    }

    @Override
    public void step(Superstep step) {
        survey.advance(step);
        repair.requireRoom(step);
        if (!Losses.stillHold(step, repair)) {
            repair.raise(Repair.IS_OUTDATED);
        }
        LongStream.Builder keys = LongStream.builder();
        IntStream.range((int) read.get(0, 0), repair.leaving.size())
                .forEach(row -> keys.add(repair.leaving.get(row, 0)));
        read.set(0, 0, repair.leaving.size());
        for (Rows wanted : step.inbox(ELSEWHERE)) {
            IntStream.range(0, wanted.size()).forEach(row -> keys.add(LinkStore.keyOf(wanted.get(row, 1), partition)));
        }
        keepLinks(step, keys.build());
    }

    private void keepLinks(Superstep step, LongStream keys) {
        Rows ranges = new Rows(SetsView.LIMIT + 1);
        keys.sorted().forEach(key -> ranges.add(key, Long.MIN_VALUE, Long.MAX_VALUE, FIRST_LIMIT));
        if (ranges.isEmpty()) {
            return;
        }
        SetsView links = LinksLeft.view(step, repair.to());
        KeyedRows grown = new KeyedRows(2);
        LinkReads.read(step, links, ranges, (range, first) -> {
            Rows entries = first;
            for (int limit = FIRST_LIMIT; keep(step, entries, grown) && entries.size() == limit; ) {
                limit = HeapCosts.entriesPerRead(step, 2 * limit);
                entries = links.read(
                        SetsView.Position.after(entries, entries.size() - 1), ranges.get(range, SetsView.KEY), limit);
            }
            return repair.spend(0);
        });
        survey.informant.renewSets(step, grown);
    }

    /** Tells whether the repair goes on. */
    private boolean keep(Superstep step, Rows entries, KeyedRows grown) {
        // The second forest gets later links with its arrears.
        long before = Binding.of(step).finalBefore(repair.startOfWindow());
        long kept = Effort.entriesOf(repair.links());
        for (int row = 0; row < entries.size(); row++) {
            long account = LinkStore.accountOf(entries.get(row, SetsView.KEY), partition);
            long value = entries.get(row, SetsView.VALUE);
            long time = entries.get(row, SetsView.FIRST_TIME);
            if (time == SetsView.REMOVED) {
                continue;
            }
            if (LinkStore.isMark(value)) {
                step.outbox(ELSEWHERE).send(value, account);
            } else if (time < before) {
                repair.links().add(account, LinkStore.neighbourIn(value), time);
                repair.links().appendBytesOf(entries, row);
            }
            if (time >= repair.beganAt()) {
                int known = grown.insert(account);
                grown.set(known, 1, Math.max(time, grown.get(known, 1)));
            }
        }
        return repair.spend(Effort.entriesOf(repair.links()) - kept)
                && repair.work(entries.size() / Effort.READS_PER_ENTRY);
    }
}
