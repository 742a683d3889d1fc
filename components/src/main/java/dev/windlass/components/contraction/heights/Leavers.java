package dev.windlass.components.contraction.heights;

import dev.windlass.api.Channel;
import dev.windlass.api.KeyedRows;
import dev.windlass.api.Keys;
import dev.windlass.api.LoopContext;
import dev.windlass.api.Outbox;
import dev.windlass.api.Rows;
import dev.windlass.api.Superstep;
import dev.windlass.components.contraction.removal.Cut;
import dev.windlass.components.contraction.removal.LinksLeft;
import dev.windlass.components.contraction.stages.Variables;
import dev.windlass.components.contraction.store.Binding;
import dev.windlass.components.contraction.store.HeapCosts;
import java.util.stream.IntStream;

/**
 * One partition's accounts that are to leave their rings. While the forest gets no new links, this class reads their remaining
 * links, by which they will be joined into rings again. Each neighbour that stays becomes an {@linkplain Ends end}, and has to be
 * proved connected in turn. So it is safe to let any account leave, even one that is in fact still connected.
 */
final class Leavers {
    /** Tells an account's owner that the account has to leave its ring. */
    static final Channel ORDERS = Channel.byAddress("cut-off", 1);

    /**
     * Asks a partition to read the links that it stores for a hub which leaves its ring. A row has an address in that
     * partition, the hub, and the time from which the hub's links need not be reported to its neighbours.
     */
    static final Channel SHARES = Channel.byAddress("shares-of-cut-off", 3);

    /**
     * Tells an account's owner that a neighbour leaves, and hands it their link to join again. A row has the account, the neighbour,
     * and when the link was first seen. Its bytes are the link's kind.
     */
    static final Channel NEIGHBOURS = Channel.byAddress("neighbours-of-cut-off", 3);

    private static final int FIRST_LIMIT = 32;

    /** A kind of so many bytes takes as much heap as another link, until it is joined again. */
    private static final int KIND_BYTES_PER_LINK = 32;

    private enum Count {
        READ,
        LACKS_LINKS
    }

    private final int partition;
    private final Ends ends;
    private final long joinedBefore;

    /** For each leaving account, its row in {@link Ends}, and 1 if its whole ring is known to leave. */
    private final Rows leaving;

    private final Rows links;
    private final Variables<Count> counts;

    /**
     * The leaving accounts' remaining links are added to {@code links}, as rows of {@link LinksLeft} with the two accounts in any
     * order.
     */
    Leavers(LoopContext context, Ends ends, long joinedBefore, Rows links) {
        this.joinedBefore = joinedBefore;
        this.partition = context.partition();
        this.ends = ends;
        this.links = links;
        leaving = context.rows("cut-off", 2);
        counts = new Variables<>(context, "cut-off-counts");
    }

    void add(Superstep step, int slot, boolean withWholeRing) {
        addEnd(ends.add(step, slot), withWholeRing);
    }

    /** Makes a staged account leave, and returns false if the account no longer exists. */
    boolean addStaged(Superstep step, int slot) {
        int end = ends.addEvenIfStaged(step, slot);
        addEnd(end, /* withWholeRing= */ false);
        return end != KeyedRows.ABSENT;
    }

    private void addEnd(int end, boolean withWholeRing) {
        if (end != KeyedRows.ABSENT && ends.stateOf(end) != Ends.State.LEAVING) {
            ends.setState(end, Ends.State.LEAVING);
            leaving.add(end, withWholeRing ? 1 : 0);
        }
    }

    void receive(Superstep step) {
        for (Rows orders : step.inbox(ORDERS)) {
            for (int row = 0; row < orders.size(); row++) {
                add(step, Keys.addressIndex(orders.get(row, 0)), /* withWholeRing= */ false);
            }
        }
        Binding binding = Binding.of(step);
        for (Rows batch : step.inbox(NEIGHBOURS)) {
            for (int row = 0; row < batch.size(); row++) {
                int slot = Keys.addressIndex(batch.get(row, 0));
                boolean binds = binding.admits(slot, batch.get(row, 2));
                // If both accounts leave, each reports the link to the other, so only one of the two copies is kept.
                if (!binds || !ends.isLeaving(slot) || LinksLeft.isListedFrom(batch.get(row, 0), batch.get(row, 1))) {
                    links.addCopy(batch, row);
                }
                if (binds) {
                    ends.noteLeavingNeighbour(step, slot, batch.get(row, 1));
                }
            }
        }
    }

    void forgetLinks() {
        links.clear();
        IntStream.range(0, leaving.size()).forEach(row -> leaving.set(row, 1, 0));
        counts.set(Count.READ, 0);
    }

    /** Reads the links of the leaving accounts that have not been read yet. It stops early once it holds more than {@code most} links. */
    void readLinks(Superstep step, Cut cut, long most) {
        Binding binding = Binding.of(step);
        Rows shares = new Rows(SHARES.width());
        step.inbox(SHARES).forEach(batch -> shares.addRange(batch, 0, batch.size()));
        for (int row = (int) counts.get(Count.READ); row < leaving.size(); row++) {
            int slot = ends.slotOf(endOf(row));
            shares.add(0, Keys.address(partition, slot), leaving.get(row, 1) == 0 ? binding.fullSince(slot) : 0);
        }
        counts.set(Count.READ, leaving.size());
        if (shares.isEmpty()) {
            return;
        }
        Pages pages = new Pages(step, partition, cut, /* needsEarliest= */ true);
        for (int share = 0; share < shares.size(); share++) {
            pages.request(shares.get(share, 1), Pages.FIRST, FIRST_LIMIT, share);
        }
        long[] read = {links.size()};
        pages.read((share, page) -> {
            if (read[0] <= most) {
                read[0] += IntStream.range(page.from, page.to)
                        .filter(page::isLeft)
                        .mapToLong(entry -> 1 + page.entries.bytesLength(entry) / KIND_BYTES_PER_LINK)
                        .sum();
                keep(step, shares.get(share, 1), shares.get(share, 2), page);
                if (page.next != Pages.END) {
                    pages.request(
                            shares.get(share, 1),
                            page.next,
                            Math.min(page.nextLimit(), HeapCosts.entriesPerSuperstep(step)),
                            share);
                }
            } else {
                counts.set(Count.LACKS_LINKS, true);
            }
        });
    }

    boolean lacksLinks() {
        return counts.is(Count.LACKS_LINKS);
    }

    int size() {
        return leaving.size();
    }

    int endOf(int row) {
        return (int) leaving.get(row, 0);
    }

    private void keep(Superstep step, long account, long fullSince, Pages.Page page) {
        // Skip links from this time on: a cap may still stop them from binding, and their window will give them to the
        // forest anyway.
        long before = Binding.of(step).finalBefore(joinedBefore);
        for (int entry = page.from; entry < page.to; entry++) {
            if (page.isMark(entry)) {
                step.outbox(SHARES).send(page.placeOf(entry), account, fullSince);
            } else if (page.mayBind(entry, Math.min(before, fullSince))) {
                Outbox neighbour = step.outbox(NEIGHBOURS);
                neighbour.send(page.neighbourOf(entry), account, page.timeOf(entry));
                neighbour.appendBytes(
                        page.entries.bytes(), page.entries.bytesOffset(entry), page.entries.bytesLength(entry));
            } else if (page.isLeft(entry) && page.timeOf(entry) < before) {
                links.add(account, page.neighbourOf(entry), page.timeOf(entry));
                links.appendBytesOf(page.entries, entry);
            }
        }
    }
}
