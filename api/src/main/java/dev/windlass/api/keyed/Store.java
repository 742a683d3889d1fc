package dev.windlass.api.keyed;

import dev.windlass.api.Dataflow;
import dev.windlass.api.JobPlan;
import dev.windlass.api.PublishedWindow;
import dev.windlass.api.Query;
import dev.windlass.api.Routing;
import dev.windlass.api.Schema;
import dev.windlass.api.Stream;
import dev.windlass.api.TableSpec;
import java.util.List;
import java.util.function.BinaryOperator;
import java.util.function.Function;
import java.util.regex.Pattern;

/**
 * Durable values by key: a job's results, and the state that it carries from window to window. A window's writes are
 * published all at once, and every kept window can be read as it was.
 *
 * <p>A store is only a description, and is usually a constant of the job. Its name and types identify its data, so a
 * cluster refuses a job whose stores have changed. A key that has once had a value keeps its room in memory, which is
 * that of its largest value. Any thread may use a store.
 *
 * @param <K> the type of key
 * @param <V> the type of value
 */
public final class Store<K, V> {
    private static final Pattern NAME = Pattern.compile("[A-Za-z][A-Za-z0-9_-]{0,63}");

    final Pairs<K, V> pairs;
    final TableSpec table;
    final TableSpec chunks;
    final Query lookup;
    final Query scan;

    private final String name;
    private final boolean isCarried;

    private Store(String name, Class<K> keyType, Class<V> valueType, boolean isCarried) {
        this.name = checkedName(name);
        this.isCarried = isCarried;
        this.pairs = new Pairs<>(new KeyCodec<>(Schema.of(keyType)), Schema.of(valueType));
        String stored = (isCarried ? "carried" : "per-window") + ".v1." + name + keys().layout() + values().layout();
        this.table = new TableSpec(stored, Cells.width(values()));
        this.chunks = new TableSpec(stored + ".text", Cells.CHUNK_WIDTH);
        this.lookup = new Query(name + ".lookup", Routing.BY_KEY, new StoreQueries.Lookup<>(this));
        this.scan = new Query(name + ".scan", Routing.BY_ADDRESS, new StoreQueries.Scan<>(this));
    }

    /** Describes a store in which each window starts with the values that the previous one left. */
    public static <K, V> Store<K, V> carried(String name, Class<K> keyType, Class<V> valueType) {
        return new Store<>(name, keyType, valueType, true);
    }

    /** Describes a store in which each window starts with no values, so a window without input has none. Unlike a
     * carried one, it lets windows loop side by side. */
    public static <K, V> Store<K, V> perWindow(String name, Class<K> keyType, Class<V> valueType) {
        return new Store<>(name, keyType, valueType, false);
    }

    /** Returns the stores of a job, in the order in which it first used them. */
    public static List<Store<?, ?>> allOf(JobPlan job) {
        return job.declared(Query.class).stream()
                .<Store<?, ?>>mapMulti((query, stores) -> {
                    if (query.handler() instanceof StoreQueries.Scan<?, ?> handler) {
                        stores.accept(handler.store());
                    }
                })
                .toList();
    }

    public String name() {
        return name;
    }

    public Schema<K> keys() {
        return pairs.keys().schema();
    }

    public Schema<V> values() {
        return pairs.values();
    }

    /**
     * Ends a stream in this store.
     *
     * @param merge folds a key's values, in any order, into the one that it has
     */
    public <T> void sink(
            Stream<T> stream, Function<? super T, K> key, Function<? super T, V> value, BinaryOperator<V> merge) {
        KeyedLoop<K, V> loop =
                KeyedLoop.over(stream, pairs, (record, to) -> to.accept(key.apply(record), value.apply(record)));
        State<V> stored = loop.state(this);
        loop.entry(each -> {
            V added = each.input().stream().reduce(merge).orElseThrow();
            V old = each.get(stored);
            each.set(stored, old == null ? added : merge.apply(old, added));
        });
    }

    /** Returns this store as a window left it. */
    public StoreView<K, V> in(PublishedWindow window) {
        return new StoreView<>(this, window);
    }

    static String checkedName(String name) {
        if (!NAME.matcher(name).matches()) {
            throw new IllegalArgumentException("The name of the store '" + name + "' must match " + NAME);
        }
        return name;
    }

    void declareIn(Dataflow flow) {
        flow.declare(table, chunks, lookup, scan);
    }

    /**
     * Tells whether the table starts each window empty and only one loop uses it. That loop then reads nothing from it, and can put
     * off writing it until its finish.
     */
    boolean startsEmptyForItsOneUser(Dataflow flow) {
        return !isCarried && !flow.isShared(table);
    }

    long stampOf(long window) {
        return isCarried ? Cells.LASTING : window + 1;
    }
}
