package dev.windlass.api.keyed;

import dev.windlass.api.Dataflow;
import dev.windlass.api.JobPlan;
import dev.windlass.api.PublishedWindow;
import dev.windlass.api.Query;
import dev.windlass.api.Routing;
import dev.windlass.api.Schema;
import dev.windlass.api.TableSpec;
import java.util.List;
import java.util.Set;

/**
 * A durable set of values for each key, such as the neighbours of each vertex. Each window starts with the sets that the
 * previous one left. A loop changes them through {@link KeyedLoop#state(SetStore)}.
 *
 * <p>Like a {@link Store}, this is only a description, whose name and types identify its data. The sets are in memory.
 * Adding, removing or finding a value takes the same time in a set of any size. A value that has once been in a set
 * keeps its room there, which it uses again if it returns.
 *
 * @param <K> the type of key
 * @param <V> the type of the values in a set
 */
public final class SetStore<K, V> {
    final KeyCodec<K> keyCodec;
    final KeyCodec<V> valueCodec;

    // LinkedSets describes the rows of these tables.
    final TableSpec keyTable;
    final TableSpec valueTable;
    final TableSpec memberTable;
    final Query query;

    private final String name;

    private SetStore(String name, Class<K> keyType, Class<V> valueType) {
        this.name = Store.checkedName(name);
        this.keyCodec = new KeyCodec<>(Schema.of(keyType));
        this.valueCodec = new KeyCodec<>(Schema.of(valueType));
        String stored = "sets.v1." + name + keys().layout() + values().layout();
        this.keyTable = new TableSpec(stored, LinkedSets.KEY_WIDTH);
        this.valueTable = new TableSpec(stored + ".values", LinkedSets.VALUE_WIDTH);
        this.memberTable = new TableSpec(stored + ".members", LinkedSets.MEMBER_WIDTH);
        this.query = new Query(name + ".members", Routing.BY_KEY, new SetQuery<>(this));
    }

    /** Describes sets that are carried from window to window. Every key's set is empty at first. */
    public static <K, V> SetStore<K, V> carried(String name, Class<K> keyType, Class<V> valueType) {
        return new SetStore<>(name, keyType, valueType);
    }

    /** Returns the set stores of a job, in the order in which it first used them. */
    public static List<SetStore<?, ?>> allOf(JobPlan job) {
        return job.declared(Query.class).stream()
                .<SetStore<?, ?>>mapMulti((query, stores) -> {
                    if (query.handler() instanceof SetQuery<?, ?> handler) {
                        stores.accept(handler.store());
                    }
                })
                .toList();
    }

    public String name() {
        return name;
    }

    public Schema<K> keys() {
        return keyCodec.schema();
    }

    public Schema<V> values() {
        return valueCodec.schema();
    }

    /** Returns a copy of a key's set as a window left it. It blocks as the calls of {@link PublishedWindow} do. */
    public Set<V> get(PublishedWindow window, K key) {
        return new SetQuery<>(this).ask(window, key);
    }

    void declareIn(Dataflow flow) {
        flow.declare(keyTable, valueTable, memberTable, query);
    }
}
