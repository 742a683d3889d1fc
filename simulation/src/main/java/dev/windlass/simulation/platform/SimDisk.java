package dev.windlass.simulation.platform;

import dev.windlass.engine.platform.Disk;
import dev.windlass.engine.platform.Folder;
import dev.windlass.simulation.world.Machine;
import dev.windlass.simulation.world.NodeProcess;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.foreign.MemorySegment;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongSupplier;
import java.util.random.RandomGenerator;

/** The local copies on one machine. They outlive its processes, and anything may happen to them at any time. */
public final class SimDisk {
    /** What can happen to the files. */
    public enum Harm {
        /** Some files are gone. */
        MISSING,
        /** Some files have lost their ends. */
        TORN,
        /** Some files have a wrong bit. */
        FLIPPED,
        /** Some files hold nothing but zeros. */
        ZEROED,
        /** Each partition's folder has the files of another. */
        SWAPPED,
        /** All files are as they were when an earlier process started. */
        STALE,
        /** Some files are as they were then. */
        PARTLY_STALE
    }

    private final Machine machine;
    private final Map<Integer, Map<String, Contents>> folders = new TreeMap<>();
    private final Map<Integer, Map<String, Contents>> earlier = new TreeMap<>();
    private long bytesRead;
    private boolean hasHungCall;

    private static final class Contents {
        byte[] bytes = {};
        int size;

        void reserve(long length) {
            if (length > bytes.length) {
                bytes = Arrays.copyOf(bytes, Math.toIntExact(Math.max(length, 2L * bytes.length)));
            }
        }

        Contents copy() {
            Contents copy = new Contents();
            copy.bytes = Arrays.copyOf(bytes, size);
            copy.size = size;
            return copy;
        }
    }

    SimDisk(Machine machine) {
        this.machine = machine;
    }

    public long bytes() {
        return files().stream().mapToLong(file -> file.size).sum();
    }

    /** Returns the partitions that have had a folder here, but for those that were empty at the last start. */
    public Set<Integer> partitionsEverHeld() {
        return Set.copyOf(folders.keySet());
    }

    public long bytesRead() {
        return bytesRead;
    }

    /** Has the node's watcher of disk calls report one that hangs. The probes still pass. */
    public void setHungCall(boolean hung) {
        hasHungCall = hung;
    }

    /** Notes the files as they are, for a later {@link Harm#STALE}. */
    public void remember() {
        earlier.clear();
        folders.forEach((partition, files) -> earlier.put(partition, copyOf(files)));
    }

    /** Harms each file with the given chance. */
    public void harm(Harm harm, double chance, RandomGenerator random) {
        if (harm == Harm.STALE) {
            folders.values().forEach(Map::clear);
            earlier.forEach((partition, files) ->
                    folders.computeIfAbsent(partition, _ -> new TreeMap<>()).putAll(copyOf(files)));
            return;
        }
        if (harm == Harm.SWAPPED) {
            List<Map<String, Contents>> shifted = new ArrayList<>();
            folders.values().forEach(files -> shifted.add(new TreeMap<>(files)));
            Collections.rotate(shifted, 1);
            folders.values().forEach(Map::clear);
            folders.values().forEach(files -> files.putAll(shifted.removeFirst()));
            return;
        }
        folders.forEach((partition, files) -> List.copyOf(files.keySet()).stream()
                .filter(_ -> random.nextDouble() < chance)
                .forEach(name -> harmFile(harm, files, name, earlier.getOrDefault(partition, Map.of()), random)));
    }

    /** Wipes the contents of the files whose names begin like this. */
    public void zero(String prefix) {
        folders.values()
                .forEach(files -> files.forEach((name, file) -> {
                    if (name.startsWith(prefix)) {
                        Arrays.fill(file.bytes, (byte) 0);
                    }
                }));
    }

    /** Returns the disk as a new process sees it. That gets copies of the files, which a killed one cannot reach. */
    Disk mountedBy(NodeProcess process, LongSupplier ledgerBytes) {
        folders.replaceAll((_, files) -> copyOf(files));
        folders.values().removeIf(Map::isEmpty);
        Set<Integer> atStart = new TreeSet<>(folders.keySet());
        return new Disk() {
            @Override
            public Set<Integer> partitionsAtStart() {
                return atStart;
            }

            @Override
            public Space space() {
                return new Space(machine.node(), machine.freeDiskBytes(), ledgerBytes.getAsLong(), bytes());
            }

            @Override
            public CompletableFuture<Void> probe(int bytes) {
                CompletableFuture<Void> synced = new CompletableFuture<>();
                process.after(machine.disk().take(bytes), () -> synced.complete(null));
                return synced;
            }

            @Override
            public boolean hasHungCall() {
                return hasHungCall;
            }

            @Override
            public Folder folderOf(int partition) {
                return new SimFolder(
                        process.isAlive() ? folders.computeIfAbsent(partition, _ -> new TreeMap<>()) : new TreeMap<>());
            }
        };
    }

    private static void harmFile(
            Harm harm, Map<String, Contents> files, String name, Map<String, Contents> old, RandomGenerator random) {
        Contents file = Objects.requireNonNull(files.get(name));
        if (harm == Harm.MISSING) {
            files.remove(name);
        } else if (harm == Harm.PARTLY_STALE) {
            files.put(name, old.getOrDefault(name, file).copy());
        } else if (harm == Harm.ZEROED) {
            Arrays.fill(file.bytes, (byte) 0);
        } else if (file.size > 0 && harm == Harm.TORN) {
            file.size = random.nextInt(file.size);
        } else if (file.size > 0) {
            file.bytes[random.nextInt(file.size)] ^= (byte) (1 << random.nextInt(Byte.SIZE));
        }
    }

    private List<Contents> files() {
        List<Contents> all = new ArrayList<>();
        folders.values().forEach(files -> all.addAll(files.values()));
        return all;
    }

    private static Map<String, Contents> copyOf(Map<String, Contents> files) {
        Map<String, Contents> copy = new TreeMap<>();
        files.forEach((name, contents) -> copy.put(name, contents.copy()));
        return copy;
    }

    private final class SimFolder implements Folder {
        private final Map<String, Contents> files;

        SimFolder(Map<String, Contents> files) {
            this.files = files;
        }

        @Override
        public List<String> names() {
            return List.copyOf(files.keySet());
        }

        @Override
        public File open(String name) {
            return new SimFile(files.computeIfAbsent(name, _ -> new Contents()));
        }

        @Override
        public void rename(String from, String to) {
            if (!files.containsKey(from)) {
                throw new UncheckedIOException(new IOException("No such file"));
            }
            files.put(to, files.remove(from));
        }

        @Override
        public void delete(String name) {
            files.remove(name);
        }
    }

    private final class SimFile implements Folder.File {
        private final Contents contents;

        SimFile(Contents contents) {
            this.contents = contents;
        }

        @Override
        public long size() {
            return contents.size;
        }

        @Override
        public void read(long position, MemorySegment target) {
            if (position + target.byteSize() > contents.size) {
                throw new UncheckedIOException(new IOException("The file is cut short"));
            }
            MemorySegment.copy(MemorySegment.ofArray(contents.bytes), position, target, 0, target.byteSize());
            bytesRead += target.byteSize();
        }

        @Override
        public void write(long position, MemorySegment source) {
            if (machine.isDiskFull()) {
                throw new UncheckedIOException(new IOException("No space left on device"));
            }
            contents.reserve(position + source.byteSize());
            MemorySegment.copy(source, 0, MemorySegment.ofArray(contents.bytes), position, source.byteSize());
            contents.size = (int) Math.max(contents.size, position + source.byteSize());
        }

        @Override
        public void sync() {}

        @Override
        public void close() {}
    }
}
