package dev.windlass.api.keyed;

import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * One key's turn in a {@link KeyedLoop}. It, and every list or set that it returns, is valid until the function that was given
 * it returns. The values themselves may be kept.
 *
 * @param <K> the type of key
 * @param <V> the type of the values that the input gives to keys
 */
public interface Key<K, V> extends Totals {
    K id();

    long window();

    /** Returns 0 at the entry, counts the steps from 1, and stays at the last round for the finish. */
    int round();

    /** Returns the values that this window's input gave to this key, in any order. They are the same in every round. */
    List<V> input();

    /** Returns what the previous round sent to this key, in any order. With a combiner, that is at most one message. */
    <M> List<M> received(Messages<K, M> messages);

    /** Sends a message of up to 256 KiB to any key, which then takes part in the loop. Not allowed at the finish. */
    <M> void send(Messages<K, M> messages, K to, M message);

    /** Asks for a step in the next round, even if no message comes. Not allowed at the finish. */
    void stayActive();

    /** Returns this key's value, or null if it has none. */
    <S> @Nullable S get(State<S> state);

    /**
     * Returns this key's set, in any order. It is no copy: adding to it or removing from it changes the stored set. While
     * going through it, change it only through the iterator.
     */
    <S> Set<S> get(SetState<S> state);

    default <S> S getOrDefault(State<S> state, S otherwise) {
        S value = get(state);
        return value == null ? otherwise : value;
    }

    <S> void set(State<S> state, S value);

    /** Removes this key's value. */
    void clear(State<?> state);

    /** Contributes to a total that every key can read in the next round. Not allowed at the finish. */
    void add(Total.OfLong total, long value);

    /** Contributes to a total that every key can read in the next round. Not allowed at the finish. */
    void add(Total.OfDouble total, double value);
}
