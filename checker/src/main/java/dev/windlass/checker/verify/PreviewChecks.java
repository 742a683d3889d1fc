package dev.windlass.checker.verify;

import static java.util.stream.Collectors.toSet;

import dev.windlass.checker.history.Event;
import dev.windlass.checker.history.Result;
import dev.windlass.checker.traffic.Accounts;
import it.unimi.dsi.fastutil.ints.IntLinkedOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Stream;

/** Compares the preview of a retraction with searches from the ends of its links, over the other links that bind. */
final class PreviewChecks {
    // The limits that the manual promises for a preview.
    private static final int MOST_COUNTED_LINKS = 100_000;
    private static final int ALWAYS_COMPLETE_ACCOUNTS = 100_000;
    private static final int FEW_LINKS = 100;
    private static final int SMALL_PIECE = 1_000;

    /** If the rings have at most this many accounts together, all pieces are checked. Otherwise only the small pieces are. */
    private static final int SEARCHED_WHOLE = 20_000;

    private final LinkLists links;
    private final Bindings bindings;
    private final Components truth;
    private final Violations violations;

    /** The accounts that have ever been retracted. Such an account may cease to exist once it has no link. */
    private final Set<Integer> everRetracted;

    PreviewChecks(
            Set<Integer> everRetracted, LinkLists links, Bindings bindings, Components truth, Violations violations) {
        this.links = links;
        this.bindings = bindings;
        this.truth = truth;
        this.violations = violations;
        this.everRetracted = everRetracted;
    }

    void check(Event.Read read, Result.Preview preview) {
        Set<Result.Pair> matched = Stream.concat(
                        preview.accounts().stream(), preview.pairs().stream().map(Result.Pair::src))
                .flatMap(links::of)
                .filter(link -> matches(preview, link))
                .map(link -> inOrder(link.src(), link.dst(), link.kind()))
                .collect(toSet());
        Integer count = matched.size() > MOST_COUNTED_LINKS ? null : matched.size();
        require(read, Objects.equals(preview.links(), count), matched.size() + " links match");
        require(read, preview.complete() == (preview.rest() == 0), "'complete' disagrees with 'rest'");
        List<Result.Piece> listed = preview.pieces();
        require(
                read,
                listed.equals(listed.stream()
                        .distinct()
                        .sorted(Comparator.comparingLong(piece -> -piece.size()))
                        .toList()),
                "the pieces are not distinct and the largest first");
        checkPieces(
                read,
                preview,
                matched.stream()
                        .flatMap(link -> Stream.of(link.src(), link.dst()))
                        .collect(toSet()),
                matched.size());
    }

    private void checkPieces(Event.Read read, Result.Preview preview, Set<Integer> ends, int matched) {
        Set<Integer> rings = ends.stream().map(truth::label).collect(toSet());
        long accounts = rings.stream().mapToLong(truth::size).sum();
        int limit = accounts <= SEARCHED_WHOLE ? SEARCHED_WHOLE : SMALL_PIECE;
        long left =
                accounts - ends.stream().filter(preview.accounts()::contains).count();
        Set<Result.Piece> listed = new HashSet<>(preview.pieces());
        IntSet searched = new IntOpenHashSet(preview.accounts());
        long mayBeInRest = 0;
        for (int end : ends) {
            IntSet members = searched.contains(end) ? IntSet.of() : pieceOf(end, preview, limit);
            searched.addAll(members);
            if (members.isEmpty() || members.size() > limit) {
                continue;
            }
            var piece = new Result.Piece(
                    members.intStream().reduce(Accounts::smaller).orElseThrow(), members.size());
            if (listed.remove(piece)) {
                continue;
            }
            if (everRetracted.contains(end) && links.of(end).allMatch(link -> matches(preview, link))) {
                left--;
                mayBeInRest++;
            } else {
                require(read, !preview.complete() && matched > FEW_LINKS, piece + " is not listed");
            }
        }
        for (Result.Piece piece : listed) {
            require(
                    read,
                    piece.size() > limit && rings.contains(truth.label(piece.label())),
                    piece + " would not be left");
        }
        long said = preview.rest()
                + preview.pieces().stream().mapToLong(Result.Piece::size).sum();
        require(
                read,
                said >= left && said <= left + (preview.complete() ? 0 : mayBeInRest),
                left + " accounts would be left");
        require(read, preview.complete() || accounts > ALWAYS_COMPLETE_ACCOUNTS, "it is not complete");
    }

    /**
     * Returns the accounts that stay connected to {@code start} after the previewed retraction. It stops at one more than
     * {@code limit}.
     */
    private IntSet pieceOf(int start, Result.Preview preview, int limit) {
        IntSet members = IntLinkedOpenHashSet.of(start);
        for (Deque<Integer> open = new ArrayDeque<>(List.of(start)); !open.isEmpty() && members.size() <= limit; ) {
            links.of(open.remove())
                    .takeWhile(_ -> members.size() <= limit)
                    .filter(link -> !matches(preview, link) && bindings.binds(link.src(), link.dst(), link.kind()))
                    .forEach(link -> {
                        if (members.add(link.dst())) {
                            open.add(link.dst());
                        }
                    });
        }
        return members;
    }

    private static boolean matches(Result.Preview preview, Result.Hop link) {
        Result.Pair distinct = inOrder(link.src(), link.dst(), link.kind());
        return preview.accounts().contains(link.src())
                || preview.accounts().contains(link.dst())
                || preview.pairs().stream()
                        .anyMatch(pair -> distinct.equals(
                                inOrder(pair.src(), pair.dst(), Objects.requireNonNullElse(pair.kind(), link.kind()))));
    }

    private static Result.Pair inOrder(int one, int other, String kind) {
        return new Result.Pair(Math.min(one, other), Math.max(one, other), kind);
    }

    private void require(Event.Read read, boolean holds, String otherwise) {
        if (!holds) {
            violations.add(Promise.EXACT_COMPONENTS, otherwise + ": " + OrderChecks.describe(read));
        }
    }
}
