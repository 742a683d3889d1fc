package dev.windlass.peers.graphs;

import dev.windlass.peers.FlinkCluster;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Arrays;
import java.util.Iterator;
import org.apache.flink.api.common.functions.RichMapFunction;
import org.apache.flink.api.common.operators.base.JoinOperatorBase.JoinHint;
import org.apache.flink.api.common.operators.base.ReduceOperatorBase.CombineHint;
import org.apache.flink.api.common.typeinfo.TypeInformation;
import org.apache.flink.api.common.typeinfo.Types;
import org.apache.flink.api.java.DataSet;
import org.apache.flink.api.java.ExecutionEnvironment;
import org.apache.flink.api.java.functions.FunctionAnnotation;
import org.apache.flink.api.java.io.DiscardingOutputFormat;
import org.apache.flink.api.java.operators.DeltaIteration;
import org.apache.flink.api.java.operators.IterativeDataSet;
import org.apache.flink.api.java.tuple.Tuple2;
import org.apache.flink.configuration.Configuration;
import org.apache.flink.util.Collector;

/**
 * The two algorithms on Flink's iterations, tuned: objects are reused, a vertex's edges are one array in a join's cached
 * side, and messages are combined in hash tables before they are sent.
 */
// Iterations exist only in the DataSet API, which 1.20 deprecates.
@SuppressWarnings("deprecation")
final class FlinkGraphJobs {
    private static final int SLICES = 256;

    /** The key to which vertices with no edge out send their scores. */
    private static final long DANGLING = -1;

    private static final TypeInformation<Tuple2<Long, Long>> EDGE = Types.TUPLE(Types.LONG, Types.LONG);
    private static final TypeInformation<Tuple2<Long, Double>> VALUE = Types.TUPLE(Types.LONG, Types.DOUBLE);
    private static final TypeInformation<Tuple2<Long, long[]>> SUCCESSORS =
            Types.TUPLE(Types.LONG, Types.PRIMITIVE_ARRAY(Types.LONG));

    // The tasks run in this JVM, so static fields are the cheapest source and sink there is.
    private static volatile Graph input = Graph.skewed(0);
    private static volatile double[] output = {};

    private FlinkGraphJobs() {}

    static double[] hops(FlinkCluster cluster, Graph graph) throws Exception {
        ExecutionEnvironment flink = cluster.newEnvironment();
        DataSet<Tuple2<Long, long[]>> successors = edges(flink, graph)
                .groupBy(0)
                .<Tuple2<Long, long[]>>reduceGroup((edges, out) -> out.collect(gather(edges, 0)))
                .returns(SUCCESSORS)
                .withForwardedFields("f0");
        DataSet<Tuple2<Long, Double>> start = flink.fromElements(Tuple2.of(Graph.SOURCE, 0.0));
        DeltaIteration<Tuple2<Long, Double>, Tuple2<Long, Double>> loop =
                start.iterateDelta(start, Integer.MAX_VALUE, 0);
        DataSet<Tuple2<Long, Double>> reached = loop.getWorkset()
                .join(successors, JoinHint.REPARTITION_HASH_SECOND)
                .where(0)
                .equalTo(0)
                .<Tuple2<Long, Double>>with((vertex, next, out) -> sendAll(next.f1, vertex.f1 + 1, out))
                .returns(VALUE)
                .distinct(0)
                .setCombineHint(CombineHint.HASH)
                .join(loop.getSolutionSet())
                .where(0)
                .equalTo(0)
                .<Tuple2<Long, Double>>with((offer, known, out) -> {
                    if (known == null) {
                        out.collect(offer);
                    }
                })
                .returns(VALUE)
                .withForwardedFieldsFirst("*");
        return execute(cluster, flink, loop.closeWith(reached, reached));
    }

    static double[] ranks(FlinkCluster cluster, Graph graph) throws Exception {
        ExecutionEnvironment flink = cluster.newEnvironment();
        DataSet<Tuple2<Long, Double>> targets = edges(flink, graph)
                .map(edge -> Tuple2.of(edge.f1, 0.0))
                .returns(VALUE)
                .distinct(0)
                .setCombineHint(CombineHint.HASH);
        DataSet<Tuple2<Long, long[]>> successors = edges(flink, graph)
                .coGroup(targets)
                .where(0)
                .equalTo(0)
                .<Tuple2<Long, long[]>>with((edges, target, out) -> {
                    Iterator<Tuple2<Long, Double>> only = target.iterator();
                    out.collect(gather(edges, only.hasNext() ? only.next().f0 : 0));
                })
                .returns(SUCCESSORS)
                .withForwardedFieldsFirst("f0")
                .withForwardedFieldsSecond("f0");
        DataSet<Tuple2<Long, Double>> ones = successors
                .map(vertex -> Tuple2.of(vertex.f0, 1.0))
                .returns(VALUE)
                .withForwardedFields("f0");
        DataSet<Tuple2<Long, Double>> count = ones.sum(1);

        IterativeDataSet<Tuple2<Long, Double>> loop = ones.iterate(Graph.ITERATIONS);
        DataSet<Tuple2<Long, Double>> sums = loop.join(successors, JoinHint.REPARTITION_HASH_SECOND)
                .where(0)
                .equalTo(0)
                .<Tuple2<Long, Double>>with((vertex, next, out) -> {
                    // The zero keeps a vertex that nothing points to.
                    out.collect(Tuple2.of(vertex.f0, 0.0));
                    out.collect(Tuple2.of(DANGLING, next.f1.length == 0 ? vertex.f1 : 0.0));
                    sendAll(next.f1, vertex.f1 / next.f1.length, out);
                })
                .returns(VALUE)
                .groupBy(0)
                .reduce((one, other) -> {
                    one.f1 += other.f1;
                    return one;
                })
                .setCombineHint(CombineHint.HASH);
        DataSet<Tuple2<Long, Double>> scores = sums.filter(sum -> sum.f0 != DANGLING)
                .map(new Damp())
                .withBroadcastSet(sums.filter(sum -> sum.f0 == DANGLING), "dangling")
                .withBroadcastSet(count, "count");
        double[] ranks = execute(cluster, flink, loop.closeWith(scores));
        long vertices = Arrays.stream(ranks).filter(Double::isFinite).count();
        return Arrays.stream(ranks).map(score -> score / vertices).toArray();
    }

    private static DataSet<Tuple2<Long, Long>> edges(ExecutionEnvironment flink, Graph graph) {
        input = graph;
        return flink.generateSequence(0, SLICES - 1)
                .<Tuple2<Long, Long>>flatMap((slice, out) -> {
                    int[] src = input.src();
                    int[] dst = input.dst();
                    long end = src.length * (slice + 1) / SLICES;
                    for (int edge = (int) (src.length * slice / SLICES); edge < end; edge++) {
                        out.collect(Tuple2.of((long) src[edge], (long) dst[edge]));
                    }
                })
                .returns(EDGE);
    }

    private static Tuple2<Long, long[]> gather(Iterable<Tuple2<Long, Long>> edges, long vertexIfNone) {
        long vertex = vertexIfNone;
        LongArrayList successors = new LongArrayList();
        for (Tuple2<Long, Long> edge : edges) {
            vertex = edge.f0;
            successors.add(edge.f1.longValue());
        }
        return Tuple2.of(vertex, successors.toLongArray());
    }

    private static void sendAll(long[] vertices, Double value, Collector<Tuple2<Long, Double>> out) {
        Tuple2<Long, Double> message = new Tuple2<>();
        for (long vertex : vertices) {
            message.setFields(vertex, value);
            out.collect(message);
        }
    }

    private static double[] execute(
            FlinkCluster cluster, ExecutionEnvironment flink, DataSet<Tuple2<Long, Double>> values) throws Exception {
        output = input.noValues();
        values.<Long>flatMap((value, _) -> output[value.f0.intValue()] = value.f1)
                .returns(Types.LONG)
                .output(new DiscardingOutputFormat<>());
        cluster.execute(flink);
        return output;
    }

    @FunctionAnnotation.ForwardedFields("f0")
    private static final class Damp extends RichMapFunction<Tuple2<Long, Double>, Tuple2<Long, Double>> {
        private double spread;

        @Override
        public void open(Configuration parameters) {
            spread = broadcast("dangling") / broadcast("count");
        }

        @Override
        public Tuple2<Long, Double> map(Tuple2<Long, Double> sum) {
            sum.f1 = 1 - Graph.DAMPING + Graph.DAMPING * (sum.f1 + spread);
            return sum;
        }

        private double broadcast(String name) {
            return getRuntimeContext()
                    .<Tuple2<Long, Double>>getBroadcastVariable(name)
                    .getFirst()
                    .f1;
        }
    }
}
