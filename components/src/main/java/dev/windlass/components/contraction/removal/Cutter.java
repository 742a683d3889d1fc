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

/**
 * Writes one lane's tombstones into the link store in one superstep, and counts the work. A link is removed once the
 * owners of both its accounts have written theirs.
 */
final class Cutter {
    /** Finding a position in the link store costs about as much as reading this many entries. */
    static final int ENTRIES_PER_SEEK = 32;

    private static final int SLICE_ENTRIES = 32_768;

    /** The bytes that a packed tombstone takes, without its link's kind. */
    private static final int BYTES_PER_TOMBSTONE = 8;

    /** The bytes that the {@link RemovalListener} stores for each removed link. */
    private static final int BYTES_PER_NOTE = 24;

    final Superstep step;
    final Lane lane;

    // The until of the first and of the last retraction whose tombstones are being written.
    final long firstFence;
    final long until;

    /** Whether a {@link SeenScan} runs after these tombstones, and so must be able to tell them from the ones that it writes itself. */
    final boolean precedesScan;

    final int partition;
    final long window;
    private final Sets links;
    private final RemovalListener listener;
    private final CutLinks cutLinks;
    private final Expired expired;
    private long work;
    private long writtenBytes;
    private boolean hasSent;

    Cutter(Superstep step, LoopContext context, Lane lane, long firstFence, RemovalListener listener) {
        this.step = step;
        partition = context.partition();
        window = context.window();
        this.lane = lane;
        this.firstFence = firstFence;
        until = Progress.TAKEN_UP.get(step, lane.number);
        precedesScan = lane == Lane.SLOW && SeenScan.waitsForNames(step, firstFence, until);
        this.listener = listener;
        cutLinks = new CutLinks(step, context, lane, listener);
        expired = new Expired(step);
        links = step.sets(LinkStore.LINKS);
    }

    /**
     * Returns the channel that asks an account's owner to remove a link. A row has the account, its neighbour, the
     * fence and the kind. The fence is sent as {@code ~fence} if the account is to be forgotten once it has no link
     * (see {@link Expired}).
     */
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
                long fence = ends.get(row, 2);
                cutEnd(ends.get(row, 0), ends.get(row, 1), ends.copyBytes(row), fence < 0 ? ~fence : fence);
                noteExpired(ends.get(row, 0), /* forgets= */ fence < 0);
            }
        }
    }

    /** Removes a link in this partition only, for cases where the other account's owner finds its own part by itself. */
    void cutHere(long own, long other, byte[] kind, long firstTime, long fence) {
        cutEnd(own, other, kind, fence);
        cutLinks.add(own, other, kind, firstTime, fence);
        writtenBytes += BYTES_PER_NOTE;
    }

    void cutBothEnds(long own, long other, byte[] kind, long firstTime, long fence, boolean forgets) {
        cutHere(own, other, kind, firstTime, fence);
        noteExpired(own, forgets);
        Outbox out = outbox(channelOf(lane));
        out.send(other, own, forgets ? ~fence : fence);
        out.appendBytes(kind, 0, kind.length);
    }

    /**
     * Removes this partition's side of a link, without a message, when the other account's owner is sure to find and remove the
     * other side. Only one of the two tells the listener.
     */
    void cutOwnEnd(long own, long other, byte[] kind, long firstTime, long fence, boolean forgets) {
        addTombstone(Keys.addressIndex(own), other, kind, fence);
        noteExpired(own, forgets);
        if (LinksLeft.isListedFrom(own, other)) {
            cutLinks.add(own, other, kind, firstTime, fence);
            writtenBytes += BYTES_PER_NOTE;
        }
    }

    void noteRetracted(long own, long fence) {
        listener.retracted(step, lane, fence, own);
        noteOvertaking(own);
    }

    /** Returns a view of the sightings before {@link #until} that the retractions in {@code cut} do not remove. */
    SetsView linksLeftBy(Cut cut) {
        return links.view(until, cut.quick(), cut.slow());
    }

    /** Returns a channel's outbox, and notes that this superstep sends something. So call it only to send. */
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

    /** Returns how many entries of the link store each kind of work, such as a scan, may read in this superstep. */
    int sliceEntries() {
        return HeapCosts.entriesPerRead(step, SLICE_ENTRIES);
    }

    /** Returns about how many bytes this cutter's tombstones and the listener's notes add to the pass's changes. */
    long writtenBytes() {
        return writtenBytes;
    }

    long work() {
        return work;
    }

    /**
     * Writes a link's tombstones in this partition, in both directions. The reverse entry is seldom here, but a
     * needless tombstone costs less than a read, and the store drops it at its next merge.
     */
    private void cutEnd(long own, long other, byte[] kind, long fence) {
        addTombstone(Keys.addressIndex(own), other, kind, fence);
        addTombstone(LinkStore.keyOf(other, partition), own, kind, fence);
        noteOvertaking(own);
    }

    private void noteOvertaking(long own) {
        if (lane == Lane.QUICK) {
            expired.noteOvertaking(Keys.addressIndex(own));
        }
    }

    private void addTombstone(long key, long neighbour, byte[] kind, long fence) {
        long value = LinkStore.valueOf(neighbour);
        if (precedesScan) {
            links.removeOpenly(lane.number, fence, key, value, kind, 0, kind.length);
        } else {
            links.remove(lane.number, fence, key, value, kind, 0, kind.length);
        }
        work++;
        writtenBytes += BYTES_PER_TOMBSTONE + kind.length;
    }

    private void noteExpired(long own, boolean forgets) {
        if (forgets) {
            expired.add(Keys.addressIndex(own), until);
        }
    }
}
