package dev.windlass.api.keyed;

/**
 * The set that each key of one {@link KeyedLoop} has {@linkplain KeyedLoop#state(SetStore) in a set store}.
 *
 * @param <S> the type of the values in a set
 */
public final class SetState<S> extends Part {
    final SetStore<?, S> store;

    SetState(Blueprint<?, ?> loop, SetStore<?, S> store) {
        super(loop, loop.sets.size());
        this.store = store;
    }
}
