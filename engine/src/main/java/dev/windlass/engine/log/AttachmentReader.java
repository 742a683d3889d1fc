package dev.windlass.engine.log;

import dev.windlass.engine.fiber.Fibers;
import dev.windlass.engine.platform.Ledgers;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Reads single records of an attachment, for any number of fibers. It keeps the ledger open between reads. */
public final class AttachmentReader implements AutoCloseable {
    private final Storage storage;
    private final Fibers fibers;
    private final Ledgers ledgers;
    private final Manifest.Attached attached;
    private @Nullable CompletableFuture<Ledgers.Reader> ledger;
    private int readers;
    private boolean closed;

    AttachmentReader(Storage storage, Manifest.Attached attached) {
        this.storage = storage;
        this.fibers = storage.fibers();
        this.ledgers = storage.ledgers();
        this.attached = attached;
    }

    /** Returns the records in a span. It may fail once the attachment has been dropped. */
    public List<byte[]> read(Span span) {
        List<byte[]> records = new ArrayList<>();
        read(span, records::add);
        return records;
    }

    /** Hands over the records in a span, and holds only a few of them at once. */
    public void read(Span span, Consumer<byte[]> handler) {
        if (ledger == null || ledger.isCompletedExceptionally()) {
            ledger = ledgers.peek(attached.ledgerId(), attached.entries());
        }
        readers++;
        try {
            Fragments.read(storage, fibers.await(ledger), span, some -> {
                some.forEach(logged -> handler.accept(logged.bytes()));
                return true;
            });
        } finally {
            if (--readers == 0 && closed) {
                release();
            }
        }
    }

    /** Closes the reader. Reads that have begun go on. */
    @Override
    public void close() {
        closed = true;
        if (readers == 0) {
            release();
        }
    }

    private void release() {
        if (ledger != null) {
            var _ = ledger.thenAccept(Ledgers.Reader::close);
            ledger = null;
        }
    }
}
