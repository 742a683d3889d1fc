package dev.windlass.engine.ingest;

import dev.windlass.engine.fiber.Fibers;
import dev.windlass.engine.log.Attachment;
import dev.windlass.engine.log.AttachmentReader;
import dev.windlass.engine.wire.StoredFormat;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * Verdicts that are attached to an input journal and never change: blocks in the order of their keys' hashes, a filter, and
 * an index. Only the last two are kept in memory, and the filter only if there is room. A verdict comes from its block, by
 * its whole key.
 */
final class Run implements AutoCloseable {
    private final Fibers fibers;
    private final KeyRoom room;
    private final Attachment.Verdicts name;
    private final AttachmentReader reader;
    private @Nullable RunIndex index;
    private @Nullable KeyFilter filter;
    private boolean closed;

    record Block(List<Decision> decisions) {
        static final StoredFormat<Block> FORMAT = new StoredFormat<>("block of verdicts", Block.class, "VerdictBlock");
    }

    Run(Fibers fibers, KeyRoom room, Attachment.Verdicts name, AttachmentReader reader) {
        this.fibers = fibers;
        this.room = room;
        this.name = name;
        this.reader = reader;
    }

    Attachment.Verdicts name() {
        return name;
    }

    boolean isLoaded() {
        return index != null;
    }

    boolean isClosed() {
        return closed;
    }

    /** Tells whether {@link #load} would add anything. */
    boolean canLoadMore() {
        return index == null || (filter == null && room.hasRoomForFilter(index.filterBytes()));
    }

    /** Reads what this run keeps in memory. One fiber at a time may call it. */
    void load() {
        RunIndex known = index != null
                ? index
                : RunIndex.FORMAT.decode(reader.read(name.index()).getFirst());
        keep(known, room.hasRoomForFilter(known.filterBytes()) ? readFilter(known) : null);
    }

    /** Takes over an index, and a filter from the {@link KeyRoom}. */
    void keep(RunIndex newIndex, @Nullable KeyFilter newFilter) {
        dropFilter();
        index = newIndex;
        filter = newFilter;
        if (closed) {
            dropFilter();
        }
    }

    /** Tells whether this run may have a key with that hash. It does not wait. */
    boolean mayHold(long hash) {
        return filter == null || filter.mayHold(hash);
    }

    RunIndex index() {
        return Objects.requireNonNull(index);
    }

    Optional<Decision> find(String key, long hash) {
        return read(hash, hash).stream()
                .filter(decision -> decision.key().equals(key))
                .findAny();
    }

    /** Returns the verdicts whose keys have hashes from {@code first} through {@code last}. */
    List<Decision> read(long first, long last) {
        List<byte[]> blocks = reader.read(index().blocksOf(first, last));
        return fibers.compute(() -> blocks.stream()
                .flatMap(block -> Block.FORMAT.decode(block).decisions().stream())
                .filter(decision -> {
                    long hash = Decision.hashOf(decision.key());
                    return first <= hash && hash <= last;
                })
                .toList());
    }

    @Override
    public void close() {
        closed = true;
        dropFilter();
        reader.close();
    }

    private KeyFilter readFilter(RunIndex known) {
        KeyFilter read = room.takeFilter(known.filterBytes());
        long[] offset = {0};
        try {
            reader.read(known.filter(), piece -> {
                read.setPiece(offset[0], piece);
                offset[0] += piece.length;
            });
            if (offset[0] != read.bytes()) {
                throw new IllegalStateException("The filter of " + name + " has " + offset[0] + " bytes");
            }
            return read;
        } catch (RuntimeException | Error e) {
            room.give(read);
            throw e;
        }
    }

    private void dropFilter() {
        if (filter != null) {
            room.give(filter);
            filter = null;
        }
    }
}
