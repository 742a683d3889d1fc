package dev.windlass.components.contraction.removal;

import static dev.windlass.api.SetsView.FIRST_TIME;
import static dev.windlass.api.SetsView.KEY;
import static dev.windlass.api.SetsView.LAST_TIME;
import static dev.windlass.api.SetsView.VALUE;

import dev.windlass.api.Archive;
import dev.windlass.api.ArchiveSpec;
import dev.windlass.api.Channel;
import dev.windlass.api.Dataflow;
import dev.windlass.api.Keys;
import dev.windlass.api.LoopPhase;
import dev.windlass.api.Outbox;
import dev.windlass.api.Rows;
import dev.windlass.api.SetsView;
import dev.windlass.api.SetsView.Position;
import dev.windlass.components.contraction.store.LinkStore;
import dev.windlass.components.link.LinkRows;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;

/**
 * Goes through all links of a partition's own accounts, and cuts those that a retraction's {@link Seen} matches. It is valid for one
 * superstep.
 *
 * <p>An account's entry has all sightings of its link, unless the account has the mark of the neighbour's partition. Then the neighbour's
 * entry has the rest, and its owner decides.
 */
final class SeenScan {
    /** The first of the {@link RetractionRows} of each such retraction, with its {@code until}. Every partition has them all. */
    static final ArchiveSpec RULES = new ArchiveSpec("seen-rules-v1", LinkRows.WIDTH);

    /** A neighbour, an account, and the times of the account's entry, with the kind. */
    private static final Channel PARTS = Channel.byAddress("seen-parts", SetsView.WIDTH);

    private static final int SLICE_ENTRIES = 32_768;
    private static final int RULES_PER_ENTRY = 16;
    private static final long LAST_OWN_KEY = Integer.MAX_VALUE;

    private final Cutter cutter;
    private final SetsView links;
    private final List<Seen> rules = new ArrayList<>();

    SeenScan(Cutter cutter) {
        this.cutter = cutter;
        links = cutter.linksLeftBy(new Cut(cutter.until - 1, cutter.until - 1));
        Archive stored = cutter.step.archive(RULES);
        Rows all = stored.read(0, stored.size());
        for (int row = 0; row < all.size(); row++) {
            if (all.get(row, 0) == cutter.until) {
                rules.add(Objects.requireNonNull(
                        RetractionRows.summaryIn(all, row).seen()));
            }
        }
    }

    static void declareIn(Dataflow flow) {
        flow.declare(RULES, PARTS);
    }

    /** Gets ready for the next scan, once all partitions have ended one. */
    static void reset(LoopPhase phase, long until) {
        Cursor.SEEN.set(phase, LinkStore.FIRST_LINK);
        Archive stored = phase.archive(RULES);
        if (stored.size() > 0 && stored.get(stored.size() - 1, 0) <= until) {
            stored.clear();
        }
    }

    void receive() {
        Rows parts = new Rows(SetsView.WIDTH);
        cutter.step.inbox(PARTS).forEach(batch -> parts.addRange(batch, 0, batch.size()));
        Rows asked = new Rows(SetsView.WIDTH);
        for (int row : Cutter.inOrder(parts, KEY, VALUE)) {
            if (!asked.isEmpty() && isSamePair(asked, asked.size() - 1, parts, row)) {
                decide(asked);
                asked.clear();
            }
            asked.addCopy(parts, row);
        }
        if (!asked.isEmpty()) {
            decide(asked);
        }
    }

    void advance() {
        if (isDone()) {
            return;
        }
        Position stored = Cursor.SEEN.get(cutter.step);
        Position from = stored.key() < 0 ? LinkStore.FIRST_LINK : stored;
        int weight = 1 + rules.size() / RULES_PER_ENTRY;
        int limit = Math.ceilDiv(SLICE_ENTRIES, weight);
        Rows entries = links.read(from, LAST_OWN_KEY, limit);
        Cursor.SEEN.set(cutter.step, entries.size() < limit ? Cursor.END : Position.after(entries, limit - 1));
        cutter.count((long) entries.size() * weight);
        long markedKey = from.key();
        long mark = markBefore(from);
        for (int row = 0; row < entries.size(); row++) {
            long value = entries.get(row, VALUE);
            if (LinkStore.isMark(value)) {
                markedKey = entries.get(row, KEY);
                mark = value;
            } else if (matches(entries.get(row, FIRST_TIME), latestIn(entries, row), entries, row)) {
                cutOrAsk(
                        entries,
                        row,
                        markedKey == entries.get(row, KEY) && mark == LinkStore.markOf(LinkStore.partitionIn(value)));
            }
        }
    }

    boolean isDone() {
        return Cursor.SEEN.get(cutter.step).key() == Cursor.END.key();
    }

    /** Returns the mark that a place lies behind, or -1. */
    private long markBefore(Position place) {
        long mark = LinkStore.markOf(LinkStore.partitionIn(place.value()));
        Rows first = links.read(new Position(place.key(), mark, new byte[0]), place.key(), 1);
        return !first.isEmpty() && first.get(0, VALUE) == mark ? mark : -1;
    }

    private void cutOrAsk(Rows entries, int row, boolean isPart) {
        long own = LinkStore.accountOf(entries.get(row, KEY), cutter.partition);
        long other = LinkStore.neighbourIn(entries.get(row, VALUE));
        if (isPart) {
            Outbox out = cutter.outbox(PARTS);
            out.send(other, own, entries.get(row, FIRST_TIME), latestIn(entries, row));
            out.appendBytes(entries.bytes(), entries.bytesOffset(row), entries.bytesLength(row));
            cutter.count(Cutter.ENTRIES_PER_SEEK);
        } else {
            cutter.cutHere(own, other, entries.copyBytes(row));
        }
    }

    /** The parts are in order, and each is of another pair. */
    private void decide(Rows asked) {
        Rows ranges = new Rows(SetsView.WIDTH);
        for (int row = 0; row < asked.size(); row++) {
            long value = LinkStore.valueOf(asked.get(row, VALUE));
            ranges.add(Keys.addressIndex(asked.get(row, KEY)), value, value, 1);
            ranges.appendBytesOf(asked, row);
        }
        Rows own = links.readEach(ranges);
        for (int row = 0, next = 0; row < asked.size(); row++) {
            long first = asked.get(row, FIRST_TIME);
            long last = asked.get(row, LAST_TIME);
            if (next < own.size() && isSamePair(own, next, ranges, row)) {
                if (own.get(next, FIRST_TIME) != SetsView.REMOVED
                        && Arrays.equals(own.copyBytes(next), asked.copyBytes(row))) {
                    first = Math.min(first, own.get(next, FIRST_TIME));
                    last = Math.max(last, latestIn(own, next));
                }
                next++;
            }
            if (matches(first, last, asked, row)) {
                cutter.cutBothEnds(asked.get(row, KEY), asked.get(row, VALUE), asked.copyBytes(row));
            }
        }
    }

    /** The row gives the kind. */
    private boolean matches(long first, long last, Rows rows, int row) {
        for (Seen rule : rules) {
            if (first != SetsView.REMOVED && rule.covers(first, last) && rule.isFor(rows.copyBytes(row))) {
                return true;
            }
        }
        return false;
    }

    /** Only a backup has bounds here, for links that this scan had left when it was taken. A bound leaves them too. */
    private static long latestIn(Rows entries, int row) {
        long last = entries.get(row, LAST_TIME);
        return SetsView.isKnown(last) ? last : ~last;
    }

    private static boolean isSamePair(Rows rows, int row, Rows others, int other) {
        return rows.get(row, KEY) == others.get(other, KEY) && rows.get(row, VALUE) == others.get(other, VALUE);
    }
}
