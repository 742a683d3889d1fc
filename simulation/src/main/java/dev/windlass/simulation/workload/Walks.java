package dev.windlass.simulation.workload;

import dev.windlass.api.Channel;
import dev.windlass.api.Dataflow;
import dev.windlass.api.Finish;
import dev.windlass.api.Job;
import dev.windlass.api.JobPlan;
import dev.windlass.api.Keys;
import dev.windlass.api.Loop;
import dev.windlass.api.PublishedWindow;
import dev.windlass.api.Rows;
import dev.windlass.api.StateUse;
import dev.windlass.api.Stream;
import dev.windlass.api.Superstep;
import dev.windlass.api.keyed.Key;
import dev.windlass.api.keyed.KeyedLoop;
import dev.windlass.api.keyed.Messages;
import dev.windlass.api.keyed.State;
import dev.windlass.api.keyed.Store;
import dev.windlass.api.keyed.Total;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.random.RandomGenerator;

/**
 * A job whose windows loop side by side, and whose results change if one gets another's messages, totals or turn.
 *
 * <p>Each record starts a walker, which hops from key to key and leaves a mark on each. A mark depends on how many walkers
 * the previous round had. Walks differ in length, so a later window often ends before an earlier one.
 *
 * @param storesMarks whether the marks are each window's result
 * @param keepsHistory whether they go on, as trailing messages, into a carried store whose values depend on their order
 */
public record Walks(int keys, int maxHops, boolean storesMarks, boolean keepsHistory) implements Workload, Job {
    private static final Store<Long, Long> MARKS = Store.perWindow("marks", Long.class, Long.class);
    private static final Store<Long, Long> HISTORY = Store.carried("history", Long.class, Long.class);
    private static final Channel HANDED_ON = Channel.byKey("handed on", 2).asTrailing();

    record Walker(long key, long hopsLeft) {
        Walker next(int keys) {
            return new Walker(Math.floorMod(Keys.mix(31 * key + hopsLeft), keys), hopsLeft - 1);
        }

        long mark(long previousWalkers) {
            return Keys.mix(hopsLeft + Keys.mix(previousWalkers));
        }
    }

    record Marked(long key, long marks) {}

    @Override
    public void define(Dataflow flow) {
        KeyedLoop<Long, Walker> loop = KeyedLoop.over(
                flow.source(Sums.TRIPLES),
                Long.class,
                Walker.class,
                (start, to) -> to.accept(start.second(), new Walker(start.second(), start.third())));
        Messages<Long, Walker> hops = loop.messages(Walker.class);
        State<Long> marks = storesMarks ? loop.state(MARKS) : loop.state(Long.class);
        Total.OfLong walkers = loop.longSum();
        BiConsumer<Key<Long, Walker>, Walker> visit = (key, walker) -> {
            key.set(marks, key.getOrDefault(marks, 0L) + walker.mark(key.total(walkers)));
            key.add(walkers, 1);
            if (walker.hopsLeft() > 0) {
                key.send(hops, walker.next(keys).key(), walker.next(keys));
            }
        };
        loop.entry(key -> key.input().forEach(walker -> visit.accept(key, walker)))
                .step(key -> key.received(hops).forEach(walker -> visit.accept(key, walker)));
        if (keepsHistory) {
            Stream<Marked> marked = loop.emit(
                    Marked.class, (key, out) -> out.accept(new Marked(key.id(), key.getOrDefault(marks, 0L))));
            flow.declare(HANDED_ON);
            HISTORY.sink(
                    marked.window().usingState(StateUse.NEVER).iterate(marked.format(), _ -> new HandOn()),
                    Marked::key,
                    Marked::marks,
                    Walks::extend);
        }
    }

    private static long extend(long history, long marks) {
        return Keys.mix(history) + marks;
    }

    @Override
    public JobPlan plan() {
        return JobPlan.of(this, Map.of());
    }

    @Override
    public void addRecord(Rows batch, long time, RandomGenerator random) {
        batch.add(time, random.nextInt(keys), random.nextInt(maxHops + 1));
    }

    @Override
    public List<String> read(PublishedWindow window) {
        return facts(
                storesMarks ? MARKS.in(window).toMap() : Map.of(),
                keepsHistory ? HISTORY.in(window).toMap() : Map.of());
    }

    private static List<String> facts(Map<Long, Long> marks, Map<Long, Long> history) {
        List<String> facts = new ArrayList<>();
        marks.forEach((key, value) -> facts.add("marks " + key + " " + value));
        history.forEach((key, value) -> facts.add("history " + key + " " + value));
        return facts;
    }

    @Override
    public Model newModel() {
        Map<Long, Map<Long, Long>> marksByWindow = new HashMap<>();
        Map<Long, Long> history = new HashMap<>();
        return new Model() {
            private long reached;

            @Override
            public void apply(long window, Rows records) {
                Map<Long, Long> marks = walk(records);
                marksByWindow.put(window, marks);
                marks.forEach((key, value) -> history.merge(key, value, Walks::extend));
            }

            @Override
            public void reach(long window) {
                reached = window;
            }

            @Override
            public List<String> facts() {
                return Walks.facts(
                        storesMarks ? marksByWindow.getOrDefault(reached, Map.of()) : Map.of(),
                        keepsHistory ? history : Map.of());
            }
        };
    }

    private Map<Long, Long> walk(Rows records) {
        List<Walker> walkers = new ArrayList<>();
        for (int row = 0; row < records.size(); row++) {
            walkers.add(new Walker(records.get(row, 1), records.get(row, 2)));
        }
        Map<Long, Long> marks = new HashMap<>();
        for (int previous = 0; !walkers.isEmpty(); ) {
            for (Walker walker : walkers) {
                marks.merge(walker.key(), walker.mark(previous), Long::sum);
            }
            previous = walkers.size();
            walkers.removeIf(walker -> walker.hopsLeft() == 0);
            walkers.replaceAll(walker -> walker.next(keys));
        }
        return marks;
    }

    /** Ends with all its messages undelivered, so that they must outlast the wait for earlier windows. */
    private static final class HandOn implements Loop {
        @Override
        public void entry(Superstep step) {
            for (Rows batch : step.input()) {
                for (int row = 0; row < batch.size(); row++) {
                    step.outbox(HANDED_ON).sendCopy(batch, row);
                }
            }
        }

        @Override
        public void step(Superstep step) {
            throw new IllegalStateException("Trailing messages have caused a superstep");
        }

        @Override
        public void finish(Finish finish) {
            finish.inbox(HANDED_ON).forEach(finish::emit);
        }
    }
}
