package dev.windlass.engine.state;

import dev.windlass.api.SetsView;
import dev.windlass.engine.sets.Entries;
import dev.windlass.engine.sets.Merge;
import dev.windlass.engine.sets.Run;
import java.io.ByteArrayOutputStream;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.function.LongPredicate;
import java.util.function.Supplier;

/**
 * The upkeep of one partition's sets outside loops and queries: merging them, and copying them whole. It runs on compute threads.
 * Only the one fiber that keeps the state tidy calls it, except for {@link #copy} and the methods that say otherwise.
 */
public final class AllSets {
    /** The blocks in one slice of a merge. The partition's next pass waits for a running slice, which takes a millisecond or two. */
    private static final int SLICE_BLOCKS = 32;

    /**
     * How many reading positions are remembered: enough for a page that is asked for again, and for a second backup that runs at the
     * same time.
     */
    private static final int KEPT_PLACES = 8;

    private static final int CROWDED_RUNS = 256;

    private final CarriedState state;
    private final Collection<StoredSets> all;
    private final List<Place> places = new ArrayList<>();
    private long mergeBytes = Long.MAX_VALUE;

    /** Where the n-th entry of some sets is, as of a window. {@code rank} is n. */
    private record Place(String name, long window, long rank, SetsView.Position position) {}

    private record Slice(Entries entries, Place next, boolean isLast) {}

    /** A page of a window's entries, with their number and whether it is the last page. */
    public record Copy(WindowChanges.SetsChanges changes, long entries, boolean isLast) {}

    AllSets(CarriedState state, Collection<StoredSets> all) {
        this.state = state;
        this.all = all;
    }

    /** Bounds the heap in which each of the sets gathers what a loop adds. It is for that loop's thread. */
    public void limitUnsorted(long bytes) {
        all.forEach(sets -> sets.limitUnsorted(bytes));
    }

    /**
     * Tells whether values of ended windows are still {@linkplain CarriedState#deferredChanges waiting to be logged} with a later
     * window. Only the loop's thread may call this.
     */
    public boolean areDeferring() {
        return all.stream().anyMatch(StoredSets::isDeferring);
    }

    /** Bounds the heap of each merge that starts from now on. */
    public void limitMerges(long bytes) {
        mergeBytes = bytes;
    }

    /** Tells whether {@link #mergeSome} would do anything. */
    public boolean wantsMerge(long window, LongPredicate hasRoom) {
        return all.stream()
                .anyMatch(sets ->
                        sets.merge() != null || !inputsOf(sets, window, hasRoom).isEmpty());
    }

    /**
     * Does a slice of merging among the runs up to a published window, and tells whether there was one to do.
     *
     * @param hasRoom tells whether the disk may be given that many further bytes
     * @throws UncheckedIOException if the disk refuses something, which does no harm
     */
    public boolean mergeSome(long window, LongPredicate hasRoom) {
        for (StoredSets sets : all) {
            List<Run> inputs = inputsOf(sets, window, hasRoom);
            if (!inputs.isEmpty()) {
                var _ = state.besideSteps(() -> {
                    sets.startMerge(inputs, window);
                    return true;
                });
            }
            Merge merge = sets.merge();
            if (merge != null) {
                workOn(sets, () -> merge.advance(SLICE_BLOCKS));
                return true;
            }
        }
        return false;
    }

    /** Frees the heap of the merges until their next slice, or throws like {@link #mergeSome}. */
    public void restMerges() {
        for (StoredSets sets : all) {
            Merge merge = sets.merge();
            if (merge != null) {
                workOn(sets, () -> {
                    merge.rest();
                    return true;
                });
            }
        }
    }

    /** Drops the last times that only a {@link #copy} of an earlier window would need. */
    public void forgetTimesBefore(long window) {
        if (all.stream().anyMatch(sets -> sets.replaced().firstWindow() < window)) {
            state.alone(() -> all.forEach(sets -> sets.replaced().forgetBefore(window)));
        }
    }

    /** Deletes the files that neither a run nor the disk image needs, or throws {@link UncheckedIOException}. */
    public void deleteUnused() {
        var _ = state.besideSteps(() -> {
            all.forEach(StoredSets::deleteUnused);
            return true;
        });
    }

    /** Notes that the image on the disk is now the one that was begun last, or that there is none. */
    public void noteImage(boolean exists) {
        all.forEach(sets -> sets.noteImage(exists));
    }

    /**
     * Returns how much of the disk would be freed by writing a new disk image, since only the old one needs those
     * files.
     */
    public long outdatedBytes() {
        return all.stream().mapToLong(StoredSets::outdatedBytes).sum();
    }

    /** Returns what the indexes of all runs and the merges take. Any thread may call this. */
    public long heapBytes() {
        return all.stream().mapToLong(StoredSets::heapBytes).sum();
    }

    /** Tells whether any sets have so many runs that adding more is slow. Any thread may call this. */
    public boolean areCrowded() {
        return all.stream().anyMatch(sets -> sets.runs() > CROWDED_RUNS);
    }

    /** Returns the size of all runs. Any thread may call this. */
    public long bytes() {
        return all.stream().mapToLong(StoredSets::runBytes).sum();
    }

    /** Returns the runs up to a published window, in pages that {@link #adopt} takes. No merge may run until the last is read. */
    public List<Supplier<WindowChanges>> pagesAt(long window, int pageEntries) {
        return all.stream()
                .flatMap(sets -> sets.pagesAt(window, pageEntries).stream())
                .<Supplier<WindowChanges>>map(page -> () -> state.besideSteps(page))
                .toList();
    }

    /** Starts loading the journal's merged copy of the sets, and drops what is left of an earlier try. */
    public void startAdopting() {
        state.alone(() -> all.forEach(StoredSets::startAdopting));
    }

    public void adopt(WindowChanges page) {
        state.alone(() ->
                page.sets().forEach(changes -> state.sets(changes.name()).adopt(changes, page.window())));
    }

    /**
     * Replaces all runs up to a published window with those that were loaded from the journal's merged copy. That
     * window may be later than the state's own.
     */
    public void endAdopting(long window) {
        state.alone(() -> all.forEach(sets -> sets.endAdopting(window)));
    }

    /**
     * Returns about that many bytes of a window's entries, starting at the n-th value, where n is {@code rank}. Removed
     * values are not counted, so all copies agree. Unless an earlier call ended there, all entries before it are read.
     */
    public Copy copy(String name, long window, long rank, long bytes, int sliceEntries) {
        StoredSets sets = state.sets(name);
        Place place = placeOf(name, window, rank, sliceEntries);
        ByteArrayOutputStream blocks = new ByteArrayOutputStream();

        boolean isLast = false;
        while (!isLast && blocks.size() < bytes) {
            Slice slice = read(place, sliceEntries);
            blocks.writeBytes(sets.pack(slice.entries));

            isLast = slice.isLast;
            place = slice.next;
        }
        remember(place);
        var changes = state.read(window, _ -> sets.changeOf(window, blocks.toByteArray()));
        return new Copy(changes, place.rank - rank, isLast);
    }

    private List<Run> inputsOf(StoredSets sets, long window, LongPredicate hasRoom) {
        List<Run> inputs = state.besideSteps(() -> sets.runsToMerge(window, mergeBytes));
        return hasRoom.test(inputs.stream().mapToLong(Run::bytes).sum()) ? inputs : List.of();
    }

    /** Does one slice of a merge by calling {@code onMerge}, which tells whether work is left, and ends the merge if none is. */
    private void workOn(StoredSets sets, Supplier<Boolean> onMerge) {
        try {
            if (!state.besideSteps(onMerge)) {
                state.alone(() -> sets.endMerge(/* whole= */ true));
            }
        } catch (UncheckedIOException e) {
            sets.endMerge(/* whole= */ false);
            throw e;
        }
    }

    private Place placeOf(String name, long window, long rank, int sliceEntries) {
        Place place = nearest(new Place(name, window, 0, SetsView.Position.START), rank);
        for (boolean isLast = false; !isLast && place.rank < rank; ) {
            Slice passed = read(place, (int) Math.min(sliceEntries, rank - place.rank));
            isLast = passed.isLast;
            place = passed.next;
        }
        return place;
    }

    private Slice read(Place from, int limit) {
        Entries entries =
                state.read(from.window, _ -> state.sets(from.name).readWhole(from.window, from.position, limit));
        boolean isLast = entries.countValues() < limit;
        SetsView.Position next = entries.size() == 0 ? from.position : entries.positionAfter();
        entries.dropIdleTombstones(0);
        return new Slice(entries, new Place(from.name, from.window, from.rank + entries.countValues(), next), isLast);
    }

    private synchronized Place nearest(Place start, long rank) {
        return places.stream()
                .filter(place -> place.name.equals(start.name) && place.window == start.window && place.rank <= rank)
                .reduce(start, (left, right) -> right.rank > left.rank ? right : left);
    }

    private synchronized void remember(Place place) {
        places.add(place);
        if (places.size() > KEPT_PLACES) {
            places.removeFirst();
        }
    }
}
