package dev.windlass.components.contraction.query;

import static java.nio.charset.StandardCharsets.US_ASCII;

import dev.windlass.api.KeyedRows;
import dev.windlass.api.Keys;
import dev.windlass.api.PartitionView;
import dev.windlass.api.PublishedWindow;
import dev.windlass.api.Query;
import dev.windlass.api.Routing;
import dev.windlass.api.Rows;
import dev.windlass.api.TableView;
import dev.windlass.components.contraction.store.Forest;
import dev.windlass.components.contraction.store.Nodes;
import dev.windlass.components.contraction.tags.TagBook;
import dev.windlass.components.read.RingReader.Ring;
import java.util.Comparator;
import java.util.List;
import java.util.function.IntConsumer;
import java.util.stream.IntStream;

/**
 * Finds the rings in which most accounts have a tag. All partitions scan their counts, a page at a time. An index would have to be
 * written with every change of a ring, for a question that is seldom asked.
 */
final class TagRanking {
    /**
     * Finds the roots that have the tag on accounts below them. A request has (partition and first slot, limit, largest
     * size, count to beat) and the tag's name. The answer has a row that says where to go on, and then rows of (root's
     * address, count).
     */
    static final Query COUNTED =
            new Query("top-by-tag", Routing.BY_ADDRESS, (request, state) -> new Scan(request, state).counted());

    /** Like {@link #COUNTED}, but finds the roots that are the only account of their ring with the tag. */
    static final Query SINGLE =
            new Query("roots-with-tag", Routing.BY_ADDRESS, (request, state) -> new Scan(request, state).single());

    private static final int PAGE_SLOTS = 1 << 16;

    private final PublishedWindow window;
    private final byte[] name;
    private final long maxSize;
    private final BestRoots best;

    private TagRanking(PublishedWindow window, String tag, int limit, long maxSize) {
        this.window = window;
        this.name = tag.getBytes(US_ASCII);
        this.maxSize = maxSize;
        this.best = new BestRoots(limit, 0);
    }

    static List<Ring> read(PublishedWindow window, String tag, int limit, long maxSize) {
        TagRanking ranking = new TagRanking(window, tag, limit, maxSize);
        ranking.scan(COUNTED, Long.MAX_VALUE);
        ranking.scan(SINGLE, 1);
        List<Ring> rings = ranking.best.describe(window);
        rings.sort(Comparator.<Ring>comparingLong(ring -> -ring.tags().getOrDefault(tag, 0L))
                .thenComparing(Ring::label));
        return rings;
    }

    private void scan(Query query, long highestCount) {
        List<Long> places = IntStream.range(0, window.partitions())
                .mapToObj(partition -> Keys.address(partition, 0))
                .toList();
        while (!places.isEmpty() && best.scoreToBeat() < highestCount) {
            Rows request = new Rows(4, places.size());
            for (long place : places) {
                request.add(place, best.limit(), maxSize, best.scoreToBeat());
                request.appendBytes(name, 0, name.length);
            }
            List<Rows> answers = window.ask(query, request);
            for (Rows answer : answers) {
                IntStream.range(1, answer.size()).forEach(row -> best.offer(answer.get(row, 0), answer.get(row, 1)));
            }
            places = answers.stream()
                    .map(answer -> answer.get(0, 0))
                    .filter(place -> place != PublishedWindow.END)
                    .toList();
        }
    }

    /** Scans one page of one partition's roots, for the best counts of a tag. */
    private static final class Scan {
        private final PartitionView state;
        private final TableView accounts;
        private final TagBook book;
        private final int tag;
        private final int from;
        private final long maxSize;
        private final BestRoots best;

        Scan(Rows request, PartitionView state) {
            this.state = state;
            accounts = state.table(Forest.ACCOUNTS);
            book = new TagBook(state);
            tag = book.numberOf(request.copyBytes(0));
            from = Keys.addressIndex(request.get(0, 0));
            maxSize = request.get(0, 2);
            best = new BestRoots(request.get(0, 1), request.get(0, 3));
        }

        Rows counted() {
            TableView counts = state.table(TagBook.BELOW);
            return page(counts, row -> {
                long key = counts.get(row, 0);
                int slot = (int) TagBook.placeIn(key);
                long below = TagBook.tagIn(key) == tag ? counts.get(row, TagBook.COUNT) : 0;
                if (below > 0 && below >= best.scoreToBeat() && isWanted(slot)) {
                    offer(slot, below + (TagBook.has(book.ownOfSlot(slot), tag) ? 1 : 0));
                }
            });
        }

        Rows single() {
            if (book.hasPrefix(tag)) {
                return page(accounts, this::offerIfSingle);
            }
            TableView marks = state.table(TagBook.MARKS);
            return page(marks, row -> {
                byte[] text = marks.copyBytes(row);
                int slot = accounts.find(marks.get(row, 0), text, 0, text.length);
                if (slot != KeyedRows.ABSENT) {
                    offerIfSingle(slot);
                }
            });
        }

        private void offerIfSingle(int account) {
            int slot = Nodes.of(accounts, account);
            if (slot != KeyedRows.ABSENT
                    && best.scoreToBeat() == 0
                    && isWanted(slot)
                    && TagBook.has(book.ownOfSlot(slot), tag)
                    && book.below(slot, tag) == 0) {
                offer(slot, 1);
            }
        }

        private boolean isWanted(int slot) {
            return Forest.isRoot(accounts, slot) && Forest.size(accounts, slot) <= maxSize;
        }

        private void offer(int slot, long count) {
            best.offer(Keys.address(state.partition(), slot), count);
        }

        private Rows page(TableView table, IntConsumer visit) {
            int size = tag == TagBook.UNKNOWN ? 0 : table.size();
            int end = Math.min(size, from + PAGE_SLOTS);
            for (int row = from; row < end; row++) {
                visit.accept(row);
            }
            Rows answer = new Rows(2);
            answer.add(end < size ? Keys.address(state.partition(), end) : PublishedWindow.END);
            best.addTo(answer);
            return answer;
        }
    }
}
