package dev.windlass.engine.read;

import dev.windlass.api.Query;
import dev.windlass.api.Rows;
import dev.windlass.engine.EngineException;
import dev.windlass.engine.Requester;
import dev.windlass.engine.protocol.NodeContext;
import dev.windlass.engine.read.WalkNotices.Route;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;

/**
 * Finishes a group's lookups by ordinary remote calls, on a fiber. Unlike the messages of {@link Walks}, calls wait for a failover,
 * and report why they have failed.
 */
final class WalkCalls {
    private final NodeContext node;
    private final Holders holders;
    private final Shortcuts shortcuts;
    private final WalkGroup group;
    private final BiConsumer<Integer, Rows> onEnd;

    /** How far each of the group's rows has got, as a batch of one row. */
    private final Rows[] places;

    private final boolean[] isHandedOver;

    /** Continues the group's rows from where they are now. {@code onEnd} is called on the fiber with each row's index and final row. */
    WalkCalls(
            NodeContext node, Holders holders, Shortcuts shortcuts, WalkGroup group, BiConsumer<Integer, Rows> onEnd) {
        this.node = node;
        this.holders = holders;
        this.shortcuts = shortcuts;
        this.group = group;
        this.onEnd = onEnd;
        this.places = new Rows[group.size()];
        this.isHandedOver = new boolean[group.size()];
        Arrays.setAll(places, index -> group.batch(index).copyOf(group.row(index)));
    }

    /**
     * Follows all rows to their ends, in rounds. Each round asks each partition once, about all its rows together if the query's
     * handler takes batches.
     */
    WalkCalls run() {
        Route route = group.route;
        Requester requester = requester();
        while (true) {
            SortedMap<Integer, List<Integer>> asked = nextRound();
            if (asked.isEmpty() || group.ends.isDone()) {
                return this;
            }
            List<PartitionRows> requests = new ArrayList<>();
            asked.forEach((partition, indexes) -> {
                Rows request = new Rows(places[indexes.getFirst()].width(), indexes.size());
                indexes.forEach(index -> request.addCopy(places[index], 0));
                requests.add(new PartitionRows(partition, request));
            });
            long rank = Ask.rankOf(node.id(), group.number);
            Ask ask = new Ask(route.epoch(), route.window(), route.query(), requests, false, rank);
            Iterator<Rows> answers = new Scatter(node, holders, ask, requester, (_, _) -> {})
                    .run()
                    .iterator();
            for (List<Integer> indexes : asked.values()) {
                Rows answer = answers.next();
                for (int row = 0; row < indexes.size(); row++) {
                    places[indexes.get(row)] = indexes.size() == 1 ? answer : answer.copyOf(row);
                }
            }
        }
    }

    /** Reports the rows that have ended, and returns the indices of the others, grouped by the partition to ask next. */
    private SortedMap<Integer, List<Integer>> nextRound() {
        SortedMap<Integer, List<Integer>> asked = new TreeMap<>();
        for (int index = 0; index < places.length; index++) {
            if (!Party.isEnd(places[index], 0) && !group.isScout) {
                places[index] = awaitShortcut(places[index]);
            }
            if (!Party.isEnd(places[index], 0)) {
                int partition = group.query
                        .routing()
                        .partitionOf(places[index].get(0, 0), node.settings().partitions());
                List<Integer> ofPartition = asked.computeIfAbsent(partition, _ -> new ArrayList<>());
                if (ofPartition.isEmpty() || group.query.handler() instanceof Query.BatchHandler) {
                    ofPartition.add(index);
                }
            } else if (!isHandedOver[index]) {
                isHandedOver[index] = true;
                onEnd.accept(index, places[index]);
            }
        }
        return asked;
    }

    /**
     * If a {@linkplain Shortcuts shortcut} for this row is being looked up, waits a while for it and returns the final row.
     * Otherwise returns the row unchanged.
     */
    private Rows awaitShortcut(Rows row) {
        CompletableFuture<Rows> end = shortcuts.begunEndOf(group.route.window(), group.route.query(), row, 0);
        return end != null
                        && node.fibers().awaitDone(end, node.router().patienceMillis())
                        && !end.isCompletedExceptionally()
                ? end.resultNow()
                : row;
    }

    /**
     * Returns the check by which a call gives up. A lookup is not told when its client leaves, so a brief query that takes too long
     * is taken to be stuck.
     */
    private Requester requester() {
        long until = node.fibers().now() + node.router().patienceMillis();
        return () -> {
            if (group.ends.isDone() || (group.isBrief() && node.fibers().now() >= until)) {
                throw EngineException.unavailable("No node has answered query '" + group.query.name() + "' in time");
            }
        };
    }
}
