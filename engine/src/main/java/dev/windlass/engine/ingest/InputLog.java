package dev.windlass.engine.ingest;

import dev.windlass.api.LoopContext;
import dev.windlass.api.Rows;
import dev.windlass.engine.ClockMode;
import dev.windlass.engine.EngineException;
import dev.windlass.engine.EngineSettings;
import dev.windlass.engine.InputWindows;
import dev.windlass.engine.KeyState;
import dev.windlass.engine.Limit;
import dev.windlass.engine.Submission;
import dev.windlass.engine.Verdict;
import dev.windlass.engine.fiber.Scope;
import dev.windlass.engine.log.Journal;
import dev.windlass.engine.log.Logged;
import dev.windlass.engine.log.Span;
import dev.windlass.engine.memory.Reservation;
import dev.windlass.engine.memory.Use;
import dev.windlass.engine.protocol.NodeContext;
import dev.windlass.engine.protocol.Progress;
import dev.windlass.engine.protocol.TimeLimits;
import dev.windlass.engine.protocol.WindowCount;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiPredicate;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.LongConsumer;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One partition's input: its journal, and the verdicts and backlog that follow from it. */
public final class InputLog implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(InputLog.class);

    /**
     * How many checkpoints a journal segment gets. A new owner reads all that follows the last one before it accepts input, and four
     * megabytes take tens of milliseconds. But each checkpoint costs the voters a write.
     */
    private static final int CHECKPOINTS_PER_SEGMENT = 4;

    /**
     * The least time between the checkpoints within a segment. So input that comes faster, as in a bulk load, gets only one for each
     * segment.
     */
    private static final long MIN_CHECKPOINT_INTERVAL_MILLIS = 30_000;

    /** How long without input counts as quiet. A bulk load pauses for less than this between its windows. */
    private static final long QUIET_MILLIS = 3_000;

    /**
     * How much of a journal is unpacked at once. Rows that repeat take next to nothing there, so one read of it may
     * unpack to more than the heap.
     */
    private static final int UNPACKED_BYTES = 1 << 20;

    // About the most that one batch's rows take.
    private static final int MAX_BATCH_BYTES = 64 << 20;
    private static final int HEAP_PER_BATCH_BYTE = 8;

    /** A batch with up to this many records is checked on the calling fiber, which costs less than handing it to another thread. */
    private static final int MAX_TIMES_IN_TURN = 1 << 16;

    private final NodeContext node;
    private final Journal journal;
    private final Admission admission;
    private final LongConsumer onLogged;
    private final Decisions decisions;
    private final Backlog backlog;
    private final InputWriter writer;
    private final Checkpoints checkpoints;
    private final OrderedWindows orderedWindows;
    private final Places places;
    private final InputIndex index = new InputIndex();
    private final OrderedSpans ordered = new OrderedSpans();
    private final Map<String, InFlight> inFlight = new LinkedHashMap<>();
    private long inFlightBytes;

    private long bytesSinceCheckpoint;
    private long thinnedUntil;
    private long checkpointedAt;
    private long loggedAt;

    /** {@code onLogged} is called whenever the backlog or {@link #sealedBelow} changes, with the first window that may be affected. */
    public InputLog(NodeContext node, Journal journal, Admission admission, LongConsumer onLogged) {
        this.node = node;
        this.journal = journal;
        this.decisions = new Decisions(node, journal, admission.keyRoom());
        this.backlog = new Backlog(node);
        this.writer = new InputWriter(node, journal, this::noteLogged);
        this.checkpoints = new Checkpoints(node.fibers(), journal);
        this.orderedWindows = new OrderedWindows(node);
        this.places = new Places(node.fibers());
        this.admission = admission;
        this.onLogged = onLogged;
        this.checkpointedAt = node.fibers().now();
    }

    /**
     * Reads the last checkpoint, the records after it, and any earlier ones whose windows are not published. For the
     * next window, which passes may have begun, it needs only the count of records, and holds no more than one pass's
     * input.
     */
    public void restore(int partition) {
        long start = node.fibers().now();
        InputCheckpoint checkpoint = restoreCheckpoint();
        dropPublished();
        long next = published() + 1;
        Optional<WindowCount> counted = checkpoint.unpublished().stream()
                .filter(count -> count.window() == next && node.catalog().job().isIncremental())
                .findFirst();
        counted.ifPresent(count -> backlog.startReleased(count, checkpoint.position()));
        if (counted.isPresent() && partition == LoopContext.ORDERED_PARTITION) {
            // This window's records are not read back, so assume that they include a covering submission, such as a
            // retraction.
            orderedWindows.noteCovering(next);
        }
        long from = index.extents().firstPositionAfter(counted.isPresent() ? next : next - 1, checkpoint.position());
        checkpoints.restFrom(from).forEach(span -> replay(span, checkpoint.position(), next));
        ordered.add(Math.max(published(), backlog.lastWindow()), new Span(0, journal.end()));
        LOG.debug(
                "The input of partition {} is restored: {} KiB of its checkpoint and {} KiB after it, in {} ms",
                partition,
                checkpoints.lastBytes() >> 10,
                bytesSinceCheckpoint >> 10,
                node.fibers().now() - start);
    }

    private void replay(Span span, long checkpointPosition, long nextWindow) {
        readUnpacked(span, InputLog::decode, record -> Backlog.bytesOf(record.accepted()), (records, decoded) -> {
            for (int place = 0; place < records.size(); place++) {
                Logged logged = records.get(place);
                InputRecord record = decoded.get(place);
                addRestored(record, logged.span());
                noteWindowOf(record.decision().key(), record.decision().verdict(), record.accepted());
                if (logged.span().start() >= checkpointPosition && !record.isCheckpoint()) {
                    index(record, logged.span(), logged.bytes().length);
                }
            }
            backlog.releaseDownTo(nextWindow, PassSize.bytesForPartition(node));
            return true;
        });
    }

    /** Reads and looks after the verdicts that a restore leaves out, in the background and until the scope is cancelled. */
    public void keepVerdictsIn(Scope scope) {
        decisions.keepRunsIn(scope);
    }

    /** Adds to a pass's input as far as there is room. Input that is no longer in memory is read from the journal. */
    public void fill(PassInput pass, PassSize size) {
        long window = pass.end().window();
        if (!backlog.holdsAllAfter(pass.end())) {
            Span span = index.of(window);
            Span rest = new Span(Math.max(span.start(), pass.end().position()), span.end());
            Function<Logged, Optional<Rows>> unpack =
                    logged -> inputOf(window, logged).findFirst();
            readUnpacked(rest, unpack, rows -> rows.isPresent() ? rows.get().encodedBytes() : 0, (records, inputs) -> {
                for (int place = 0; place < records.size(); place++) {
                    Optional<Rows> rows = inputs.get(place);
                    if (rows.isPresent()
                            && !pass.offer(records.get(place).span().start(), rows.get(), size)) {
                        return false;
                    }
                }
                return !backlog.holdsAllAfter(pass.end());
            });
        }
        if (!backlog.fill(pass, size)) {
            fill(pass, size);
        }
    }

    /** Returns the verdict on a submission once it is durable. */
    public Verdict submit(Submission submission) {
        places.awaitTurn(submission, Gathering.takes(submission, node.tuning()));
        Decision decision = decisions.find(submission.key());
        if (decision != null && decision.orderOf(submission) == 0) {
            if (decision.turn() != null) {
                // Check that this node still owns the journal. Other verdicts are final, but a later owner may have
                // replaced this one for a higher turn number.
                journal.requireOwnership();
            }
            admission.outstanding().noteRepeated(submission);
        }
        boolean isNew = false;
        while (decision == null || decision.orderOf(submission) > 0) {
            InFlight earlier = inFlight.get(submission.key());
            if (earlier == null) {
                CompletableFuture<Decision> logged = decide(submission);
                writer.flush();
                decision = awaitLogged(logged);
                isNew = true;
            } else {
                Decision _ = awaitLogged(earlier.logged());
                decision = decisions.find(submission.key());
            }
        }
        if (decision.orderOf(submission) < 0) {
            throw new EngineException(
                    EngineException.Reason.TURN_PASSED,
                    "The idempotency key has gone on to turn "
                            + decision.turnOrNone().number());
        }
        if (decision.fingerprint() != submission.fingerprint()) {
            throw new EngineException(
                    EngineException.Reason.KEY_REUSED, "The idempotency key has been used for another request");
        }
        return isNew ? decision.verdict() : decision.verdict().asRepeated();
    }

    /**
     * Takes a small submission if its key is surely new. It does not wait, and {@link #flush} must be called before the
     * fiber next waits.
     */
    Optional<CompletableFuture<Decision>> gatherIfNew(Submission submission) {
        String key = submission.key();
        return Gathering.takes(submission, node.tuning())
                        && !inFlight.containsKey(key)
                        && decisions.surelyLacks(key)
                        && places.isTurnOf(submission)
                ? Optional.of(decide(submission))
                : Optional.empty();
    }

    public TakePlace.Taken takePlace() {
        return new TakePlace.Taken(places.take(node.view().progress().firstOpen()));
    }

    void flush() {
        writer.flush();
    }

    /** Returns what a key holds, once any verdict that is being logged is durable. */
    public KeyState stateOf(String key) {
        // Check that this node still owns the journal. A read appends nothing, so nothing else would show that it has
        // been replaced during a pause.
        journal.requireOwnership();
        InFlight earlier = inFlight.get(key);
        if (earlier != null) {
            Decision _ = awaitLogged(earlier.logged());
        }
        Decision decision = decisions.find(key);
        return decision == null ? KeyState.UNKNOWN : new KeyState(decision.turnOrNone(), decision.verdict());
    }

    private Decision awaitLogged(CompletableFuture<Decision> logged) {
        if (!node.fibers().awaitDone(logged, TimeLimits.RESEND_MILLIS)) {
            throw EngineException.unavailable("Node " + node.id() + " is still trying to log the request");
        }
        return node.fibers().await(logged);
    }

    /** Returns the window before which no more input will ever be added here. */
    public long sealedBelow() {
        return inFlight.values().stream()
                .mapToLong(InFlight::firstWindow)
                .reduce(node.view().progress().firstOpen(), Math::min);
    }

    /** Returns the windows that have input, once all that has been let in so far is logged. */
    InputWindows windows() {
        CompletableFuture<?>[] underWay =
                inFlight.values().stream().map(InFlight::logged).toArray(CompletableFuture<?>[]::new);
        if (!node.fibers().awaitDone(CompletableFuture.allOf(underWay), TimeLimits.RESEND_MILLIS)
                || inFlight.values().stream().anyMatch(entry -> entry.logged().isCompletedExceptionally())) {
            throw EngineException.unavailable("Node " + node.id() + " is still trying to log earlier requests");
        }
        return new InputWindows(backlog.firstWindow(), backlog.lastWindow());
    }

    /**
     * Gives a scan all input of the windows after the last one that it has found. What memory lacks is read from the
     * journal.
     */
    void scan(CoverScan scan) {
        if (backlog.partsAfter(scan.lastWindow()).filter(scan::readHeld).isEmpty()) {
            readJournalAfter(scan.lastWindow(), scan::read);
        }
    }

    /** Reads all logged input of the windows after one, with some of earlier windows among it. */
    void readJournalAfter(long window, Consumer<List<Rows>> reader) {
        long start = index.extents().firstPositionAfter(window, journal.end());
        journal.read(new Span(start, journal.end()), records -> {
            for (Logged logged : records) {
                reader.accept(node.fibers()
                        .compute(() -> decode(logged).accepted().stream()
                                .map(Part::rows)
                                .toList()));
            }
            return true;
        });
    }

    /**
     * Returns the first window at which a batch has to end. After a window with {@linkplain Submission#covering covering} input,
     * such as a retraction, the job may ask for passes in empty windows, so a batch must not skip the next empty one.
     * In a replay the very next window waits for the job.
     */
    public long firstToEndBatch() {
        long beforeGap = orderedWindows.firstCovering();
        if (beforeGap < node.view().progress().replayedBelow()) {
            return beforeGap;
        }
        long furthest = published() + node.tuning().listedWindows();
        while (beforeGap < furthest && backlog.records(beforeGap + 1) > 0) {
            beforeGap++;
        }
        return beforeGap;
    }

    public Backlog backlog() {
        return backlog;
    }

    public void dropPublished() {
        backlog.dropThrough(published());
    }

    public ReadInput.Page read(ReadInput request) {
        if (request.window() > published()) {
            // For an unpublished window, check that this node still owns the journal, since a later owner may have
            // accepted more.
            journal.requireOwnership();
        }
        requireKept(request.window());
        PageFiller filler = new PageFiller(request, node.tuning().limit(Limit.INPUT_PAGE_BYTES));
        fillFrom(
                index.stretchesOf(request.window()),
                request.position(),
                filler,
                logged -> inputOf(request.window(), logged).findFirst());
        // The window may have expired during the read, which then skipped its records.
        requireKept(request.window());
        return filler.page();
    }

    public ReadInput.Page read(ReadOrdered request) {
        ReadInput from = request.from();
        journal.requireOwnership();
        requireKept(from.window());
        long start = Math.max(from.position(), index.extents().firstPositionAfter(from.window() - 1, journal.end()));
        PageFiller filler = new PageFiller(from, node.tuning().limit(Limit.INPUT_PAGE_BYTES));
        fillFrom(ordered.from(from.window(), start), start, filler, logged -> orderedIn(logged, from.window()));
        requireKept(from.window());
        return filler.page();
    }

    private void fillFrom(
            List<Span> stretches, long position, PageFiller filler, Function<Logged, Optional<Rows>> rowsOf) {
        for (Span span : stretches) {
            if (span.end() > position && filler.page().next() == ReadInput.END) {
                journal.read(
                        new Span(Math.max(span.start(), position), span.end()),
                        records -> node.fibers()
                                .compute(() -> records.stream()
                                        .allMatch(logged -> filler.offer(logged, rowsOf.apply(logged)))));
            }
        }
    }

    /** Returns the first window whose input has not been forgotten. */
    public long firstKept() {
        return index.extents().expiredThrough() + 1;
    }

    /** Forgets what has expired, up to a window that is being backed up. Writes a checkpoint if that frees enough, or shortens a restore enough. */
    public void tidy(long backedUp) {
        index.expireThrough(Math.min(backedUp, Math.min(node.view().kept().firstInput(), published()) - 1));
        // Delete unused ledgers first, because on full disks nothing can be written until that has made room.
        journal.collectGarbage();
        finishCheckpoint();
        if (!checkpoints.isUnderWay() && (decisions.tidyRecent() || isCheckpointDue())) {
            bytesSinceCheckpoint = 0;
            checkpointedAt = node.fibers().now();
            index.extents().markCompacted();
            checkpoints.begin(
                    index.checkpoint(
                            journal.end(),
                            decisions.recent(),
                            backlog.first(node.tuning().listedWindows())),
                    index.extents().expiredThrough());
            finishCheckpoint();
        }
    }

    private boolean isCheckpointDue() {
        long segmentBytes = node.tuning().segmentBytes();
        long now = node.fibers().now();
        boolean poursIn = now - checkpointedAt < MIN_CHECKPOINT_INTERVAL_MILLIS && now - loggedAt < QUIET_MILLIS;
        long replayedBytes = poursIn ? segmentBytes : segmentBytes / CHECKPOINTS_PER_SEGMENT;
        return index.extents().isWorthCompacting(checkpoints.lastBytes(), segmentBytes)
                || bytesSinceCheckpoint > Math.max(replayedBytes, 2 * checkpoints.lastBytes());
    }

    private void finishCheckpoint() {
        checkpoints.finish().ifPresent(reach -> {
            journal.collectGarbage();
            thinnedUntil = journal.thin(
                    new Span(thinnedUntil, Math.min(index.longExpiredEnd(), reach.position())),
                    InputRecord.sieveAfter(reach.expiredThrough()));
        });
    }

    /** Frees the pages that the verdicts take, and the scratch space of the backlog. */
    @Override
    public void close() {
        decisions.close();
        backlog.close();
    }

    public long backlogBytes() {
        return backlog.bytes() + inFlightBytes;
    }

    /** Returns the heap that this partition's input takes, or would take if none were in scratch space. */
    long roomTaken() {
        return Math.max(backlog.bytes(), backlog.heapBytes()) + inFlightBytes;
    }

    long heapTaken() {
        return backlog.heapBytes() + inFlightBytes;
    }

    long decisionBytes() {
        return decisions.recentBytes();
    }

    /** Tells whether memory here will come free without any further window closing. */
    boolean isDraining(long firstOpen) {
        return inFlightBytes > 0 || backlog.firstWindow() < firstOpen;
    }

    /**
     * Judges a submission and logs it. It does not wait between reading the first open window and marking the submission as in
     * flight, and for a small one not at all.
     */
    private CompletableFuture<Decision> decide(Submission submission) {
        long firstOpen = node.view().progress().firstOpen();
        Verdict verdict = verdictOn(submission);
        CompletableFuture<Decision> logged = new CompletableFuture<>();
        inFlight.put(submission.key(), new InFlight(firstOpen, logged));
        boolean isSmall = Gathering.takes(submission, node.tuning());
        List<Part> parts;
        try {
            places.use(submission, isSmall, firstOpen, logged);
            parts = isSmall ? partsOf(submission, verdict) : partsOfLarge(submission, verdict);
            // Refuse the batch if a restore has begun meanwhile. A restore needs only that no node holds input, and
            // this batch was not counted until now.
            if (node.view().progress().isRestoring()) {
                throw EngineException.unavailable("The cluster is being restored from a backup");
            }
            if (journal.isNearlyFull()) {
                throw EngineException.unavailable(
                        "A partition keeps its links in more ledgers than it can list. Shorten --keep-links");
            }
            orderedWindows.requireKnownPresent(submission);
            admission.admit(submission, parts);
        } catch (EngineException refusal) {
            inFlight.remove(submission.key());
            onLogged.accept(firstOpen);
            logged.completeExceptionally(refusal);
            return logged;
        }
        inFlight.put(
                submission.key(),
                new InFlight(parts.isEmpty() ? Long.MAX_VALUE : parts.getFirst().firstWindow(), logged));
        onLogged.accept(firstOpen);
        inFlightBytes += heldBytes(parts);
        noteWindowOf(submission.key(), verdict, parts);
        var judged = new InputWriter.Judged(
                Decision.on(submission, verdict, decisions.now(), parts),
                parts,
                submission.named() ? Optional.empty() : BatchAge.ofAccepted(submission, verdict, parts),
                logged);
        if (isSmall) {
            writer.gather(judged, Gathering.bytesOf(submission));
        } else {
            writer.writeAlone(judged);
        }
        return logged;
    }

    /**
     * Records the window that an ordered submission has got. It goes by the verdict's time, so that a record with a later time of
     * its own does not delay the following submissions.
     */
    private void noteWindowOf(String key, Verdict verdict, List<Part> accepted) {
        if (!accepted.isEmpty()) {
            orderedWindows.note(key, node.settings().windowOf(verdict.fromTime()));
        }
    }

    private List<Part> partsOf(Submission submission, Verdict verdict) {
        return Part.split(
                submission.recordsUnder(verdict, node.catalog().job().input()),
                verdict.fromTime(),
                verdict.untilTime(),
                node.settings());
    }

    /**
     * Divides a large submission's accepted records by window. Any copying is done on a compute thread, or it would
     * hold up this node's reports.
     */
    private List<Part> partsOfLarge(Submission submission, Verdict verdict) {
        return Optional.of(submission.records())
                .filter(rows -> rows.size() <= MAX_TIMES_IN_TURN)
                .flatMap(rows -> Part.whole(rows, verdict.fromTime(), verdict.untilTime(), node.settings()))
                .map(List::of)
                .orElseGet(() -> node.fibers().compute(() -> partsOf(submission, verdict)));
    }

    /** Returns the heap that logging some parts takes: the parts, and their encoded copy. */
    private static long heldBytes(List<Part> parts) {
        return 2 * Backlog.bytesOf(parts);
    }

    private Verdict verdictOn(Submission submission) {
        EngineSettings settings = node.settings();
        Progress progress = node.view().progress();
        boolean manual = progress.clock() == ClockMode.MANUAL;
        boolean isOrdered = Submission.isOrdered(submission.key());
        long first = isOrdered ? orderedWindows.windowFor(submission) : progress.firstOpen();
        long current =
                manual || isOrdered ? first : settings.windowOf(node.view().latestTime());
        if (submission.untilTime() == Submission.UNTIL_PRESENT_IN_A_REPLAY && progress.isReplaying()) {
            current = Math.max(current, settings.windowOf(node.view().latestTime()));
        }
        long untilTime =
                Math.max(settings.startOf(current + settings.futureWindows() + 1), manual ? submission.untilTime() : 0);
        if (submission.restamps()) {
            // A watermark may have left the first open window ahead of the wall clock.
            untilTime = Math.max(untilTime, settings.startOf(progress.firstOpen() + 1));
        }
        return new Verdict(
                settings.startOf(first),
                Math.min(untilTime, settings.startOf(EngineSettings.LAST_WINDOW + 1)),
                submission.note(),
                submission.reading());
    }

    /**
     * Enters a durable record in the index and the backlog. A record whose append fails stays in flight for good: it
     * may be in the journal, so its window is never reported as complete.
     */
    private void noteLogged(List<InputWriter.Judged> submissions, InputRecord record, Span span, int length) {
        index(record, span, length);
        if (Submission.isOrdered(record.decision().key())) {
            ordered.add(node.settings().windowOf(record.decision().verdict().fromTime()), span);
        }
        backlog.addLogged(record.accepted(), span.start(), admission.lastWindowInHeap());
        long firstWindow = Long.MAX_VALUE;
        for (InputWriter.Judged submission : submissions) {
            String key = submission.decision().key();
            firstWindow = Math.min(
                    firstWindow, Objects.requireNonNull(inFlight.remove(key)).firstWindow());
            inFlightBytes -= heldBytes(submission.accepted());
            admission.outstanding().noteLogged(key, submission.accepted(), submission.age());
        }
        admission.recount();
        onLogged.accept(firstWindow);
    }

    /**
     * Adds a record from the journal to the backlog. It may not fit the heap, since it may have been accepted by a node with more
     * memory or fewer partitions.
     */
    private void addRestored(InputRecord record, Span span) {
        try {
            backlog.addRestored(
                    record.accepted(),
                    span.start(),
                    admission.restoreRoomBytes(),
                    admission.lastRestoredWindowInHeap(backlog.heapBytes() + Backlog.bytesOf(record.accepted())));
        } catch (UncheckedIOException e) {
            throw EngineException.unavailable(
                    "its waiting input fits neither the heap nor the disk: " + e.getMessage());
        }
    }

    private void index(InputRecord record, Span span, int length) {
        decisions.add(record.decision());
        record.further().forEach(decisions::add);
        bytesSinceCheckpoint += length;
        loggedAt = node.fibers().now();
        index.add(record.accepted(), span, length);
    }

    private InputCheckpoint restoreCheckpoint() {
        Optional<Checkpoints.Found> last = checkpoints.read();
        last.ifPresent(found -> {
            found.content().decisions().forEach(decisions::add);
            index.restore(found.content());
            index.expireThrough(found.expiredThrough());
        });
        return last.map(Checkpoints.Found::content).orElse(InputCheckpoint.NONE);
    }

    /** Returns a record's rows in a window, as one batch or none. */
    private Stream<Rows> inputOf(long window, Logged record) {
        return InputRecord.FORMAT.decode(record.bytes()).accepted().stream()
                .filter(part -> part.firstWindow() <= window && window <= part.lastWindow())
                .flatMap(part -> part.unbundle(node.settings()).stream())
                .filter(part -> part.firstWindow() == window)
                .map(Part::rows);
    }

    /**
     * Returns a record's rows of ordered submissions from a window on. A record whose key has been dropped may be such a one, and so
     * is included.
     */
    private static Optional<Rows> orderedIn(Logged logged, long firstWindow) {
        InputRecord record = decode(logged);
        String key = record.decision().key();
        return record.accepted().stream()
                .filter(part -> (key.isEmpty() || Submission.isOrdered(key)) && part.firstWindow() >= firstWindow)
                .map(Part::rows)
                .findFirst();
    }

    private static InputRecord decode(Logged record) {
        return InputRecord.FORMAT.decode(record.bytes());
    }

    /** Hands over a few records at a time with what they unpack to, while the handler returns true. It must not wait. */
    private <T> void readUnpacked(
            Span span, Function<Logged, T> unpack, ToLongFunction<T> size, BiPredicate<List<Logged>, List<T>> handler) {
        journal.read(span, records -> {
            for (int done = 0; done < records.size(); ) {
                List<Logged> rest = records.subList(done, records.size());
                try (Reservation room = node.memory().open(Use.INPUT)) {
                    awaitRoomForBatch(room);
                    List<T> unpacked = node.fibers()
                            .compute(() -> node.memory().decode(room, () -> unpackFirst(rest, unpack, size)));
                    if (!handler.test(rest.subList(0, unpacked.size()), unpacked)) {
                        return false;
                    }
                    done += unpacked.size();
                }
            }
            return true;
        });
    }

    /** Waits for the memory to unpack one batch. Only unpacking tells how large a batch is, so it reserves enough for the largest. */
    private void awaitRoomForBatch(Reservation room) {
        long bytes = Math.min(MAX_BATCH_BYTES, node.memory().heapBytes() / HEAP_PER_BATCH_BYTE);
        if (!room.tryResize(bytes)) {
            node.fibers().await(room.growWhenFree(bytes));
        }
    }

    private static <T> List<T> unpackFirst(List<Logged> records, Function<Logged, T> unpack, ToLongFunction<T> size) {
        List<T> first = new ArrayList<>();
        for (long bytes = 0; bytes < UNPACKED_BYTES && first.size() < records.size(); ) {
            first.add(unpack.apply(records.get(first.size())));
            bytes += size.applyAsLong(first.getLast());
        }
        return first;
    }

    private void requireKept(long window) {
        if (index.extents().hasExpired(window)) {
            throw EngineException.noLongerKept(window);
        }
    }

    private long published() {
        return node.view().progress().published();
    }

    /** A submission whose verdict is being logged. It adds to no window before {@code firstWindow}. */
    private record InFlight(long firstWindow, CompletableFuture<Decision> logged) {}
}
