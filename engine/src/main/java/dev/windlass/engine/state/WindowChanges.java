package dev.windlass.engine.state;

import dev.windlass.api.Rows;
import dev.windlass.engine.schema.Packed;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** What one pass over a window did to one partition's carried state. Part of the stored format. */
public record WindowChanges(
        long window, List<TableChanges> tables, List<ArchiveChanges> archives, List<SetsChanges> sets) {
    public WindowChanges(long window, List<TableChanges> tables, List<ArchiveChanges> archives) {
        this(window, tables, archives, List.of());
    }

    public static WindowChanges of(long window, SetsChanges sets) {
        return new WindowChanges(window, List.of(), List.of(), List.of(sets));
    }

    /**
     * One table's changes.
     *
     * @param added the new rows, in slot order
     * @param updated the new values of older rows, with the slot in place of the key
     * @param reused the keys that have taken vacant slots, each with that slot
     * @param firstWindow earlier windows may have had other keys in the slots of {@code added} or {@code reused}
     */
    public record TableChanges(
            String name,
            @Packed Rows added,
            @Packed Rows updated,
            @Packed @Nullable Rows reused,
            long firstWindow) {
        public TableChanges(String name, Rows added, Rows updated) {
            this(name, added, updated, null, 0);
        }

        private long bytes() {
            return added.encodedBytes() + updated.encodedBytes() + (reused == null ? 0 : reused.encodedBytes());
        }
    }

    /**
     * One archive's new rows: those of {@code added}, and then those of the blocks.
     *
     * @param blocks packed batches of rows, one after the other, just as an archive holds them
     * @param blockRows how many rows each of those has
     * @param blockBytes and how many bytes
     * @param cleared whether the earlier rows were dropped first
     */
    public record ArchiveChanges(
            String name, @Packed Rows added, byte[] blocks, int[] blockRows, int[] blockBytes, boolean cleared) {
        public ArchiveChanges(String name, Rows added) {
            this(name, added, new byte[0], new int[0], new int[0], false);
        }
    }

    /**
     * One sorted run that was added to some sets.
     *
     * @param latestTime the latest time of all values that have been added to those sets so far
     * @param blocks the run, which may be empty
     * @param firstWindow the run may lack values that earlier windows had, and that were removed by this window
     * @param replacedFrom the first window for which an attachment has all
     *     {@linkplain dev.windlass.engine.sets.ReplacedTimes replaced times}
     * @param earliestReplaced is set only for a run of replaced times
     * @param deferred whether this is only a placeholder for values that are in the next run, in a later window of the same batch
     */
    public record SetsChanges(
            String name,
            long latestTime,
            byte[] blocks,
            long firstWindow,
            long replacedFrom,
            @Nullable Long earliestReplaced,
            boolean deferred) {
        public SetsChanges(String name, long latestTime, byte[] blocks) {
            this(name, latestTime, blocks, 0, 0, null, /* deferred= */ false);
        }

        static SetsChanges deferred(String name, long latestTime) {
            return new SetsChanges(name, latestTime, new byte[0], 0, 0, null, /* deferred= */ true);
        }

        /**
         * Tells whether {@link #withoutRuns} has stripped the run. An empty run shows that, since no pass logs one unless it is
         * deferred.
         */
        public boolean lacksRun() {
            return blocks.length == 0 && !deferred;
        }
    }

    /** Returns about how much memory the changes take. */
    public long bytes() {
        return tables.stream().mapToLong(TableChanges::bytes).sum()
                + archives.stream()
                        .mapToLong(archive -> archive.added.encodedBytes() + archive.blocks.length)
                        .sum()
                + runBytes();
    }

    /** Returns the size of the runs that were added to sets. */
    public long runBytes() {
        return sets.stream().mapToLong(run -> run.blocks.length).sum();
    }

    public WindowChanges withoutRuns() {
        List<SetsChanges> times = sets.stream()
                .map(run -> new SetsChanges(run.name, run.latestTime, new byte[0]))
                .toList();
        return new WindowChanges(window, tables, archives, times);
    }

    public boolean isEmpty() {
        return tables.isEmpty() && archives.isEmpty() && sets.isEmpty();
    }
}
