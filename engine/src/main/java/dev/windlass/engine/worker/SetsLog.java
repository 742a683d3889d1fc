package dev.windlass.engine.worker;

import dev.windlass.engine.Limit;
import dev.windlass.engine.log.Attachment;
import dev.windlass.engine.log.Journal;
import dev.windlass.engine.log.Span;
import dev.windlass.engine.protocol.NodeContext;
import dev.windlass.engine.replica.MemoryCopy;
import dev.windlass.engine.replica.StateRecord;
import dev.windlass.engine.replica.Upkeep;
import dev.windlass.engine.state.AllSets;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;

/**
 * Keeps a partition's sets small in its journal. Each pass logs its sorted runs of new entries with its other changes,
 * so repeated values pile up there. Once they take enough room, the owner attaches a merged copy of the sets to the
 * journal, and then strips the runs from the records that this covers. So the journal's share follows the distinct
 * values, however many windows are kept.
 */
final class SetsLog {
    /** A new merged copy of the sets is written once the repeats in the journal take this share of its size. */
    private static final double REPEATS_SHARE = 0.4;

    /** A new merged copy costs three ledgers, so it is written only to free at least 1/8 of a full ledger. */
    private static final int LEAST_REPEATS_PER_SEGMENT = 8;

    /** A ledger is not rewritten if more than this share of it would be kept. */
    private static final double MOST_KEPT_SHARE = 0.9;

    private final NodeContext node;
    private final Journal journal;
    private final MemoryCopy copy;
    private final AllSets sets;

    /** The part of the journal whose sets' entries are in the merged copy, and may still be in its records too. */
    private Span toThin;

    SetsLog(NodeContext node, Journal journal, MemoryCopy copy) {
        this.node = node;
        this.journal = journal;
        this.copy = copy;
        this.sets = copy.state().sets();
        this.toThin = attached().map(Attachment.Sets::replaces).orElse(new Span(0, 0));
    }

    void tidy(Upkeep upkeep) {
        if (toThin.start() < toThin.end()) {
            upkeep.offer(this::thin);
        } else if (hasManyRepeats()) {
            upkeep.offer(this::attach);
        }
    }

    /** Returns how much would have to be written before the records up to a window could be dropped. */
    long bytesToCover(long window) {
        return attached().filter(last -> last.window() >= window).isPresent() ? 0 : sets.bytes();
    }

    /**
     * Writes a merged copy of the sets, unless the journal has one that covers the window. The window must be
     * published.
     */
    void cover(long window) {
        if (bytesToCover(window) > 0) {
            attach();
        }
    }

    private boolean hasManyRepeats() {
        long repeats = copy.loggedRunBytes() - sets.bytes();
        return repeats
                        > Math.max(
                                (long) (REPEATS_SHARE * sets.bytes()),
                                node.tuning().segmentBytes() / LEAST_REPEATS_PER_SEGMENT)
                && attached().filter(last -> last.window() >= copy.published()).isEmpty();
    }

    private void attach() {
        long window = copy.published();
        int pageEntries = node.tuning().limit(Limit.CHECKPOINT_PAGE_ROWS);
        long bytes = sets.bytes();
        List<Supplier<byte[]>> pages = node.fibers().compute(() -> sets.pagesAt(window, pageEntries)).stream()
                .<Supplier<byte[]>>map(page -> () -> StateRecord.CHECKPOINT_PAGE.encode(page.get()))
                .toList();
        var attachment = new Attachment.Sets(window, bytes, new Span(toThin.start(), journal.endSegment()));
        journal.attach(attachment, pages, Attachment.Sets.class::isInstance);
        copy.noteAttached(attachment);
        toThin = attachment.replaces();
    }

    /**
     * Strips the sets' entries from the next records that the merged copy covers. When all are done it says so in the
     * copy's name, so that the next owner does not read those records again.
     */
    private void thin() {
        Attachment.Sets last = attached().orElseThrow();
        boolean hasEnded = journal.hasEndedBefore(toThin.end());
        long reached = journal.thin(toThin, StateRecord.sieveOfRuns(last.window(), MOST_KEPT_SHARE));
        if (hasEnded && reached == toThin.start()) {
            reached = toThin.end();
            journal.rename(last, new Attachment.Sets(last.window(), last.bytes(), new Span(reached, reached)));
        }
        toThin = new Span(reached, toThin.end());
    }

    private Optional<Attachment.Sets> attached() {
        return Attachment.Sets.among(journal.attachments());
    }
}
