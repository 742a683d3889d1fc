package dev.windlass.api.keyed;

import dev.windlass.api.Aggregate;
import dev.windlass.api.Channel;
import dev.windlass.api.Rows;
import dev.windlass.api.StateUse;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** What a {@link KeyedLoop} has collected. It does not change once the job is defined. */
final class Blueprint<K, V> {
    static final int NO_LIMIT = Integer.MAX_VALUE;

    final Pairs<K, V> input;
    final Channel inputChannel;
    final BiConsumer<Rows, BiConsumer<K, V>> grouping;

    /** Counts the partitions that have seen {@link #isDone} hold. */
    final Aggregate stops;

    final List<Messages<K, ?>> messages = new ArrayList<>();
    final List<State<?>> states = new ArrayList<>();
    final List<SetState<?>> sets = new ArrayList<>();
    final List<Total> totals = new ArrayList<>();
    final List<K> included = new ArrayList<>();

    Consumer<Key<K, V>> entry = _ -> {};
    Consumer<Key<K, V>> step = _ -> {};

    @Nullable
    BiConsumer<Key<K, V>, Rows> finish;

    int emittedWidth = 1;
    int rounds = NO_LIMIT;

    @Nullable
    Predicate<Totals> isDone;

    Blueprint(String name, Pairs<K, V> input, BiConsumer<Rows, BiConsumer<K, V>> grouping) {
        this.input = input;
        this.inputChannel = Channel.byKey(name + ".input", input.width());
        this.grouping = grouping;
        this.stops = Aggregate.sum(name + ".stops");
    }

    StateUse stateUse() {
        if (!sets.isEmpty() || !states.stream().allMatch(state -> state.isInLoop.getAsBoolean())) {
            return StateUse.THROUGHOUT;
        }
        return states.stream().anyMatch(state -> state.store != null) ? StateUse.AT_FINISH : StateUse.NEVER;
    }

    boolean endsAtFixpoint() {
        return rounds == NO_LIMIT && isDone == null;
    }
}
