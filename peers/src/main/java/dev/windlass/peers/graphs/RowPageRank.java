package dev.windlass.peers.graphs;

import static java.lang.Double.doubleToRawLongBits;
import static java.lang.Double.longBitsToDouble;

import dev.windlass.api.Aggregate;
import dev.windlass.api.Channel;
import dev.windlass.api.Combiner;
import dev.windlass.api.Dataflow;
import dev.windlass.api.Finish;
import dev.windlass.api.KeyedRows;
import dev.windlass.api.Loop;
import dev.windlass.api.Outbox;
import dev.windlass.api.PublishedWindow;
import dev.windlass.api.Query;
import dev.windlass.api.Routing;
import dev.windlass.api.Rows;
import dev.windlass.api.Superstep;
import dev.windlass.api.Table;
import dev.windlass.api.TableSpec;
import dev.windlass.api.TableView;
import dev.windlass.examples.Edge;
import java.util.stream.IntStream;

/**
 * The example's PageRank on the primitive path: the same supersteps and messages, and no object for any of them.
 *
 * @param vertices each vertex's id, number of edges out, and score
 * @param edges the slot of each edge's source, and its destination
 */
record RowPageRank(KeyedRows vertices, Rows edges) implements Loop {
    private static final int DEGREE = 1;
    private static final int SCORE = 2;
    private static final Channel EDGES = Channel.byKey("edges", 2);
    private static final Channel SHARES = Channel.byKey("shares", 2).combinedBy(Combiner.of(RowPageRank::sum));
    private static final Aggregate COUNT = Aggregate.sum("count");
    private static final Aggregate DANGLING = new Aggregate("dangling", 0, RowPageRank::sum);
    private static final TableSpec RANKS = new TableSpec("ranks", 2);
    private static final Query ALL = new Query("all", Routing.BY_KEY, (_, state) -> {
        TableView ranks = state.table(RANKS);
        Rows copy = new Rows(2, ranks.size());
        IntStream.range(0, ranks.size()).forEach(slot -> copy.addCopy(ranks, slot));
        return copy;
    });

    static void define(Dataflow flow) {
        flow.declare(EDGES, SHARES, COUNT, DANGLING, RANKS, ALL);
        flow.source(Edge.class)
                .window()
                .iterate(context -> new RowPageRank(context.keyedRows("vertices", 3), context.rows("edges", 2)));
    }

    static void read(PublishedWindow window, double[] out) {
        for (Rows ranks : window.askAll(ALL, new Rows(1))) {
            for (int row = 0; row < ranks.size(); row++) {
                out[(int) ranks.get(row, 0)] = longBitsToDouble(ranks.get(row, 1));
            }
        }
    }

    @Override
    public void entry(Superstep step) {
        Outbox outbox = step.outbox(EDGES);
        for (Rows batch : step.input()) {
            for (int row = 0; row < batch.size(); row++) {
                outbox.send(batch.get(row, 1), batch.get(row, 2));
            }
        }
    }

    @Override
    public void step(Superstep step) {
        for (Rows batch : step.inbox(EDGES)) {
            int[] slots = vertices.insertKeysOf(batch);
            for (int row = 0; row < slots.length; row++) {
                vertices.set(slots[row], DEGREE, vertices.get(slots[row], DEGREE) + 1);
                edges.add(slots[row], batch.get(row, 1));
            }
        }
        double[] shares = score(step);
        if (step.number() < 2 + Graph.ITERATIONS) {
            Outbox outbox = step.outbox(SHARES);
            for (int edge = 0; edge < edges.size(); edge++) {
                outbox.send(edges.get(edge, 1), doubleToRawLongBits(shares[(int) edges.get(edge, 0)]));
            }
        }
    }

    @Override
    public void finish(Finish finish) {
        Table ranks = finish.table(RANKS);
        long count = finish.aggregated(COUNT);
        int[] slots = ranks.insertKeysOf(vertices.rows());
        for (int vertex = 0; vertex < slots.length; vertex++) {
            ranks.set(slots[vertex], 1, doubleToRawLongBits(longBitsToDouble(vertices.get(vertex, SCORE)) / count));
        }
    }

    private static long sum(long one, long other) {
        return doubleToRawLongBits(longBitsToDouble(one) + longBitsToDouble(other));
    }

    /** Updates the scores, and returns what each vertex sends along an edge. */
    private double[] score(Superstep step) {
        for (int vertex = 0; vertex < vertices.size(); vertex++) {
            vertices.set(vertex, SCORE, 0);
        }
        for (Rows batch : step.inbox(SHARES)) {
            int[] slots = vertices.insertKeysOf(batch);
            for (int row = 0; row < slots.length; row++) {
                vertices.set(slots[row], SCORE, batch.get(row, 1));
            }
        }
        double spread = longBitsToDouble(step.aggregated(DANGLING)) / step.aggregated(COUNT);
        double[] shares = new double[vertices.size()];
        double dangling = 0;
        for (int vertex = 0; vertex < shares.length; vertex++) {
            double inflow = longBitsToDouble(vertices.get(vertex, SCORE)) + spread;
            double score = step.number() <= 2 ? 1 : 1 - Graph.DAMPING + Graph.DAMPING * inflow;
            vertices.set(vertex, SCORE, doubleToRawLongBits(score));
            shares[vertex] = score / vertices.get(vertex, DEGREE);
            dangling += vertices.get(vertex, DEGREE) == 0 ? score : 0;
        }
        step.contribute(COUNT, shares.length);
        step.contribute(DANGLING, doubleToRawLongBits(dangling));
        return shares;
    }
}
