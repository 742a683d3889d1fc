package dev.windlass.service.endpoints;

import dev.windlass.api.Rows;
import dev.windlass.engine.Submission;
import dev.windlass.engine.Verdict;
import dev.windlass.engine.calls.Engine;
import dev.windlass.server.endpoints.Ingest;
import dev.windlass.server.http.CallHead;
import java.util.Optional;

/**
 * Submits changes of tags and retractions. Their verdicts are kept apart from those on links, and in another partition. So each first takes
 * its key as an empty batch, which refuses it if any other request has the key, and refuses any that comes later.
 */
final class OrderedChanges {
    private OrderedChanges() {}

    static Verdict submit(Engine engine, CallHead call, Optional<String> clientsKey, Submission change) {
        // A refusal must leave the key free.
        Submission dated =
                engine.dated(Ingest.heldTime(call).map(change::holding).orElse(change));
        // Turns stay apart: a sender of links that found the memo of a change would skip what it has not sent.
        if (clientsKey.isPresent() && change.turn() == null) {
            // Without the complement, an empty change could pass for an empty batch.
            long fingerprint = ~change.fingerprint();
            engine.submit(new Submission(
                    clientsKey.get(), fingerprint, new Rows(change.records().width()), new byte[0]));
        }
        return engine.submit(dated);
    }
}
