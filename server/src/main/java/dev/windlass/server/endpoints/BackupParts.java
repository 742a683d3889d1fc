package dev.windlass.server.endpoints;

import static dev.windlass.server.endpoints.Routes.get;
import static dev.windlass.server.endpoints.Routes.post;
import static dev.windlass.server.http.Access.ADMIN;

import dev.windlass.cluster.metadata.IdentityRecord;
import dev.windlass.engine.Requester;
import dev.windlass.engine.WriterMark;
import dev.windlass.engine.backup.Head;
import dev.windlass.engine.backup.Page;
import dev.windlass.engine.calls.Engine;
import dev.windlass.engine.protocol.Shape;
import dev.windlass.server.backup.Description;
import dev.windlass.server.backup.PageFile;
import dev.windlass.server.backup.SavedLists;
import dev.windlass.server.backup.SavedTurns;
import dev.windlass.server.backup.SavedWriters;
import dev.windlass.server.backup.TopicPlaces;
import dev.windlass.server.http.Call;
import dev.windlass.server.http.Json;
import dev.windlass.server.http.Problem;
import dev.windlass.server.http.Reply;
import dev.windlass.server.http.Route;
import dev.windlass.server.jobs.ColumnPlaces;
import dev.windlass.text.Numbers;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Collectors;

/** Hands out the parts of a backup, and takes them in again. Every call is safe to repeat. */
public record BackupParts(Backend backend) {
    /** The heap reserved for each byte of an uploaded page: its decoded rows, and a copy of them on the way to another node. */
    private static final int BYTES_PER_PAGE_BYTE = 3;

    /** The heap reserved for each byte of a backup's description: its lists as objects, and in their stored form. */
    private static final int BYTES_PER_DESCRIPTION_BYTE = 7;

    /**
     * The longest that reading a page waits for a gap between the windows' loops. If those run without a break, a backup slows down
     * but goes on.
     */
    private static final Duration GIVE_WAY = Duration.ofMillis(250);

    /** The heap reserved for reading a page: its rows, their stored form, and the reply's buffer. */
    private static final int BYTES_PER_PAGE_READ = 12 << 20;

    /** The heap reserved for a description: the deny-list and the record of all watchlists, each of up to 900,000 bytes, as text. */
    private static final int DESCRIPTION_BYTES = 8 << 20;

    record Wanted(long position) {}

    List<Route> routes(Lanes lanes) {
        return List.of(
                get("/v1/backup", ADMIN, lanes.backups(), this::describe).takingWindow(),
                get("/v1/backup/partitions/{partition}", ADMIN, lanes.backups(), this::page)
                        .taking("window", "position"),
                post("/v1/restore", ADMIN, lanes.backups(), this::beginRestore)
                        .taking("backup", "tokens")
                        .withBody(),
                get("/v1/restore/partitions/{partition}", ADMIN, lanes.backups(), this::wanted)
                        .taking("backup"),
                post("/v1/restore/pages", ADMIN, lanes.backups(), this::load)
                        .taking("backup")
                        .withBody(),
                post("/v1/restore/finish", ADMIN, lanes.backups(), this::finishRestore)
                        .taking("backup")
                        .withBody());
    }

    void describe(Call call, Reply reply) throws IOException, InterruptedException {
        call.room().take(DESCRIPTION_BYTES);
        Head head = backend.backups().head(backend.windowFor(call));
        SavedLists lists = lists().map(kept -> kept.save(head.window(), call)).orElse(SavedLists.NONE);
        List<ColumnPlaces.Place> columns = backend.columns().read().places();
        List<WriterMark> writers = backend.engine().writers();
        SavedTurns topics = topicsAt(head.window(), writers);
        Description description = new Description(
                Description.FORMAT,
                backend.job().name(),
                backend.stored().parametersToSave(),
                backend.settings().grace().toMillis(),
                head.shape(),
                head.commit(),
                // The copy of a live cluster counts as live during its replay too.
                head.isLive() || topics.areOfLiveCluster(),
                lists.denyList(),
                lists.denyPrefixes(),
                lists.denyDates(),
                lists.watchlists(),
                lists.owners(),
                lists.inFiles(),
                columns,
                backend.revocations().save(),
                backend.revocations().firstTokens(),
                backend.ids(),
                topics,
                SavedWriters.of(writers),
                backend.stored().limits(),
                backend.stored().differences());
        reply.body(Json.MEDIA_TYPE).write(description.toJson());
    }

    private SavedTurns topicsAt(long window, List<WriterMark> writers) {
        Engine engine = backend.engine();
        SavedTurns inherited =
                backend.restoredWindow().isPresent() ? backend.savedTurns().read() : SavedTurns.NONE;
        boolean isOld = backend.node()
                .identity()
                .get()
                .map(IdentityRecord::isFromBeforeRelease6)
                .orElse(true);
        return new TopicPlaces(
                        engine::stateOf, window, backend.settings().window().toMillis())
                .save(
                        isOld ? inherited.withUnlistedTags() : inherited,
                        writers.stream().map(WriterMark::name).collect(Collectors.toSet()));
    }

    void page(Call call, Reply reply) throws IOException {
        long window = call.requiredParameter("window", Numbers::parse);
        long position = call.parameter("position", Numbers::parse).orElse(Page.FIRST);
        call.room().expect(BYTES_PER_PAGE_READ);
        backend.engine().awaitIdle(GIVE_WAY);
        Page page = backend.backups().page(window, partition(call), position);
        byte[] bytes = page.encode();
        if (bytes.length > PageFile.MAX_PAGE_BYTES) {
            throw new Problem(422, "Partition " + page.partition() + " holds a row that is too large for a backup");
        }
        reply.header("Windlass-Next-Position", Long.toString(page.next()));
        reply.stream("application/octet-stream").write(bytes);
    }

    /** Begins a restore. The lists are stored now, while the cluster takes no links, so that no link slips past the deny-list. */
    void beginRestore(Call call, Reply reply) throws InterruptedException {
        Description description = description(call);
        requireFit(description);
        var _ = Problem.onBadInput(() ->
                description.awaitedWriters().stream().map(Writing::checkName).toList());
        Optional<BackedUpLists.Step> restoreLists = lists().map(kept -> kept.prepareRestore(description.lists(), call));
        backend.revocations().requireSpared(call.user(), description.revokedTokens());
        if (!backend.backups().hasBegunRestore()) {
            requireNoSource();
        }
        if (call.parameter("tokens", BackupParts::checkKeep).isEmpty()) {
            backend.revocations()
                    .requireOtherCredentials(description.knownFirstTokens().orElse(null), description.revokedTokens());
        }
        backend.backups().beginRestore(backupId(call), description.head());
        Requester caller = Requester.CURRENT.orElse(() -> {});
        // Check before each write that the restore is still running. A copy of this call that was stuck until the
        // restore had ended must not undo what was changed since.
        Requester whileRestoring = () -> {
            caller.requireWaiting();
            var _ = backend.backups().windowBeingRestored(backupId(call));
        };
        ScopedValue.where(Requester.CURRENT, whileRestoring).call(() -> {
            store(description, restoreLists, call);
            return null;
        });
        SavedWriters.restore(
                description.awaitedWriters(),
                backend.settings().startOf(description.window() + 1),
                backend.engine(),
                whileRestoring);
        reply.json(Map.of("window", description.window()));
    }

    private void store(Description description, Optional<BackedUpLists.Step> restoreLists, Call call)
            throws InterruptedException {
        backend.revocations().restore(call.user(), description.revokedTokens());
        backend.revocations().inherit(description.knownFirstTokens().orElse(List.of()));
        backend.stored().restore(description);
        backend.columns().restore(new ColumnPlaces(description.columns()));
        var _ = backend.savedTurns().update(_ -> SavedTurns.of(description));
        if (restoreLists.isPresent()) {
            restoreLists.get().run();
        }
    }

    void wanted(Call call, Reply reply) {
        reply.json(new Wanted(backend.backups().wanted(backupId(call), partition(call))));
    }

    void load(Call call, Reply reply) {
        byte[] body = call.body();
        call.room().take((long) BYTES_PER_PAGE_BYTE * body.length);
        Page page = Problem.onBadInput(() -> Page.decode(body));
        if (page.partition() < 0 || page.partition() >= backend.settings().partitions()) {
            throw Problem.badRequest("This cluster has no partition " + page.partition());
        }
        reply.json(new Wanted(backend.backups().load(backupId(call), page)));
    }

    void finishRestore(Call call, Reply reply) throws InterruptedException {
        Description description = description(call);
        if (backend.isRestoring()) {
            // Check again, since a Kafka source may have stored its progress just as the restore began.
            requireNoSource();
            lists().ifPresent(kept -> kept.requireRestored(description.lists()));
            if (!description.revokedTokens().isEmpty()) {
                var _ = backend.backups().windowBeingRestored(backupId(call));
                backend.revocations().requireInForce(call.user(), description.revokedTokens());
            }
        }
        backend.backups().finishRestore(backupId(call), description.head());
        reply.json(Map.of("window", description.window()));
    }

    /**
     * Refuses a restore if a Kafka source has run against this cluster. The source would go on from the progress that it has stored
     * here, instead of the backup's.
     */
    private void requireNoSource() {
        if (TopicPlaces.hasAnyReader(backend.engine()::stateOf)) {
            throw new Problem(
                    409,
                    "A Kafka source has run against this cluster. A restore needs a new cluster: start one with --for-backup or --await-restore, which keep sources waiting");
        }
    }

    static String checkKeep(String text) {
        if (!text.equals("keep")) {
            throw new IllegalArgumentException("it can only be keep");
        }
        return text;
    }

    private void requireFit(Description backup) {
        Shape shape = backend.backups().shape();
        requireSame(backup, "job", backup.job(), backend.job().name());
        requireSame(
                backup,
                "set of parameters",
                backend.stored().fixedAmong(backup.parameters()),
                backend.stored().fixedAmong(backend.stored().parametersOfMost()));
        requireSame(
                backup,
                "layout of state",
                backend.backups().shapeOnceRestored(backup.head()).state(),
                shape.state());
        requireSame(backup, "window in ms", backup.shape().windowMillis(), shape.windowMillis());
        requireSame(backup, "number of partitions", backup.shape().partitions(), shape.partitions());
        try {
            var _ = new ColumnPlaces(backup.columns()).followedBy(ColumnPlaces.of(backend.plan()));
        } catch (IllegalArgumentException e) {
            throw new Problem(409, String.valueOf(e.getMessage()));
        }
    }

    private static void requireSame(Description backup, String what, Object theirs, Object ours) {
        if (!theirs.equals(ours)) {
            throw new Problem(
                    409,
                    "The backup's %s is %s, and this cluster's is %s. Start a new cluster with --for-backup, or with %s"
                            .formatted(what, theirs, ours, backup.clusterOptions()));
        }
    }

    private Optional<BackedUpLists> lists() {
        return backend.services().stream()
                .flatMap(service -> service.lists().stream())
                .findFirst();
    }

    private int partition(Call call) {
        return call.argument(Numbers.between(0, backend.settings().partitions() - 1));
    }

    public static long backupId(Call call) {
        return call.requiredParameter("backup", Numbers::parse);
    }

    private static Description description(Call call) {
        byte[] body = call.body();
        call.room().take((long) BYTES_PER_DESCRIPTION_BYTE * body.length);
        return Problem.onBadInput(() -> Description.fromJson(body));
    }
}
