package dev.windlass.engine.state;

import dev.windlass.api.Ages;
import dev.windlass.api.Rows;
import dev.windlass.api.Sets;
import dev.windlass.api.SetsView;
import dev.windlass.engine.EngineException;
import dev.windlass.engine.page.ImageFile;
import dev.windlass.engine.sets.DueSearch;
import dev.windlass.engine.sets.Entries;
import dev.windlass.engine.sets.Folding;
import dev.windlass.engine.sets.Merge;
import dev.windlass.engine.sets.RangeRead;
import dev.windlass.engine.sets.ReplacedTimes;
import dev.windlass.engine.sets.Run;
import dev.windlass.engine.sets.RunStore;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.BiFunction;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * {@link Sets} as {@linkplain dev.windlass.engine.sets sorted runs}. A pass's runs can be rolled back, and are merged
 * only once their window is published. A merged run may hold later windows than the one being read, so a reader leaves
 * out what is after its window's latest time.
 *
 * <p>A backlog of small windows would leave a run of a few entries for each, and merging those costs more than all
 * else. So windows that are committed together can {@linkplain #deferredChanges defer} their values to one run.
 *
 * <p>A merge may join a value's spans of time across a lifted {@linkplain Sets#fence fence} only if it has every
 * removal that was made at that fence. So it takes all runs from some age up to a window, and goes by that window's
 * fences.
 */
final class StoredSets implements Sets, Part {
    /** The latest time of a store that is empty. */
    static final long NO_TIME = -1;

    /**
     * The most blocks of entries that wait unsorted. With full blocks that is 2.4 MB of heap, which a pass holds between its
     * supersteps.
     */
    private static final int MAX_UNSORTED_BLOCKS = 64;

    /** The least blocks of entries that are gathered for a run. Smaller runs would cost their readers more heap than they save. */
    private static final int LEAST_UNSORTED_BLOCKS = 2;

    /**
     * Values are deferred to a later window's run only until they fill this many blocks, since a run of that size is worth its fixed
     * costs.
     */
    private static final int MAX_DEFERRED_BLOCKS = 4;
    /** A run of up to so many blocks counts as small. A window of one second adds about that much to a partition. */
    private static final int SMALL_RUN_BLOCKS = 2;

    /** Small runs stay in memory up to so many blocks. That is enough of them for a merge, and at most 1 MB. */
    private static final int MAX_BLOCKS_IN_MEMORY = 96;

    /** How many blocks are checked for damage at a time. That is about a page. */
    private static final int CHECKED_BLOCKS = 8;

    /**
     * Removed values are purged at least once in so many windows, since without new values no merge would free their room. With
     * one-minute windows, this is a day.
     */
    private static final int WINDOWS_PER_PURGE = 1_440;

    private static final byte[] NO_BYTES = {};

    private final String name;
    private final RunStore store;
    private final ReplacedTimes replaced;
    private final Marks latestTimes;
    private final VersionedTable fences;

    /** The runs, oldest first. Queries go through the list while a superstep runs. */
    private final List<Added> runs = new CopyOnWriteArrayList<>();

    /** The runs that are being loaded from the journal's merged copy of the sets, until all have arrived. */
    private final List<Run> adopted = new CopyOnWriteArrayList<>();

    /**
     * For each lane, a {@linkplain Sets#fence fence} that is known to be set, or 0. That spares a check for each
     * removal.
     */
    private final long[] checkedFences = new long[LANES];

    /**
     * Runs in journal records up to this window are skipped, since they came with the journal's merged copy of the
     * sets.
     */
    private long adoptedThrough = CarriedState.NO_WINDOW;

    /**
     * The first window that can be read. Earlier windows had values that this copy, or the node whose merged copy of
     * the sets it loaded, has purged.
     */
    private volatile long firstWindow;

    private long forgotten = CarriedState.NO_WINDOW;
    private Purge lastPurge = new Purge(CarriedState.NO_WINDOW, new long[LANES]);
    private Entries unsorted = new Entries();
    private long unsortedBytes = Long.MAX_VALUE;
    private boolean hasUnsortedRemovals;

    /** The first of the ended windows whose values have been deferred and are in no run yet, or null if there is none. */
    private @Nullable Version deferredSince;

    /**
     * For each window with deferred values, its latest time plus one. Repeats are not folded across those times, since a backup of
     * such a window needs that window's own last times.
     */
    private LongStream.Builder deferredEnds = LongStream.builder();

    private Version current = Version.EMPTY;
    private long latestTime = NO_TIME;
    private long latestTimeBefore = NO_TIME;
    private @Nullable Merge merge;
    private boolean foundMostlyNew;

    /**
     * A run with its origin. Both versions are {@link Version#EMPTY} for a run that is never rolled back.
     *
     * @param by the first pass that added values to the run
     * @param loggedBy the pass in whose logged changes the run is
     */
    private record Added(Run run, Version by, Version loggedBy) {
        static Added settled(Run run) {
            return new Added(run, Version.EMPTY, Version.EMPTY);
        }
    }

    /**
     * A merge of all runs that drops removed values. It has the last window that was forgotten by then, and the times
     * up to which that window had enacted removals.
     */
    private record Purge(long window, long[] enacted) {}

    /** What an image records of sets, apart from the indexes of their runs. */
    record Outline(
            long latestTime,
            List<RunStore.Outline> runs,
            Rows marks,
            PackedMarks.@Nullable Outline olderMarks,
            long adoptedThrough,
            long firstWindow,
            ReplacedTimes.Outline replaced) {}

    StoredSets(String name, RunStore store, ReplacedTimes replaced, Marks latestTimes, VersionedTable fences) {
        this.replaced = replaced;
        this.fences = fences;
        this.name = name;
        this.store = store;
        this.latestTimes = latestTimes;
    }

    @Override
    public void begin(Version version) {
        if (!isDeferring()) {
            sortAdded();
        }
        Arrays.fill(checkedFences, 0);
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
        sortIfFull();
    }

    @Override
    public void fence(int lane, long until) {
        if (until <= Math.max(0, latestTime) || until < new Fences(fences).latest()[lane]) {
            throw new IllegalArgumentException("The sets '" + name + "' are past a fence at " + until);
        }
        Fences.set(fences, lane, until);
    }

    @Override
    public LongStream fences(int lane) {
        return new Fences(fences).standing(lane);
    }

    @Override
    public void remove(int lane, long until, long key, long value, byte[] bytes, int offset, int length) {
        if (addTombstone(lane, until, key, value, bytes, offset, length)) {
            sortIfFull();
        }
    }

    @Override
    public void removeOpenly(int lane, long until, long key, long value, byte[] bytes, int offset, int length) {
        if (until <= 1) {
            throw new IllegalArgumentException("The sets '" + name + "' take no open removal at " + until);
        }
        if (addTombstone(lane, until, key, value, bytes, offset, length)) {
            unsorted.openLastTombstone();
            sortIfFull();
        }
    }

    /** Adds a tombstone, and tells whether it did. A value that is too long to have been added needs none. */
    private boolean addTombstone(int lane, long until, long key, long value, byte[] bytes, int offset, int length) {
        if (until != checkedFences[lane] || until == 0) {
            if (fences(lane).noneMatch(fence -> fence == until)) {
                throw new IllegalStateException(
                        "The sets '" + name + "' have no fence at " + until + " in lane " + lane);
            }
            checkedFences[lane] = until;
        }
        if (length > MAX_VALUE_BYTES) {
            return false;
        }
        unsorted.addTombstone(lane, key, value, until, bytes, offset, length);
        hasUnsortedRemovals = true;
        return true;
    }

    @Override
    public void lift(int lane) {
        Fences.lift(
                fences,
                lane,
                firstFence(lane)
                        .orElseThrow(() ->
                                new IllegalStateException("The sets '" + name + "' have no fence in lane " + lane)));
        checkedFences[lane] = 0;
    }

    @Override
    public void enact(int lane, long until) {
        Fences now = new Fences(fences);
        if (until < now.enacted()[lane] || fences(lane).anyMatch(fence -> fence <= until)) {
            throw new IllegalArgumentException("The sets '" + name + "' cannot enact the removals up to " + until
                    + ", since they have enacted later ones or a fence still stands");
        }
        Fences.enact(fences, lane, Math.min(until, now.latest()[lane]));
    }

    @Override
    public SetsView view(long before, long... enacted) {
        return new SetsReader(store, this::currentRuns, latestBefore(before), Arrays.copyOf(enacted, LANES));
    }

    @Override
    public SetsView past(long before, long... removalsThrough) {
        long latest = latestBefore(before);
        Folding folding = new Folding(new long[LANES], new Fences(fences).standingThrough(latest), 0);
        var sight =
                new RangeRead.Sight(latest, Arrays.copyOf(removalsThrough, LANES), before, folding, /* bounds= */ true);
        return new SetsReader(store, this::currentRuns, sight, /* showsPast= */ true);
    }

    @Override
    public Due findDue(Ages ages, long fromTime, long toTime, Position from, long lastKey, int limit, int mostEntries) {
        return new DueSearch(store, ages, fromTime, toTime).in(currentRuns(), from, lastKey, limit, mostEntries);
    }

    @Override
    public boolean isEmpty() {
        return latestTime == NO_TIME;
    }

    @Override
    public Rows read(Position from, long lastKey, int limit) {
        return view(Long.MAX_VALUE, new Fences(fences).enacted()).read(from, lastKey, limit);
    }

    @Override
    public Rows readEach(Rows ranges) {
        return view(Long.MAX_VALUE, new Fences(fences).enacted()).readEach(ranges);
    }

    SetsView asOf(long window) {
        return new SetsReader(
                store,
                () -> runsOf(window),
                latestTimeAt(Version.endOf(window)),
                fencesAt(window).enacted());
    }

    /**
     * Reads entries with everything that a restore of a window needs: true last times, the removals that are not
     * enacted yet, and separate spans on both sides of a fence.
     */
    Entries readWhole(long window, Position from, int limit) {
        Fences then = fencesAt(window);
        long latest = latestTimeAt(Version.endOf(window));
        Folding folding = new Folding(then.purgeable(), then.standingThrough(latest), 0);
        RangeRead read = new RangeRead(
                store,
                List.of(new RangeRead.Range(from, Long.MAX_VALUE, Long.MAX_VALUE, limit)),
                new RangeRead.Sight(latest, then.latest(), folding, /* bounds= */ false));
        Entries entries = read.in(runsOf(window));
        if (read.hasCutSpans()) {
            restoreLastTimes(entries, window, latest);
        }
        return entries;
    }

    /** Like {@link #asOf}, but each value's last time is exact as of that window, even if a later window has added the value again. */
    SetsView withLastTimesAsOf(long window) {
        long latest = latestTimeAt(Version.endOf(window));
        long[] enacted = fencesAt(window).enacted();
        return new SetsReader(
                store,
                () -> runsOf(window),
                new RangeRead.Sight(latest, enacted, new Folding(enacted, new long[0], 0), /* bounds= */ false),
                /* showsPast= */ false,
                entries -> restoreLastTimes(entries, window, latest));
    }

    private void restoreLastTimes(Entries entries, long window, long latest) {
        if (window < replaced.firstWindow()) {
            throw new EngineException(
                    EngineException.Reason.NO_LONGER_KEPT,
                    "A backup or an export of window " + window
                            + " needs last sightings that later ones have replaced, and that are no longer kept."
                            + " Take the latest window, or one within --keep-links");
        }
        replaced.restoreIn(entries, window, latest);
    }

    void limitUnsorted(long bytes) {
        unsortedBytes = bytes;
    }

    ReplacedTimes replaced() {
        return replaced;
    }

    byte[] pack(Entries entries) {
        return store.pack(entries);
    }

    /** Returns a change that adds a run, which may be empty, and sets the latest time to that of a window. */
    WindowChanges.SetsChanges changeOf(long window, byte[] blocks) {
        return new WindowChanges.SetsChanges(name, latestTimeAt(Version.endOf(window)), blocks);
    }

    /** Returns what the pass that began last has added so far. */
    Stream<WindowChanges.SetsChanges> changes() {
        sortAdded();
        return runsOfPass();
    }

    /**
     * Like {@link #changes} at the end of a window, but if the window has added only a few values, it leaves them for a later
     * window's run. No version between the two may be committed alone or rolled back to. Removals are never deferred, since a merge
     * up to this window must have them all.
     */
    Stream<WindowChanges.SetsChanges> deferredChanges() {
        if (hasUnsortedRemovals || hasEnoughForARun()) {
            return changes();
        }
        if (unsorted.size() == 0 || latestTime == latestTimeBefore) {
            return runsOfPass();
        }
        deferredSince = isDeferring() ? deferredSince : current;
        deferredEnds.add(latestTime + 1);
        return Stream.concat(runsOfPass(), Stream.of(WindowChanges.SetsChanges.deferred(name, latestTime)));
    }

    boolean isDeferring() {
        return deferredSince != null;
    }

    private Stream<WindowChanges.SetsChanges> runsOfPass() {
        int first = runs.size();
        while (first > 0 && runs.get(first - 1).loggedBy.equals(current)) {
            first--;
        }
        return runs.subList(first, runs.size()).stream()
                .map(added -> new WindowChanges.SetsChanges(
                        name, latestTime, store.blocksOf(added.run, 0, added.run.blocks())));
    }

    void apply(WindowChanges.SetsChanges changes) {
        if (changes.deferred()) {
            deferredSince = isDeferring() ? deferredSince : current;
        } else {
            addRun(current.window() > adoptedThrough ? changes.blocks() : NO_BYTES);
        }
        latestTime = Math.max(latestTime, changes.latestTime());
    }

    void startAdopting() {
        replaced.endAdopting(/* whole= */ false);
        adopted.clear();
    }

    void adopt(WindowChanges.SetsChanges page, long lastWindow) {
        Long earliestReplaced = page.earliestReplaced();
        if (earliestReplaced == null) {
            adopted.add(store.add(page.blocks(), lastWindow));
        } else {
            replaced.adopt(page.blocks(), lastWindow, earliestReplaced);
        }
        replaced.forgetBefore(page.replacedFrom());
        firstWindow = Math.max(firstWindow, page.firstWindow());
    }

    /**
     * Replaces all runs up to a window with those loaded from the journal's merged copy. The old ones must go, since
     * they may hold a value whose tombstone has been purged. The new ones show once their windows' latest times have
     * been applied.
     */
    void endAdopting(long window) {
        replaced.endAdopting(!hasSettledRunAfter(window));
        if (!hasSettledRunAfter(window)) {
            merge = null;
            runs.removeIf(added -> added.run.lastWindow() <= window);
            runs.addAll(0, adopted.stream().map(Added::settled).toList());
            adoptedThrough = window;
        }
        adopted.clear();
        store.freeMemoryExcept(allRuns());
    }

    /** Returns the blocks of a published window's runs, in pages that {@link #adopt} takes. No merge may end before the last is read. */
    List<Supplier<WindowChanges>> pagesAt(long window, int pageEntries) {
        return Stream.concat(
                        runsAt(Version.endOf(window)).stream().flatMap(run -> pagesOf(store, run, null, pageEntries)),
                        replaced.all().stream()
                                .flatMap(times ->
                                        pagesOf(replaced.store(), times.run(), times.earliestTime(), pageEntries)))
                .toList();
    }

    /** Returns the runs up to a published window that are worth merging, or none while a merge is under way. */
    List<Run> runsToMerge(long window, long heapBytes) {
        long last = Math.max(window, forgotten);
        if (merge != null || hasSettledRunAfter(last)) {
            return List.of();
        }
        boolean isPurgeDue = forgotten - lastPurge.window >= WINDOWS_PER_PURGE
                && !Arrays.equals(lastPurge.enacted, fencesAt(forgotten).purgeable());
        boolean hasRemovals = Arrays.stream(fencesAt(last).latest()).anyMatch(time -> time > 0);
        return isPurgeDue
                ? Merge.asManyAsFit(runsThrough(last), heapBytes)
                : Merge.choose(runsThrough(last), foundMostlyNew && !hasRemovals, replaced.bytes(), heapBytes);
    }

    void startMerge(List<Run> inputs, long window) {
        long last = Math.max(window, forgotten);
        List<Run> candidates = runsThrough(last);
        Fences then = fencesAt(last);
        long[] purged = fencesAt(forgotten).purgeable();
        long apartBefore = inputs.getLast().equals(candidates.getLast())
                ? 0
                : Arrays.stream(then.latest()).max().orElseThrow();
        Folding folding = new Folding(purged, then.standingThrough(latestTimeAt(Version.endOf(last))), apartBefore);
        merge = new Merge(
                store,
                inputs,
                folding,
                inputs.getFirst().equals(candidates.getFirst()),
                replaced,
                latestTimeAt(Version.endOf(Math.max(forgotten, replaced.firstWindow()))));
        if (Arrays.stream(purged).anyMatch(time -> time > 0)) {
            firstWindow = Math.max(firstWindow, forgotten);
        }
        if (inputs.size() == candidates.size()) {
            lastPurge = new Purge(forgotten, purged);
        }
    }

    @Nullable
    Merge merge() {
        return merge;
    }

    /** Ends the merge. If it is not {@code whole}, its inputs stay as they are. */
    void endMerge(boolean whole) {
        if (merge != null && whole) {
            foundMostlyNew = merge.foundMostlyNew() && (foundMostlyNew || merge.hasOldest());
            replaced.add(merge.replaced());
            Set<Run> inputs = Set.copyOf(merge.inputs());
            int place = allRuns().indexOf(merge.inputs().getFirst());
            runs.removeIf(added -> inputs.contains(added.run));
            if (merge.output().blocks() > 0) {
                runs.add(place, Added.settled(merge.output()));
            }
            store.freeMemoryExcept(allRuns());
        }
        merge = null;
    }

    /** Deletes the files that neither a run nor the disk image needs. */
    void deleteUnused() {
        store.deleteExcept(liveFiles());
        replaced.deleteUnused(merge);
    }

    /** Returns the size of the files that only the disk image still needs. */
    long outdatedBytes() {
        return store.diskBytes() - store.diskBytes(liveFiles());
    }

    long diskBytes() {
        return store.diskBytes() + replaced.store().diskBytes();
    }

    @Override
    public void rollBackTo(Version version) {
        if (runs.stream().anyMatch(added -> !added.by.isAfter(version) && added.loggedBy.isAfter(version))) {
            throw new IllegalStateException("The sets '" + name + "' have a run that goes on past " + version);
        }
        unsorted = new Entries();
        noteSorted();
        Arrays.fill(checkedFences, 0);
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
        forgotten = version.window();
        replaced.forgetBefore(forgotten);
    }

    /** Moves runs from memory to disk. Small runs stay until there are many, since they may be merged away within seconds. */
    @Override
    public boolean spill() {
        List<Run> inMemory = store.inMemory();
        // Count blocks by their bytes too, at a byte for each entry. A backfill adds thousands of runs a second, of
        // which most have one entry.
        long fullBlocks = Math.min(
                inMemory.stream().mapToInt(Run::blocks).sum(),
                inMemory.stream().mapToLong(Run::bytes).sum() / store.blockEntries());
        if (fullBlocks < MAX_BLOCKS_IN_MEMORY && inMemory.stream().allMatch(run -> run.blocks() <= SMALL_RUN_BLOCKS)) {
            return replaced.spill() || latestTimes.spill();
        }
        long small = inMemory.stream()
                .takeWhile(run -> run.blocks() <= SMALL_RUN_BLOCKS)
                .count();
        store.spill(inMemory.subList(0, Math.clamp(small, 1, MAX_BLOCKS_IN_MEMORY)));
        return true;
    }

    /** Returns 0, since sets are no part of a checkpoint. They have their own attachment in the journal. */
    @Override
    public long contentBytes() {
        return 0;
    }

    /**
     * Returns a check for damage of each stretch of the runs on the disk. A check does nothing if its run has been
     * merged away meanwhile.
     */
    Stream<Runnable> checks() {
        return Stream.concat(
                allRuns().stream()
                        .flatMap(run -> checksOf(store, run, () -> allRuns().contains(run))),
                replaced.all().stream()
                        .flatMap(times -> checksOf(
                                replaced.store(),
                                times.run(),
                                () -> replaced.all().contains(times))));
    }

    int runs() {
        return runs.size();
    }

    long heapBytes() {
        Merge running = merge;
        return runs.stream().mapToLong(added -> added.run.heapBytes()).sum()
                + replaced.heapBytes()
                + (running == null ? 0 : running.heapBytes());
    }

    long runBytes() {
        return runs.stream().mapToLong(added -> added.run.bytes()).sum() + replaced.bytes();
    }

    /** Adds the sets to an image, as they were at a version that will not be rolled back. */
    Outline save(Version version, ImageFile.Draft image) {
        List<Run> saved = runsAt(version);
        store.spill(saved.stream().filter(RunStore::isInMemory).toList());
        List<RunStore.Outline> outlines = store.save(saved, image);
        Marks.Saved marks = latestTimes.save(version, image);
        return new Outline(
                latestTimeAt(version),
                outlines,
                marks.recent(),
                marks.older(),
                adoptedThrough,
                firstWindow,
                replaced.save(image));
    }

    /** Notes that the image on the disk is now the one that was saved last, or that there is none. */
    void noteImage(boolean exists) {
        store.noteImage(exists);
        replaced.noteImage(exists);
    }

    void load(Outline outline, long floor, ImageFile.Reader image) {
        runs.addAll(
                store.load(outline.runs(), image).stream().map(Added::settled).toList());
        latestTimes.load(new Marks.Saved(outline.olderMarks(), outline.marks()), image);
        latestTime = outline.latestTime();
        adoptedThrough = outline.adoptedThrough();
        firstWindow = outline.firstWindow();
        replaced.load(outline.replaced(), image);
        forgotten = floor;
        lastPurge = new Purge(floor, lastPurge.enacted);
    }

    @Override
    public void close() {
        store.close();
        replaced.close();
        latestTimes.close();
    }

    private Stream<Supplier<WindowChanges>> pagesOf(
            RunStore source, Run run, @Nullable Long earliestReplaced, int pageEntries) {
        return stretchesOf(
                run,
                Math.ceilDiv(pageEntries, source.blockEntries()),
                (from, to) -> () -> WindowChanges.of(
                        run.lastWindow(),
                        new WindowChanges.SetsChanges(
                                name,
                                NO_TIME,
                                source.blocksOf(run, from, to),
                                firstWindow,
                                replaced.firstWindow(),
                                earliestReplaced,
                                /* deferred= */ false)));
    }

    private static Stream<Runnable> checksOf(RunStore source, Run run, BooleanSupplier isKept) {
        return stretchesOf(run, CHECKED_BLOCKS, (from, to) -> () -> {
            if (isKept.getAsBoolean()) {
                var _ = source.blocksOf(run, from, to);
            }
        });
    }

    private static <T> Stream<T> stretchesOf(Run run, int blocks, BiFunction<Integer, Integer, T> ofStretch) {
        return IntStream.iterate(0, from -> from < run.blocks(), from -> from + blocks)
                .mapToObj(from -> ofStretch.apply(from, Math.min(run.blocks(), from + blocks)));
    }

    private List<Run> currentRuns() {
        sortAdded();
        return runsAt(current);
    }

    private long latestBefore(long time) {
        return time == Long.MAX_VALUE ? latestTime : Math.min(latestTime, time - 1);
    }

    private void sortIfFull() {
        if (unsorted.size() >= MAX_UNSORTED_BLOCKS * store.blockEntries()
                || (isDeferring() && hasEnoughForARun())
                || (unsorted.size() >= LEAST_UNSORTED_BLOCKS * store.blockEntries()
                        && unsorted.wouldOutgrow(unsortedBytes))) {
            addRun(packUnsorted());
            unsorted = unsorted.emptied();
        }
    }

    private void sortAdded() {
        if (unsorted.size() > 0) {
            addRun(packUnsorted());
            unsorted = unsorted.successor();
        }
    }

    private boolean hasEnoughForARun() {
        return unsorted.size() >= MAX_DEFERRED_BLOCKS * store.blockEntries();
    }

    private byte[] packUnsorted() {
        return store.sortAndPack(unsorted, deferredEnds.build().toArray());
    }

    private void addRun(byte[] blocks) {
        if (blocks.length > 0) {
            Version first = Objects.requireNonNullElse(deferredSince, current);
            runs.add(new Added(store.add(blocks, current.window()), first, current));
        }
        noteSorted();
    }

    private void noteSorted() {
        hasUnsortedRemovals = false;
        deferredSince = null;
        deferredEnds = LongStream.builder();
    }

    private Fences fencesAt(long window) {
        return new Fences(fences.asOf(window));
    }

    /**
     * Tells whether a run that cannot be rolled back reaches beyond a window. Such a run may have been merged from
     * earlier windows too.
     */
    private boolean hasSettledRunAfter(long window) {
        return runs.stream().anyMatch(added -> added.by.equals(Version.EMPTY) && added.run.lastWindow() > window);
    }

    private List<Run> runsThrough(long window) {
        return runs.stream()
                .map(Added::run)
                .filter(run -> run.lastWindow() <= window)
                .toList();
    }

    private List<Run> runsOf(long window) {
        if (window < firstWindow) {
            throw EngineException.noLongerKept(window);
        }
        return runsAt(Version.endOf(window));
    }

    private long latestTimeAt(Version version) {
        return latestTimes.lengthAt(version, latestTime);
    }

    private List<Run> runsAt(Version version) {
        // A plain loop, since every read comes here, and a stream would add a tenth to the time of a small one.
        List<Run> shown = new ArrayList<>(runs.size());
        for (Added added : runs) {
            if (!added.by.isAfter(version)) {
                shown.add(added.run);
            }
        }
        return shown;
    }

    private List<Run> allRuns() {
        return Stream.concat(runs.stream().map(Added::run), adopted.stream()).toList();
    }

    private Set<Long> liveFiles() {
        Set<Long> files = new HashSet<>(RunStore.filesOf(allRuns()));
        if (merge != null) {
            files.addAll(RunStore.filesOf(List.of(merge.output())));
        }
        return files;
    }
}
