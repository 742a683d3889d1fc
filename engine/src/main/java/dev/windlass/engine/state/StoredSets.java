package dev.windlass.engine.state;

import dev.windlass.api.Rows;
import dev.windlass.api.Sets;
import dev.windlass.api.SetsView;
import dev.windlass.engine.page.ImageFile;
import dev.windlass.engine.sets.Entries;
import dev.windlass.engine.sets.Merge;
import dev.windlass.engine.sets.RangeRead;
import dev.windlass.engine.sets.Run;
import dev.windlass.engine.sets.RunStore;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * {@link Sets} as {@linkplain dev.windlass.engine.sets sorted runs}. A pass's runs can be rolled back, and are merged only once their
 * window is published. A merged run may hold later windows than a reader's, whose latest time tells what to leave out.
 */
final class StoredSets implements Sets, Part {
    /** The latest time of a store that is empty. */
    static final long NO_TIME = -1;

    /** With full blocks that is 2.4 MB of heap, which a pass holds between its supersteps. */
    private static final int MAX_UNSORTED_BLOCKS = 64;

    /** That is about a page. */
    private static final int CHECKED_BLOCKS = 8;

    private static final byte[] NO_BYTES = {};

    private final String name;
    private final RunStore store;
    private final Marks latestTimes;

    /** Queries go through it beside a step. The merged runs come first. */
    private final List<Added> runs = new CopyOnWriteArrayList<>();

    private Entries unsorted = new Entries();
    private Version current = Version.EMPTY;
    private long latestTime = NO_TIME;
    private long latestTimeBefore = NO_TIME;
    private @Nullable Merge merge;

    /** The files that the image on the disk needs, and those that the one being written does. */
    private Set<Long> imaged = Set.of();

    private Set<Long> drafted = Set.of();

    /** {@code by} is the pass that added a run, or {@link Version#EMPTY} for one that is never rolled back. */
    private record Added(Run run, Version by) {}

    /** What an image says of sets, beside the indexes of their runs. */
    record Outline(
            long latestTime, List<RunStore.Outline> runs, Rows marks, PackedMarks.@Nullable Outline olderMarks) {}

    StoredSets(String name, RunStore store, Marks latestTimes) {
        this.name = name;
        this.store = store;
        this.latestTimes = latestTimes;
    }

    @Override
    public void begin(Version version) {
        sortAdded();
        current = version;
        latestTimes.begin(version, latestTime);
        latestTimeBefore = latestTimeAt(Version.endOf(version.window() - 1));
    }

    @Override
    public void add(long key, long value, long time) {
        add(key, value, time, time, NO_BYTES, 0, 0);
    }

    @Override
    public void add(long key, long value, long firstTime, long lastTime, byte[] bytes, int offset, int length) {
        if (firstTime <= latestTimeBefore || lastTime < firstTime || length > MAX_VALUE_BYTES) {
            throw new IllegalArgumentException("The sets '" + name + "' take times after " + latestTimeBefore
                    + " in this window, and up to " + MAX_VALUE_BYTES + " bytes. This value has the times " + firstTime
                    + " to " + lastTime + ", and " + length + " bytes");
        }
        unsorted.add(key, value, firstTime, lastTime, bytes, offset, length);
        latestTime = Math.max(latestTime, lastTime);
        if (unsorted.size() >= MAX_UNSORTED_BLOCKS * store.blockEntries()) {
            sortAdded();
        }
    }

    @Override
    public boolean isEmpty() {
        return latestTime == NO_TIME;
    }

    @Override
    public Rows read(Position from, long lastKey, int limit) {
        sortAdded();
        return entriesAt(current, from, lastKey, limit).toRows();
    }

    SetsView asOf(long window) {
        return new SetsView() {
            @Override
            public boolean isEmpty() {
                return latestTimeAt(Version.endOf(window)) == NO_TIME;
            }

            @Override
            public Rows read(Position from, long lastKey, int limit) {
                return entriesAt(Version.endOf(window), from, lastKey, limit).toRows();
            }
        };
    }

    Entries entriesAt(Version version, Position from, long lastKey, int limit) {
        if (limit < 1) {
            throw new IllegalArgumentException("A read of the sets '" + name + "' cannot have a limit of " + limit);
        }
        return new RangeRead(store, from, lastKey, limit, latestTimeAt(version)).in(runsAt(version));
    }

    byte[] pack(Entries entries) {
        return store.pack(entries);
    }

    /** Returns a change that adds a run, which may be empty, and leaves the latest time of a window. */
    WindowChanges.SetsChanges changeOf(long window, byte[] blocks) {
        return new WindowChanges.SetsChanges(name, latestTimeAt(Version.endOf(window)), blocks);
    }

    /** Returns what the pass that began last has added so far. */
    Stream<WindowChanges.SetsChanges> changes() {
        sortAdded();
        return runs.stream()
                .filter(added -> added.by.equals(current))
                .map(added -> new WindowChanges.SetsChanges(
                        name, latestTime, store.blocksOf(added.run, 0, added.run.blocks())));
    }

    void apply(WindowChanges.SetsChanges changes) {
        addRun(changes.blocks(), current.window(), current);
        latestTime = Math.max(latestTime, changes.latestTime());
    }

    /** Takes in blocks of windows that are published. They show once the latest times of those windows have been applied. */
    void adopt(byte[] blocks, long lastWindow) {
        addRun(blocks, lastWindow, Version.EMPTY);
    }

    /** Returns the blocks of a published window's runs, in pages that {@link #adopt} takes. No merge may end before the last is read. */
    List<Supplier<WindowChanges>> pagesAt(long window, int pageEntries) {
        List<Supplier<WindowChanges>> pages = new ArrayList<>();
        int pageBlocks = Math.ceilDiv(pageEntries, store.blockEntries());
        for (Run run : runsAt(Version.endOf(window))) {
            for (int block = 0; block < run.blocks(); block += pageBlocks) {
                int from = block;
                pages.add(() -> WindowChanges.of(
                        run.lastWindow(),
                        new WindowChanges.SetsChanges(
                                name, NO_TIME, store.blocksOf(run, from, Math.min(run.blocks(), from + pageBlocks)))));
            }
        }
        return pages;
    }

    /** Returns the runs up to a published window that are worth merging, or none while a merge is under way. */
    List<Run> runsToMerge(long window) {
        return merge != null
                ? List.of()
                : Merge.choose(allRuns().stream()
                        .filter(run -> run.lastWindow() <= window)
                        .toList());
    }

    void startMerge(List<Run> inputs) {
        merge = new Merge(store, inputs);
    }

    @Nullable
    Merge merge() {
        return merge;
    }

    /** Ends the merge. One that is not whole leaves its inputs as they are. */
    void endMerge(boolean whole) {
        if (merge != null && whole) {
            Set<Run> inputs = Set.copyOf(merge.inputs());
            runs.removeIf(added -> inputs.contains(added.run));
            long bytes = merge.output().bytes();
            int place = (int)
                    runs.stream().takeWhile(added -> added.run.bytes() > bytes).count();
            runs.add(place, new Added(merge.output(), Version.EMPTY));
            store.freeMemoryExcept(allRuns());
        }
        merge = null;
    }

    /** Deletes the files that neither a run nor the image needs. */
    void deleteUnused() {
        Set<Long> needed = liveFiles();
        needed.addAll(imaged);
        store.deleteExcept(needed);
    }

    /** Returns the size of the files that only the image needs. */
    long outdatedBytes() {
        return store.diskBytes() - store.diskBytes(liveFiles());
    }

    long diskBytes() {
        return store.diskBytes();
    }

    @Override
    public void rollBackTo(Version version) {
        unsorted = new Entries();
        runs.removeIf(added -> added.by.isAfter(version));
        store.freeMemoryExcept(allRuns());
        latestTime = latestTimeAt(version);
        latestTimes.dropAfter(version);
        current = version;
        latestTimeBefore = latestTimeAt(Version.endOf(version.window() - 1));
    }

    @Override
    public void forgetBefore(Version version) {
        latestTimes.dropThrough(version);
    }

    /** Runs of less than a block wait for others, since a window may be merged away within seconds. */
    @Override
    public boolean spill() {
        List<Run> inMemory = allRuns().stream().filter(RunStore::isInMemory).toList();
        if (inMemory.stream().allMatch(run -> run.blocks() == 1) && inMemory.size() < MAX_UNSORTED_BLOCKS) {
            return latestTimes.spill();
        }
        spill(inMemory.subList(0, 1));
        return true;
    }

    /** Sets are no part of a checkpoint, but have an attachment of their own. */
    @Override
    public long contentBytes() {
        return 0;
    }

    /** Returns a check of each stretch of the runs that are on the disk. One that has been merged by its turn is passed over. */
    Stream<Runnable> checks() {
        return allRuns().stream()
                .flatMap(run -> IntStream.iterate(0, from -> from < run.blocks(), from -> from + CHECKED_BLOCKS)
                        .mapToObj(from -> () -> {
                            if (allRuns().contains(run)) {
                                var _ = store.blocksOf(run, from, Math.min(run.blocks(), from + CHECKED_BLOCKS));
                            }
                        }));
    }

    long runBytes() {
        return runs.stream().mapToLong(added -> added.run.bytes()).sum();
    }

    /** Adds the sets to an image, as they were at a version that will not be rolled back. */
    Outline save(Version version, ImageFile.Draft image) {
        List<Run> saved = runsAt(version);
        spill(saved.stream().filter(RunStore::isInMemory).toList());
        drafted = RunStore.filesOf(saved);
        List<RunStore.Outline> outlines =
                saved.stream().map(run -> store.save(run, image)).toList();
        Marks.Saved marks = latestTimes.save(version, image);
        return new Outline(latestTimeAt(version), outlines, marks.recent(), marks.older());
    }

    /** Notes that the image on the disk is now the one that was saved last, or that there is none. */
    void noteImage(boolean exists) {
        imaged = exists ? drafted : Set.of();
    }

    void load(Outline outline, ImageFile.Reader image) {
        runs.addAll(outline.runs().stream()
                .map(run -> new Added(store.load(run, image), Version.EMPTY))
                .toList());
        imaged = RunStore.filesOf(allRuns());
        latestTimes.load(new Marks.Saved(outline.olderMarks(), outline.marks()), image);
        latestTime = outline.latestTime();
    }

    @Override
    public void close() {
        store.close();
        latestTimes.close();
    }

    private void sortAdded() {
        if (unsorted.size() > 0) {
            addRun(store.pack(unsorted), current.window(), current);
            unsorted = new Entries();
        }
    }

    private void addRun(byte[] blocks, long lastWindow, Version by) {
        if (blocks.length > 0) {
            runs.add(new Added(store.add(blocks, lastWindow), by));
        }
    }

    private void spill(List<Run> inMemory) {
        inMemory.forEach(store::spill);
        store.freeMemoryExcept(allRuns());
    }

    private long latestTimeAt(Version version) {
        return latestTimes.lengthAt(version, latestTime);
    }

    private List<Run> runsAt(Version version) {
        return runs.stream()
                .filter(added -> !added.by.isAfter(version))
                .map(Added::run)
                .toList();
    }

    private List<Run> allRuns() {
        return runs.stream().map(Added::run).toList();
    }

    private Set<Long> liveFiles() {
        Set<Long> files = new HashSet<>(RunStore.filesOf(allRuns()));
        if (merge != null) {
            files.addAll(RunStore.filesOf(List.of(merge.output())));
        }
        return files;
    }
}
