package dev.windlass.service.endpoints;

import static dev.windlass.server.endpoints.Routes.get;
import static dev.windlass.server.endpoints.Routes.post;
import static dev.windlass.server.http.Access.ADMIN;
import static dev.windlass.server.http.Access.INGEST;
import static dev.windlass.server.http.Access.READ_OR_ADMIN;
import static java.nio.charset.StandardCharsets.UTF_8;

import dev.windlass.api.PublishedWindow;
import dev.windlass.api.Rows;
import dev.windlass.components.contraction.Contraction;
import dev.windlass.components.contraction.removal.Marking;
import dev.windlass.components.contraction.removal.Retraction;
import dev.windlass.components.contraction.removal.RetractionId;
import dev.windlass.components.contraction.removal.RetractionReader;
import dev.windlass.components.contraction.removal.RetractionRows;
import dev.windlass.components.contraction.removal.Seen;
import dev.windlass.components.contraction.removal.Summary;
import dev.windlass.components.contraction.split.Rebuild;
import dev.windlass.components.contraction.split.Setbacks;
import dev.windlass.components.link.AccountId;
import dev.windlass.engine.EngineException;
import dev.windlass.engine.Submission;
import dev.windlass.engine.Verdict;
import dev.windlass.server.endpoints.Backend;
import dev.windlass.server.endpoints.Ingest;
import dev.windlass.server.endpoints.Lanes;
import dev.windlass.server.http.Call;
import dev.windlass.server.http.Problem;
import dev.windlass.server.http.Reply;
import dev.windlass.server.http.Route;
import dev.windlass.server.http.Route.Endpoint;
import dev.windlass.service.lists.OwedRetractions.Owed;
import dev.windlass.text.Excerpts;
import dev.windlass.text.Numbers;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.UUID;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JsonGenerator;

/**
 * Takes retractions, and tells how far they have come. One is input, as links are. So until its window is published it is found by its
 * key or in the input, and from then on in the job's state.
 */
final class Retracting implements DenyThenRetract.Maker {
    private static final int MAX_LIMIT = 1_000;
    /** The heap reserved for each retraction in a list, apart from its reason, which counts as part of an answer. */
    private static final int BYTES_PER_LISTED = 600;

    private final Backend backend;
    private final Components components;
    private final PendingRanges ranges;
    private volatile @Nullable Boolean lacksLinks;

    Retracting(Backend backend, Components components) {
        this.backend = backend;
        this.components = components;
        this.ranges = new PendingRanges(backend);
    }

    List<Route> routes(Lanes lanes) {
        return List.of(
                post("/v1/retractions", ADMIN, lanes.retractions(), onLatest(this::submit))
                        .withBody(),
                get("/v1/retractions", READ_OR_ADMIN, lanes.reads(), onLatest(this::list))
                        .taking("limit", "cursor"),
                get("/v1/removals", INGEST, lanes.reads(), onLatest(new Removals(backend, components)::export))
                        .taking("from"),
                get("/v1/retractions/{id}", READ_OR_ADMIN, lanes.reads(), onLatest(this::show)),
                get("/v1/keys/{key}/retraction", READ_OR_ADMIN, lanes.reads(), onLatest(this::showByKey)));
    }

    /** These calls name no window, and find the retractions in the latest one. */
    private static Endpoint onLatest(Endpoint endpoint) {
        return (call, reply) -> {
            call.noteReadsLatest();
            endpoint.answer(call, reply);
        };
    }

    private void submit(Call call, Reply reply) throws InterruptedException {
        components.requireLinkStore();
        Optional<String> givenKey = call.header(Ingest.KEY_HEADER, Ingest::checkKey);
        RetractionBody body = new RetractionBody(call);
        requireAllLinks();
        if (body.denies() && givenKey.isEmpty()) {
            throw Problem.badRequest("The field deny needs an Idempotency-Key");
        }
        String key = givenKey.orElseGet(() -> UUID.randomUUID().toString());
        long serial = serialOf(key);
        Submission submission = OrderedChanges.holding(call, submissionOf(serial, body.rows(serial), body.summary()));
        Optional<Retraction> earlier =
                givenKey.flatMap(_ -> madeEarlier(serial, submission.fingerprint(), body.summary()));
        Retraction accepted;
        if (body.denies() && earlier.isEmpty() && OrderedChanges.isNew(backend.engine(), submission, key)) {
            long number = ThreadLocalRandom.current().nextLong();
            accepted = components
                    .denyThenRetract()
                    .carryOut(new Owed(
                            number, key, body.accountsToDeny(), body.summary().reason()));
        } else {
            accepted = earlier.orElseGet(() -> {
                admitIfNew(body, serial);
                Submission placed = body.until()
                        .filter(_ -> !hasRetraction(key))
                        .map(until ->
                                submission.from(ReplayedChanges.windowOfRetraction(until, lastUntil(call), backend)))
                        .orElse(submission);
                return waiting(serial, OrderedChanges.submit(backend.engine(), placed, key, givenKey.isPresent()));
            });
        }
        reply.header(Ingest.KEY_HEADER, key);
        reply.header("Location", "/v1/retractions/" + accepted.id());
        reply.status(202);
        reply.writeJson(json -> write(accepted, null, json));
    }

    private long lastUntil(Call call) {
        return before(Optional.empty(), 1, call).stream()
                .mapToLong(last -> backend.settings().startOf(last.id().window() + 1))
                .max()
                .orElse(0);
    }

    @Override
    public boolean hasRetraction(String key) {
        return backend.engine().verdictOnCovering(keyOf(serialOf(key))).isPresent();
    }

    @Override
    public Retraction make(Owed order) throws InterruptedException {
        RetractionRows names = new RetractionRows();
        order.accounts().forEach(account -> names.addAccount(AccountId.parse(account)));
        names.markAsDenied();
        Summary summary = names.summary(null, order.reason());
        long serial = serialOf(order.key());
        Submission submission = submissionOf(serial, names.toRows(0, serial, summary), summary);
        return waiting(serial, OrderedChanges.submit(backend.engine(), submission, order.key(), /* hasOwnKey= */ true));
    }

    private static long serialOf(String key) {
        UUID digest = UUID.nameUUIDFromBytes(key.getBytes(UTF_8));
        return digest.getMostSignificantBits() ^ digest.getLeastSignificantBits();
    }

    private Submission submissionOf(long serial, Rows rows, Summary summary) throws InterruptedException {
        // A batch that is still under way may have links of an account that is denied by now. Naming the deny-list's
        // edition keeps it from being logged after the retraction.
        int denyList =
                components.services().denyList().inForce(() -> {}, () -> {}).edition();
        return Submission.covering(keyOf(serial), RetractionRows.fingerprintOf(rows), rows, summary.encode())
                .screenedBy(denyList);
    }

    /**
     * Checks a new retraction of a range. The checks depend on the cluster's present state, so a repeat of an accepted request skips
     * them.
     */
    private void admitIfNew(RetractionBody body, long serial) {
        if (body.range().isPresent()
                && backend.engine().verdictOnCovering(keyOf(serial)).isEmpty()) {
            body.range().get().requireMillis(backend);
            ranges.admit();
        }
    }

    /**
     * Looks for an earlier retraction with this key in the job's state. The engine lacks the keys from before a restore, and those
     * that release 0.5.0 let expire, but the job's state has them all.
     */
    private Optional<Retraction> madeEarlier(long serial, long fingerprint, Summary summary) {
        if (backend.engine().verdictOnCovering(keyOf(serial)).isPresent()) {
            return Optional.empty();
        }
        return latest().flatMap(reader -> reader.findBySerial(serial, windowMillis())
                .map(same -> {
                    OptionalLong known = reader.fingerprintOf(serial);
                    if (!same.summary().equals(summary) || known.orElse(fingerprint) != fingerprint) {
                        throw new Problem(422, "The idempotency key has been used for another request, " + same.id());
                    }
                    if (known.isEmpty() && summary.accounts() + summary.links() > 0) {
                        throw new Problem(
                                409,
                                "The idempotency key has been used for " + same.id()
                                        + ", whose ids release 0.5.0 did not keep. Nothing more was removed. If this is another request, give it a new key");
                    }
                    return Retraction.waiting(same.id(), summary);
                }));
    }

    private void show(Call call, Reply reply) {
        components.requireLinkStore();
        String text = call.argument(id -> id);
        Retraction found = RetractionId.parse(text)
                .flatMap(this::find)
                .orElseThrow(() -> new Problem(404, "No retraction has the id " + Excerpts.quote(text)));
        answer(found, reply);
    }

    private void showByKey(Call call, Reply reply) {
        components.requireLinkStore();
        long serial = serialOf(call.argumentAsHeader(Ingest::checkKey));
        backend.requireNoRestore();
        Retraction found = backend.engine()
                .verdictOnCovering(keyOf(serial))
                .map(verdict -> waiting(serial, verdict))
                .map(made -> find(made.id()).orElse(made))
                .or(() -> latest().flatMap(reader -> reader.findBySerial(serial, windowMillis())))
                .orElseThrow(() -> new Problem(404, "No retraction has that key"));
        answer(found, reply);
    }

    private void answer(Retraction found, Reply reply) {
        String shortage = found.window().isPresent() ? null : shortage();
        reply.writeJson(json -> write(found, shortage, json));
    }

    private void list(Call call, Reply reply) {
        int limit = call.parameter("limit", Numbers.between(1, MAX_LIMIT)).orElse(MAX_LIMIT);
        Optional<RetractionId> after =
                call.parameter("cursor", text -> RetractionId.parse(text).orElseThrow(Retracting::badCursor));
        components.requireJob();
        List<Retraction> found = Contraction.keepsLinks(backend.plan()) ? before(after, limit + 1, call) : List.of();
        String shortage = shortage();
        reply.writeJson(json -> {
            json.writeStartObject().writeArrayPropertyStart("retractions");
            found.stream().limit(limit).forEach(each -> write(each, shortage, json));
            json.writeEndArray()
                    .writeStringProperty(
                            "next",
                            found.size() > limit ? found.get(limit - 1).id().toString() : null)
                    .writeEndObject();
        });
    }

    private Optional<Retraction> find(RetractionId id) {
        Optional<RetractionReader> latest = latest();
        if (isAfter(id, latest)) {
            Optional<Retraction> logged = backend.engine()
                    .verdictOnCovering(keyOf(id.serial()))
                    .map(verdict -> waiting(id.serial(), verdict))
                    .filter(found -> found.id().equals(id));
            if (logged.isPresent()) {
                return logged;
            }
            // Its window may have been published since, and its key forgotten.
            latest = latest();
        }
        return isAfter(id, latest)
                ? restored(latest).stream().filter(each -> each.id().equals(id)).findFirst()
                : latest.flatMap(reader -> reader.find(id));
    }

    /** Returns the last ones before a cursor, the latest first. */
    private List<Retraction> before(Optional<RetractionId> cursor, int count, Call call) {
        Optional<RetractionReader> latest = latest();
        boolean startsInState = cursor.isPresent() && !isAfter(cursor.get(), latest);
        List<Retraction> found = startsInState ? new ArrayList<>() : unpublished(latest, cursor, count);
        if (latest.isPresent()) {
            long number = startsInState
                    ? Problem.onBadInput(() -> latest.get().find(cursor.get()).orElseThrow(Retracting::badCursor))
                                    .number()
                            - 1
                    : Long.MAX_VALUE;
            while (number > 0 && found.size() < count) {
                List<Retraction> page = latest.get().through(number, count - found.size());
                call.room().take((long) page.size() * BYTES_PER_LISTED);
                found.addAll(page);
                number = page.isEmpty() ? 0 : page.getLast().number() - 1;
            }
        }
        return found;
    }

    private List<Retraction> unpublished(Optional<RetractionReader> latest, Optional<RetractionId> cursor, int count) {
        Deque<Retraction> restored = new ArrayDeque<>(restored(latest));
        Deque<Retraction> last = new ArrayDeque<>();
        boolean[] isPast = {false};
        Consumer<Retraction> keep = each -> {
            isPast[0] |= cursor.equals(Optional.of(each.id()));
            if (!isPast[0] && last.offerFirst(each) && last.size() > count) {
                last.removeLast();
            }
        };
        readWaiting(backend, latest.map(reader -> reader.window().window() + 1).orElse(0L), each -> {
            while (!restored.isEmpty()
                    && restored.element().id().window() <= each.id().window()) {
                keep.accept(restored.remove());
            }
            keep.accept(each);
        });
        restored.forEach(keep);
        return new ArrayList<>(last);
    }

    /** Passes the retractions in the input from {@code firstWindow} on to {@code consumer}, in order. */
    static void readWaiting(Backend backend, long firstWindow, Consumer<Retraction> consumer) {
        long windowMillis = backend.settings().window().toMillis();
        try {
            backend.engine()
                    .readOrdered(
                            firstWindow,
                            rows -> Retraction.waitingIn(rows, windowMillis).forEach(consumer));
        } catch (EngineException e) {
            throw e.reason() == EngineException.Reason.NO_LONGER_KEPT ? EngineException.overtakenRead() : e;
        }
    }

    private List<Retraction> restored(Optional<RetractionReader> latest) {
        return latest.map(reader -> reader.restored(windowMillis())).orElse(List.of());
    }

    private Optional<RetractionReader> latest() {
        return backend.engine().latestWindow().stream()
                .mapToObj(window -> new RetractionReader(backend.engine().open(window)))
                .findFirst();
    }

    private static boolean isAfter(RetractionId id, Optional<RetractionReader> latest) {
        return latest.isEmpty() || id.window() > latest.get().window().window();
    }

    private void requireAllLinks() {
        Boolean known = lacksLinks;
        if (known == null) {
            backend.requireNoRestore();
            known = latest().map(RetractionReader::lacksLinks).orElse(null);
            lacksLinks = known;
        }
        if (known != null && known) {
            throw new Problem(
                    409,
                    "This cluster took links before it had a link store, so it cannot tell what a retraction leaves. Load all links into a new cluster");
        }
    }

    private Retraction waiting(long serial, Verdict verdict) {
        return Retraction.waiting(
                new RetractionId(backend.settings().windowOf(verdict.fromTime()), serial),
                Summary.decode(ByteBuffer.wrap(verdict.note())));
    }

    /** Tells what held retractions up in the latest window, if anything. */
    private @Nullable String shortage() {
        PublishedWindow window = latest().map(RetractionReader::window).orElse(null);
        if (window != null && window.total(Rebuild.LACKING_MEMORY) > 0) {
            return "The cluster lacks the memory to relabel. Raise --memory, or add nodes";
        }
        if (window != null && window.total(Rebuild.LACKING_DISK) + window.total(Marking.LACKING_DISK) > 0) {
            return "The cluster lacks the disk to go on. Free some, or add nodes";
        }
        return window != null && window.total(Setbacks.COUNT) > 0
                ? "The work for it has failed, and goes on in smaller steps or by a rebuild. The nodes' logs say why"
                : null;
    }

    private void write(Retraction retraction, @Nullable String shortage, JsonGenerator json) {
        Summary summary = retraction.summary();
        String stage = retraction.stage().name().toLowerCase(Locale.ROOT);
        boolean hasEnded =
                retraction.stage() == Retraction.Stage.APPLIED || retraction.stage() == Retraction.Stage.FAILED;
        json.writeStartObject()
                .writeStringProperty("id", retraction.id().toString())
                .writeStringProperty("state", hasEnded ? stage : "pending")
                .writeNumberProperty(
                        "until", backend.settings().startOf(retraction.id().window() + 1))
                .writePOJOProperty(
                        "window",
                        retraction.window().isPresent() ? retraction.window().getAsLong() : null)
                .writeStringProperty("stage", stage)
                .writeNumberProperty("percent", hasEnded ? 100 : retraction.percent())
                .writeStringProperty("blocked_by", hasEnded ? null : shortage)
                .writeNumberProperty("named_accounts", summary.accounts())
                .writeNumberProperty("named_links", summary.links())
                .writeStringProperty("reason", summary.reason())
                .writeBooleanProperty("expiry", summary.isExpiry())
                .writeBooleanProperty("forgets_unlinked", summary.forgets());
        Seen seen = summary.seen();
        if (seen != null) {
            json.writeObjectPropertyStart("seen")
                    .writeNumberProperty("from", seen.from())
                    .writeNumberProperty("to", seen.to())
                    .writeEndObject();
            json.writeStringProperty("kind", seen.others() ? null : seen.kinds().getFirst());
            json.writePOJOProperty("except_kinds", seen.others() ? seen.kinds() : List.of());
        }
        json.writeEndObject();
    }

    private long windowMillis() {
        return backend.settings().window().toMillis();
    }

    private static String keyOf(long serial) {
        return Long.toHexString(serial);
    }

    private static IllegalArgumentException badCursor() {
        return new IllegalArgumentException(
                "The cursor is not one of this list. Pass the previous page's 'next' as it is");
    }
}
