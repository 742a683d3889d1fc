package dev.windlass.components.contraction.query;

import dev.windlass.api.ArchiveView;
import dev.windlass.api.KeyedRows;
import dev.windlass.api.Keys;
import dev.windlass.api.PartitionView;
import dev.windlass.api.PublishedWindow;
import dev.windlass.api.Query;
import dev.windlass.api.Routing;
import dev.windlass.api.Rows;
import dev.windlass.components.contraction.removal.RetractionReader;
import dev.windlass.components.contraction.store.Forest;
import dev.windlass.components.contraction.store.Pieces;
import dev.windlass.components.contraction.store.PiecesView;
import dev.windlass.components.contraction.store.SizeIndex;
import java.util.Arrays;
import java.util.Collection;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.function.LongBinaryOperator;
import java.util.function.LongPredicate;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * Finds the <em>heir</em> of each ring that a window split: the ring in which most of its accounts have ended up. That
 * is the one with its largest {@linkplain Pieces piece}, unless the window's own links have joined smaller pieces into
 * something larger, which is said to <em>overtake</em> it.
 */
final class Heirs {
    /**
     * Takes old roots' addresses, and answers with rows of (the address of the ring's largest piece, that piece's size,
     * the old root's address).
     */
    static final Query STORED = new Query("heirs-of-roots", Routing.BY_ADDRESS, Heirs::stored);

    /**
     * Takes the addresses of roots whose rings lost accounts but go on. It answers with rows of (the size that was left
     * before the window's links, the root's address).
     */
    static final Query RESTS = new Query("rests-of-rings", Routing.BY_ADDRESS, Heirs::rests);

    /** The heap for one row of {@link #overtaken}, with its hash buckets and the table's spare capacity. */
    private static final int BYTES_PER_OVERTAKEN = 48;

    /** {@link #overtaken} may have this many rows for each of the {@link Shares} that fit the heap at once. */
    private static final int MOST_OVERTAKEN = 2;

    /**
     * An old ring's largest piece. A ring that lost accounts but kept its root is its own largest piece, with the size
     * {@link #STAYS}.
     */
    record Largest(long address, long size) {}

    static final long STAYS = Long.MAX_VALUE;

    private final PublishedWindow window;
    private final UnaryOperator<long[]> rootsAt;
    private final Shares shares;
    private boolean isPrepared;
    private long heldBytes;

    /**
     * Each old root whose heir is not the ring with its largest piece, and that heir's root. It is null if those are
     * too many for the heap, and each page then works out its own.
     */
    private @Nullable KeyedRows overtaken;

    Heirs(PublishedWindow window, UnaryOperator<long[]> rootsAt) {
        this.window = window;
        this.rootsAt = rootsAt;
        shares = new Shares(window, rootsAt, _ -> true);
    }

    /**
     * Works out which old rings' heirs differ from their largest pieces. That reserves heap, which may be refused, so
     * call it before an export sends its first page.
     */
    void prepare() {
        if (!isPrepared) {
            overtaken = new RetractionReader(window).appliedHere() == 0
                    ? new KeyedRows(2)
                    : findOvertaken(_ -> true, MOST_OVERTAKEN * Shares.fitting(window));
            isPrepared = true;
        }
    }

    /**
     * Returns, for each of some old roots, an address in the ring that has most of its accounts now, or
     * {@link Pieces#NO_HEIR} if none is left.
     */
    Map<Long, Long> of(Collection<Long> oldRoots) {
        Map<Long, Long> heirs = new HashMap<>();
        Map<Long, Long> attached = new HashMap<>();
        LongBinaryOperator heirOf = among(oldRoots.stream().mapToLong(Long::longValue));
        storedOf(window, oldRoots).forEach((root, largest) -> {
            var _ = largest.size == Pieces.ATTACHED
                    ? attached.put(root, largest.address)
                    : heirs.put(root, heirOf.applyAsLong(root, largest.address));
        });
        if (!attached.isEmpty()) {
            Map<Long, Long> above = of(attached.values().stream().distinct().toList());
            attached.forEach((root, last) -> heirs.put(root, above.get(last)));
        }
        return heirs;
    }

    /**
     * Returns a function that takes one of {@code oldRoots} and its largest piece, and gives an address in the ring
     * that has most of its accounts now.
     */
    LongBinaryOperator among(LongStream oldRoots) {
        prepare();
        KeyedRows known =
                overtaken != null ? overtaken : overtakenAmong(oldRoots.sorted().toArray());
        return (root, largestPiece) ->
                known.find(root) == KeyedRows.ABSENT ? largestPiece : known.get(known.find(root), 1);
    }

    static Map<Long, Largest> storedOf(PublishedWindow window, Collection<Long> oldRoots) {
        return oldRoots.isEmpty()
                ? Map.of()
                : HookReads.askByAddress(
                        window, STORED, oldRoots, (rows, row) -> new Largest(rows.get(row, 0), rows.get(row, 1)));
    }

    private KeyedRows overtakenAmong(long[] sorted) {
        return sorted.length == 0
                ? new KeyedRows(2)
                : Objects.requireNonNull(
                        findOvertaken(root -> Arrays.binarySearch(sorted, root) >= 0, Integer.MAX_VALUE));
    }

    /**
     * Finds the wanted old roots whose heir is not the ring with their largest piece, and maps each to its heir's root.
     * Returns null if there are more than {@code most}.
     */
    private @Nullable KeyedRows findOvertaken(LongPredicate isWanted, int most) {
        KeyedRows found = new KeyedRows(2);
        Rows winners = new Rows(Shares.WIDTH);
        boolean fits = shares.forEachPage(isWanted, page -> {
            IntStream.range(0, page.size()).forEach(row -> compete(page, row, winners));
            // Leave the last old root undecided, since the next page may have more of its shares.
            moveOvertaking(winners, winners.size() - 1, found);
            return found.size() <= most;
        });
        moveOvertaking(winners, winners.size(), found);
        return fits ? found : null;
    }

    /**
     * Keeps in {@code winners} each old root's largest {@linkplain Shares share}, if that is larger than its largest
     * piece. Shares must come in the order of their old roots.
     */
    private static void compete(Rows page, int row, Rows winners) {
        int last = winners.size() - 1;
        long size = page.get(row, Shares.SIZE);
        if (last < 0 || winners.get(last, Shares.OLD_ROOT) != page.get(row, Shares.OLD_ROOT)) {
            if (size > page.get(row, Shares.LARGEST_SIZE)) {
                winners.addCopy(page, row);
            }
        } else if (size > winners.get(last, Shares.SIZE)
                || (size == winners.get(last, Shares.SIZE)
                        && page.get(row, Shares.RANK) < winners.get(last, Shares.RANK))) {
            winners.truncate(last);
            winners.addCopy(page, row);
        }
    }

    /**
     * Removes the first {@code count} rows of {@code winners}, and adds to {@code found} those whose ring does not
     * contain the old ring's largest piece.
     */
    private void moveOvertaking(Rows winners, int count, KeyedRows found) {
        if (count <= 0) {
            return;
        }
        long[] ofLargest = rootsAt.apply(Shares.column(winners, Shares.LARGEST)
                .limit(count)
                .filter(piece -> piece != Pieces.NO_HEIR)
                .toArray());
        for (int row = 0, next = 0; row < count; row++) {
            if (winners.get(row, Shares.LARGEST) == Pieces.NO_HEIR
                    || ofLargest[next++] != winners.get(row, Shares.ROOT)) {
                found.set(found.insert(winners.get(row, Shares.OLD_ROOT)), 1, winners.get(row, Shares.ROOT));
            }
        }
        Rows rest = new Rows(Shares.WIDTH);
        rest.addRange(winners, count, winners.size());
        winners.takeOver(rest);
        long bytes = (long) BYTES_PER_OVERTAKEN * found.size();
        if (bytes > heldBytes) {
            window.hold(bytes - heldBytes);
            heldBytes = bytes;
        }
    }

    /**
     * Answers {@link #STORED}. A ring without a stored heir kept its root and at least half of its accounts, so it is
     * its own.
     */
    private static Rows stored(Rows request, PartitionView state) {
        PiecesView heirs = PiecesView.heirs(state);
        Rows answer = new Rows(3, request.size());
        for (int row = 0; row < request.size(); row++) {
            long root = request.get(row, 0);
            int found = heirs.find(Keys.addressIndex(root));
            if (found == Forest.NONE) {
                answer.add(root, STAYS, root);
            } else {
                answer.add(heirs.get(found, Pieces.HEIR), heirs.get(found, Pieces.HEIR_SIZE), root);
            }
        }
        return answer;
    }

    /**
     * Answers {@link #RESTS} from the entries that the repair added to the size index. Those are the window's first,
     * and the only ones with a growth of 0.
     */
    private static Rows rests(Rows request, PartitionView state) {
        KeyedRows sizes = new KeyedRows(2);
        sizes.insertKeysOf(request);
        ArchiveView entries = state.archive(SizeIndex.ENTRIES);
        for (int entry = state.archiveBefore(SizeIndex.ENTRIES).size();
                entry < entries.size() && entries.get(entry, 1) == 0;
                entry++) {
            int wanted = sizes.find(Keys.address(state.partition(), SizeIndex.rootOf(entries, entry)));
            if (wanted != KeyedRows.ABSENT) {
                sizes.set(wanted, 1, entries.get(entry, 2));
            }
        }
        Rows answer = new Rows(2, sizes.size());
        IntStream.range(0, sizes.size()).forEach(row -> answer.add(sizes.get(row, 1), sizes.get(row, 0)));
        return answer;
    }
}
