package dev.windlass.engine.read;

import dev.windlass.api.LoopContext;
import dev.windlass.api.Rows;
import dev.windlass.engine.Limit;
import dev.windlass.engine.ingest.ReadInput;
import dev.windlass.engine.ingest.ReadOrdered;
import dev.windlass.engine.protocol.NodeContext;
import java.util.List;
import java.util.function.BiPredicate;
import java.util.function.Predicate;

/** Reads what ordered submissions have logged, also before their windows are published. It is for threads that are not fibers. */
public record OrderedInput(NodeContext node) {
    /** Where a read can go on from. */
    public record Place(long position, int skippedRows) {
        public static final Place START = new Place(0, 0);
    }

    /**
     * Hands over the records of ordered submissions from a window on, in order, while the handler returns true. Other
     * records may come with them.
     */
    public void read(long firstWindow, Predicate<Rows> handler) {
        read(firstWindow, Place.START, (_, batches) -> batches.stream().allMatch(handler));
    }

    /**
     * Like the method above, from a place on. It hands over a few batches at a time, with the place where they begin.
     */
    public void read(long firstWindow, Place from, BiPredicate<Place, List<Rows>> handler) {
        for (Place place = from; place.position != ReadInput.END; ) {
            var request = new ReadOrdered(new ReadInput(
                    0,
                    LoopContext.ORDERED_PARTITION,
                    firstWindow,
                    place.position,
                    place.skippedRows,
                    node.tuning().limit(Limit.INPUT_PAGE_BYTES)));
            ReadInput.Page page =
                    node.fibers().enter(() -> node.router().callOwner(LoopContext.ORDERED_PARTITION, request));
            if (!handler.test(place, page.batches())) {
                return;
            }
            place = new Place(page.next(), page.skippedRows());
        }
    }
}
