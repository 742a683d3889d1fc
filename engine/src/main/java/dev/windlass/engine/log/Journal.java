package dev.windlass.engine.log;

import dev.windlass.engine.EngineException;
import dev.windlass.engine.fiber.Fibers;
import dev.windlass.engine.fiber.Scope;
import dev.windlass.engine.platform.Ledgers;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * An endless replicated log of records, with one writer at a time.
 *
 * <p>Opening it fences every earlier writer twice over: the manifest's new version refuses their changes to it, and the
 * seal on the last ledger refuses their appends. So the opener reads every record that was or ever will be confirmed to
 * them.
 */
public final class Journal {
    private final Storage storage;
    private final String name;
    private final Fibers fibers;
    private final Cell<Manifest> manifest;
    private final OwnedLedgers owned;
    private final Appender appender;

    private Journal(Storage storage, String name, Cell<Manifest> manifest, long end, Runnable onChange) {
        this.storage = storage;
        this.name = name;
        this.fibers = storage.fibers();
        this.manifest = manifest;
        this.owned = new OwnedLedgers(storage, name, manifest);
        this.appender = new Appender(storage, manifest, owned, end, onChange);
    }

    /**
     * Takes over a journal, or creates it. It can be read when this returns, and written a moment later.
     *
     * @param urgent whether reading it goes before the other work that waits for the {@code limit}
     * @param scope in which the journal writes; cancelling it closes the journal
     * @param onChange told when {@link #trouble} has changed
     * @throws EngineException if it has been opened in a later epoch, or too few copies can be reached
     */
    public static Journal open(
            Storage storage,
            String name,
            long epoch,
            OpeningLimit limit,
            boolean urgent,
            Scope scope,
            Runnable onChange) {
        Journal journal = limit.call(urgent, () -> fence(storage, name, epoch, onChange));
        scope.spawn(() -> journal.appender.run(limit));
        return journal;
    }

    private static Journal fence(Storage storage, String name, long epoch, Runnable onChange) {
        // Claim first and seal second: otherwise a live earlier writer could keep escaping into new ledgers.
        Cell<Manifest> manifest = claim(storage, name, epoch);
        long end = 0;
        if (!manifest.value().segments().isEmpty()) {
            Manifest.Segment last = manifest.value().segments().getLast();
            Ledgers.Reader sealed = storage.fibers().await(storage.ledgers().seal(last.ledgerId()));
            end = Span.position(last.number(), sealed.size());
            sealed.close();
        }
        return new Journal(storage, name, manifest, end, onChange);
    }

    /**
     * Writes this epoch into the manifest. It first tries with a cheap read that may be stale, since a sure read costs
     * the voters a write, and the claim fails anyway if the read was stale.
     */
    private static Cell<Manifest> claim(Storage storage, String name, long epoch) {
        UnaryOperator<Manifest> opening =
                current -> current.openedIn(epoch, storage.fibers().random());
        Cell<Manifest> glanced =
                Cell.glance(storage.fibers(), storage.metadata(), name, Manifest.FORMAT, Manifest.EMPTY);
        if (glanced.value().epoch() <= epoch && glanced.updateUnlessLost(opening)) {
            return glanced;
        }
        Cell<Manifest> read = readManifest(storage, name, epoch);
        read.update(opening);
        return read;
    }

    private static Cell<Manifest> readManifest(Storage storage, String name, long epoch) {
        Cell<Manifest> manifest =
                Cell.read(storage.fibers(), storage.metadata(), name, Manifest.FORMAT, Manifest.EMPTY);
        if (manifest.value().epoch() > epoch) {
            throw EngineException.unavailable("Another node has taken over '" + name + "'");
        }
        return manifest;
    }

    /** Returns only if nobody had taken the journal over when this call began, so that this node knew every record. */
    public void requireOwnership() {
        var _ = readManifest(storage, name, manifest.value().epoch());
    }

    /**
     * Appends a record. The futures complete in order, on a fiber, when their records are durable. They fail only if
     * the journal is closed or taken over, and then the record may be in it or not.
     */
    public CompletableFuture<Span> append(byte[] record) {
        return appender.append(record);
    }

    /** Returns the position after the last confirmed record. */
    public long end() {
        return appender.end();
    }

    /**
     * Has the open ledger end soon, so that {@link #thin} can drop its needless records, and returns a position after
     * all of it.
     */
    public long endSegment() {
        appender.requestRoll();
        return Span.position(Span.segmentOf(end()) + 1, 0);
    }

    /** Tells whether the ledgers before a position have all ended. */
    public boolean hasEndedBefore(long position) {
        return manifest.value().segments().getLast().number() >= Span.segmentOf(position);
    }

    /** Like {@link JournalView#stampOf}. */
    public long stampOf(Span record) {
        return Manifest.Segment.stampOf(record, manifest.value().segments());
    }

    /** Tells whether the journal has so many ledgers that new input should be refused. */
    public boolean isNearlyFull() {
        return manifest.value().isNearlyFull();
    }

    public int segments() {
        return manifest.value().segments().size();
    }

    /** Returns how many ledgers a {@link #trim} to a position would free. */
    public int segmentsBefore(long position) {
        return segments()
                - manifest.value()
                        .trimmedTo(List.of(new Span(position, Long.MAX_VALUE)))
                        .segments()
                        .size();
    }

    /** Returns why records cannot be confirmed now, or nothing if they can. */
    public String trouble() {
        return appender.trouble();
    }

    /** Returns what has been confirmed by now. */
    public JournalView view() {
        return new JournalView(storage, outlineUpTo(appender.end()), appender::openLedger);
    }

    /** Returns the outline that the journal has once all records before a position in its open ledger are confirmed. */
    public JournalView.Outline outlineUpTo(long end) {
        List<Manifest.Segment> segments = manifest.value().segments().stream()
                .map(segment -> segment.entries() == Manifest.Segment.OPEN ? partBefore(end, segment) : segment)
                .toList();
        return new JournalView.Outline(segments, manifest.value().attachments());
    }

    /**
     * Returns the span that the last record will get unless its ledger fails, or nothing if that record is confirmed or still waits for
     * a ledger.
     */
    public Optional<Span> lastSent() {
        return appender.lastSent();
    }

    /** Hands over the confirmed records in a span that are still kept, in batches, while the handler returns true. */
    public void read(Span span, Predicate<List<Logged>> handler) {
        JournalView view = view();
        Set<Long> ledgerIds = view.outline().segments().stream()
                .filter(segment -> segment.span().overlaps(span))
                .map(Manifest.Segment::ledgerId)
                .collect(Collectors.toSet());
        owned.spareDuring(ledgerIds, () -> view.read(span, handler));
    }

    public List<Attachment> attachments() {
        return manifest.value().attachments().stream()
                .map(Manifest.Attached::attachment)
                .toList();
    }

    /** Hands over an attachment's records, in batches. */
    public void readAttachment(Attachment attachment, Consumer<List<Logged>> handler) {
        view().readAttachment(attachment, handler);
    }

    /** Opens an attachment for reading, without waiting. The caller closes the reader. */
    public AttachmentReader openAttachment(Attachment attachment) {
        return new AttachmentReader(storage, view().find(attachment));
    }

    /**
     * Stores an attachment, and in the same step drops the obsolete ones and any of the same name.
     *
     * @param records called on compute threads, one at a time
     * @return the attachment's size in bytes
     */
    public long attach(Attachment attachment, Iterable<Supplier<byte[]>> records, Predicate<Attachment> obsolete) {
        long[] bytes = {0};
        attach(
                writer -> {
                    records.forEach(source -> writer.append(fibers.compute(source)));
                    bytes[0] = writer.bytes();
                    return attachment;
                },
                obsolete);
        return bytes[0];
    }

    /** Stores an attachment like the method above, for a caller that can name it only once it has written it. */
    public <A extends Attachment> A attach(Function<AttachmentWriter, A> write, Predicate<Attachment> obsolete) {
        Ledgers.Writer ledger = owned.createDraft();
        try {
            AttachmentWriter writer = new AttachmentWriter(storage, ledger);
            A attachment = write.apply(writer);
            Manifest.Attached attached = writer.finish(attachment);
            manifest.update(
                    current -> current.without(obsolete.or(attachment::equals)).with(attached));
            return attachment;
        } finally {
            owned.finishDraft(ledger);
        }
    }

    /** Gives an attachment another name. */
    public void rename(Attachment from, Attachment to) {
        manifest.update(current -> current.withRenamed(from, to));
    }

    public void detach(Predicate<Attachment> obsolete) {
        if (attachments().stream().anyMatch(obsolete)) {
            manifest.update(current -> current.without(obsolete));
        }
    }

    /** Lets go of the records before a position. Those that share a ledger with later ones go at a later call. */
    public void trim(long position) {
        List<Span> needed = neededFrom(position, List.of());
        prepareToTrim(position, List.of());
        if (manifest.value().trimmedTo(needed).segments().size()
                < manifest.value().segments().size()) {
            manifest.update(current -> current.trimmedTo(needed));
        }
    }

    /** Like {@link #trim(long)}, but keeps some spans wherever they lie, and moves the bookmark in the same step. */
    public void trim(long position, List<Span> kept, Bookmark bookmark) {
        List<Span> needed = neededFrom(position, kept);
        manifest.update(current -> current.with(bookmark).trimmedTo(needed));
    }

    /** Has the next record start a new ledger, if a trim could then free enough of the open one. */
    public void prepareToTrim(long position, List<Span> kept) {
        if (isWorthRolling(neededFrom(position, kept))) {
            appender.requestRoll();
        }
    }

    public Optional<Bookmark> bookmark() {
        return Optional.ofNullable(manifest.value().bookmark());
    }

    private static List<Span> neededFrom(long position, List<Span> kept) {
        return Span.union(Stream.concat(kept.stream(), Stream.of(new Span(position, Long.MAX_VALUE)))
                .toList());
    }

    /**
     * Runs a sieve over the ledgers within a span, and replaces those of which little is needed by smaller copies. It
     * stops after about two full ledgers. Call it on the fiber that trims.
     *
     * @return the position from which to go on
     */
    public long thin(Span span, Sieve sieve) {
        long reached = span.start();
        long bytes = 0;
        for (Manifest.Segment segment : manifest.value().segments()) {
            if (segment.entries() == Manifest.Segment.OPEN
                    || segment.span().end() > span.end()
                    || bytes >= 2 * storage.segmentBytes()) {
                break;
            }
            if (segment.span().start() >= reached) {
                bytes += thin(segment, sieve);
                reached = segment.span().end();
            }
        }
        return reached;
    }

    /**
     * Replaces one segment by a copy of what is needed, if that is worthwhile, and returns its former size. The old
     * ledger stays in use until one change of the manifest names the finished copy.
     */
    private long thin(Manifest.Segment segment, Sieve sieve) {
        SegmentCopy measured = new SegmentCopy(storage, sieve, null);
        read(segment.span(), measured::add);
        if (measured.entries() == 0) {
            manifest.update(current -> current.withoutSegment(segment));
        } else if (measured.isWorthWriting()) {
            Ledgers.Writer ledger = owned.createDraft();
            try {
                SegmentCopy copy = new SegmentCopy(storage, sieve, ledger);
                read(segment.span(), copy::add);
                manifest.update(current -> current.withCopy(segment, ledger.id(), copy.entries()));
            } finally {
                owned.finishDraft(ledger);
            }
        }
        return measured.bytesRead();
    }

    /** Tells whether all that is needed lies past the start of the open ledger, or most of that ledger is not needed. */
    private boolean isWorthRolling(List<Span> needed) {
        long end = appender.end();
        Span open = new Span(Span.position(Span.segmentOf(end), 0), end);
        long neededEntries = needed.stream()
                .filter(open::overlaps)
                .mapToLong(span -> Math.min(span.end(), end) - Math.max(span.start(), open.start()))
                .sum();
        return needed.getFirst().start() > open.start() || 2 * neededEntries < Span.entryOf(end);
    }

    /** Deletes the ledgers that are no longer needed, or never came into use. Call it regularly. */
    public void collectGarbage() {
        owned.collectGarbage();
    }

    /**
     * Returns the open segment as far as it is confirmed. That may be nothing, since the manifest names a new segment a
     * moment before the appender moves on to it.
     */
    private static Manifest.Segment partBefore(long end, Manifest.Segment open) {
        int entries = Span.segmentOf(end) == open.number() ? Span.entryOf(end) : 0;
        return open.endedAfter(entries);
    }
}
