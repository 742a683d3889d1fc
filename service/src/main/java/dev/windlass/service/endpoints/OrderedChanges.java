package dev.windlass.service.endpoints;

import dev.windlass.api.Keys;
import dev.windlass.api.Rows;
import dev.windlass.engine.KeyState;
import dev.windlass.engine.Submission;
import dev.windlass.engine.Turn;
import dev.windlass.engine.Verdict;
import dev.windlass.engine.calls.Engine;
import dev.windlass.server.endpoints.Ingest;
import dev.windlass.server.http.CallHead;

/**
 * Submits changes of tags and retractions. Their verdicts are kept apart from those on links, and in another partition. So each first takes
 * its key as an empty batch, which refuses it if any other request has the key, and refuses any that comes later.
 */
final class OrderedChanges {
    private OrderedChanges() {}

    /** A client cannot repeat a change whose key was made up for it, so that is dropped if the client gives up. */
    static Verdict submit(Engine engine, Submission change, String key, boolean hasOwnKey) {
        // A refusal must leave the key free.
        Submission dated = engine.dated(change);
        if (!hasOwnKey) {
            return engine.submitWhileAwaited(dated);
        }
        // Turns stay apart: a sender of links that found the memo of a change would skip what it has not sent.
        if (change.turn() == null) {
            takeKey(engine, change, key);
        }
        return engine.submit(dated);
    }

    /** Tells whether {@link #submit} would log a change, or throws its refusal. It changes nothing, and so comes before what cannot be undone. */
    static boolean isNew(Engine engine, Submission change, String key) {
        var _ = engine.dated(change);
        Turn turn = change.turn();
        if (turn == null && engine.stateOf(key).verdict() != null) {
            takeKey(engine, change, key);
        }
        KeyState held = engine.stateOf(change.key());
        return held.verdict() == null
                || (turn != null
                        && held.turn().number() > 0
                        && turn.number() > held.turn().number());
    }

    static Submission holding(CallHead call, Submission change) {
        return Ingest.heldTime(call).map(change::holding).orElse(change);
    }

    /**
     * Returns a hash of rows with a time and one more field, by which a repeat is recognised. Stored verdicts depend on it, so it must
     * not change.
     */
    static long fingerprintOf(Rows rows) {
        long hash = Keys.hash(rows.bytes(), 0, rows.bytesOffset(rows.size()));
        for (int row = 0; row < rows.size(); row++) {
            hash = Keys.mix(hash + rows.get(row, 1));
            long time = rows.get(row, 0);
            hash = time == 0 ? hash : Keys.mix(hash + time);
        }
        return hash;
    }

    private static void takeKey(Engine engine, Submission change, String key) {
        // Without the complement, an empty change could pass for an empty batch.
        engine.submit(new Submission(
                key, ~change.fingerprint(), new Rows(change.records().width()), new byte[0]));
    }
}
