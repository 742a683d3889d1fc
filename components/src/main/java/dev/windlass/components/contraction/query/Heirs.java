package dev.windlass.components.contraction.query;

import dev.windlass.api.ArchiveView;
import dev.windlass.api.KeyedRows;
import dev.windlass.api.Keys;
import dev.windlass.api.PartitionView;
import dev.windlass.api.PublishedWindow;
import dev.windlass.api.Query;
import dev.windlass.api.Routing;
import dev.windlass.api.Rows;
import dev.windlass.api.TableView;
import dev.windlass.components.contraction.store.Forest;
import dev.windlass.components.contraction.store.Pieces;
import dev.windlass.components.link.AccountId;
import java.util.Arrays;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Objects;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Tells where most accounts of each ring that a window split have ended up. That is its largest {@linkplain Pieces piece}, unless the
 * window's own links have joined smaller ones into more.
 */
final class Heirs {
    /** From an old root's address to (its largest piece's address, that one's size, the first address). */
    static final Query STORED = new Query("heirs-of-roots", Routing.BY_ADDRESS, Heirs::stored);

    /** From (partition and offset) to (root, old root, size) for some pieces that the window has joined, and last (where to go on). */
    static final Query JOINED = new Query("joined-pieces", Routing.BY_ADDRESS, Heirs::joined);

    private static final int PAGE_PIECES = 16_384;
    private static final int BYTES_PER_SHARE = 200;

    private record Share(long address, long size) {
        Share plus(Share other) {
            return new Share(address, size + other.size);
        }
    }

    private record Destination(long oldRoot, AccountId label) {}

    private final PublishedWindow window;
    private final Function<long[], AccountId[]> labelsAt;
    private @Nullable Map<Long, Share> overtaken;

    Heirs(PublishedWindow window, Function<long[], AccountId[]> labelsAt) {
        this.window = window;
        this.labelsAt = labelsAt;
    }

    /** Returns an address in the heir of each of some old roots, or {@link Pieces#NO_HEIR}. */
    Map<Long, Long> of(Collection<Long> oldRoots) {
        Map<Long, Long> heirs = new HashMap<>();
        storedOf(oldRoots).forEach((root, largest) -> heirs.put(root, of(root, largest.address)));
        return heirs;
    }

    long of(long oldRoot, long largestPiece) {
        if (overtaken == null) {
            overtaken = findOvertaken();
        }
        Share share = overtaken.get(oldRoot);
        return share == null ? largestPiece : share.address;
    }

    /** Ties go the same way in every call. */
    private Map<Long, Share> findOvertaken() {
        Map<Destination, Share> shares = new LinkedHashMap<>();
        Map<Long, Share> best = new HashMap<>();
        for (int partition = 0; partition < window.partitions(); partition++) {
            for (long place = Keys.address(partition, 0); place != PublishedWindow.END; ) {
                place = addPage(place, shares, best);
            }
        }
        shares.forEach(
                (to, share) -> best.merge(to.oldRoot, share, (old, other) -> other.size > old.size ? other : old));
        return best;
    }

    private long addPage(long place, Map<Destination, Share> shares, Map<Long, Share> largest) {
        Rows request = new Rows(1);
        request.add(place);
        Rows page = window.ask(JOINED, request).getFirst();
        int count = page.size() - 1;
        Map<Long, Share> stored = storedOf(IntStream.range(0, count)
                .mapToObj(row -> page.get(row, 1))
                .distinct()
                .toList());
        int[] rivals = IntStream.range(0, count)
                .filter(row -> Objects.requireNonNull(stored.get(page.get(row, 1))).size < Long.MAX_VALUE)
                .toArray();
        window.hold((long) BYTES_PER_SHARE * rivals.length);
        AccountId[] labels = labelsAt.apply(
                Arrays.stream(rivals).mapToLong(row -> page.get(row, 0)).toArray());
        for (int rival = 0; rival < rivals.length; rival++) {
            long oldRoot = page.get(rivals[rival], 1);
            largest.put(oldRoot, stored.get(oldRoot));
            shares.merge(
                    new Destination(oldRoot, labels[rival]),
                    new Share(page.get(rivals[rival], 0), page.get(rivals[rival], 2)),
                    Share::plus);
        }
        return page.get(count, 0);
    }

    private Map<Long, Share> storedOf(Collection<Long> oldRoots) {
        return HookReads.askByAddress(
                window, STORED, oldRoots, (rows, row) -> new Share(rows.get(row, 0), rows.get(row, 1)));
    }

    /** A ring that has only lost accounts has kept at least half. */
    private static Rows stored(Rows request, PartitionView state) {
        ArchiveView heirs = state.archive(Pieces.HEIRS);
        int count = Pieces.count(state, Pieces.HEIRS);
        Rows answer = new Rows(3, request.size());
        for (int row = 0; row < request.size(); row++) {
            long root = request.get(row, 0);
            int found = Pieces.find(heirs, count, Keys.addressIndex(root));
            if (found == Forest.NONE) {
                answer.add(root, Long.MAX_VALUE, root);
            } else {
                answer.add(heirs.get(found, Pieces.HEIR), heirs.get(found, Pieces.HEIR_SIZE), root);
            }
        }
        return answer;
    }

    private static Rows joined(Rows request, PartitionView state) {
        TableView accounts = state.table(Forest.ACCOUNTS);
        ArchiveView pieces = state.archive(Pieces.PIECES);
        int count = Pieces.count(state, Pieces.PIECES);
        int end = Math.min(count, Keys.addressIndex(request.get(0, 0)) + PAGE_PIECES);
        Rows answer = new Rows(3);
        for (int piece = Keys.addressIndex(request.get(0, 0)); piece < end; piece++) {
            long key = pieces.get(piece, 0);
            int root = Pieces.nodeOf(accounts, key);
            long before = pieces.get(piece, Pieces.STATE);
            if (root != KeyedRows.ABSENT && (Pieces.isGone(key) || Forest.state(accounts, root) != before)) {
                answer.add(
                        Keys.address(state.partition(), root),
                        pieces.get(piece, Pieces.OLD_ROOT),
                        Forest.sizeIn(before));
            }
        }
        answer.add(end < count ? Keys.address(state.partition(), end) : PublishedWindow.END);
        return answer;
    }
}
