package dev.windlass.api.keyed;

/**
 * A handle by which the functions of one {@link KeyedLoop} get each key's set in a {@link SetStore}.
 * {@link KeyedLoop#state(SetStore)} makes it.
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
