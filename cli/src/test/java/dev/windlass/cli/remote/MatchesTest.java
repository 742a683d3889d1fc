package dev.windlass.cli.remote;

import static org.assertj.core.api.Assertions.assertThat;

import dev.windlass.client.Link;
import dev.windlass.client.Matches;
import dev.windlass.client.Retractions.Match;
import dev.windlass.components.contraction.removal.RetractedNames;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/** The client must work out the same digests as the cluster. */
class MatchesTest {
    private final Matches matches = new Matches(List.of(
            match("ann", "account", RetractedNames.ofAccount("änn")),
            match("any pair", "pair", RetractedNames.ofPair("bob", "7", null)),
            match("card pair", "pair", RetractedNames.ofPair("cy", "7", "card")),
            match("devices", "seen", RetractedNames.ofKind("device")),
            match("no kind", "seen", RetractedNames.ofKind("")),
            match("all", "seen", null)));

    @Test
    void aLinkIsFoundByEitherEndItsPairOrItsKind() {
        assertThat(concerning("7", "änn", "device")).containsExactly("ann", "devices", "all");
        assertThat(concerning("7", "bob", "card")).containsExactly("any pair", "all");
        assertThat(concerning("7", "cy", "card")).containsExactly("card pair", "all");
        assertThat(concerning("cy", "7", null)).containsExactly("no kind", "all");
    }

    private List<String> concerning(String src, String dst, @Nullable String kind) {
        return matches.concerning(new Link(src, dst, 0, kind))
                .map(Match::retraction)
                .toList();
    }

    private static Match match(String id, String by, @Nullable Long digest) {
        return new Match(id, /* isPending= */ true, by, 0, 1, digest, 1);
    }
}
