package dev.windlass.components.contraction.store;

import dev.windlass.api.ArchiveSpec;
import dev.windlass.api.ArchiveView;
import dev.windlass.api.Dataflow;
import dev.windlass.api.PartitionView;
import dev.windlass.api.Query;
import dev.windlass.api.SetsSpec;
import dev.windlass.api.SetsView;
import dev.windlass.api.TableSpec;
import dev.windlass.api.TableView;
import org.jspecify.annotations.Nullable;

/**
 * Wraps a query's view of a partition so that it shows the {@link Generation} of the forest that is live in its window, with the
 * accounts as {@link Nodes}.
 */
public final class ForestView implements PartitionView {
    private final PartitionView stored;
    private final Generation generation;
    private @Nullable Nodes nodes;

    private ForestView(PartitionView stored, Generation generation) {
        this.stored = stored;
        this.generation = generation;
    }

    /** Declares queries that read the forest. */
    public static void declare(Dataflow flow, Query... queries) {
        for (Query query : queries) {
            flow.declare(query.answeredBy((request, state) -> query.handler().answer(request, of(state))));
        }
    }

    private static PartitionView of(PartitionView stored) {
        TableView registers = stored.table(Register.TABLE);
        return registers.size() == 0 ? stored : new ForestView(stored, Generation.live(registers));
    }

    @Override
    public int partition() {
        return stored.partition();
    }

    @Override
    public int partitions() {
        return stored.partitions();
    }

    @Override
    public TableView table(TableSpec spec) {
        if (!spec.equals(Forest.ACCOUNTS)) {
            return stored.table(generation.own(spec));
        }
        if (nodes == null) {
            nodes = new Nodes(stored::table, generation);
        }
        return nodes;
    }

    @Override
    public ArchiveView archive(ArchiveSpec spec) {
        return stored.archive(generation.own(spec));
    }

    @Override
    public SetsView sets(SetsSpec spec) {
        return stored.sets(spec);
    }

    @Override
    public SetsView setsWithLastTimes(SetsSpec spec) {
        return stored.setsWithLastTimes(spec);
    }

    @Override
    public PartitionView asOf(long window) {
        return of(stored.asOf(window));
    }

    @Override
    public TableView tableBefore(TableSpec spec) {
        return spec.equals(Forest.ACCOUNTS)
                ? new Nodes(stored::tableBefore, generation)
                : stored.tableBefore(generation.own(spec));
    }

    @Override
    public ArchiveView archiveBefore(ArchiveSpec spec) {
        return stored.archiveBefore(generation.own(spec));
    }

    @Override
    public int changedCount(TableSpec spec) {
        return stored.changedCount(generation.own(spec));
    }

    @Override
    public int[] changedSlots(TableSpec spec, int from, int to) {
        return stored.changedSlots(generation.own(spec), from, to);
    }

    @Override
    public boolean shouldEndPageBefore(int slot) {
        return stored.shouldEndPageBefore(slot);
    }
}
