package dev.windlass.simulation.scenario;

import dev.windlass.api.Aggregate;
import dev.windlass.api.Channel;
import dev.windlass.api.Declaration;
import dev.windlass.api.Finish;
import dev.windlass.api.JobPlan;
import dev.windlass.api.Loop;
import dev.windlass.api.LoopContext;
import dev.windlass.api.Query;
import dev.windlass.api.Rows;
import dev.windlass.api.Superstep;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.function.LongBinaryOperator;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;

/** Lets a test act just before the calls that the engine makes on a job. */
final class Probe {
    /** A loop's place in its job and cluster. */
    record Place(int stage, long window, int pass, int partition) {}

    interface Listener<T> {
        void before(Place place, T call);
    }

    Listener<Rows> prepare = (_, _) -> {};
    Listener<Superstep> superstep = (_, _) -> {};
    Listener<Finish> finish = (_, _) -> {};

    /** Runs before every call into the job: of its loops, transforms, combiners, aggregates and queries. */
    Runnable anyCall = () -> {};

    /** Has the loops go on after a failure of the disk in one of their calls, as a careless job would. */
    boolean swallowsFailures;

    /** Replaces what a query answers. */
    UnaryOperator<Rows> answer = rows -> rows;

    JobPlan attachTo(JobPlan plan) {
        List<JobPlan.Stage> stages = IntStream.range(0, plan.stages().size())
                .mapToObj(index -> probed(index, plan.stages().get(index)))
                .toList();
        return new JobPlan(
                plan.input(),
                stages,
                plan.declarations().stream().map(this::probed).toList());
    }

    private Declaration probed(Declaration declared) {
        return switch (declared) {
            case Aggregate(String name, long identity, LongBinaryOperator fold) ->
                new Aggregate(name, identity, (left, right) -> {
                    anyCall.run();
                    return fold.applyAsLong(left, right);
                });
            case Channel channel
            when channel.combiner() != null ->
                channel.combinedBy((into, intoRow, from, fromRow) -> {
                    anyCall.run();
                    channel.combiner().combine(into, intoRow, from, fromRow);
                });
            case Query query ->
                query.answeredBy((request, state) -> {
                    anyCall.run();
                    return answer.apply(query.handler().answer(request, state));
                });
            default -> declared;
        };
    }

    private JobPlan.Stage probed(int index, JobPlan.Stage stage) {
        UnaryOperator<Rows> transform = batch -> {
            anyCall.run();
            return stage.transform().apply(batch);
        };
        Loop.Factory factory = context -> {
            anyCall.run();
            return probed(index, context, stage.loop().create(context));
        };
        return new JobPlan.Stage(transform, factory, stage.incremental(), stage.stateUse());
    }

    private void call(Runnable loopCode) {
        try {
            loopCode.run();
        } catch (UncheckedIOException e) {
            if (!swallowsFailures) {
                throw e;
            }
        }
    }

    private Loop probed(int stage, LoopContext context, Loop loop) {
        Place place = new Place(stage, context.window(), context.pass(), context.partition());
        return new Loop() {
            @Override
            public void prepare(Rows batch) {
                anyCall.run();
                prepare.before(place, batch);
                loop.prepare(batch);
            }

            @Override
            public void entry(Superstep step) {
                anyCall.run();
                superstep.before(place, step);
                call(() -> loop.entry(step));
            }

            @Override
            public void step(Superstep step) {
                anyCall.run();
                superstep.before(place, step);
                call(() -> loop.step(step));
            }

            @Override
            public void finish(Finish last) {
                anyCall.run();
                finish.before(place, last);
                call(() -> loop.finish(last));
            }

            @Override
            public void finishLater(LoopContext later, Finish last) {
                anyCall.run();
                finish.before(new Place(stage, later.window(), later.pass(), later.partition()), last);
                call(() -> loop.finishLater(later, last));
            }
        };
    }
}
