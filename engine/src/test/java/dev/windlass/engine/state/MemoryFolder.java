package dev.windlass.engine.state;

import static java.lang.foreign.ValueLayout.JAVA_BYTE;

import dev.windlass.engine.platform.Folder;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.foreign.MemorySegment;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** Files of a fixed capacity in the heap. */
public final class MemoryFolder implements Folder {
    private final int fileBytes;

    private final Map<String, MemoryFile> files = new TreeMap<>();
    private long writesUntilRefusal = -1;
    private boolean refusesDeletions;

    private final class MemoryFile implements File {
        final MemorySegment bytes = MemorySegment.ofArray(new byte[fileBytes]);
        long size;

        @Override
        public long size() {
            return size;
        }

        @Override
        public void read(long position, MemorySegment target) {
            if (position + target.byteSize() > size) {
                throw new UncheckedIOException(new IOException("The file is cut short"));
            }
            target.copyFrom(bytes.asSlice(position, target.byteSize()));
        }

        @Override
        public void write(long position, MemorySegment source) {
            if (writesUntilRefusal-- == 0) {
                throw new UncheckedIOException(new IOException("No space left on device"));
            }
            bytes.asSlice(position).copyFrom(source);
            size = Math.max(size, position + source.byteSize());
        }

        @Override
        public void sync() {}

        @Override
        public void close() {}
    }

    public MemoryFolder() {
        this(1 << 18);
    }

    public MemoryFolder(int fileBytes) {
        this.fileBytes = fileBytes;
    }

    /** Refuses one write, after that many more. */
    public void refuseWriteAfter(int writes) {
        writesUntilRefusal = writes;
    }

    public void refuseDeletions() {
        refusesDeletions = true;
    }

    public void flipABit(String name, long position) {
        MemorySegment bytes = files.get(name).bytes;
        bytes.set(JAVA_BYTE, position, (byte) (bytes.get(JAVA_BYTE, position) ^ 1));
    }

    /** Returns what another process would find. */
    MemoryFolder copy() {
        MemoryFolder copy = new MemoryFolder(fileBytes);
        files.forEach((name, file) -> copy.open(name).write(0, file.bytes.asSlice(0, file.size)));
        return copy;
    }

    @Override
    public List<String> names() {
        return List.copyOf(files.keySet());
    }

    @Override
    public File open(String name) {
        return files.computeIfAbsent(name, _ -> new MemoryFile());
    }

    @Override
    public void rename(String from, String to) {
        files.put(to, files.remove(from));
    }

    @Override
    public void delete(String name) {
        if (refusesDeletions) {
            throw new UncheckedIOException(new IOException("Read-only file system"));
        }
        files.remove(name);
    }
}
