package dev.windlass.components.contraction.removal;

import dev.windlass.api.ArchiveSpec;
import dev.windlass.api.Channel;
import dev.windlass.api.Dataflow;
import dev.windlass.api.Keys;
import dev.windlass.api.Outbox;
import dev.windlass.api.Rows;
import dev.windlass.api.SetsView;
import dev.windlass.components.common.RowOrder;
import dev.windlass.components.contraction.store.LinkStore;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Removes the links of retracted accounts and pairs from one partition's link store. Each account or pair is a range of
 * the store, called a <em>listing</em>. A long one goes to the end of the queue after each slice, so that it holds up
 * no others. An instance is valid for one superstep.
 */
final class Listings {
    private static final int AT_ONCE = 2_048;
    private static final int LEAST_ENTRIES_OF_EACH = 4;

    // The fields of a listing, which is a range of the link store to remove. Field 0 is the partition's address in a
    // message, and the bytes are the kind to start from.
    private static final int KEY = 1;
    private static final int FIRST_VALUE = 2;
    private static final int LAST_VALUE = 3;
    private static final int FENCE = 4;
    private static final int WIDTH = 5;
    /** Stands in place of a range's last value, if the range is just one neighbour and kind. */
    private static final long ONE_LINK = -1;

    private static final byte[] NO_KIND = {};

    private final Cutter cutter;
    private final Backlog backlog;
    private final Channel channel;
    private final Rows added = new Rows(WIDTH);

    Listings(Cutter cutter) {
        this.cutter = cutter;
        backlog = backlogOf(cutter.lane);
        channel = channelOf(cutter.lane);
    }

    static void declareIn(Dataflow flow, Lane lane) {
        flow.declare(backlogOf(lane).spec(), channelOf(lane));
    }

    private static Backlog backlogOf(Lane lane) {
        return new Backlog(new ArchiveSpec(lane.nameOf("retracted-stretches-v1"), WIDTH), Progress.LISTINGS_DONE, lane);
    }

    private static Channel channelOf(Lane lane) {
        return Channel.byAddress(lane.nameOf("stretches-to-cut"), WIDTH);
    }

    void addAccount(long own, long fence) {
        added.add(0, Keys.addressIndex(own), 0, Long.MAX_VALUE, fence);
    }

    /**
     * Queues the removal of a pair's links here and at the other account's owner, since each may have sightings and kinds that the
     * other lacks.
     */
    void addPair(long own, long other, byte @Nullable [] kind, long fence) {
        byte[] from = kind == null ? NO_KIND : kind;
        added.add(
                0,
                Keys.addressIndex(own),
                LinkStore.valueOf(other),
                kind == null ? LinkStore.valueOf(other) : ONE_LINK,
                fence);
        added.appendBytes(from, 0, from.length);
        Outbox out = cutter.outbox(channel);
        out.send(
                other,
                Keys.addressIndex(other),
                LinkStore.valueOf(own),
                kind == null ? LinkStore.valueOf(own) : ONE_LINK,
                fence);
        out.appendBytes(from, 0, from.length);
    }

    void receive() {
        for (Rows batch : cutter.step.inbox(channel)) {
            for (int row = 0; row < batch.size(); row++) {
                added.set(added.addCopy(batch, row), 0, 0);
            }
        }
    }

    void advance() {
        Rows due = new Rows(WIDTH);
        int atOnce = Math.min(AT_ONCE, cutter.sliceEntries() / LEAST_ENTRIES_OF_EACH);
        if (added.size() > atOnce || backlog.hasAny(cutter.step, 0)) {
            flush();
            due = backlog.take(cutter.step, 0, atOnce);
        } else {
            due.addRange(added, 0, added.size());
            added.clear();
        }
        int limit = cutter.sliceEntries() / Math.max(1, due.size());
        listInOrder(due, limit);
    }

    /** Stores the ranges of links to remove that were added in this superstep. Call it at the superstep's end. */
    void flush() {
        backlog.add(cutter.step, added);
        added.clear();
    }

    boolean isDone() {
        return !backlog.hasAny(cutter.step, 0);
    }

    /**
     * Removes the links in some ranges, in the link store's order. One read takes only ranges that do not overlap, so
     * an overlapping one starts another read.
     */
    private void listInOrder(Rows listings, int limit) {
        Rows apart = new Rows(WIDTH);
        Rows ranges = new Rows(SetsView.WIDTH);
        int previous = -1;
        for (int row : RowOrder.by(listings, KEY, FIRST_VALUE)) {
            int last = ranges.size() - 1;
            long key = listings.get(row, KEY);
            long first = listings.get(row, FIRST_VALUE);
            if (last >= 0 && ranges.get(last, SetsView.KEY) == key && ranges.get(last, SetsView.LAST_VALUE) >= first) {
                if (Cutter.areEqual(listings, row, previous)) {
                    continue;
                }
                list(apart, ranges, limit);
                apart.clear();
                ranges.clear();
            }
            boolean isOne = listings.get(row, LAST_VALUE) == ONE_LINK;
            ranges.add(key, first, isOne ? first : listings.get(row, LAST_VALUE), isOne ? 1 : limit);
            ranges.appendBytesOf(listings, row);
            apart.addCopy(listings, row);
            previous = row;
        }
        if (!ranges.isEmpty()) {
            list(apart, ranges, limit);
        }
    }

    private void list(Rows apart, Rows ranges, int limit) {
        // Skip only links that are certain to be gone already. What the other lane has marked may take effect later
        // than this. A tombstone of the retractions being worked on proves nothing either: a backup may have it from a
        // later window, without the one for the link's other end.
        Cut done = cutter.lane == Lane.QUICK
                ? new Cut(
                        cutter.firstFence - 1, Retractions.applied(cutter.step).slow())
                : new Cut(cutter.until, cutter.until - 1);
        Rows entries = cutter.linksLeftBy(done).readEach(ranges);
        cutter.count(entries.size() + (long) Cutter.ENTRIES_PER_SEEK * ranges.size());
        for (int range = 0, end = 0; range < ranges.size(); range++) {
            int start = end;
            while (end < entries.size()
                    && entries.get(end, SetsView.KEY) == ranges.get(range, SetsView.KEY)
                    && entries.get(end, SetsView.VALUE) <= ranges.get(range, SetsView.LAST_VALUE)) {
                end++;
            }
            cutAll(apart, range, entries, start, end, limit);
        }
    }

    private void cutAll(Rows listings, int listing, Rows entries, int start, int end, int limit) {
        boolean isOne = listings.get(listing, LAST_VALUE) == ONE_LINK;
        long fence = listings.get(listing, FENCE);
        for (int row = start; row < end; row++) {
            byte[] kind = entries.copyBytes(row);
            if (entries.get(row, SetsView.FIRST_TIME) != SetsView.REMOVED
                    && entries.get(row, SetsView.FIRST_TIME) < fence
                    && (!isOne || Arrays.equals(kind, listings.copyBytes(listing)))) {
                cut(
                        LinkStore.accountOf(entries.get(row, SetsView.KEY), cutter.partition),
                        entries.get(row, SetsView.VALUE),
                        kind,
                        entries.get(row, SetsView.FIRST_TIME),
                        fence);
            }
        }
        if (!isOne && end - start == limit) {
            SetsView.Position next = SetsView.Position.after(entries, end - 1);
            added.add(0, next.key(), next.value(), listings.get(listing, LAST_VALUE), fence);
            added.appendBytes(next.bytes(), 0, next.bytes().length);
        }
    }

    private void cut(long account, long value, byte[] kind, long firstTime, long fence) {
        if (LinkStore.isMark(value)) {
            cutter.outbox(channel)
                    .send(value, LinkStore.keyOf(account, LinkStore.partitionIn(value)), 0, Long.MAX_VALUE, fence);
        } else if (Keys.addressPartition(account) == cutter.partition) {
            cutter.cutBothEnds(account, LinkStore.neighbourIn(value), kind, firstTime, fence, /* forgets= */ false);
        } else {
            cutter.cutHere(LinkStore.neighbourIn(value), account, kind, firstTime, fence);
        }
    }
}
