package dev.windlass.engine.log;

import dev.windlass.engine.Limit;
import dev.windlass.engine.fiber.Fibers;
import dev.windlass.engine.platform.Ledgers;
import java.util.concurrent.CompletableFuture;

/** Takes the records of an attachment that is not yet part of its {@link Journal}. */
public final class AttachmentWriter {
    private final Storage storage;
    private final Fibers fibers;
    private final Ledgers.Writer ledger;
    private CompletableFuture<Void> synced = CompletableFuture.completedFuture(null);
    private long bytes;
    private long confirmedBytes;
    private int entries;

    AttachmentWriter(Storage storage, Ledgers.Writer ledger) {
        this.storage = storage;
        this.fibers = storage.fibers();
        this.ledger = ledger;
    }

    /** Adds a record, and returns where an {@link AttachmentReader} will find it. */
    public Span append(byte[] record) {
        if (bytes - confirmedBytes >= storage.tuning().limit(Limit.UNCONFIRMED_ATTACHMENT_BYTES)) {
            fibers.await(synced);
            confirmedBytes = bytes;
        }
        synced = Fragments.append(storage, ledger, record);
        bytes += record.length;
        int start = entries;
        entries += Fragments.entryCount(storage, record);
        return new Span(start, entries);
    }

    long bytes() {
        return bytes;
    }

    /** Waits until all records are durable. */
    Manifest.Attached finish(Attachment name) {
        fibers.await(synced);
        return new Manifest.Attached(name, ledger.id(), entries);
    }
}
