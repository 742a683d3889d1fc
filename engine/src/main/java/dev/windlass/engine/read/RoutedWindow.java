package dev.windlass.engine.read;

import dev.windlass.api.PublishedWindow;
import dev.windlass.api.Query;
import dev.windlass.api.Rows;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/** A {@link PublishedWindow} that sorts requests by partition, and leaves it to a subclass to get them there. */
public abstract class RoutedWindow implements PublishedWindow {
    private final long window;
    private final int partitions;

    protected RoutedWindow(long window, int partitions) {
        this.window = window;
        this.partitions = partitions;
    }

    /** Returns the answer to each request, in order. */
    protected abstract List<Rows> answer(Query query, List<PartitionRows> requests);

    @Override
    public final long window() {
        return window;
    }

    @Override
    public final int partitions() {
        return partitions;
    }

    @Override
    public final List<Rows> ask(Query query, Rows request) {
        int[] counts = new int[partitions];
        for (int row = 0; row < request.size(); row++) {
            counts[query.routing().partitionOf(request.get(row, 0), partitions)]++;
        }
        Rows[] shares = new Rows[partitions];
        for (int row = 0; row < request.size(); row++) {
            int partition = query.routing().partitionOf(request.get(row, 0), partitions);
            if (shares[partition] == null) {
                shares[partition] = new Rows(request.width(), counts[partition]);
            }
            shares[partition].addCopy(request, row);
        }
        return answer(query, requests(partition -> shares[partition]));
    }

    @Override
    public final List<Rows> askAll(Query query, Rows request) {
        return answer(query, requests(_ -> request));
    }

    private List<PartitionRows> requests(IntFunction<@Nullable Rows> shareOf) {
        List<PartitionRows> requests = new ArrayList<>();
        for (int partition = 0; partition < partitions; partition++) {
            Rows share = shareOf.apply(partition);
            if (share != null) {
                requests.add(new PartitionRows(partition, share));
            }
        }
        return requests;
    }
}
