package dev.windlass.engine.replica;

import static java.lang.foreign.ValueLayout.JAVA_INT_UNALIGNED;

import dev.windlass.engine.platform.Folder;
import dev.windlass.engine.wire.Checksummed;
import dev.windlass.engine.wire.StoredFormat;
import java.lang.foreign.MemorySegment;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The journal's records after an image, in local files. Each names the one before it, so the tail simply ends where a file
 * is missing, cut short or damaged. It is never synced. For compute threads, one at a time.
 */
final class Tail {
    private static final StoredFormat<Link> FORMAT = new StoredFormat<>("tail of an image", Link.class, "TailLink", 11);
    private static final String PREFIX = "tail.";

    /** The length and the checksum of a link. */
    private static final int HEADER_BYTES = 2 * Integer.BYTES;

    private final Folder folder;
    private final Identity identity;
    private final long fileBytes;
    private final Deque<Stored> records = new ArrayDeque<>();
    private volatile Anchor end = Anchor.EMPTY;
    private final AtomicLong bytes = new AtomicLong();
    private @Nullable String appendingTo;
    private long appendAt;

    private record Link(Identity identity, ChainedRecord chained) {}

    private record Stored(String file, long endPosition, long bytes) {}

    Tail(Folder folder, Identity identity, long fileBytes) {
        this.identity = identity;
        this.folder = folder;
        this.fileBytes = fileBytes;
    }

    Anchor end() {
        return end;
    }

    long bytes() {
        return bytes.get();
    }

    /** Finds out afresh which records the files have after an anchor, and hands each over. */
    void read(Anchor start, Consumer<ChainedRecord> handler) {
        forgetAllAfter(start);
        for (String name : names()) {
            try (Folder.File file = folder.open(name)) {
                readFile(name, file, handler);
            }
        }
        deleteUnusedFiles();
    }

    /** Adds a record if it is the one that follows {@link #end}. */
    void append(ChainedRecord record) {
        if (!record.follows(end)) {
            return;
        }
        String name = appendingTo;
        if (name == null || appendAt >= fileBytes) {
            name = PREFIX + "%016x".formatted(record.anchor().span().start());
            appendAt = 0;
        }
        byte[] link = FORMAT.encode(new Link(identity, record));
        MemorySegment header = MemorySegment.ofArray(new byte[HEADER_BYTES]);
        header.setAtIndex(JAVA_INT_UNALIGNED, 0, link.length);
        header.setAtIndex(JAVA_INT_UNALIGNED, 1, Checksummed.checksum(link));
        appendingTo = null;
        try (Folder.File file = folder.open(name)) {
            file.write(appendAt, header);
            file.write(appendAt + HEADER_BYTES, MemorySegment.ofArray(link));
        }
        appendingTo = name;
        appendAt += HEADER_BYTES + link.length;
        add(name, record);
    }

    /** Drops the records up to a new image's anchor, which may be beyond all of them. */
    void restartAt(Anchor start) {
        while (!records.isEmpty() && records.element().endPosition() <= start.position()) {
            bytes.addAndGet(-records.remove().bytes());
        }
        if (records.isEmpty()) {
            end = start;
            appendingTo = null;
        }
        deleteUnusedFiles();
    }

    /** Leaves the tail empty even if it throws. */
    void delete() {
        forgetAllAfter(Anchor.EMPTY);
        deleteUnusedFiles();
    }

    private void forgetAllAfter(Anchor start) {
        records.clear();
        end = start;
        bytes.set(0);
        appendingTo = null;
    }

    private void readFile(String name, Folder.File file, Consumer<ChainedRecord> handler) {
        long position = 0;
        for (Optional<byte[]> stored = linkAt(file, 0); stored.isPresent(); stored = linkAt(file, position)) {
            position += HEADER_BYTES + stored.get().length;
            Link link = FORMAT.decode(stored.get());
            identity.require(link.identity());
            if (link.chained().follows(end)) {
                handler.accept(link.chained());
                add(name, link.chained());
            }
        }
    }

    private static Optional<byte[]> linkAt(Folder.File file, long position) {
        long left = file.size() - position - HEADER_BYTES;
        if (left <= 0) {
            return Optional.empty();
        }
        MemorySegment header = MemorySegment.ofArray(new byte[HEADER_BYTES]);
        file.read(position, header);
        int length = header.getAtIndex(JAVA_INT_UNALIGNED, 0);
        if (length <= 0 || length > left) {
            return Optional.empty();
        }
        byte[] link = new byte[length];
        file.read(position + HEADER_BYTES, MemorySegment.ofArray(link));
        boolean sound = Checksummed.checksum(link) == header.getAtIndex(JAVA_INT_UNALIGNED, 1);
        return sound && FORMAT.isCurrent(link) ? Optional.of(link) : Optional.empty();
    }

    private void add(String file, ChainedRecord record) {
        records.add(new Stored(file, record.anchor().position(), record.bytes().length));
        bytes.addAndGet(record.bytes().length);
        end = record.anchor();
    }

    private void deleteUnusedFiles() {
        List<String> used = records.stream().map(Stored::file).distinct().toList();
        names().stream().filter(name -> !used.contains(name)).forEach(folder::delete);
    }

    private List<String> names() {
        return folder.names().stream().filter(name -> name.startsWith(PREFIX)).toList();
    }
}
