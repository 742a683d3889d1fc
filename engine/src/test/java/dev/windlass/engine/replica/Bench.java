package dev.windlass.engine.replica;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.windlass.api.JobPlan;
import dev.windlass.api.Rows;
import dev.windlass.api.Schema;
import dev.windlass.api.TableSpec;
import dev.windlass.engine.ClockMode;
import dev.windlass.engine.EngineSettings;
import dev.windlass.engine.Tuning;
import dev.windlass.engine.host.Platform;
import dev.windlass.engine.log.JournalView;
import dev.windlass.engine.memory.MemoryAccount;
import dev.windlass.engine.page.PagePool;
import dev.windlass.engine.platform.Disk;
import dev.windlass.engine.platform.Ledgers;
import dev.windlass.engine.platform.Lineup;
import dev.windlass.engine.platform.ThreadScheduler;
import dev.windlass.engine.protocol.NodeContext;
import dev.windlass.engine.state.CarriedState;
import dev.windlass.engine.state.MemoryFolder;
import dev.windlass.engine.state.Version;
import dev.windlass.engine.state.WindowChanges;
import java.lang.foreign.Arena;
import java.lang.reflect.Proxy;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/** One replica on real threads, with a journal that a test writes. Each record adds one key to a table. */
final class Bench {
    private static final TableSpec TABLE = new TableSpec("table", 2);
    private static final JobPlan JOB = new JobPlan(Schema.of(Long.class), List.of(), List.of(TABLE));

    final PagePool pool = new PagePool(128, Long.MAX_VALUE, Arena.ofAuto());
    final MemoryFolder folder;
    final ScriptedJournal ledgers = new ScriptedJournal();

    private final int partition;
    final NodeContext node;
    private Replica replica;

    Bench() {
        this(new UUID(0, 0), 0, new MemoryFolder());
    }

    Bench(UUID cluster, int partition, MemoryFolder folder) {
        this.partition = partition;
        this.folder = folder;
        Function<Object[], CompletableFuture<?>> peek = arguments -> completedFuture(ledgers.peek((long) arguments[0]));
        Platform platform = new Platform(
                cluster,
                "tested",
                new ThreadScheduler(1),
                null,
                standIn(Ledgers.class, null, Map.of("peek", peek)),
                null,
                null,
                pool,
                MemoryAccount.unlimited(),
                standIn(
                        Disk.class,
                        null,
                        Map.of(
                                "folderOf",
                                _ -> folder,
                                "space",
                                _ -> new Disk.Space(0, 1 << 30, 0, 0),
                                "partitionsAtStart",
                                _ -> Set.of())),
                () -> Lineup.of(1));
        EngineSettings settings = EngineSettings.of(1, Duration.ofMinutes(1), Duration.ZERO, ClockMode.MANUAL);
        node = NodeContext.create(0, settings, Tuning.defaults(), JOB, platform);
        replica = new Replica(node, partition, new MergeHorizon(() -> 0, () -> Long.MAX_VALUE), () -> {});
    }

    /** Says that the windows up to this one are published with all their passes. */
    static Committed allThrough(long window) {
        return new Committed(window, Version.endOf(window));
    }

    static List<Long> keysOf(CarriedState state, long window) {
        return state.read(
                window,
                view -> IntStream.range(0, view.table(TABLE).size())
                        .mapToObj(slot -> view.table(TABLE).get(slot, 0))
                        .toList());
    }

    void use(Consumer<Replica> action) {
        call(used -> {
            action.accept(used);
            return true;
        });
    }

    <T> T call(Function<Replica, T> action) {
        return node.fibers().enter(() -> action.apply(replica));
    }

    /** Keeps nothing but the files. */
    void restart() {
        use(Replica::unloadAndWait);
        replica = new Replica(node, partition, new MergeHorizon(() -> 0, () -> Long.MAX_VALUE), () -> {});
    }

    JournalView journal() {
        return new JournalView(node.storage(), ledgers.outline());
    }

    /** Writes a range of windows, each of which adds its own number. */
    void writeWindows(long from, long to) {
        LongStream.range(from, to).forEach(window -> write(window, window));
    }

    void write(long window, long key) {
        writePass(window, 0, key);
    }

    void writePass(long window, int pass, long key) {
        Rows added = new Rows(TABLE.width());
        added.add(key);
        var table = new WindowChanges.TableChanges(TABLE.name(), added, new Rows(TABLE.width()));
        Version base = pass == 0 ? Version.endOf(window - 1) : Version.afterPass(window, pass - 1);
        byte[] record = new StateRecord(
                        base, pass, List.of(new WindowChanges(window, List.of(table), List.of())), null, 0)
                .encode();
        ledgers.append(record);
    }

    /** Answers the named methods itself, and passes the others on. */
    private static <T> T standIn(Class<T> type, T others, Map<String, Function<Object[], ?>> answers) {
        return type.cast(Proxy.newProxyInstance(
                type.getClassLoader(),
                new Class<?>[] {type},
                (_, method, arguments) -> answers.containsKey(method.getName())
                        ? answers.get(method.getName()).apply(arguments)
                        : method.invoke(others, arguments)));
    }
}
