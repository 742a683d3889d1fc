package dev.windlass.engine.sets;

import dev.windlass.engine.page.ImageFile;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the times at which values of sets were last seen, where a merge has replaced them with later ones. With them, a
 * backup can copy an earlier window exactly. Each merge leaves one run of them, which is never merged, and which
 * nothing but such a copy reads.
 *
 * <p>Threads may read beside each other. All else is for one thread while none reads.
 */
public final class ReplacedTimes implements AutoCloseable {
    private final RunStore store;
    private final List<Replaced> kept = new ArrayList<>();

    /** The runs that are being loaded from the journal's merged copy of the sets, until all have arrived. */
    private final List<Replaced> adopted = new ArrayList<>();

    /** The first window for which all replaced times are kept. */
    private volatile long firstWindow;

    private volatile long bytes;
    private volatile long heapBytes;
    private boolean mayHaveUnusedFiles = true;

    /**
     * One merge's replaced times. They matter to the windows from that of {@code earliestTime} up to, but not
     * including, the run's last window.
     */
    public record Replaced(Run run, long earliestTime) {}

    /** What a disk image stores about the replaced times, beside the indexes of their runs. */
    public record Outline(long firstWindow, List<RunStore.Outline> runs, List<Long> earliestTimes) {}

    public ReplacedTimes(RunStore store) {
        this.store = store;
    }

    public RunStore store() {
        return store;
    }

    public long firstWindow() {
        return firstWindow;
    }

    /** Returns the size of all runs of replaced times. Any thread may call this. */
    public long bytes() {
        return bytes;
    }

    /** Returns the heap that those runs' indexes take. Any thread may call this. */
    public long heapBytes() {
        return heapBytes;
    }

    public List<Replaced> all() {
        return List.copyOf(kept);
    }

    public void add(Replaced replaced) {
        if (replaced.run.blocks() > 0) {
            kept.add(replaced);
            noteChange();
        }
    }

    public void forgetBefore(long window) {
        firstWindow = Math.max(firstWindow, window);
        if (kept.removeIf(replaced -> replaced.run.lastWindow() <= firstWindow)) {
            noteChange();
        }
    }

    public void adopt(byte[] blocks, long lastWindow, long earliestTime) {
        adopted.add(new Replaced(store.add(blocks, lastWindow), earliestTime));
    }

    /**
     * Ends loading runs from the journal. If they are {@code whole} they replace all others, and otherwise they are
     * dropped.
     */
    public void endAdopting(boolean whole) {
        if (whole) {
            kept.clear();
            kept.addAll(adopted);
        }
        adopted.clear();
        noteChange();
    }

    /**
     * Gives each value among sorted entries the last time that it had as of a window, if a merge has replaced that
     * since. {@code latestTime} is the window's latest time.
     */
    public void restoreIn(Entries entries, long window, long latestTime) {
        BlockCodec codec = new BlockCodec();
        for (Replaced replaced : kept) {
            if (replaced.run.lastWindow() > window && replaced.earliestTime <= latestTime) {
                try (RunCursor times =
                        new RunCursor(store, RunCursor.Place.startOf(replaced.run), codec, entries.texts)) {
                    restoreFrom(times, entries, latestTime);
                }
            }
        }
    }

    /** Moves a run to the disk, and tells whether there was one. */
    public boolean spill() {
        if (store.inMemory().isEmpty()) {
            return false;
        }
        store.spill(store.inMemory().subList(0, 1));
        mayHaveUnusedFiles = true;
        return true;
    }

    /**
     * Deletes the files that neither a run nor the image needs. It checks only after a change, since a day of short
     * windows has too many runs to look at each time.
     */
    public void deleteUnused(@Nullable Merge merge) {
        if (mayHaveUnusedFiles) {
            Set<Long> needed = new HashSet<>(RunStore.filesOf(Stream.concat(kept.stream(), adopted.stream())
                    .map(Replaced::run)
                    .toList()));
            if (merge != null) {
                needed.add(merge.replaced().run.file);
            }
            store.deleteExcept(needed);
            mayHaveUnusedFiles = false;
        }
    }

    public Outline save(ImageFile.Draft image) {
        while (spill()) {}
        return new Outline(
                firstWindow,
                store.save(kept.stream().map(Replaced::run).toList(), image),
                kept.stream().map(Replaced::earliestTime).toList());
    }

    /** See {@link RunStore#noteImage}. */
    public void noteImage(boolean exists) {
        store.noteImage(exists);
        mayHaveUnusedFiles = true;
    }

    public void load(Outline outline, ImageFile.Reader image) {
        firstWindow = outline.firstWindow;
        for (Run run : store.load(outline.runs, image)) {
            kept.add(new Replaced(run, outline.earliestTimes.get(kept.size())));
        }
        noteChange();
    }

    @Override
    public void close() {
        store.close();
    }

    private static void restoreFrom(RunCursor times, Entries entries, long latestTime) {
        for (int i = 0; i < entries.size; i++) {
            boolean isLastSpan = !entries.isTombstone(i) && (i + 1 == entries.size || !entries.isSameValue(i, i + 1));
            if (isLastSpan && !times.skipTo(entries, i)) {
                return;
            }
            for (; isLastSpan && times.refill() && times.block.compare(times.taken, entries, i) == 0; times.taken++) {
                long time = times.block.firsts[times.taken];
                if (time <= latestTime && time > entries.ends[i] >>> 1) {
                    entries.ends[i] = time << 1;
                }
            }
            if (entries.texts.isCrowded()) {
                entries.texts.keepOnly(List.of(entries, times.block));
            }
        }
    }

    private void noteChange() {
        bytes = kept.stream().mapToLong(replaced -> replaced.run.bytes()).sum();
        heapBytes =
                kept.stream().mapToLong(replaced -> replaced.run.heapBytes()).sum();
        mayHaveUnusedFiles = true;
    }
}
