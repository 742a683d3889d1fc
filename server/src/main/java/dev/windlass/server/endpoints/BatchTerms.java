package dev.windlass.server.endpoints;

import dev.windlass.engine.Submission;
import dev.windlass.engine.Turn;
import dev.windlass.server.http.CallHead;
import dev.windlass.server.http.Sender;
import dev.windlass.server.input.Batch;
import dev.windlass.server.input.Screen;
import dev.windlass.server.input.VerdictNote;
import dev.windlass.text.DateRange;
import dev.windlass.text.Times;
import java.util.Optional;
import java.util.UUID;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** What a batch's headers and parameters say. {@code key} is made up if none is given. */
record BatchTerms(
        String key,
        boolean hasOwnKey,
        @Nullable Turn turn,
        long until,
        @Nullable Long heldTime,
        Optional<String> writer,
        boolean countsDenied,
        boolean restamps) {

    static BatchTerms of(CallHead call) {
        Optional<String> key = call.header(Ingest.KEY_HEADER, Ingest::checkKey);
        Optional<String> writer = call.header(Sender.WRITER_HEADER, Writing::checkName);
        long usualUntil = writer.isPresent() ? Submission.UNTIL_PRESENT_IN_A_REPLAY : Long.MIN_VALUE;
        return new BatchTerms(
                key.orElseGet(() -> UUID.randomUUID().toString()),
                key.isPresent(),
                Turns.of(call, key.isPresent()).orElse(null),
                // The limit is capped, since accepting a link whose time is in microseconds would let a watermark in
                // microseconds through too.
                Math.min(call.parameter("until", Times::parseMillis).orElse(usualUntil), DateRange.END_MILLIS),
                Ingest.heldTime(call).orElse(null),
                writer,
                asks(call, "denied", "counts"),
                asks(call, "late", "restamp"));
    }

    /** Returns a decoder that also refuses what these terms rule out. */
    Function<byte[], Batch> checking(Function<byte[], Batch> decoder) {
        return !restamps
                ? decoder
                : decoder.andThen(batch -> {
                    batch.refuseTimesBefore1970();
                    return batch;
                });
    }

    Submission submissionOf(long fingerprint, Batch batch, Screen.Outcome screened) {
        byte[] note = batch.note().orElse(screened.note());
        return new Submission(
                        key,
                        // Restamping makes it a different request, which must not share a key with the same body
                        // without restamping.
                        restamps ? ~fingerprint : fingerprint,
                        screened.allowed(batch.rows()),
                        // Store the rejected links with the verdict. No read finds a restamped link by its old time, so
                        // only the batch's key can tell whether it was accepted.
                        restamps && turn != null
                                ? VerdictNote.listing(note, batch.invalidAnd(screened.denied()))
                                : note,
                        until,
                        batch.reading(),
                        heldTime,
                        turn,
                        restamps)
                .screenedBy(screened.edition());
    }

    /** Tells whether a call has a parameter that takes only one value. */
    private static boolean asks(CallHead call, String name, String value) {
        return call.parameter(name, text -> {
                    if (!text.equals(value)) {
                        throw new IllegalArgumentException("it must be " + value);
                    }
                    return text;
                })
                .isPresent();
    }
}
