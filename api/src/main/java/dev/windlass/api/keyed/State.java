package dev.windlass.api.keyed;

import dev.windlass.api.Schema;
import org.jspecify.annotations.Nullable;

/**
 * A value that each key of one {@link KeyedLoop} may have: {@linkplain KeyedLoop#state(Class) loop state}, or the key's
 * entry {@linkplain KeyedLoop#state(Store) in a store}.
 *
 * @param <S> the type of value
 */
public final class State<S> extends Part {
    final Schema<S> schema;
    final @Nullable Store<?, S> store;

    State(Blueprint<?, ?> loop, Schema<S> schema, @Nullable Store<?, S> store) {
        super(loop, loop.states.size());
        this.schema = schema;
        this.store = store;
    }
}
