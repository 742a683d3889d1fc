package dev.windlass.api;

import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.function.ToLongFunction;
import java.util.function.UnaryOperator;

/**
 * Typed records, spread over the partitions. A record stays in the window of the input that it came from.
 *
 * @param <T> the type of record
 */
public final class Stream<T> {
    private final Dataflow flow;
    private final int stage;
    private final Format<T> format;
    private final UnaryOperator<Rows> transform;

    Stream(Dataflow flow, int stage, Format<T> format, UnaryOperator<Rows> transform) {
        this.flow = flow;
        this.stage = stage;
        this.format = format;
        this.transform = transform;
    }

    /** Returns the dataflow that this stream is part of. */
    public Dataflow flow() {
        return flow;
    }

    public Format<T> format() {
        return format;
    }

    /** Returns the same rows, read in another format. */
    public <R> Stream<R> as(Format<R> otherFormat) {
        return new Stream<>(flow, stage, otherFormat, transform);
    }

    /** Maps each record to a value of a type that has a {@link Schema}. */
    public <R> Stream<R> map(Class<R> resultType, Function<? super T, ? extends R> function) {
        return map(Schema.of(resultType), function);
    }

    public <R> Stream<R> map(Format<R> resultFormat, Function<? super T, ? extends R> function) {
        return new Stream<>(flow, stage, resultFormat, batch -> {
            Rows in = transform.apply(batch);
            Rows out = new Rows(resultFormat.width(), in.size());
            for (int row = 0; row < in.size(); row++) {
                resultFormat.write(function.apply(format.read(in, row)), out);
            }
            return out;
        });
    }

    public Stream<T> filter(Predicate<? super T> predicate) {
        return new Stream<>(flow, stage, format, batch -> {
            Rows in = transform.apply(batch);
            Rows out = new Rows(in.width());
            for (int row = 0; row < in.size(); row++) {
                if (predicate.test(format.read(in, row))) {
                    out.addCopy(in, row);
                }
            }
            return out;
        });
    }

    /** Moves each record to the partition that owns its {@linkplain Keys key}. */
    public Stream<T> keyBy(ToLongFunction<? super T> key) {
        Channel channel = Channel.byAddress("keyBy-" + stage, format.width() + 1);
        flow.declare(channel);
        return window().usingState(StateUse.NEVER)
                .iterate(format, context -> new KeyByLoop<>(context, channel, format, key));
    }

    /** Gathers the records of each window. Windows do not overlap, and their length is a setting of the cluster. */
    public Windowed window() {
        return new Windowed(() -> StateUse.THROUGHOUT);
    }

    /** Writes each record's row into a table, at the owner of its key. Of several with one key, any may win. */
    public void sink(TableSpec table) {
        if (table.width() != format.width()) {
            throw new IllegalArgumentException(
                    "Table '" + table.name() + "' has " + table.width() + " fields, the stream " + format.width());
        }
        Channel channel = Channel.byKey("sink-" + stage, table.width());
        flow.declare(channel, table);
        window().iterate(_ -> new SinkLoop(channel, table));
    }

    /** A stream whose records are handled a whole window at a time. */
    public final class Windowed {
        private final Supplier<StateUse> stateUse;

        private Windowed(Supplier<StateUse> stateUse) {
            this.stateUse = stateUse;
        }

        /** Says when the loop that follows needs carried state, so that windows can loop side by side until then. */
        public Windowed usingState(StateUse use) {
            return usingState(() -> use);
        }

        /** Like {@link #usingState(StateUse)}, for an operator that knows only once the whole job is defined. */
        public Windowed usingState(Supplier<StateUse> use) {
            return new Windowed(use);
        }

        /** Runs a loop in each window, as the job's last operator. */
        public void iterate(Loop.Factory loop) {
            flow.addStage(stage, () -> new JobPlan.Stage(transform, loop, false, stateUse.get()));
        }

        /**
         * Like {@link #iterate(Loop.Factory)}, for a loop that leaves the same result whether it gets a window's input all at
         * once or part by part. If it is the job's only loop, the engine may then run it in several <em>passes</em>, while the
         * window is still open. Each pass is a new instance with new loop state, and gets only the input that no earlier pass
         * had, up to what fits in the heap, so a window may be larger than the cluster's memory. A finished pass outlasts a
         * failure. The last pass's totals are published. Readers still see the whole window or none of it.
         */
        public void iterateIncrementally(Loop.Factory loop) {
            flow.addStage(stage, () -> new JobPlan.Stage(transform, loop, true, stateUse.get()));
        }

        /** Runs a loop in each window, and returns what it {@linkplain Finish#emit emits}. */
        public <R> Stream<R> iterate(Format<R> resultFormat, Loop.Factory loop) {
            iterate(loop);
            return new Stream<>(flow, stage + 1, resultFormat, UnaryOperator.identity());
        }
    }
}
