package dev.windlass.service.endpoints;

import static dev.windlass.server.endpoints.Routes.post;
import static dev.windlass.server.http.Access.INGEST;

import dev.windlass.api.Rows;
import dev.windlass.engine.BatchArrival;
import dev.windlass.engine.EngineException;
import dev.windlass.engine.Verdict;
import dev.windlass.server.endpoints.Backend;
import dev.windlass.server.endpoints.Ingest;
import dev.windlass.server.endpoints.Lanes;
import dev.windlass.server.http.Call;
import dev.windlass.server.http.QuickCall;
import dev.windlass.server.http.QuickReply;
import dev.windlass.server.http.Reply;
import dev.windlass.server.http.Route;
import dev.windlass.server.input.Encoding;
import dev.windlass.server.input.Screen;
import dev.windlass.service.links.LinkBodies;
import dev.windlass.service.links.ScreenedLinks;
import dev.windlass.service.lists.AccountFilter;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Takes in links, less those that name a placeholder or a denied account. */
record LinkIngest(Backend backend, Components components) implements Screen<ScreenedLinks> {
    private static final List<String> PARAMETERS = List.of("until", "late", "denied");
    private static final List<Encoding> ENCODINGS = List.of(Encoding.values());

    List<Route> routes(Lanes lanes) {
        return List.of(post("/v1/links", INGEST, lanes.writes(), this::links)
                .taking(_ -> PARAMETERS)
                .withBody()
                .quickly(lanes.smallWrites(), PARAMETERS, Ingest.MAX_QUICK_BODY_BYTES, this::fewLinks));
    }

    void links(Call call, Reply reply) throws InterruptedException {
        components.requireJob();
        Ingest ingest = new Ingest(backend);
        Encoding encoding = Ingest.encodingOf(call, ENCODINGS);
        ingest.submit(
                call,
                reply,
                encoding,
                body -> LinkBodies.decode(encoding, body, ingest.maxBatchBytes(), call.room()::expect),
                this);
    }

    private @Nullable CompletableFuture<QuickReply> fewLinks(QuickCall call) {
        components.requireJob();
        Encoding encoding = Ingest.encodingOf(call, ENCODINGS);
        return new Ingest(backend).submitQuickly(call, encoding, body -> LinkBodies.decode(encoding, body), this);
    }

    @Override
    public Optional<ScreenedLinks> applyAtOnce(Rows links) {
        return components
                .services()
                .denyList()
                .inForceAtOnce()
                .map(denyList -> ScreenedLinks.of(links, denyList, backend.ids()));
    }

    @Override
    public ScreenedLinks apply(Rows links, String key, BatchArrival arrival) throws InterruptedException {
        AccountFilter denyList = components
                .services()
                .denyList()
                .inForce(() -> requireContact(key, arrival), () -> backend.notePushBack(key));
        return ScreenedLinks.of(links, denyList, backend.ids());
    }

    @Override
    public ScreenedLinks settle(ScreenedLinks now, Rows links, Verdict verdict) {
        // An earlier request with this key may have met another list, or another rule.
        ScreenedLinks denial =
                Arrays.equals(verdict.note(), now.note()) ? now : ScreenedLinks.fromNote(links, verdict.note());
        if (!denial.counts().isEmpty()) {
            components.services().deniedCounts().add(denial.counts());
        }
        return denial;
    }

    /** A node that is cut off, from all or only from the voters, would wait for them in vain with every batch. */
    private void requireContact(String key, BatchArrival arrival) {
        if (backend.engine().clusterTime().isEmpty()) {
            backend.notePushBack(key);
            throw EngineException.unavailable("This node is not in contact with a coordinator");
        }
        if (components.services().denyList().isOutOfReach()) {
            arrival.turnAway(EngineException.unavailable(
                    "The voters, which keep the deny-list, do not answer this node: ask another node"));
        }
    }
}
