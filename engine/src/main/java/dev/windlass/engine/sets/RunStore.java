package dev.windlass.engine.sets;

import dev.windlass.api.Rows;
import dev.windlass.api.Sets;
import dev.windlass.api.SetsView.Position;
import dev.windlass.engine.EngineException;
import dev.windlass.engine.page.Bisection;
import dev.windlass.engine.page.Checksums;
import dev.windlass.engine.page.ImageFile;
import dev.windlass.engine.page.PageLog;
import dev.windlass.engine.page.PagePool;
import dev.windlass.engine.platform.Folder;
import java.io.UncheckedIOException;
import java.lang.foreign.MemorySegment;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Holds the bytes of runs. A new run is in pages until it is {@linkplain #spill spilled} to a file, which it shares
 * with its neighbours in time. A run that is merged from runs in memory shares a file too, and any other merged run has
 * its own. Every block that is read from a file is checked against the run's index.
 *
 * <p>Threads may read beside each other, beside {@link #add}, and beside a merge. All else is for one thread while none
 * reads.
 */
public final class RunStore implements AutoCloseable {
    /**
     * A block has at most one entry for each 4 bytes of a page, so the tiny pages of tests make small blocks. Much
     * smaller ones would have an index as large as they are.
     */
    private static final int PAGE_BYTES_PER_BLOCK_ENTRY = 4;

    /** The size limit, in pages, of a file that several runs share. It is small because the file stays for as long as any of its runs. */
    private static final int PAGES_PER_SHARED_FILE = 16;

    /** The most files that one store keeps open. Opening a file takes as long as reading two blocks, but a node may have thousands. */
    private static final int MAX_OPEN_FILES = 24;

    private static final long NO_FILE = -1;

    private final PagePool pool;
    private final Folder folder;
    private final String prefix;
    private final Consumer<String> onDamage;
    private final int blockEntries;

    /** The size of each file that has not been deleted. */
    private final Map<Long, Long> fileBytes = new HashMap<>();

    private final Map<Long, Folder.File> open = new ConcurrentHashMap<>();

    /** The runs that are not in a file yet, oldest first. */
    private final List<Run> inMemory = new ArrayList<>();

    private volatile PageLog memory;
    private long nextFile;
    private long sharedFile = NO_FILE;

    /** The shared file for runs that are written piece by piece, one run at a time. */
    private long growingFile = NO_FILE;

    /** The files that the image on the disk needs, and those that the image being written needs. */
    private Set<Long> imaged = Set.of();

    private Set<Long> drafted = Set.of();

    /** Whether the folder may have unknown files, which an earlier process wrote after its last image. */
    private boolean mayHaveStrays = true;

    /** What an image records of a run, apart from its index. */
    public record Outline(long file, long offset, int blocks, long lastKey, long lastWindow) {}

    /** {@code onDamage} is told what is wrong before a read of a damaged block throws, since a job's code may be what catches that. */
    public RunStore(PagePool pool, Folder folder, String name, Consumer<String> onDamage) {
        this.pool = pool;
        this.folder = folder;
        this.prefix = name + ".";
        this.onDamage = onDamage;
        this.blockEntries = Math.min(pool.pageBytes() / PAGE_BYTES_PER_BLOCK_ENTRY, BlockCodec.MAX_ENTRIES);
        this.memory = newMemory();
    }

    public int blockEntries() {
        return blockEntries;
    }

    /**
     * Sorts entries and packs them into the blocks of a run. A value's repeats are folded into one span of time, except across the
     * times in {@code apartAt}.
     */
    public byte[] sortAndPack(Entries entries, long[] apartAt) {
        return pack(entries.folded(new Folding(new long[Sets.LANES], apartAt, 0)));
    }

    public byte[] pack(Entries sorted) {
        return new BlockCodec().pack(sorted, sorted.size, blockEntries);
    }

    /** Returns a new run of the given blocks. */
    public Run add(byte[] blocks, long lastWindow) {
        Run run = Run.emptyAt(lastWindow, Run.IN_MEMORY, memory.end());
        run.extend(blocks);
        memory.append(blocks, blocks.length);
        inMemory.add(run);
        return run;
    }

    /** Returns some of a run's blocks, as {@link #add} takes them. */
    public byte[] blocksOf(Run run, int from, int to) {
        try (Reader reader = new Reader(run)) {
            byte[] blocks = reader.read(from, to);
            return Arrays.copyOf(blocks, blocks.length - Bits.SLACK_BYTES);
        }
    }

    public List<Run> inMemory() {
        return List.copyOf(inMemory);
    }

    public static boolean isInMemory(Run run) {
        return run.file == Run.IN_MEMORY;
    }

    /**
     * Moves some runs from memory to a file, small neighbours in one write.
     *
     * @throws UncheckedIOException if the disk refuses it, which does no harm
     */
    public void spill(List<Run> runs) {
        for (int from = 0, to = 0; from < runs.size(); from = to) {
            long start = runs.get(from).offset;
            long end = start;
            for (; to < runs.size() && runs.get(to).offset == end && end - start < pool.pageBytes(); to++) {
                end += runs.get(to).bytes();
            }
            sharedFile = withRoom(sharedFile);
            long offset = append(sharedFile, memory.getBytes(start, Math.toIntExact(end - start)));
            for (Run run : runs.subList(from, to)) {
                run.offset = offset;
                run.file = sharedFile;
                offset += run.bytes();
                inMemory.remove(run);
            }
            freePages();
        }
    }

    /** Frees the pages that none of these runs needs. */
    public void freeMemoryExcept(Collection<Run> live) {
        inMemory.retainAll(new HashSet<>(live));
        freePages();
    }

    private void freePages() {
        long first = inMemory.isEmpty() ? memory.end() : inMemory.getFirst().offset;
        if (first < memory.end()) {
            memory.dropBefore(first);
        } else if (first > 0) {
            memory.close();
            memory = newMemory();
        }
    }

    /** Returns the files that hold some runs. */
    public static Set<Long> filesOf(Collection<Run> runs) {
        return runs.stream()
                .filter(run -> !isInMemory(run))
                .map(run -> run.file)
                .collect(Collectors.toSet());
    }

    /**
     * Deletes the files that are neither in {@code live} nor needed by the image, including those that an earlier process left.
     *
     * @throws UncheckedIOException if the disk refuses that
     */
    public void deleteExcept(Set<Long> live) {
        Set<Long> needed = new HashSet<>(live);
        needed.addAll(imaged);
        if (!mayHaveStrays && needed.containsAll(fileBytes.keySet())) {
            return;
        }
        sharedFile = needed.contains(sharedFile) ? sharedFile : NO_FILE;
        growingFile = needed.contains(growingFile) ? growingFile : NO_FILE;
        closeExcept(needed);
        Set<String> kept = needed.stream().map(this::nameOf).collect(Collectors.toSet());
        (mayHaveStrays ? folder.names().stream() : fileBytes.keySet().stream().map(this::nameOf))
                .filter(name -> name.startsWith(prefix) && !kept.contains(name))
                .forEach(folder::delete);
        fileBytes.keySet().retainAll(needed);
        mayHaveStrays = false;
    }

    /** Returns the size of all files. */
    public long diskBytes() {
        return diskBytes(fileBytes.keySet());
    }

    public long diskBytes(Set<Long> files) {
        return files.stream().mapToLong(this::sizeOf).sum();
    }

    /** Adds runs that are in files to an image. */
    public List<Outline> save(List<Run> runs, ImageFile.Draft image) {
        drafted = filesOf(runs);
        return runs.stream().map(run -> save(run, image)).toList();
    }

    private Outline save(Run run, ImageFile.Draft image) {
        image.syncFirst(Set.of(nameOf(run.file)));
        image.addRows(run.blocks(), (from, to) -> {
            Rows part = new Rows(Run.INDEX_WIDTH, to - from);
            part.addRange(run.index, from, to);
            return part;
        });
        return new Outline(run.file, run.offset, run.blocks(), run.lastKey, run.lastWindow());
    }

    /** Notes that the image on the disk is now the one that was saved last, or that there is none. */
    public void noteImage(boolean exists) {
        imaged = exists ? drafted : Set.of();
    }

    public List<Run> load(List<Outline> outlines, ImageFile.Reader image) {
        List<Run> runs = outlines.stream().map(outline -> load(outline, image)).toList();
        imaged = filesOf(runs);
        return runs;
    }

    private Run load(Outline outline, ImageFile.Reader image) {
        Rows index = new Rows(Run.INDEX_WIDTH, outline.blocks());
        image.nextRows(outline.blocks(), part -> index.addRange(part, 0, part.size()));
        Run run = new Run(outline.lastWindow(), outline.file(), outline.offset(), index, outline.lastKey());
        fileBytes.merge(run.file, run.offset + run.bytes(), Math::max);
        nextFile = Math.max(nextFile, run.file + 1);
        return run;
    }

    /** Frees the memory, and leaves the files on the disk. */
    @Override
    public void close() {
        memory.close();
        closeExcept(Set.of());
    }

    /**
     * Returns an empty run for a merge's output. If the inputs are in files, later runs go to new files, so that the
     * inputs' files can be deleted.
     */
    Run startMerged(List<Run> inputs) {
        long lastWindow = inputs.stream().mapToLong(Run::lastWindow).max().orElseThrow();
        Set<Long> files = filesOf(inputs);
        if (files.isEmpty()) {
            return startShared(lastWindow);
        }
        sharedFile = NO_FILE;
        growingFile = NO_FILE;
        return Run.emptyAt(lastWindow, newFile(), 0);
    }

    /** Returns an empty run at the end of a shared file. The previous such run can then no longer be extended. */
    Run startShared(long lastWindow) {
        growingFile = withRoom(growingFile);
        return Run.emptyAt(lastWindow, growingFile, sizeOf(growingFile));
    }

    void extend(Run run, byte[] blocks) {
        var _ = append(run.file, blocks);
        run.extend(blocks);
    }

    private long withRoom(long file) {
        return file == NO_FILE || sizeOf(file) >= (long) PAGES_PER_SHARED_FILE * pool.pageBytes() ? newFile() : file;
    }

    private long newFile() {
        if (mayHaveStrays) {
            folder.delete(nameOf(nextFile));
        }
        fileBytes.put(nextFile, 0L);
        return nextFile++;
    }

    private long append(long number, byte[] bytes) {
        long offset = sizeOf(number);
        Folder.File file = acquire(number);
        try {
            file.write(offset, MemorySegment.ofArray(bytes));
        } finally {
            release(number, file);
        }
        fileBytes.put(number, offset + bytes.length);
        return offset;
    }

    private Folder.File acquire(long number) {
        return open.size() < MAX_OPEN_FILES || open.containsKey(number)
                ? open.computeIfAbsent(number, _ -> folder.open(nameOf(number)))
                : folder.open(nameOf(number));
    }

    private void release(long number, Folder.File file) {
        if (!file.equals(open.get(number))) {
            file.close();
        }
    }

    private void closeExcept(Set<Long> needed) {
        open.forEach((number, file) -> {
            if (!needed.contains(number)) {
                open.remove(number);
                file.close();
            }
        });
    }

    private long sizeOf(long file) {
        return fileBytes.getOrDefault(file, 0L);
    }

    private PageLog newMemory() {
        return new PageLog(pool, Folder.NONE, prefix, onDamage);
    }

    private String nameOf(long file) {
        return prefix + file;
    }

    /** Reads one run, which must not move meanwhile.  */
    final class Reader implements AutoCloseable {
        private final Run run;
        private Folder.@Nullable File file;

        Reader(Run run) {
            this.run = run;
        }

        /** Returns some blocks, with {@link Bits#SLACK_BYTES} after them. */
        byte[] read(int from, int to) {
            long start = run.startOf(from);
            int length = Math.toIntExact(run.startOf(to) - start);
            if (isInMemory(run)) {
                return Arrays.copyOf(memory.getBytes(run.offset + start, length), length + Bits.SLACK_BYTES);
            }
            byte[] bytes = new byte[length + Bits.SLACK_BYTES];
            try {
                if (file == null) {
                    file = acquire(run.file);
                }
                file.read(run.offset + start, MemorySegment.ofArray(bytes).asSlice(0, length));
            } catch (UncheckedIOException e) {
                throw damaged(String.valueOf(e.getMessage()));
            }
            for (int block = from; block < to; block++) {
                int blockBytes = (int) (run.startOf(block + 1) - run.startOf(block));
                if (Checksums.of(bytes, (int) (run.startOf(block) - start), blockBytes) != run.checksumOf(block)) {
                    throw damaged("A block of " + nameOf(run.file) + " has the wrong checksum");
                }
            }
            return bytes;
        }

        /**
         * Like {@link Run#seek}, but also passes the blocks that have only earlier texts of that key and value. The index has no
         * texts, so it reads a few of those blocks.
         */
        int seek(Position from) {
            int first = run.seek(from.key(), from.value());
            if (from.bytes().length == 0 || !run.startsWith(first + 1, from.key(), from.value())) {
                return first;
            }
            int count = Bisection.first(
                    run.blocks() - first - 1, later -> !run.startsWith(first + 1 + later, from.key(), from.value()));
            return first
                    + Bisection.first(
                            count,
                            later -> Arrays.compareUnsigned(
                                            BlockCodec.firstText(read(first + 1 + later, first + 2 + later)),
                                            from.bytes())
                                    >= 0);
        }

        @Override
        public void close() {
            if (file != null) {
                release(run.file, file);
                file = null;
            }
        }

        private EngineException damaged(String problem) {
            onDamage.accept(problem);
            return EngineException.unavailable(problem);
        }
    }
}
