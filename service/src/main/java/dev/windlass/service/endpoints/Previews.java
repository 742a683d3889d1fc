package dev.windlass.service.endpoints;

import static dev.windlass.server.endpoints.Routes.post;
import static dev.windlass.server.http.Access.READ;

import dev.windlass.api.PublishedWindow;
import dev.windlass.components.contraction.Contraction;
import dev.windlass.components.contraction.near.PieceSearch;
import dev.windlass.components.contraction.near.RetractionPreview;
import dev.windlass.components.link.AccountId;
import dev.windlass.server.endpoints.Backend;
import dev.windlass.server.endpoints.Lanes;
import dev.windlass.server.http.Call;
import dev.windlass.server.http.Problem;
import dev.windlass.server.http.Reply;
import dev.windlass.server.http.Route;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Shows which rings a retraction would take apart, and changes nothing. */
record Previews(Backend backend, Components components) {
    /** The heap for one parsed id, without its text, for which the memory that is reserved for the body is enough. */
    private static final int BYTES_PER_ENTRY = 80;

    private static final int BYTES_PER_ID = 60 + AccountId.MAX_BYTES;

    record Preview(
            long window, @Nullable Integer links, boolean complete, List<RetractionPreview.Piece> pieces, long rest) {}

    private static final class Named implements RetractionBody.Entries {
        final List<AccountId> accounts = new ArrayList<>();
        final List<RetractionPreview.Pair> pairs = new ArrayList<>();

        @Override
        public void addAccount(AccountId account) {
            accounts.add(account);
        }

        @Override
        public void addPair(AccountId src, AccountId dst, @Nullable String kind) {
            pairs.add(new RetractionPreview.Pair(src, dst, kind));
        }
    }

    List<Route> routes(Lanes lanes) {
        return List.of(post("/v1/retractions/preview", READ, lanes.reads(), this::preview)
                .takingWindow()
                .withBody());
    }

    private void preview(Call call, Reply reply) {
        components.requireLinkStore();
        Named named = new Named();
        if (new RetractionBody(call, named).hasSeenOrDeny()) {
            throw Problem.badRequest("A preview takes accounts and links, and neither seen nor deny");
        }
        call.room().take(BYTES_PER_ENTRY * (named.accounts.size() + 2L * named.pairs.size()));
        PublishedWindow window = backend.engine().open(backend.windowFor(call));
        RetractionPreview.Outcome outcome = Searches.requiringAllLinks(() -> RetractionPreview.of(
                window, Contraction.reader(window), named.accounts, named.pairs, PieceSearch.Bounds.DEFAULT));
        call.room().holdOnly((long) BYTES_PER_ID * outcome.pieces().size());
        reply.json(
                new Preview(window.window(), outcome.links(), outcome.rest() == 0, outcome.pieces(), outcome.rest()));
    }
}
