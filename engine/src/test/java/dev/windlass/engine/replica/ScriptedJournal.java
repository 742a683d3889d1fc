package dev.windlass.engine.replica;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import dev.windlass.engine.log.JournalView;
import dev.windlass.engine.log.Outlines;
import dev.windlass.engine.platform.Ledgers;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** The ledgers of a journal that a test writes entry by entry. */
final class ScriptedJournal {
    private static final byte LAST_PIECE = 1;

    boolean readsFail;

    private final List<List<byte[]>> ledgers = new ArrayList<>();
    private final List<Long> stamps = new ArrayList<>();
    private long lastStamp;

    ScriptedJournal() {
        startSegment();
    }

    /** Goes on as a new owner does. */
    void startSegment() {
        ledgers.add(new ArrayList<>());
        stamps.add(++lastStamp);
    }

    /** Goes on as if the ledgers had been put back to a snapshot from before that segment. */
    void goBackTo(int segment) {
        ledgers.subList(segment, ledgers.size()).clear();
        stamps.subList(segment, stamps.size()).clear();
        startSegment();
    }

    void append(byte[] record) {
        ledgers.getLast()
                .add(ByteBuffer.allocate(1 + record.length)
                        .put(LAST_PIECE)
                        .put(record)
                        .array());
    }

    /** Leaves the first piece of a record, as an owner does that dies before it has written the others. */
    void appendTornRecord() {
        ledgers.getLast().add(new byte[] {0, 1, 2, 3});
    }

    JournalView.Outline outline() {
        return Outlines.of(stamps, ledgers.stream().map(List::size).toList());
    }

    Ledgers.Reader peek(long ledgerId) {
        List<byte[]> entries = ledgers.get((int) ledgerId);
        return new Ledgers.Reader() {
            @Override
            public long id() {
                return ledgerId;
            }

            @Override
            public int size() {
                return entries.size();
            }

            @Override
            public CompletableFuture<List<byte[]>> read(int from, int to) {
                return readsFail
                        ? failedFuture(new IOException("No bookie answers"))
                        : completedFuture(List.copyOf(entries.subList(from, to)));
            }

            @Override
            public void close() {}
        };
    }
}
