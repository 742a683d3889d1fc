package dev.windlass.components.contraction.removal;

import dev.windlass.api.ArchiveView;
import dev.windlass.api.Dataflow;
import dev.windlass.api.Keys;
import dev.windlass.api.LoopContext;
import dev.windlass.api.PartitionView;
import dev.windlass.api.PublishedWindow;
import dev.windlass.api.Query;
import dev.windlass.api.Routing;
import dev.windlass.api.Rows;
import dev.windlass.api.SetsView;
import dev.windlass.api.TableView;
import dev.windlass.components.common.LabelQueries;
import dev.windlass.components.contraction.removal.Retraction.Stage;
import dev.windlass.components.contraction.removal.RetractionLog.Entry;
import dev.windlass.components.contraction.store.Forest;
import dev.windlass.components.contraction.store.LinkStore;
import dev.windlass.components.contraction.store.Register;
import dev.windlass.components.link.LinkRows;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.function.Consumer;
import java.util.function.ObjLongConsumer;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/** Reads what one published window knows of retractions. */
public record RetractionReader(PublishedWindow window) {
    // FIND and LIST answer with one row for each retraction. It has the fields below, and the log's entry as its bytes.
    /** Finds one retraction. The request has its window, or {@link RetractionLog#ANY_WINDOW}, and its serial number. */
    private static final Query FIND = new Query("retraction", Routing.BY_ADDRESS, RetractionReader::answerFind);
    /** Lists retractions backwards. The request has the number of the latest one wanted, and a limit. */
    private static final Query LIST =
            new Query("retractions-through", Routing.BY_ADDRESS, RetractionReader::answerList);

    /**
     * Reads the retractions that a backup has brought along. The request has 0 for the first row of each, or 1 and an offset for a
     * page of all their rows.
     */
    private static final Query RESTORED =
            new Query("restored-retractions", Routing.BY_ADDRESS, RetractionReader::answerRestored);
    /** Returns the fingerprint, a hash of the content, of the retraction with a given serial number. */
    private static final Query FINGERPRINT =
            new Query("restored-fingerprint", Routing.BY_ADDRESS, RetractionReader::answerFingerprint);
    /**
     * Reads a page of {@link RetractionLog#namesOf}. The request has the first retraction's number, the first digest, and the last
     * retraction's number.
     */
    private static final Query NAMES = new Query(
            "retracted-digests",
            Routing.BY_ADDRESS,
            (request, state) -> RetractionLog.namesOf(
                    state.sets(RetractionLog.SETS), request.get(0, 1), request.get(0, 2), request.get(0, 3)));
    /**
     * Asks a partition whether its link store is empty, whether it has all links since the first, and how many retractions with
     * {@code seen} are pending.
     */
    private static final Query STORE =
            new Query("link-store-gaps", Routing.BY_ADDRESS, (_, state) -> answerStore(state));

    private static final int RESTORED_PER_PAGE = 2_048;
    private static final int MILLIONTHS_PER_PERCENT = 10_000;

    private static final int NUMBER = 0;
    private static final int MARKED = 1;
    private static final int PERCENT = 2;
    private static final int WINDOW = 3;
    private static final long ORDERED = Keys.address(LoopContext.ORDERED_PARTITION, 0);

    static void declareIn(Dataflow flow) {
        flow.declare(FIND, LIST, RESTORED, FINGERPRINT, NAMES, STORE);
    }

    /** Returns how many retractions took effect in this window. */
    public long appliedHere() {
        return window.total(RetractionLog.LAST_APPLIED_WINDOW) == window.window()
                ? window.total(RetractionLog.LAST_APPLIED)
                : 0;
    }

    public long appliedInAll() {
        return window.total(RetractionLog.ALL_APPLIED);
    }

    /** Finds a retraction that was made in this window or an earlier one. */
    public Optional<Retraction> find(RetractionId id) {
        return parse(ask(FIND, id.window(), id.serial())).stream().findFirst();
    }

    /** Finds a retraction by its serial number, among those up to this window and those that a backup has brought along. */
    public Optional<Retraction> findBySerial(long serial, long windowMillis) {
        return find(new RetractionId(RetractionLog.ANY_WINDOW, serial))
                .or(() -> restored(windowMillis).stream()
                        .filter(each -> each.id().serial() == serial)
                        .findFirst());
    }

    /** Returns up to {@code limit} retractions, from the one with {@code number} backwards. The list is empty only if there are none. */
    public List<Retraction> through(long number, int limit) {
        return parse(ask(LIST, number, limit));
    }

    /** Returns the retractions that a backup has brought along for later windows, in order. */
    public List<Retraction> restored(long windowMillis) {
        return Retraction.waitingIn(ask(RESTORED, 0, 0), windowMillis);
    }

    /**
     * Passes the retractions that a restore has brought back, and that still wait for their window, to a consumer as pages of
     * {@link RetractionRows}.
     */
    public void readRestored(long windowMillis, Consumer<Rows> consumer) {
        for (int from = 0, size = RESTORED_PER_PAGE; size == RESTORED_PER_PAGE; from += size) {
            Rows page = ask(RESTORED, 1, from);
            size = page.size();
            Rows waiting = new Rows(page.width());
            IntStream.range(0, size)
                    .filter(row -> page.get(row, 0) / windowMillis > window.window())
                    .forEach(row -> waiting.addCopy(page, row));
            consumer.accept(waiting);
        }
    }

    /**
     * Returns the fingerprint (a hash of the content) of the request with a serial number. It is empty if the request
     * is unknown, or was logged by release 0.5.0, which stored none.
     */
    public OptionalLong fingerprintOf(long serial) {
        Rows answer = ask(FINGERPRINT, serial, 0);
        return answer.isEmpty() || answer.get(0, 0) == 0 ? OptionalLong.empty() : OptionalLong.of(answer.get(0, 0));
    }

    /**
     * Passes the digest of each account and pair that a range of retractions name to a consumer, with the retraction's number.
     * Retractions that release 0.5.0 logged have none.
     *
     * @param latest supplies the window for each page, since a window may expire during a long read
     */
    public static void readNames(
            Supplier<PublishedWindow> latest,
            long firstNumber,
            long lastNumber,
            ObjLongConsumer<RetractedNames.Name> consumer) {
        long number = firstNumber;
        long digest = Long.MIN_VALUE;
        Rows page;
        do {
            Rows request = new Rows(4);
            request.add(ORDERED, number, digest, lastNumber);
            page = latest.get().ask(NAMES, request).getFirst();
            for (int row = 0; row < page.size(); row++) {
                number = page.get(row, SetsView.KEY);
                digest = page.get(row, SetsView.VALUE);
                consumer.accept(new RetractedNames.Name(page.copyBytes(row)[0] == 1, digest), number);
            }
            // The next page starts just after the last digest. If that overflows, it starts at the next retraction's
            // smallest digest.
            number += digest == Long.MAX_VALUE ? 1 : 0;
            digest++;
        } while (page.size() == RetractionLog.IDS_PER_READ && number <= lastNumber);
    }

    /** Tells whether the cluster took links before it had a link store. The answer is the same in all its windows. */
    public boolean lacksLinks() {
        Rows store = ask(STORE, 0, 0);
        return store.get(0, 0) == 1 ? window.total(LabelQueries.ACCOUNTS) > 0 : store.get(0, 1) == 0;
    }

    /** Returns how many retractions of a range of time, made up to this window, have not taken effect yet. */
    public long pendingWithSeen() {
        return ask(STORE, 0, 0).get(0, 2);
    }

    private Rows ask(Query query, long first, long second) {
        Rows request = new Rows(3);
        request.add(ORDERED, first, second);
        return window.ask(query, request).getFirst();
    }

    private static List<Retraction> parse(Rows answer) {
        List<Retraction> found = new ArrayList<>();
        for (int row = 0; row < answer.size(); row++) {
            Entry entry = Entry.decode(answer.get(row, NUMBER), ByteBuffer.wrap(answer.copyBytes(row)));
            long window = answer.get(row, WINDOW);
            Stage pending = answer.get(row, MARKED) == 1 ? Stage.RELABELLING : Stage.REMOVING;
            found.add(new Retraction(
                    entry.number(),
                    entry.id(),
                    entry.summary(),
                    entry.failed() ? Stage.FAILED : window < 0 ? pending : Stage.APPLIED,
                    (int) answer.get(row, PERCENT),
                    window < 0 ? OptionalLong.empty() : OptionalLong.of(window)));
        }
        return found;
    }

    private static Rows answerFind(Rows request, PartitionView state) {
        RetractionId id = new RetractionId(request.get(0, 1), request.get(0, 2));
        SetsView log = state.sets(RetractionLog.SETS);
        Optional<Entry> found = id.window() == RetractionLog.ANY_WINDOW
                ? RetractionLog.findBySerial(log, state.table(Progress.TABLE), id.serial())
                : RetractionLog.find(log, id);
        return describe(found.stream().toList(), state);
    }

    private static Rows answerList(Rows request, PartitionView state) {
        long number = Math.min(request.get(0, 1), Progress.ENTRIES.get(state.table(Progress.TABLE), 0));
        return describe(RetractionLog.through(state.sets(RetractionLog.SETS), number, (int) request.get(0, 2)), state);
    }

    private static Rows describe(List<Entry> entries, PartitionView state) {
        Cut marked = Progress.MARKED.cut(state.table(Progress.TABLE));
        Map<Map.Entry<Lane, Long>, Long> windows = new HashMap<>();
        Rows answer = new Rows(WINDOW + 1);
        for (Entry entry : entries) {
            Lane lane = entry.summary().lane();
            boolean isMarked = marked.includes(lane, entry.until());
            long window = windows.computeIfAbsent(
                    Map.entry(lane, entry.until()),
                    _ -> RetractionLog.windowOf(state.sets(RetractionLog.SETS), lane, entry.until())
                            .orElse(-1));
            long percent = isMarked
                    ? percentRelabelled(state, lane, entry.until())
                    : lane == Lane.SLOW ? percentAt(Cursor.SEEN, state) : 0;
            byte[] bytes = entry.encode();
            answer.add(entry.number(), isMarked ? 1 : 0, percent, entry.failed() ? -1 : window);
            answer.appendBytes(bytes, 0, bytes.length);
        }
        return answer;
    }

    /**
     * Estimates how much of the splitting of rings is done for a retraction, in percent. One that waits behind a large
     * removal is at 0. If there is no large removal, this is the rebuild's progress, since an ordinary repair is over
     * at once.
     */
    private static long percentRelabelled(PartitionView state, Lane lane, long until) {
        if (Register.PREPARATION_PHASE.get(state) == 0) {
            return percentAt(Cursor.LINKS_LEFT, state);
        }
        Cut prepared = new Cut(Register.PREPARED_QUICK.get(state), Register.PREPARED_SLOW.get(state));
        return prepared.includes(lane, until) ? Register.PREPARED_MILLIONTHS.get(state) / MILLIONTHS_PER_PERCENT : 0;
    }

    /**
     * Estimates the progress of a scan of the link store in percent, from its cursor's position. It takes this one
     * partition to be typical of all.
     */
    private static long percentAt(Cursor cursor, PartitionView state) {
        long key = cursor.get(state.table(Cursor.TABLE)).key();
        int accounts = state.table(Forest.ACCOUNTS).size();
        return 99L * Math.clamp(key, 0, accounts) / Math.max(1, accounts);
    }

    private static Rows answerRestored(Rows request, PartitionView state) {
        ArchiveView archive = state.archive(Restored.ROWS);
        if (request.get(0, 1) == 1) {
            int from = (int) request.get(0, 2);
            return archive.read(from, Math.min(archive.size(), from + RESTORED_PER_PAGE));
        }
        Rows answer = new Rows(LinkRows.WIDTH);
        Restored.waiting(archive, state.table(Progress.TABLE)).forEach(found -> answer.addCopy(found.first(), 0));
        return answer;
    }

    private static Rows answerFingerprint(Rows request, PartitionView state) {
        ArchiveView rows = state.archive(Restored.ROWS);
        Rows answer = new Rows(1);
        Restored.waiting(rows, state.table(Progress.TABLE)).stream()
                .filter(found -> found.first().get(0, RetractionRows.SERIAL) == request.get(0, 1))
                .forEach(found -> answer.add(RetractionRows.fingerprintOf(rows.read(found.from(), found.to()))));
        answer.add(RetractionLog.fingerprintOf(state.sets(RetractionLog.SETS), request.get(0, 1)));
        return answer;
    }

    private static Rows answerStore(PartitionView state) {
        SetsView links = state.sets(LinkStore.LINKS);
        TableView progress = state.table(Progress.TABLE);
        Rows answer = new Rows(3);
        answer.add(
                links.isEmpty() ? 1 : 0,
                LinkStore.isComplete(links) ? 1 : 0,
                Progress.COUNTS.get(progress, Lane.SLOW.number)
                        - Progress.APPLIED_COUNTS.get(progress, Lane.SLOW.number));
        return answer;
    }
}
