package dev.windlass.engine.log;

import dev.windlass.engine.EngineException;
import dev.windlass.engine.platform.Ledgers;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.LongFunction;
import java.util.function.Predicate;

/**
 * Reads what a {@link Journal} had confirmed at one moment, on any node, without disturbing its writer. A read fails if the
 * writer has deleted its ledger since.
 */
public final class JournalView {
    private final Storage storage;
    private final Outline outline;
    private final LongFunction<Optional<Ledgers.Reader>> openAlready;

    /** Where a journal's confirmed records and its attachments are. Every segment has its number of entries. */
    public record Outline(List<Manifest.Segment> segments, List<Manifest.Attached> attachments) {}

    public JournalView(Storage storage, Outline outline) {
        this(storage, outline, _ -> Optional.empty());
    }

    JournalView(Storage storage, Outline outline, LongFunction<Optional<Ledgers.Reader>> openAlready) {
        this.storage = storage;
        this.outline = outline;
        this.openAlready = openAlready;
    }

    public Outline outline() {
        return outline;
    }

    /** Tells whether the records of a span are there. If so, all later ones are too, in a journal that is trimmed only from its start. */
    public boolean holds(Span span) {
        return outline.segments().stream()
                .map(Manifest.Segment::span)
                .anyMatch(kept -> kept.start() <= span.start() && span.end() <= kept.end());
    }

    /**
     * Returns the random {@linkplain Manifest.Segment#stamp stamp} of the segment with a record that the journal
     * {@linkplain #holds holds}. Together with the record's span, it stands for this journal's whole history up to
     * there.
     */
    public long stampOf(Span record) {
        return Manifest.Segment.stampOf(record, outline.segments());
    }

    /** Tells whether the journal has anything within a span. */
    public boolean hasEntriesIn(Span span) {
        return span.start() < span.end()
                && outline.segments().stream()
                        .anyMatch(segment ->
                                segment.entries() > 0 && segment.span().overlaps(span));
    }

    /** Hands over the records in a span that are still kept, in batches, and returns false as soon as the handler does. */
    public boolean read(Span span, Predicate<List<Logged>> handler) {
        for (Manifest.Segment segment : outline.segments()) {
            Span kept = segment.span();
            Span part = new Span(Math.max(span.start(), kept.start()), Math.min(span.end(), kept.end()));
            if (part.start() < part.end() && !readLedger(segment.ledgerId(), part, handler)) {
                return false;
            }
        }
        return true;
    }

    /**
     * Opens the ledger of the last record ahead of time, so that reading it will need no metadata. The future completes
     * even if that fails. Any thread may call this.
     *
     * @param confirmedBelow the position from which records may still be under way
     */
    public CompletableFuture<?> prepareToReadEnd(long confirmedBelow) {
        return outline.segments().reversed().stream()
                .filter(segment -> segment.entries() > 0)
                .findFirst()
                .map(last -> storage.ledgers()
                        .peek(last.ledgerId(), Span.entryOf(Math.min(last.span().end(), confirmedBelow)))
                        .thenAccept(Ledgers.Reader::close)
                        .exceptionally(_ -> null))
                .orElseGet(() -> CompletableFuture.completedFuture(null));
    }

    public List<Attachment> attachments() {
        return outline.attachments().stream().map(Manifest.Attached::attachment).toList();
    }

    /** Hands over an attachment's records, in batches. */
    public void readAttachment(Attachment attachment, Consumer<List<Logged>> handler) {
        Manifest.Attached stored = find(attachment);
        readLedger(stored.ledgerId(), new Span(0, stored.entries()), records -> {
            handler.accept(records);
            return true;
        });
    }

    Manifest.Attached find(Attachment attachment) {
        return outline.attachments().stream()
                .filter(attached -> attached.attachment().equals(attachment))
                .findFirst()
                .orElseThrow(() -> EngineException.unavailable("The journal does not hold " + attachment));
    }

    private boolean readLedger(long ledgerId, Span span, Predicate<List<Logged>> handler) {
        Optional<Ledgers.Reader> open = openAlready.apply(ledgerId);
        if (open.isPresent()) {
            return Fragments.read(storage, open.get(), span, handler);
        }
        Ledgers.Reader opened = storage.fibers().await(storage.ledgers().peek(ledgerId, Span.entryOf(span.end())));
        try {
            return Fragments.read(storage, opened, span, handler);
        } finally {
            opened.close();
        }
    }
}
