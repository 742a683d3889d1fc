package dev.windlass.checker.verify;

import static org.assertj.core.api.Assertions.assertThat;

import dev.windlass.checker.history.BindingRules;
import dev.windlass.checker.history.Call;
import dev.windlass.checker.history.Event;
import dev.windlass.checker.history.ReadKind;
import dev.windlass.checker.history.Result;
import dev.windlass.checker.history.Result.Piece;
import dev.windlass.checker.traffic.Accounts;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/** The accounts 1 to 5 are a chain. The middle one also has a link to itself, and one that does not bind to the pair 6 and 7. */
class PreviewChecksTest {
    private static final List<Result.Hop> LINKS = List.of(
            new Result.Hop(1, 2, 0, "card"),
            new Result.Hop(2, 3, 0, "card"),
            new Result.Hop(3, 2, 1, "card"),
            new Result.Hop(3, 3, 0, "card"),
            new Result.Hop(3, 4, 0, "card"),
            new Result.Hop(4, 5, 0, "card"),
            new Result.Hop(3, 6, 0, "shop"),
            new Result.Hop(6, 7, 0, "card"));

    private static final List<Piece> THREE_PAIRS = List.of(piece(1, 2), piece(4, 5), piece(6, 7));

    @Test
    void acceptsWhatWouldBeLeft() {
        assertThat(isAccepted(withoutMiddle(4, THREE_PAIRS, 0), Set.of())).isTrue();
        assertThat(isAccepted(withoutLastLink(null, List.of(piece(1, 2, 3, 4), piece(5))), Set.of()))
                .isTrue();
        assertThat(isAccepted(withoutLastLink("card", List.of(piece(1, 2, 3, 4))), Set.of(5)))
                .isTrue();
    }

    @Test
    void catchesAWrongPreview() {
        Piece mislabelled = new Piece(piece(6, 7).label() == 6 ? 7 : 6, 2);
        assertThat(List.of(
                        withoutMiddle(5, THREE_PAIRS, 0),
                        withoutMiddle(4, THREE_PAIRS, 1),
                        withoutMiddle(4, THREE_PAIRS.subList(0, 2), 0),
                        withoutMiddle(4, THREE_PAIRS.subList(0, 2), 2),
                        withoutMiddle(4, List.of(piece(1, 2, 4, 5), piece(6, 7)), 0),
                        withoutMiddle(4, List.of(piece(1, 2), piece(4, 5), mislabelled), 0),
                        withoutLastLink(null, List.of(piece(5), piece(1, 2, 3, 4))),
                        withoutLastLink(null, List.of(piece(1, 2, 3, 4))),
                        withoutLastLink("shop", List.of(piece(1, 2, 3, 4), piece(5)))))
                .noneMatch(preview -> isAccepted(preview, Set.of()));
    }

    private static Result.Preview withoutMiddle(int links, List<Piece> pieces, long rest) {
        return new Result.Preview(List.of(3), List.of(), links, rest == 0, pieces, rest);
    }

    private static Result.Preview withoutLastLink(@Nullable String kind, List<Piece> pieces) {
        return new Result.Preview(List.of(), List.of(new Result.Pair(5, 4, kind)), 1, true, pieces, 0);
    }

    private static Piece piece(int... members) {
        return new Piece(IntStream.of(members).reduce(Accounts::smaller).orElseThrow(), members.length);
    }

    private static boolean isAccepted(Result.Preview preview, Set<Integer> everRetracted) {
        LinkLists links = new LinkLists();
        Bindings bindings = new Bindings(new BindingRules(List.of("card"), Map.of()), 1_000);
        Components truth = new Components();
        for (Result.Hop link : LINKS) {
            links.add(link.src(), link.dst(), link.timeMs(), link.kind());
            bindings.add(link.src(), link.dst(), link.timeMs(), link.kind());
        }
        bindings.settle(0, (src, dst, _, _) -> truth.link(src, dst), account -> truth.link(account, account));
        Violations violations = new Violations();
        new PreviewChecks(everRetracted, links, bindings, truth, violations)
                .check(new Event.Read(ReadKind.SEARCH, new Call(0, 0, 1), 0L, 0L, preview), preview);
        return violations.count() == 0;
    }
}
