package dev.windlass.engine.read;

import dev.windlass.api.LoopContext;
import dev.windlass.api.Rows;
import dev.windlass.engine.Limit;
import dev.windlass.engine.ingest.ReadInput;
import dev.windlass.engine.ingest.ReadOrdered;
import dev.windlass.engine.protocol.NodeContext;
import java.util.List;
import java.util.function.Predicate;

/** Reads what ordered submissions have logged, also before their windows are published. It is for threads that are not fibers. */
public record OrderedInput(NodeContext node) {
    /** Hands over their records from a window on, in order, while the handler returns true. Other records may come with them. */
    public void read(long firstWindow, Predicate<Rows> handler) {
        ReadInput.Page page = new ReadInput.Page(List.of(), 0, 0);
        while (page.batches().stream().allMatch(handler) && page.next() != ReadInput.END) {
            var request = new ReadOrdered(new ReadInput(
                    0,
                    LoopContext.ORDERED_PARTITION,
                    firstWindow,
                    page.next(),
                    page.skippedRows(),
                    node.tuning().limit(Limit.INPUT_PAGE_BYTES)));
            page = node.fibers().enter(() -> node.router().callOwner(LoopContext.ORDERED_PARTITION, request));
        }
    }
}
