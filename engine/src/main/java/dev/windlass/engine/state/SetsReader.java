package dev.windlass.engine.state;

import dev.windlass.api.Rows;
import dev.windlass.api.SetsView;
import dev.windlass.engine.sets.Entries;
import dev.windlass.engine.sets.Folding;
import dev.windlass.engine.sets.RangeRead;
import dev.windlass.engine.sets.RangeRead.Range;
import dev.windlass.engine.sets.RangeRead.Sight;
import dev.windlass.engine.sets.Run;
import dev.windlass.engine.sets.RunStore;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/**
 * Reads some runs of {@link StoredSets}. The list of runs is fetched anew for each read, since a merge may end between two.
 *
 * @param onCutSpans may correct a read's entries if some have last times after the window that is being read
 */
record SetsReader(
        RunStore store, Supplier<List<Run>> runs, Sight sight, boolean showsPast, Consumer<Entries> onCutSpans)
        implements SetsView {
    SetsReader(RunStore store, Supplier<List<Run>> runs, Sight sight, boolean showsPast) {
        this(store, runs, sight, showsPast, _ -> {});
    }

    /** Creates a reader that shows each value once, and leaves out those whose removal has been enacted. */
    SetsReader(RunStore store, Supplier<List<Run>> runs, long latestTime, long[] enacted) {
        this(
                store,
                runs,
                new Sight(latestTime, enacted, new Folding(enacted, new long[0], 0), /* bounds= */ true),
                /* showsPast= */ false);
    }

    @Override
    public boolean isEmpty() {
        return sight.latestTime() == StoredSets.NO_TIME;
    }

    @Override
    public Rows read(Position from, long lastKey, int limit) {
        return read(List.of(new Range(from, lastKey, Long.MAX_VALUE, limit)));
    }

    @Override
    public Rows readEach(Rows ranges) {
        List<Range> each = IntStream.range(0, ranges.size())
                .mapToObj(row -> new Range(
                        new Position(ranges.get(row, KEY), ranges.get(row, VALUE), ranges.copyBytes(row)),
                        ranges.get(row, KEY),
                        ranges.get(row, LAST_VALUE),
                        Math.toIntExact(ranges.get(row, LIMIT))))
                .toList();
        return read(each);
    }

    private Rows read(List<Range> ranges) {
        RangeRead read = new RangeRead(store, ranges, sight);
        Entries entries = read.in(runs.get());
        if (read.hasCutSpans()) {
            onCutSpans.accept(entries);
        }
        return entries.toRows(showsPast);
    }
}
