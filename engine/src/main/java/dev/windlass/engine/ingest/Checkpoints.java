package dev.windlass.engine.ingest;

import dev.windlass.engine.fiber.Fibers;
import dev.windlass.engine.log.Attachment;
import dev.windlass.engine.log.Bookmark;
import dev.windlass.engine.log.Extents;
import dev.windlass.engine.log.Journal;
import dev.windlass.engine.log.Logged;
import dev.windlass.engine.log.Span;
import dev.windlass.engine.protocol.TimeLimits;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Stores and finds an input journal's checkpoints. Each is a record of the journal itself, and takes effect once the
 * journal's {@link Bookmark} points to it. That takes one write to the voters, where a ledger of its own would take
 * seven.
 */
final class Checkpoints {
    /** A checkpoint, and the last window that had expired by then. */
    record Found(InputCheckpoint content, long expiredThrough) {}

    /**
     * What a checkpoint lets the journal drop. The records before {@code position} are needed only for the windows
     * after {@code expiredThrough}, whose spans are {@code kept}.
     */
    record Reach(long position, long expiredThrough, List<Span> kept) {}

    private record Begun(Reach reach, CompletableFuture<Span> record) {}

    private final Fibers fibers;
    private final Journal journal;
    private @Nullable Begun begun;
    private long lastBytes;

    Checkpoints(Fibers fibers, Journal journal) {
        this.fibers = fibers;
        this.journal = journal;
    }

    /** Returns the size of the last checkpoint that was read or written. */
    long lastBytes() {
        return lastBytes;
    }

    Optional<Found> read() {
        List<Logged> records = new ArrayList<>();
        Optional<Bookmark> bookmark = journal.bookmark();
        if (bookmark.isPresent()) {
            journal.read(bookmark.get().record(), records::addAll);
            return decode(
                    InputRecord.FORMAT.decode(records.getFirst().bytes()).checkpoint(),
                    bookmark.get().window());
        }
        // Releases before 0.5.0 stored checkpoints as attachments of the journal.
        for (Attachment attachment : journal.attachments()) {
            if (attachment instanceof Attachment.Checkpoint(long window)) {
                journal.readAttachment(attachment, records::addAll);
                return decode(records.getFirst().bytes(), window);
            }
        }
        return Optional.empty();
    }

    /** Returns all of the journal from a position on, less the record that {@link #read} has read. */
    List<Span> restFrom(long position) {
        return journal.bookmark()
                .map(Bookmark::record)
                .map(record -> List.of(new Span(position, record.start()), new Span(record.end(), Long.MAX_VALUE)))
                .orElse(List.of(new Span(position, Long.MAX_VALUE)));
    }

    boolean isUnderWay() {
        return begun != null;
    }

    void begin(InputCheckpoint checkpoint, long expiredThrough) {
        List<Span> kept =
                checkpoint.extents().stream().map(Extents.Extent::span).toList();
        byte[] record = fibers.compute(() -> InputRecord.FORMAT.encode(InputRecord.of(checkpoint)));
        // Start a new ledger first if that is useful. Otherwise the checkpoint's own record would keep alive the ledger
        // that it is meant to free.
        journal.prepareToTrim(checkpoint.position(), kept);
        lastBytes = record.length;
        begun = new Begun(new Reach(checkpoint.position(), expiredThrough, kept), journal.append(record));
    }

    /**
     * Puts a checkpoint that has been begun into effect, and trims the journal to it. If its record is slow to be
     * confirmed, this is left for a later call, since on full disks the record waits for room that the upkeep of other
     * partitions has to make.
     */
    Optional<Reach> finish() {
        Begun last = begun;
        if (last == null
                || !journal.trouble().isEmpty()
                || !fibers.awaitDone(last.record(), TimeLimits.RESEND_MILLIS)) {
            return Optional.empty();
        }
        Reach reach = last.reach();
        journal.trim(reach.position(), reach.kept(), new Bookmark(reach.expiredThrough(), fibers.await(last.record())));
        begun = null;
        return Optional.of(reach);
    }

    private Optional<Found> decode(byte[] bytes, long expiredThrough) {
        lastBytes = bytes.length;
        return Optional.of(new Found(fibers.compute(() -> InputCheckpoint.FORMAT.decode(bytes)), expiredThrough));
    }
}
