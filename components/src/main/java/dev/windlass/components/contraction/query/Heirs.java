package dev.windlass.components.contraction.query;

import dev.windlass.api.ArchiveView;
import dev.windlass.api.KeyedRows;
import dev.windlass.api.Keys;
import dev.windlass.api.PartitionView;
import dev.windlass.api.PublishedWindow;
import dev.windlass.api.Query;
import dev.windlass.api.Routing;
import dev.windlass.api.Rows;
import dev.windlass.components.contraction.store.Forest;
import dev.windlass.components.contraction.store.Pieces;
import dev.windlass.components.contraction.store.PiecesView;
import dev.windlass.components.contraction.store.SizeIndex;
import dev.windlass.components.link.AccountId;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;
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

    /** From the address of a root that has only lost accounts to (its size before the window's links, that address). */
    static final Query RESTS = new Query("rests-of-rings", Routing.BY_ADDRESS, Heirs::rests);

    private static final int BYTES_PER_SHARE = 200;

    private record Share(long address, long size) {
        boolean isAttached() {
            return size == Pieces.ATTACHED;
        }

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
        Map<Long, Long> attached = new HashMap<>();
        storedOf(oldRoots).forEach((root, largest) -> {
            var _ = largest.isAttached()
                    ? attached.put(root, largest.address)
                    : heirs.put(root, of(root, largest.address));
        });
        if (!attached.isEmpty()) {
            Map<Long, Long> above = of(attached.values().stream().distinct().toList());
            attached.forEach((root, last) -> heirs.put(root, above.get(last)));
        }
        return heirs;
    }

    long of(long oldRoot, long largestPiece) {
        if (overtaken == null) {
            overtaken = findOvertaken();
        }
        Share share = overtaken.get(oldRoot);
        return share == null ? largestPiece : share.address;
    }

    /** Returns by their labels, for the rings that took in pieces, the most accounts that they have of one ring that was split. */
    Map<AccountId, Long> largestShares() {
        Map<Destination, Share> shares = new HashMap<>();
        Set<Long> oldRoots = new HashSet<>();
        forEachPage(page -> {
            addUp(page, shares);
            addUp(
                    restsOf(page.stream()
                            .map(JoinedPieces.Piece::oldRoot)
                            .filter(oldRoots::add)
                            .toList()),
                    shares);
        });
        Map<AccountId, Long> largest = new HashMap<>();
        shares.forEach((to, share) -> largest.merge(to.label, share.size, Math::max));
        return largest;
    }

    /** Gives each piece the old root that its ring had last. */
    private void forEachPage(Consumer<List<JoinedPieces.Piece>> action) {
        JoinedPieces.forEachPage(window, page -> {
            Map<Long, Share> stored = storedFor(page);
            action.accept(page.stream()
                    .map(piece -> {
                        Share old = Objects.requireNonNull(stored.get(piece.oldRoot()));
                        return old.isAttached()
                                ? new JoinedPieces.Piece(piece.address(), old.address, piece.size())
                                : piece;
                    })
                    .toList());
        });
    }

    private Map<Long, Share> storedFor(List<JoinedPieces.Piece> pieces) {
        return storedOf(
                pieces.stream().map(JoinedPieces.Piece::oldRoot).distinct().toList());
    }

    /** Returns what has stayed of those rings that have only lost accounts. */
    private List<JoinedPieces.Piece> restsOf(List<Long> oldRoots) {
        List<Long> staying = storedOf(oldRoots).values().stream()
                .filter(share -> share.size == Long.MAX_VALUE)
                .map(Share::address)
                .toList();
        return List.copyOf(HookReads.askByAddress(
                        window,
                        RESTS,
                        staying,
                        (rows, row) -> new JoinedPieces.Piece(rows.get(row, 1), rows.get(row, 1), rows.get(row, 0)))
                .values());
    }

    private Map<Long, Share> findOvertaken() {
        Map<Destination, Share> shares = new LinkedHashMap<>();
        Map<Long, Share> best = new HashMap<>();
        forEachPage(page -> addPage(page, shares, best));
        shares.forEach(
                (to, share) -> best.merge(to.oldRoot, share, (old, other) -> other.size > old.size ? other : old));
        return best;
    }

    private void addPage(List<JoinedPieces.Piece> page, Map<Destination, Share> shares, Map<Long, Share> largest) {
        Map<Long, Share> stored = storedFor(page);
        List<JoinedPieces.Piece> rivals = page.stream()
                .filter(piece -> Objects.requireNonNull(stored.get(piece.oldRoot())).size < Long.MAX_VALUE)
                .toList();
        rivals.forEach(piece -> largest.put(piece.oldRoot(), stored.get(piece.oldRoot())));
        addUp(rivals, shares);
    }

    private void addUp(List<JoinedPieces.Piece> pieces, Map<Destination, Share> shares) {
        int known = shares.size();
        AccountId[] labels = labelsAt.apply(
                pieces.stream().mapToLong(JoinedPieces.Piece::address).toArray());
        for (int index = 0; index < labels.length; index++) {
            JoinedPieces.Piece piece = pieces.get(index);
            shares.merge(
                    new Destination(piece.oldRoot(), labels[index]),
                    new Share(piece.address(), piece.size()),
                    Share::plus);
        }
        window.hold((long) BYTES_PER_SHARE * (shares.size() - known));
    }

    private Map<Long, Share> storedOf(Collection<Long> oldRoots) {
        return HookReads.askByAddress(
                window, STORED, oldRoots, (rows, row) -> new Share(rows.get(row, 0), rows.get(row, 1)));
    }

    /** A ring that has only lost accounts has kept at least half. */
    private static Rows stored(Rows request, PartitionView state) {
        PiecesView heirs = PiecesView.heirs(state);
        Rows answer = new Rows(3, request.size());
        for (int row = 0; row < request.size(); row++) {
            long root = request.get(row, 0);
            int found = heirs.find(Keys.addressIndex(root));
            if (found == Forest.NONE) {
                answer.add(root, Long.MAX_VALUE, root);
            } else {
                answer.add(heirs.get(found, Pieces.HEIR), heirs.get(found, Pieces.HEIR_SIZE), root);
            }
        }
        return answer;
    }

    /** The repair's entries are the window's first, and the only ones without growth. */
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
