package dev.windlass.engine.replica;

import static java.lang.foreign.ValueLayout.JAVA_INT_UNALIGNED;

import dev.windlass.engine.log.Logged;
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
    private static final StoredFormat<Link> FORMAT = new StoredFormat<>("tail of an image", Link.class, "TailLink");
    private static final String PREFIX = "tail.";

    /** The length and the checksum of a link. */
    private static final int HEADER_BYTES = 2 * Integer.BYTES;

    private final Folder folder;
    private final long fileBytes;
    private final Deque<Stored> records = new ArrayDeque<>();
    private volatile Anchor end = Anchor.EMPTY;
    private final AtomicLong bytes = new AtomicLong();
    private @Nullable String appendingTo;
    private long appendAt;

    private record Link(Anchor previous, Logged record) {}

    private record Stored(String file, long endPosition, long bytes) {}

    Tail(Folder folder, long fileBytes) {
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
    void read(Anchor start, Consumer<Logged> handler) {
        records.clear();
        end = start;
        bytes.set(0);
        appendingTo = null;
        for (String name : names()) {
            try (Folder.File file = folder.open(name)) {
                readFile(name, file, handler);
            }
        }
        deleteUnusedFiles();
    }

    /** Adds the record that follows {@link #end} in the journal. */
    void append(Logged record) {
        String name = appendingTo;
        if (name == null || appendAt >= fileBytes) {
            name = PREFIX + "%016x".formatted(record.span().start());
            appendAt = 0;
        }
        byte[] link = FORMAT.encode(new Link(end, record));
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

    void delete() {
        names().forEach(folder::delete);
        read(Anchor.EMPTY, _ -> {});
    }

    private void readFile(String name, Folder.File file, Consumer<Logged> handler) {
        long position = 0;
        for (Optional<byte[]> stored = linkAt(file, 0); stored.isPresent(); stored = linkAt(file, position)) {
            position += HEADER_BYTES + stored.get().length;
            Link link = FORMAT.decode(stored.get());
            if (link.previous().equals(end)) {
                handler.accept(link.record());
                add(name, link.record());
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

    private void add(String file, Logged record) {
        records.add(new Stored(file, record.span().end(), record.bytes().length));
        bytes.addAndGet(record.bytes().length);
        end = Anchor.after(record);
    }

    private void deleteUnusedFiles() {
        List<String> used = records.stream().map(Stored::file).distinct().toList();
        names().stream().filter(name -> !used.contains(name)).forEach(folder::delete);
    }

    private List<String> names() {
        return folder.names().stream().filter(name -> name.startsWith(PREFIX)).toList();
    }
}
