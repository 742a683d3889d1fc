package dev.windlass.peers;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import org.apache.flink.api.common.functions.FlatJoinFunction;
import org.apache.flink.api.common.functions.FlatMapFunction;
import org.apache.flink.api.common.functions.JoinFunction;
import org.apache.flink.api.common.functions.MapFunction;
import org.apache.flink.api.common.io.OutputFormat;
import org.apache.flink.api.common.operators.base.JoinOperatorBase.JoinHint;
import org.apache.flink.api.common.operators.base.ReduceOperatorBase.CombineHint;
import org.apache.flink.api.java.DataSet;
import org.apache.flink.api.java.ExecutionEnvironment;
import org.apache.flink.api.java.functions.FunctionAnnotation;
import org.apache.flink.api.java.operators.DeltaIteration;
import org.apache.flink.api.java.tuple.Tuple2;
import org.apache.flink.configuration.Configuration;
import org.apache.flink.util.Collector;

/**
 * Connected components by a delta iteration that passes the smallest label, on a
 * mini-cluster that stays up between windows. Input and output pass through memory, and nothing is durable.
 */
// Delta iterations exist only in the DataSet API, which 1.20 deprecates.
@SuppressWarnings("deprecation")
final class DeltaIterationJob implements AutoCloseable {
    // The tasks run in this JVM, so static fields are the cheapest source and sink there is.
    private static final List<LongArrayList> INPUT = new ArrayList<>();
    private static final Queue<LongArrayList> OUTPUT = new ConcurrentLinkedQueue<>();

    private final FlinkCluster cluster;

    DeltaIterationJob(int parallelism) throws Exception {
        cluster = new FlinkCluster(parallelism, "2g");
    }

    /** Takes lists of edges, and returns lists of pairs: each vertex and the smallest that it is connected to. */
    Collection<LongArrayList> run(LongArrayList[] edgeSlices) throws Exception {
        INPUT.clear();
        INPUT.addAll(List.of(edgeSlices));
        OUTPUT.clear();

        ExecutionEnvironment flink = cluster.newEnvironment();
        DataSet<Tuple2<Long, Long>> edges = flink.generateSequence(0, edgeSlices.length - 1)
                .flatMap(new BothDirections())
                .distinct();
        DataSet<Tuple2<Long, Long>> labels = smallestOfEach(edges).map(new AtMostItself());
        DeltaIteration<Tuple2<Long, Long>, Tuple2<Long, Long>> loop = labels.iterateDelta(labels, Integer.MAX_VALUE, 0);
        DataSet<Tuple2<Long, Long>> offers = loop.getWorkset()
                .join(edges, JoinHint.REPARTITION_HASH_SECOND)
                .where(0)
                .equalTo(0)
                .with(new OfferLabel());
        DataSet<Tuple2<Long, Long>> changes = smallestOfEach(offers)
                .join(loop.getSolutionSet())
                .where(0)
                .equalTo(0)
                .with(new KeepIfSmaller());
        loop.closeWith(changes, changes).output(new ToMemory());

        cluster.execute(flink);
        return List.copyOf(OUTPUT);
    }

    @Override
    public void close() {
        cluster.close();
    }

    private static DataSet<Tuple2<Long, Long>> smallestOfEach(DataSet<Tuple2<Long, Long>> pairs) {
        // After contraction few offers share a vertex, and a combiner costs more than it saves.
        return pairs.groupBy(0).reduce((a, b) -> a.f1 <= b.f1 ? a : b).setCombineHint(CombineHint.NONE);
    }

    private static final class BothDirections implements FlatMapFunction<Long, Tuple2<Long, Long>> {
        @Override
        public void flatMap(Long slice, Collector<Tuple2<Long, Long>> out) {
            LongArrayList ends = INPUT.get(slice.intValue());
            for (int i = 0; i < ends.size(); i++) {
                out.collect(Tuple2.of(ends.getLong(i), ends.getLong(i ^ 1)));
            }
        }
    }

    /** Starting from the smallest neighbour saves the first superstep. */
    @FunctionAnnotation.ForwardedFields("f0")
    private static final class AtMostItself implements MapFunction<Tuple2<Long, Long>, Tuple2<Long, Long>> {
        @Override
        public Tuple2<Long, Long> map(Tuple2<Long, Long> smallestNeighbour) {
            return Tuple2.of(smallestNeighbour.f0, Math.min(smallestNeighbour.f0, smallestNeighbour.f1));
        }
    }

    @FunctionAnnotation.ForwardedFieldsFirst("f1->f1")
    @FunctionAnnotation.ForwardedFieldsSecond("f1->f0")
    private static final class OfferLabel
            implements JoinFunction<Tuple2<Long, Long>, Tuple2<Long, Long>, Tuple2<Long, Long>> {
        @Override
        public Tuple2<Long, Long> join(Tuple2<Long, Long> label, Tuple2<Long, Long> edge) {
            return Tuple2.of(edge.f1, label.f1);
        }
    }

    @FunctionAnnotation.ForwardedFieldsFirst("*")
    private static final class KeepIfSmaller
            implements FlatJoinFunction<Tuple2<Long, Long>, Tuple2<Long, Long>, Tuple2<Long, Long>> {
        @Override
        public void join(Tuple2<Long, Long> offer, Tuple2<Long, Long> label, Collector<Tuple2<Long, Long>> out) {
            if (offer.f1 < label.f1) {
                out.collect(offer);
            }
        }
    }

    private static final class ToMemory implements OutputFormat<Tuple2<Long, Long>> {
        private final LongArrayList pairs = new LongArrayList();

        @Override
        public void configure(Configuration parameters) {}

        @Override
        public void open(InitializationContext context) {}

        @Override
        public void writeRecord(Tuple2<Long, Long> label) {
            pairs.add(label.f0.longValue());
            pairs.add(label.f1.longValue());
        }

        @Override
        public void close() {
            OUTPUT.add(pairs);
        }
    }
}
