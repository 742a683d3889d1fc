package dev.windlass.api.keyed;

import dev.windlass.api.Schema;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * A value that each key of one {@link KeyedLoop} may have: {@linkplain KeyedLoop#state(Class) loop state}, or the key's
 * entry {@linkplain KeyedLoop#state(Store) in a store}.
 *
 * @param <S> the type of value
 */
public final class State<S> extends Part {
    final String name;
    final Schema<S> schema;
    final @Nullable Store<?, S> store;

    /** Whether the values are loop state until the finish. It is known once the job is defined. */
    final BooleanSupplier isInLoop;

    State(Blueprint<?, ?> loop, Schema<S> schema, @Nullable Store<?, S> store, BooleanSupplier isInLoop) {
        super(loop, loop.states.size());
        this.schema = schema;
        this.store = store;
        this.isInLoop = isInLoop;
        this.name = "state " + loop.states.size();
    }
}
