package dev.windlass.engine.ingest;

import dev.windlass.api.Rows;
import dev.windlass.engine.ClockMode;
import dev.windlass.engine.EngineException;
import dev.windlass.engine.EngineSettings;
import dev.windlass.engine.Submission;
import dev.windlass.engine.Verdict;
import dev.windlass.engine.log.Attachment;
import dev.windlass.engine.log.Extents;
import dev.windlass.engine.log.Journal;
import dev.windlass.engine.log.Logged;
import dev.windlass.engine.log.Span;
import dev.windlass.engine.protocol.NodeContext;
import dev.windlass.engine.protocol.Progress;
import dev.windlass.engine.protocol.Router;
import dev.windlass.engine.protocol.WindowCount;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongConsumer;

/** One partition's input: its journal, and the verdicts and backlog that follow from it. */
public final class InputLog {
    /** Keys are kept a little longer than promised, because a verdict is decided before a client hears it. */
    private static final int KEY_SLACK_DIVISOR = 16;

    private static final long PAGE_BYTES = 1 << 20;

    private final NodeContext node;
    private final Journal journal;
    private final Admission admission;
    private final LongConsumer onLogged;
    private final Decisions decisions;
    private final Backlog backlog = new Backlog();
    private final Extents extents = new Extents();
    private final Map<String, InFlight> inFlight = new LinkedHashMap<>();
    private long inFlightBytes;
    private long checkpointBytes;
    private long bytesSinceCheckpoint;

    /** {@code onLogged} is told of each window whose backlog has grown. */
    public InputLog(NodeContext node, Journal journal, Admission admission, LongConsumer onLogged) {
        this.node = node;
        this.journal = journal;
        this.decisions = new Decisions(node.fibers()::now);
        this.admission = admission;
        this.onLogged = onLogged;
    }

    /** Reads the last checkpoint, the records after it, and any earlier ones whose windows are not published. */
    public void restore() {
        long position = 0;
        for (Attachment attachment : journal.attachments()) {
            List<Logged> records = new ArrayList<>();
            journal.readAttachment(attachment, records::addAll);
            checkpointBytes = records.getFirst().bytes().length;
            InputCheckpoint checkpoint = node.fibers()
                    .compute(() ->
                            InputCheckpoint.FORMAT.decode(records.getFirst().bytes()));
            checkpoint.decisions().forEach(decisions::add);
            checkpoint.extents().forEach(extents::add);
            extents.expireThrough(((Attachment.Checkpoint) attachment).window());
            position = checkpoint.position();
        }
        long checkpointed = position;
        journal.read(new Span(extents.firstPositionAfter(published(), checkpointed), Long.MAX_VALUE), records -> {
            for (Logged logged : records) {
                InputRecord record = InputRecord.FORMAT.decode(logged.bytes());
                addToBacklog(record);
                if (logged.span().start() >= checkpointed) {
                    index(record, logged.span(), logged.bytes().length);
                }
            }
            return true;
        });
    }

    /** Returns the verdict on a submission once it is durable. */
    public Verdict submit(Submission submission) {
        Decision decision = decisions.get(submission.key());
        if (decision == null) {
            InFlight earlier = inFlight.get(submission.key());
            CompletableFuture<Decision> logged = earlier == null ? decide(submission) : earlier.logged();
            if (!node.fibers().awaitDone(logged, Router.RESEND_MILLIS)) {
                throw EngineException.unavailable("Node " + node.id() + " is still trying to log the request");
            }
            decision = node.fibers().await(logged);
        }
        if (decision.fingerprint() != submission.fingerprint()) {
            throw new EngineException(
                    EngineException.Reason.KEY_REUSED, "The idempotency key has been used for another request");
        }
        return decision.verdict();
    }

    /** Returns the window before which no more input will ever be added here. */
    public long sealedBelow() {
        return inFlight.values().stream()
                .mapToLong(InFlight::firstWindow)
                .reduce(node.view().progress().firstOpen(), Math::min);
    }

    public Backlog backlog() {
        return backlog;
    }

    public void dropPublished() {
        backlog.dropThrough(published());
    }

    public ReadInput.Page read(ReadInput request) {
        requireKept(request.window());
        Span span = extents.of(request.window()).orElse(new Span(0, 0));
        List<Logged> records = new ArrayList<>();
        journal.read(new Span(Math.max(span.start(), request.position()), span.end()), some -> {
            records.addAll(some);
            return records.stream().mapToLong(logged -> logged.bytes().length).sum() < PAGE_BYTES;
        });
        // The window may have expired during the read, which then skipped its records.
        requireKept(request.window());
        List<Rows> batches = records.stream()
                .flatMap(logged -> InputRecord.FORMAT.decode(logged.bytes()).accepted().stream())
                .filter(part -> part.window() == request.window())
                .map(InputRecord.WindowRows::rows)
                .toList();
        long next = records.isEmpty() ? span.end() : records.getLast().span().end();
        return new ReadInput.Page(batches, next >= span.end() ? ReadInput.END : next);
    }

    /** Forgets what has expired. Writes a checkpoint if that frees enough, or shortens a restore enough. */
    public void tidy() {
        long expiredThrough = published() - node.settings().keptInputWindows();
        extents.expireThrough(expiredThrough);
        long keyMillis = node.settings().keyRetention().toMillis();
        decisions.expire(keyMillis + keyMillis / KEY_SLACK_DIVISOR, published());
        long segmentBytes = node.tuning().segmentBytes();
        if (extents.isWorthCompacting(checkpointBytes, segmentBytes)
                || bytesSinceCheckpoint > Math.max(segmentBytes, 2 * checkpointBytes)) {
            InputCheckpoint checkpoint = new InputCheckpoint(journal.end(), decisions.all(), extents.all());
            long covered = bytesSinceCheckpoint;
            checkpointBytes = journal.attach(
                    new Attachment.Checkpoint(expiredThrough),
                    List.of(() -> InputCheckpoint.FORMAT.encode(checkpoint)),
                    _ -> true);
            bytesSinceCheckpoint -= covered;
            extents.markCompacted();
            journal.trim(extents.firstPositionAfter(expiredThrough, checkpoint.position()));
        }
        journal.collectGarbage();
    }

    long backlogBytes() {
        return backlog.bytes() + inFlightBytes;
    }

    long decisionBytes() {
        return decisions.bytes();
    }

    /** Tells whether memory here will come free without any further window closing. */
    boolean isDraining(long firstOpen) {
        return !inFlight.isEmpty() || backlog.firstWindow() < firstOpen;
    }

    /** Does not wait between reading the first open window and entering the record as in flight. */
    private CompletableFuture<Decision> decide(Submission submission) {
        EngineSettings settings = node.settings();
        Progress progress = node.view().progress();
        boolean manual = progress.clock() == ClockMode.MANUAL;
        long current =
                manual ? progress.firstOpen() : settings.windowOf(node.view().clusterTime());
        long untilTime =
                Math.max(settings.startOf(current + settings.futureWindows() + 1), manual ? submission.untilTime() : 0);
        Verdict verdict = new Verdict(
                settings.startOf(progress.firstOpen()),
                Math.min(untilTime, settings.startOf(EngineSettings.LAST_WINDOW + 1)),
                submission.note());
        InputRecord record = InputRecord.of(submission, verdict, decisions.now(), settings);
        long firstWindow = record.accepted().isEmpty()
                ? Long.MAX_VALUE
                : record.accepted().getFirst().window();
        admission.admit(record.accepted().stream()
                .map(part -> new WindowCount(part.window(), part.rows().size()))
                .toList());

        byte[] bytes = InputRecord.FORMAT.encode(record);
        int length = bytes.length;
        CompletableFuture<Decision> logged = journal.append(bytes).thenApply(span -> {
            inFlight.remove(submission.key());
            inFlightBytes -= 2L * length;
            index(record, span, length);
            addToBacklog(record);
            return record.decision();
        });
        // A record whose append fails stays in flight for good: it may be in the journal, so its window is not sealed.
        inFlight.put(submission.key(), new InFlight(firstWindow, logged));
        inFlightBytes += 2L * length;
        return logged;
    }

    private void index(InputRecord record, Span span, int length) {
        decisions.add(record.decision());
        bytesSinceCheckpoint += length;
        if (record.accepted().isEmpty()) {
            extents.addExpired(length);
        }
        record.accepted()
                .forEach(part -> extents.add(new Extents.Extent(
                        part.window(), span, length / record.accepted().size())));
    }

    private void addToBacklog(InputRecord record) {
        for (InputRecord.WindowRows part : record.accepted()) {
            if (part.window() > published()) {
                backlog.add(part.window(), part.rows());
                onLogged.accept(part.window());
            }
        }
    }

    private void requireKept(long window) {
        if (extents.hasExpired(window)) {
            throw EngineException.noLongerKept(window);
        }
    }

    private long published() {
        return node.view().progress().published();
    }

    private record InFlight(long firstWindow, CompletableFuture<Decision> logged) {}
}
