package dev.windlass.components.contraction;

import dev.windlass.api.Channel;
import dev.windlass.api.LaterWindow;
import dev.windlass.api.LoopContext;
import dev.windlass.api.Outbox;
import dev.windlass.api.Rows;
import dev.windlass.api.Superstep;
import dev.windlass.components.contraction.store.Edge;
import dev.windlass.components.link.LinkEnd;
import dev.windlass.components.link.LinkRows;
import java.util.List;

/**
 * Starts one partition's links on their way to becoming {@linkplain Edge edges} between handles. Most go to the owner
 * of their {@code src}, and from there as {@link HalfLinks} to the owner of their {@code dst}. Two kinds are
 * {@link WaitingLinks} instead:
 *
 * <ul>
 *   <li>Those of a busy account, which would swamp its owner.
 *   <li>All, if there are few. That takes twice the messages, but has both ends looked up a superstep sooner. Only
 *       then can later windows share the pass, since the new accounts of those windows must get their slots after
 *       all of this window's (see {@link Newcomers}).
 * </ul>
 */
final class Intake {
    private static final int DST_KEY = 1;
    private static final int TIME = 2;

    /**
     * Takes a link to the owner of its {@code src}. A row has the key of the {@code src} and the fields above, with the
     * {@linkplain LinkRows link's} bytes.
     */
    static final Channel LINKS = Channel.byKey("links", TIME + 1);

    /** An account counts as busy if its links from all partitions could be 1/16 of all that its owner has to look up. */
    private static final int LOOKUPS_PER_BUSY_ACCOUNT = 16;

    /** An account must occur at least this often in a partition to count as busy, since many ordinary accounts occur twice. */
    private static final int LEAST_BUSY_COUNT = 3;

    private final LoopContext context;
    private final Strategy strategy;
    private final WaitingLinks waiting;

    Intake(LoopContext context, Strategy strategy, WaitingLinks waiting) {
        this.context = context;
        this.strategy = strategy;
        this.waiting = waiting;
    }

    /**
     * Starts the pass's links on their way: each is either sent to the owner of its {@code src}, or waits here while its accounts
     * are looked up.
     */
    void enter(Superstep step, List<Rows> input, boolean areFew) {
        long links = PassInput.size(input);
        Horizon.recall(step);
        input.forEach(batch -> step.contribute(Horizon.LATEST_TIME, latestTime(batch)));
        if (areFew) {
            waiting.reserve((int) links);
            input.forEach(this::askAboutAll);
        } else {
            long busyCount = 2 * links / context.partitions() / LOOKUPS_PER_BUSY_ACCOUNT;
            Repeats ends = new Repeats(2 * links, Math.max(LEAST_BUSY_COUNT, busyCount));
            if (strategy.sparesHubs()) {
                input.forEach(batch -> countEnds(batch, ends));
            }
            input.forEach(batch -> send(batch, ends, step.outbox(LINKS)));
        }
        waiting.ask(step, context.window());
    }

    /** Starts the links of a later window that shares this pass. Call it after {@link #enter}, for each such window in order. */
    void enterLater(Superstep step, LaterWindow later) {
        PassInput.links(later.input()).forEach(this::askAboutAll);
        waiting.ask(step, later.window());
    }

    /**
     * Looks up the {@code src} of the links that have arrived, and sends them on to the owner of their {@code dst}. Returns how many
     * there are.
     */
    long forward(Superstep step, OwnAccounts accounts) {
        long links = 0;
        for (Rows batch : step.inbox(LINKS)) {
            forward(batch, accounts, new HalfLinks(step));
            links += batch.size();
        }
        return links;
    }

    private static long latestTime(Rows batch) {
        long latest = Long.MIN_VALUE;
        for (int row = 0; row < batch.size(); row++) {
            latest = Math.max(latest, LinkRows.time(batch, row));
        }
        return latest;
    }

    private void askAboutAll(Rows batch) {
        for (int row = 0; row < batch.size(); row++) {
            waiting.add(batch, row, true, true);
        }
    }

    private static void countEnds(Rows batch, Repeats ends) {
        for (int row = 0; row < batch.size(); row++) {
            ends.add(LinkEnd.SRC.key(batch, row));
            ends.add(LinkEnd.DST.key(batch, row));
        }
    }

    private void send(Rows batch, Repeats ends, Outbox owners) {
        for (int row = 0; row < batch.size(); row++) {
            long src = LinkEnd.SRC.key(batch, row);
            long dst = LinkEnd.DST.key(batch, row);
            if (ends.isFrequent(src) || ends.isFrequent(dst)) {
                waiting.add(batch, row, ends.isFrequent(src), ends.isFrequent(dst));
                continue;
            }
            owners.send(src, dst, LinkRows.time(batch, row));
            if (batch.hasBytes()) {
                owners.appendBytes(batch.bytes(), batch.bytesOffset(row), batch.bytesLength(row));
            }
        }
    }

    private static void forward(Rows links, OwnAccounts accounts, HalfLinks onward) {
        Rows ids = LinkRows.srcIds(links);
        int[] slots = accounts.slotsOf(ids);
        for (int row = 0; row < slots.length; row++) {
            long dst = links.get(row, DST_KEY);
            long time = links.get(row, TIME);
            onward.send(
                    dst,
                    accounts.end(slots[row], time),
                    accounts.account(slots[row], ids, row) | Edge.SRC_BIT,
                    time,
                    LinkRows.tieBreaker(links.get(row, 0), dst, links, row),
                    links,
                    row);
        }
    }
}
