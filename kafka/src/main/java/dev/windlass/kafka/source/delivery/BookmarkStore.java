package dev.windlass.kafka.source.delivery;

import dev.windlass.client.Batch;
import dev.windlass.client.CompactLinks;
import dev.windlass.client.Turn;
import dev.windlass.kafka.Futures;
import dev.windlass.kafka.source.delivery.Rejections.Span;
import dev.windlass.kafka.source.log.Position;
import dev.windlass.kafka.source.parsing.RecordParser.TagChange;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;

/**
 * Stores a Kafka partition's progress in the cluster, under keys that do not expire. Any thread may use it.
 *
 * <p>A partition's batches are numbered. The number is the batch's <em>turn</em>, and each batch carries its
 * {@link Bookmark}. A source sends turn N + 1 only once it knows that the cluster has turn N, and the cluster takes
 * one batch for each turn. So the batches form a single chain, however many sources believe that they own the
 * partition, and however late a batch arrives. A source whose turn another has taken gets a 409 or a 422, and reads
 * the latest bookmark again.
 */
public final class BookmarkStore {
    /**
     * A partition's batches use this many keys in rotation, which spreads its links over the nodes. Part of the
     * stored format.
     */
    static final int KEYS = 32;

    /**
     * The stored pages that list a partition's rejected records use this many keys in rotation. Part of the stored
     * format.
     */
    private static final int PAGE_KEYS = 4_096;

    /**
     * How many pages of rejected offsets are kept. The remaining keys are for the pages of the batch that is being
     * sent.
     */
    public static final int KEPT_PAGES = PAGE_KEYS - Delivery.MAX_BATCH_RECORDS / Rejections.SPANS_PER_PAGE - 1;

    private final LastingKeys keys;
    private final String prefix;

    public BookmarkStore(LastingKeys keys, int partition) {
        this.keys = keys;
        prefix = keys.prefix() + partition + "-";
    }

    /**
     * Sends the partition's batch with the given sequence number. It has links, or changes of a tag, which must be
     * all additions or all removals.
     */
    LastingKeys.Reply send(Turn turn, List<CompactLinks> links, List<TagChange> changes, UnaryOperator<Batch> placing) {
        return keys.send(prefix + turn.number() % KEYS, turn, links, changes, placing);
    }

    /**
     * Returns the sequence number and stored text of the partition's latest batch in the cluster. The number is 0
     * if there is none.
     */
    public Turn latest() throws InterruptedException {
        List<Callable<Turn>> questions = IntStream.range(0, KEYS)
                .<Callable<Turn>>mapToObj(key -> () -> get(Integer.toString(key)))
                .toList();
        try (ExecutorService askers = Executors.newVirtualThreadPerTaskExecutor()) {
            return askers.invokeAll(questions).stream()
                    .map(Futures::resultOf)
                    .max(Comparator.comparingLong(Turn::number))
                    .orElseThrow();
        }
    }

    public Turn get(String name) {
        return keys.get(prefix + name);
    }

    public void offer(String name, Turn turn) {
        keys.offer(prefix + name, turn);
    }

    /** Records the windows that a bookmark's batch has gone to. Call it before the partition's next batch. */
    public Bookmark noteWindows(Bookmark stored, Delivery.Judgement judgement) {
        Supplier<String> place = () -> placeBefore(stored);
        return noteChosenWindow(stored, judgement.chosenWindow())
                .reaching(add(stored.reach(), "reach-", Milestones.REACH_KEYS, judgement.reachedWindow(), place));
    }

    /**
     * Records the window that has been chosen for a bookmark's batch. If the batch is yet to be sent, none of its links goes to an
     * earlier window.
     */
    public Bookmark noteChosenWindow(Bookmark bookmark, long window) {
        return bookmark.with(
                add(bookmark.milestones(), "milestone-", Milestones.KEYS, window, () -> placeBefore(bookmark)));
    }

    private String placeBefore(Bookmark bookmark) {
        Turn before = get(Long.toString((bookmark.turn() - 1) % KEYS));
        return before.number() == bookmark.turn() - 1 ? BackupPlace.wordIn(before.memo()) : BackupPlace.UNKNOWN;
    }

    /** Like {@link #noteChosenWindow}, for records of which it is known only that their window is not after {@code lastWindow}. */
    public Bookmark noteUnknownWindows(Bookmark stored, long lastWindow) {
        return stored.with(
                add(stored.milestones(), "milestone-", Milestones.KEYS, lastWindow, () -> BackupPlace.UNKNOWN));
    }

    /** Tells backups that any earlier record may have a link for any window up to this one. */
    public Bookmark noteUnknownReach(Bookmark stored, long lastWindow) {
        BackupPlace start = new BackupPlace(Position.at(0), null, stored.floors());
        return stored.reaching(add(stored.reach(), "reach-", Milestones.REACH_KEYS, lastWindow, start::word));
    }

    private Milestones add(Milestones earlier, String ring, int ringKeys, long window, Supplier<String> place) {
        if (window <= earlier.window() || earlier.equals(Milestones.NOT_KEPT)) {
            return earlier;
        }
        offer(ring + earlier.count() % ringKeys, new Turn(window, place.get()));
        return new Milestones(earlier.count() + 1, window);
    }

    /**
     * Stores the ranges of rejected offsets that do not fit a bookmark in separate pages, and returns the bookmark
     * without them. A page is stored under the sequence number of the first batch that relies on it. So it replaces
     * a page left by a source whose earlier batch lost to another's, and no such source can replace it.
     */
    public Bookmark shelve(Bookmark bookmark) {
        long page = bookmark.rejections().pages();
        for (List<Span> spans : bookmark.rejections().newPages()) {
            Turn turn = new Turn(bookmark.turn(), page + "/" + Rejections.wordOf(spans));
            var _ = keys.send(prefix + nameOf(page++), turn, List.of(), List.of(), batch -> batch);
        }
        return bookmark.with(bookmark.rejections().paged());
    }

    /**
     * Returns one stored page of rejected offset ranges, or none if a later page has reused its key. The ranges in
     * the bookmark itself count as the last page.
     */
    public List<Span> page(Rejections rejections, long page) {
        if (page == rejections.pages()) {
            return rejections.latest();
        }
        String[] words = get(nameOf(page)).memo().split("/", -1);
        return words[0].equals(Long.toString(page)) ? Rejections.spansOf(words[1]) : List.of();
    }

    /** Returns the first kept page of rejected offsets that reaches past an offset, or else the last page. */
    public long firstPageAfter(Rejections rejections, long offset) {
        long low = Math.max(0, rejections.pages() - KEPT_PAGES);
        long high = rejections.pages();
        while (low < high) {
            long middle = (low + high) >>> 1;
            List<Span> spans = page(rejections, middle);
            if (spans.isEmpty() || spans.getLast().until() <= offset) {
                low = middle + 1;
            } else {
                high = middle;
            }
        }
        return low;
    }

    /** Returns the offset from which all of the rejections are kept, if that is after the given one. */
    public long keptFrom(Rejections rejections, long offset) {
        long first = firstPageAfter(rejections, offset);
        boolean isOldest = first > 0
                && (first == rejections.pages() - KEPT_PAGES
                        || page(rejections, first - 1).isEmpty());
        return isOldest ? Math.max(offset, page(rejections, first).getFirst().from()) : offset;
    }

    /** Forgets the rejections from an offset on, where other records have taken their place. */
    public Rejections cut(Rejections rejections, long offset) {
        if (rejections.until() <= offset) {
            return rejections;
        }
        long last = firstPageAfter(rejections, offset);
        List<Span> kept = page(rejections, last).stream()
                .filter(span -> span.from() < offset)
                .map(span -> span.endingAt(Math.min(span.until(), offset)))
                .toList();
        if (kept.isEmpty() && last > 0) {
            kept = page(rejections, --last);
        }
        return kept.isEmpty() ? Rejections.NONE : new Rejections(last, kept);
    }

    private static String nameOf(long page) {
        return "page-" + page % PAGE_KEYS;
    }
}
