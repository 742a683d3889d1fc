package dev.windlass.components.contraction;

import dev.windlass.api.Archive;
import dev.windlass.api.ArchiveSpec;
import dev.windlass.api.ArchiveView;
import dev.windlass.api.Channel;
import dev.windlass.api.Finish;
import dev.windlass.api.HeapGate;
import dev.windlass.api.JobPlan;
import dev.windlass.api.KeyedRows;
import dev.windlass.api.Loop;
import dev.windlass.api.LoopContext;
import dev.windlass.api.LoopPhase;
import dev.windlass.api.RowView;
import dev.windlass.api.Rows;
import dev.windlass.api.Sets;
import dev.windlass.api.SetsSpec;
import dev.windlass.api.SetsView;
import dev.windlass.api.Superstep;
import dev.windlass.api.Table;
import dev.windlass.api.TableSpec;
import dev.windlass.components.contraction.stages.ForwardingPhase;
import dev.windlass.components.contraction.store.Forest;
import dev.windlass.components.contraction.store.Nodes;
import dev.windlass.engine.local.WindowRun;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Proxy;
import java.util.Collections;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.BiConsumer;
import java.util.function.Supplier;
import java.util.stream.Stream;

/** Counts what a job's loops read, write and hold, by standing between them and the engine. Thread-safe. */
final class Meter {
    enum Cost {
        SUPERSTEPS,
        MESSAGES,
        /** Ranges of the link store that were looked up, and rows of archives that were fetched one by one. */
        LOOKUPS,
        /** Entries of the link store that were read. */
        ENTRIES,
        /** Rows of tables that were set, and rows that were appended to archives. */
        WRITES,
        /** The most loop state that all partitions together held after a superstep. */
        HEAP_KIB,
        /** The most bytes of messages that all partitions together got in a superstep. */
        MAIL_KIB,
        /** The most entries of the link store that one read returned. */
        LARGEST_READ,
        /** The most rows that one partition added to its tables in a superstep. */
        MOST_NEW_ROWS,
        /** The largest array that a superstep made for rows, also for those that it did not keep. */
        LARGEST_ARRAY_KIB
    }

    private final Map<Cost, LongAdder> counts = new ConcurrentHashMap<>();
    private final Map<List<Long>, LongAdder> heldBySuperstep = new ConcurrentHashMap<>();
    private final Map<List<Long>, LongAdder> mailBySuperstep = new ConcurrentHashMap<>();
    private final Queue<String> log = new ConcurrentLinkedQueue<>();
    private volatile boolean isOn;

    JobPlan around(JobPlan plan) {
        JobPlan.Stage stage = plan.stages().getFirst();
        List<Channel> channels = plan.declarations().stream()
                .filter(Channel.class::isInstance)
                .map(Channel.class::cast)
                .toList();
        Loop.Factory loops = context -> isOn
                ? new Metered(context, stage.loop(), channels)
                : stage.loop().create(context);
        return new JobPlan(plan.input(), List.of(stage.withLoop(loops)), plan.declarations());
    }

    void start() {
        isOn = true;
    }

    void add(WindowRun run) {
        add(Cost.SUPERSTEPS, run.supersteps());
        add(Cost.MESSAGES, run.messages());
    }

    /** Returns the costs since the last call. */
    Map<Cost, Long> takeCosts() {
        add(Cost.HEAP_KIB, takeMost(heldBySuperstep) >> 10);
        add(Cost.MAIL_KIB, takeMost(mailBySuperstep) >> 10);
        Map<Cost, Long> taken = new EnumMap<>(Cost.class);
        Stream.of(Cost.values()).forEach(cost -> taken.put(cost, counter(cost).sumThenReset()));
        return taken;
    }

    /** Returns what the loops have logged since the last call. */
    List<String> takeLog() {
        List<String> lines = List.copyOf(log);
        log.clear();
        return lines;
    }

    private static long takeMost(Map<List<Long>, LongAdder> bySuperstep) {
        long most =
                bySuperstep.values().stream().mapToLong(LongAdder::sum).max().orElse(0);
        bySuperstep.clear();
        return most;
    }

    private synchronized void raise(Cost cost, long count) {
        add(cost, Math.max(0, count - counter(cost).sum()));
    }

    private void add(Cost cost, long count) {
        counter(cost).add(count);
    }

    private LongAdder counter(Cost cost) {
        return counts.computeIfAbsent(cost, _ -> new LongAdder());
    }

    /** Returns a proxy that counts the calls on a part of the carried state, or on a view of one. */
    private <T> T counting(Class<T> type, T real) {
        InvocationHandler handler = (_, method, arguments) -> {
            Object result = invoke(real, method, arguments);
            switch (method.getName()) {
                case "view", "past" -> result = counting(SetsView.class, (SetsView) result);
                case "readEach", "read" -> {
                    add(Cost.LOOKUPS, arguments[0] instanceof Rows ranges ? ranges.size() : 1);
                    add(Cost.ENTRIES, real instanceof SetsView ? ((Rows) result).size() : 0);
                    raise(Cost.LARGEST_READ, real instanceof SetsView ? ((Rows) result).size() : 0);
                }
                case "get" -> add(Cost.LOOKUPS, real instanceof ArchiveView && arguments[1].equals(0) ? 1 : 0);
                case "set", "setPair" -> add(Cost.WRITES, 1);
                case "append" -> add(Cost.WRITES, ((Rows) arguments[0]).size());
                default -> {}
            }
            return result;
        };
        return type.cast(Proxy.newProxyInstance(type.getClassLoader(), new Class<?>[] {type}, handler));
    }

    private static Object invoke(Object real, java.lang.reflect.Method method, Object[] arguments) throws Throwable {
        try {
            return method.invoke(real, arguments);
        } catch (InvocationTargetException e) {
            throw e.getCause();
        }
    }

    private final class Metered implements Loop {
        private final Set<Object> state = Collections.newSetFromMap(new IdentityHashMap<>());
        private final long window;
        private final long pass;
        private final Loop loop;
        private final List<Channel> channels;

        Metered(LoopContext context, Loop.Factory loops, List<Channel> channels) {
            this.channels = channels;
            window = context.window();
            pass = context.pass();
            loop = loops.create((LoopContext) Proxy.newProxyInstance(
                    LoopContext.class.getClassLoader(), new Class<?>[] {LoopContext.class}, (_, method, arguments) -> {
                        Object result = invoke(context, method, arguments);
                        if (result instanceof RowView) {
                            state.add(result);
                        }
                        return result;
                    }));
        }

        @Override
        public void prepare(Rows batch) {
            loop.prepare(batch);
        }

        @Override
        public void entry(Superstep step) {
            run(step, Loop::entry);
        }

        @Override
        public void step(Superstep step) {
            run(step, Loop::step);
        }

        @Override
        public void finish(Finish finish) {
            loop.finish(new Counted(finish));
        }

        @Override
        public void finishLater(LoopContext later, Finish finish) {
            loop.finishLater(later, new Counted(finish));
        }

        private void run(Superstep step, BiConsumer<Loop, Superstep> call) {
            List<Long> superstep = List.of(window, pass, (long) step.number());
            LongAdder mail = mailBySuperstep.computeIfAbsent(superstep, _ -> new LongAdder());
            for (Channel channel : channels) {
                step.inbox(channel)
                        .forEach(batch -> mail.add(
                                (long) Long.BYTES * batch.width() * batch.size() + batch.bytesOffset(batch.size())));
            }
            Counted counted = new Counted(step);
            ScopedValue.where(HeapGate.CURRENT, new Gate()).run(() -> call.accept(loop, counted));
            raise(Cost.MOST_NEW_ROWS, counted.newRows());
            heldBySuperstep
                    .computeIfAbsent(superstep, _ -> new LongAdder())
                    .add(state.stream()
                            .mapToLong(part -> part instanceof KeyedRows keyed
                                    ? keyed.heapBytes(bytes -> bytes)
                                    : ((Rows) part).heapBytes(bytes -> bytes))
                            .sum());
        }
    }

    private final class Gate implements HeapGate {
        @Override
        public <T> T admit(long bytes, Supplier<T> maker) {
            raise(Cost.LARGEST_ARRAY_KIB, bytes >> 10);
            return maker.get();
        }
    }

    private final class Counted extends ForwardingPhase {
        private final Map<TableSpec, Integer> sizesBefore = new HashMap<>();

        Counted(LoopPhase phase) {
            super(phase);
        }

        long newRows() {
            return sizesBefore.entrySet().stream()
                    .mapToLong(before -> super.table(before.getKey()).size() - before.getValue())
                    .sum();
        }

        /** Returns a table whose writes are counted, unless it holds only registers or other small counters. */
        @Override
        public Table table(TableSpec spec) {
            sizesBefore.putIfAbsent(spec, super.table(spec).size());
            return spec.isNumbered()
                            || spec.equals(Forest.ACCOUNTS)
                            || spec.name().startsWith(Nodes.EXTRA.name())
                    ? counting(Table.class, super.table(spec))
                    : super.table(spec);
        }

        @Override
        public Archive archive(ArchiveSpec spec) {
            return counting(Archive.class, super.archive(spec));
        }

        @Override
        public Sets sets(SetsSpec spec) {
            return counting(Sets.class, super.sets(spec));
        }

        @Override
        public void log(String line) {
            log.add(line);
        }
    }
}
