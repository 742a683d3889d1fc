package dev.windlass.server.endpoints;

import static dev.windlass.server.endpoints.Routes.get;
import static dev.windlass.server.http.Access.INGEST;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.annotation.JsonInclude;
import dev.windlass.api.Rows;
import dev.windlass.engine.KeyState;
import dev.windlass.engine.Submission;
import dev.windlass.engine.Turn;
import dev.windlass.engine.Verdict;
import dev.windlass.server.http.Call;
import dev.windlass.server.http.CallHead;
import dev.windlass.server.http.Problem;
import dev.windlass.server.http.Reply;
import dev.windlass.server.http.Route;
import dev.windlass.server.input.Batch;
import dev.windlass.server.input.VerdictNote;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import java.util.stream.IntStream;

/**
 * The calls for idempotency keys that never expire, for senders that must learn what became of a batch after any
 * time.
 */
public record Turns(Backend backend) {
    private static final String TURN_HEADER = "Windlass-Turn";
    private static final String MEMO_HEADER = "Windlass-Memo";

    record Key(
            long number,
            String memo,
            @JsonInclude(JsonInclude.Include.NON_EMPTY) List<Integer> rejected) {}

    /**
     * What a sender needs to work out its batch's verdict without sending that again.
     *
     * @param from earlier links were late, or got this time
     * @param until links from this time on were too far ahead
     * @param allRead whether every link was well formed
     * @param deniedAccounts {@linkplain #digestOf digests}, as are the prefixes, since the role ingest may not read
     *     the deny-list
     * @param placeholders the indexes of the links that named a placeholder id, such as {@code null}
     */
    @JsonInclude(JsonInclude.Include.NON_EMPTY)
    record Terms(
            long from,
            long until,
            boolean allRead,
            List<String> deniedAccounts,
            List<String> deniedPrefixes,
            List<Integer> placeholders) {
        static Terms of(Verdict verdict) {
            VerdictNote note = VerdictNote.of(verdict.note());
            Rows ids = note.accounts();
            return new Terms(
                    verdict.fromTime(),
                    verdict.untilTime(),
                    verdict.reading() == Batch.ALL_VALID,
                    IntStream.range(0, ids.size())
                            .mapToObj(row -> ids.bytesLength(row) == 0
                                    ? Long.toString(ids.get(row, 0))
                                    : new String(ids.copyBytes(row), UTF_8))
                            .map(Turns::digestOf)
                            .toList(),
                    note.prefixes().stream().map(Turns::digestOf).toList(),
                    BitSet.valueOf(note.placeholders()).stream()
                            .mapToObj(bit -> bit / 2)
                            .distinct()
                            .toList());
        }
    }

    /** Returns a name-based UUID of version 3. */
    public static String digestOf(String entry) {
        return UUID.nameUUIDFromBytes(entry.getBytes(UTF_8)).toString();
    }

    /** Returns the sequence number (turn) and stored text that a batch's headers give it, which make its key last. */
    public static Optional<Turn> of(CallHead call, boolean hasKey) {
        Optional<Long> number = call.header(TURN_HEADER, Turns::parseNumber);
        Optional<String> memo = call.header(MEMO_HEADER, Turns::checkMemo);
        if (number.isPresent() ? !hasKey : memo.isPresent()) {
            throw Problem.badRequest(MEMO_HEADER + " needs " + TURN_HEADER + ", and that needs an Idempotency-Key");
        }
        return number.map(given -> new Turn(given, memo.orElse("")));
    }

    List<Route> routes(Lanes lanes) {
        return List.of(
                get("/v1/keys/{key}", INGEST, lanes.lookups(), this::describe).taking("of"),
                get("/v1/keys/{key}/verdict", INGEST, lanes.reads(), this::describeVerdict));
    }

    private void describeVerdict(Call call, Reply reply) {
        KeyState state = backend.engine().stateOf(call.argumentAsHeader(Ingest::checkKey));
        Verdict verdict = state.verdict();
        if (verdict == null || state.turn().number() == 0) {
            throw new Problem(404, "That key has no turn");
        }
        reply.json(Terms.of(verdict));
    }

    void describe(Call call, Reply reply) {
        String key = call.argumentAsHeader(Ingest::checkKey);
        String kind = call.parameter("of", Turns::checkKind).orElse("links");
        if (kind.equals("backup")) {
            Turn saved = backend.savedTurns().read().turnOf(key);
            reply.json(new Key(saved.number(), saved.memo(), List.of()));
            return;
        }
        boolean isOfTags = kind.equals("tags");
        KeyState state = backend.engine().stateOf(isOfTags ? Submission.orderedKey(key) : key);
        Verdict verdict = state.verdict();
        byte[] rejected = isOfTags || verdict == null
                ? new byte[0]
                : VerdictNote.of(verdict.note()).rejected();
        reply.json(new Key(
                state.turn().number(),
                state.turn().memo(),
                BitSet.valueOf(rejected).stream().boxed().toList()));
    }

    private static String checkKind(String text) {
        if (!List.of("links", "tags", "backup").contains(text)) {
            throw new IllegalArgumentException("it must be backup, links or tags");
        }
        return text;
    }

    private static long parseNumber(String text) {
        if (!text.matches("[1-9][0-9]{0,17}")) {
            throw new IllegalArgumentException("it must be a whole number from 1, of up to 18 digits");
        }
        return Long.parseLong(text);
    }

    private static String checkMemo(String text) {
        if (text.length() > Turn.MAX_MEMO_BYTES || !text.matches("[!-~]*")) {
            throw new IllegalArgumentException(
                    "it must be up to " + Turn.MAX_MEMO_BYTES + " printable ASCII characters, with no space");
        }
        return text;
    }
}
