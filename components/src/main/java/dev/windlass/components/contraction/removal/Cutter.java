package dev.windlass.components.contraction.removal;

import dev.windlass.api.Channel;
import dev.windlass.api.Keys;
import dev.windlass.api.LoopContext;
import dev.windlass.api.Outbox;
import dev.windlass.api.Rows;
import dev.windlass.api.Sets;
import dev.windlass.api.SetsView;
import dev.windlass.api.Superstep;
import dev.windlass.components.contraction.store.HeapCosts;
import dev.windlass.components.contraction.store.LinkStore;
import java.util.Arrays;
import java.util.stream.IntStream;

/** Sets one lane's tombstones in one superstep, and counts the work. A link is removed once the owners of both its ends have cut it. */
final class Cutter {
    /** Finding a place in the store costs about as much as reading this many entries. */
    static final int ENTRIES_PER_SEEK = 32;

    private static final int SLICE_ENTRIES = 32_768;

    /** As it is packed, without its kind. */
    private static final int BYTES_PER_TOMBSTONE = 8;

    /** What the listener keeps of a link. */
    private static final int BYTES_PER_NOTE = 24;

    final Superstep step;
    final Lane lane;

    // The first and the last of the fences that are being worked on.
    final long firstFence;
    final long until;

    final int partition;
    private final Sets links;
    private final RemovalListener listener;
    private final CutLinks cutLinks;
    private long work;
    private long writtenBytes;
    private boolean hasSent;

    Cutter(Superstep step, LoopContext context, Lane lane, long firstFence, RemovalListener listener) {
        this.step = step;
        partition = context.partition();
        this.lane = lane;
        this.firstFence = firstFence;
        until = Progress.TAKEN_UP.get(step, lane.number);
        this.listener = listener;
        cutLinks = new CutLinks(step, context, lane, listener);
        links = step.sets(LinkStore.LINKS);
    }

    /** An account, its neighbour and a fence, with the kind. */
    static Channel channelOf(Lane lane) {
        return Channel.byAddress(lane.nameOf("cut-ends"), 3);
    }

    static boolean areEqual(Rows rows, int row, int other) {
        return IntStream.range(0, rows.width()).allMatch(field -> rows.get(row, field) == rows.get(other, field))
                && Arrays.equals(rows.copyBytes(row), rows.copyBytes(other));
    }

    void receive() {
        cutLinks.receive();
        for (Rows ends : step.inbox(channelOf(lane))) {
            for (int row = 0; row < ends.size(); row++) {
                cutEnd(ends.get(row, 0), ends.get(row, 1), ends.copyBytes(row), ends.get(row, 2));
            }
        }
    }

    /** For a link that the other owner finds by itself, if it has a part of it. */
    void cutHere(long own, long other, byte[] kind, long firstTime, long fence) {
        cutEnd(own, other, kind, fence);
        cutLinks.add(own, other, kind, firstTime, fence);
        writtenBytes += BYTES_PER_NOTE;
    }

    void cutBothEnds(long own, long other, byte[] kind, long firstTime, long fence) {
        cutHere(own, other, kind, firstTime, fence);
        Outbox out = outbox(channelOf(lane));
        out.send(other, own, fence);
        out.appendBytes(kind, 0, kind.length);
    }

    void noteRetracted(long own, long fence) {
        listener.retracted(step, lane, fence, own);
    }

    /** Returns the sightings before {@link #until} that a cut leaves. */
    SetsView linksLeftBy(Cut cut) {
        return links.view(until, cut.quick(), cut.slow());
    }

    /** The caller sends something there. */
    Outbox outbox(Channel channel) {
        hasSent = true;
        return step.outbox(channel);
    }

    boolean hasSent() {
        return hasSent || cutLinks.hasSent();
    }

    void count(long entries) {
        work += entries;
    }

    /** Returns how many entries one part of the work may read in this superstep. */
    int sliceEntries() {
        return HeapCosts.entriesPerRead(step, SLICE_ENTRIES);
    }

    /** Returns about what its tombstones and the listener's notes add to the pass's changes. */
    long writtenBytes() {
        return writtenBytes;
    }

    long work() {
        return work;
    }

    /** The other's end is seldom here, but a tombstone for nothing costs less than a read, and soon goes in a merge. */
    private void cutEnd(long own, long other, byte[] kind, long fence) {
        links.remove(lane.number, fence, Keys.addressIndex(own), LinkStore.valueOf(other), kind, 0, kind.length);
        links.remove(
                lane.number, fence, LinkStore.keyOf(other, partition), LinkStore.valueOf(own), kind, 0, kind.length);
        work += 2;
        writtenBytes += 2L * (BYTES_PER_TOMBSTONE + kind.length);
    }
}
