package dev.windlass.api.keyed;

import static java.lang.Double.doubleToLongBits;
import static java.lang.Double.longBitsToDouble;

import dev.windlass.api.Aggregate;
import dev.windlass.api.Dataflow;
import dev.windlass.api.Format;
import dev.windlass.api.Schema;
import dev.windlass.api.Stream;
import java.util.Collection;
import java.util.function.BiConsumer;
import java.util.function.BinaryOperator;
import java.util.function.Consumer;
import java.util.function.DoubleBinaryOperator;
import java.util.function.LongBinaryOperator;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Defines a loop that runs inside each window, in functions of one {@link Key}. Keys, input, messages and state may be
 * of any type that has a {@link Schema}. Call its methods only while the job is being defined.
 *
 * <p><b>Order.</b> The loop runs in lockstep <em>rounds</em>: none starts before every key has ended the previous one. In
 * round 0, {@link #entry} is called for each key that has input or is {@linkplain #include included}. In each later
 * round, {@link #step} is called for each key that got a message or {@linkplain Key#stayActive stayed active}, until
 * there is none. With {@link #rounds} or {@link #until}, every key steps in every round instead. Then {@link #finish} or
 * {@link #emit} is called for every key that took part. Within a round, keys and messages come in any order. A window
 * starts from the stores that the previous one left, and one without input runs no loop.
 *
 * <p><b>Windows side by side.</b> A loop that has no {@linkplain Store#carried carried} store and no {@link SetStore}, and
 * shares no store with another loop, does not wait for the previous window. Windows are still published in order.
 *
 * <p><b>Threads.</b> Functions are called from many threads at once, on many machines, but for one key at a time in each
 * partition and window. They must return without blocking.
 *
 * <p><b>Retries.</b> After a failure, rounds or the whole window run again, and all that the lost run did to state,
 * messages and totals is undone. Nothing else is, so functions have no other effects.
 *
 * <p><b>Determinism.</b> Not required: exactly one run of each round counts. Only the job's definition must be the same
 * everywhere, and the test of {@link #until} must depend on the totals alone.
 *
 * <p><b>What a job may keep.</b> Functions may capture constants, parameters and the handles made here. Whatever changes
 * belongs in {@link State} or {@link SetState}: a field or a static variable is neither shared between nodes nor restored.
 *
 * <p><b>Failure.</b> If a function throws, or the loop passes the limit on supersteps, the window publishes nothing and
 * its input is kept. The {@link KeyFailure} names the key.
 *
 * @param <K> the type of key
 * @param <V> the type of the values that the input gives to keys
 */
public final class KeyedLoop<K, V> {
    private final Dataflow flow;
    private final Blueprint<K, V> blueprint;
    private final Stream<V> following;

    private KeyedLoop(Stream<?> stream, Blueprint<K, V> blueprint) {
        this.flow = stream.flow();
        this.blueprint = blueprint;
        flow.declare(blueprint.inputChannel, blueprint.stops);
        this.following = stream.window()
                .usingState(blueprint::stateUse)
                .iterate(blueprint.input.values(), context -> new Rounds<>(blueprint, context));
    }

    /**
     * Adds a loop over each window of a stream.
     *
     * @param grouping gives a record's values to their keys, by calling its second argument any number of times
     */
    public static <T, K, V> KeyedLoop<K, V> over(
            Stream<T> stream, Class<K> keyType, Class<V> valueType, BiConsumer<T, BiConsumer<K, V>> grouping) {
        return over(stream, new Pairs<>(new KeyCodec<>(Schema.of(keyType)), Schema.of(valueType)), grouping);
    }

    static <T, K, V> KeyedLoop<K, V> over(
            Stream<T> stream, Pairs<K, V> input, BiConsumer<T, BiConsumer<K, V>> grouping) {
        Format<T> format = stream.format();
        return new KeyedLoop<>(stream, new Blueprint<>(stream.flow().nextName("loop"), input, (batch, to) -> {
            for (int row = 0; row < batch.size(); row++) {
                T record = format.read(batch, row);
                try {
                    grouping.accept(record, to);
                } catch (RuntimeException e) {
                    throw KeyFailure.ofInput(record, e);
                }
            }
        }));
    }

    /** Adds a kind of message. */
    public <M> Messages<K, M> messages(Class<M> type) {
        return addMessages(type, null);
    }

    /** Adds a kind of message. Messages to the same key are folded with {@code combiner}, which must be associative and commutative. */
    public <M> Messages<K, M> messages(Class<M> type, BinaryOperator<M> combiner) {
        return addMessages(type, combiner);
    }

    /** Adds loop state: a value for each key that is absent at the entry, and is freed after the finish. */
    public <S> State<S> state(Class<S> type) {
        return addState(new State<>(blueprint, Schema.of(type), null, () -> true));
    }

    /** Gives each key its entry in a store. */
    public <S> State<S> state(Store<K, S> store) {
        store.declareIn(flow);
        return addState(new State<>(blueprint, store.values(), store, () -> store.startsEmptyForItsOneUser(flow)));
    }

    /** Gives each key its set in a set store. */
    public <S> SetState<S> state(SetStore<K, S> store) {
        store.declareIn(flow);
        SetState<S> state = new SetState<>(blueprint, store);
        blueprint.sets.add(state);
        return state;
    }

    /**
     * Adds a total over all keys. {@code identity} is its value if no key contributes. {@code fold} must be associative and
     * commutative, and must give {@code identity} for two of those.
     */
    public Total.OfLong longTotal(long identity, LongBinaryOperator fold) {
        return addTotal(new Total.OfLong(blueprint, new Aggregate(flow.nextName("total"), identity, fold)));
    }

    /**
     * Adds a total over all keys. {@code identity} is its value if no key contributes. {@code fold} must be associative and
     * commutative, and must give {@code identity} for two of those.
     */
    public Total.OfDouble doubleTotal(double identity, DoubleBinaryOperator fold) {
        LongBinaryOperator onBits =
                (left, right) -> doubleToLongBits(fold.applyAsDouble(longBitsToDouble(left), longBitsToDouble(right)));
        return addTotal(new Total.OfDouble(
                blueprint, new Aggregate(flow.nextName("total"), doubleToLongBits(identity), onBits)));
    }

    public Total.OfLong longSum() {
        return longTotal(0, Long::sum);
    }

    public Total.OfDouble doubleSum() {
        return doubleTotal(0, Double::sum);
    }

    /** Makes these keys take part in the loop even when they have no input. */
    public KeyedLoop<K, V> include(Collection<? extends K> keys) {
        blueprint.included.addAll(keys);
        return this;
    }

    public KeyedLoop<K, V> entry(Consumer<Key<K, V>> function) {
        blueprint.entry = function;
        return this;
    }

    public KeyedLoop<K, V> step(Consumer<Key<K, V>> function) {
        blueprint.step = function;
        return this;
    }

    /** Makes every key step in every round, and ends the loop after {@code count} steps. The last step's messages are dropped. */
    public KeyedLoop<K, V> rounds(int count) {
        if (count < 0) {
            throw new IllegalArgumentException("A loop cannot have " + count + " rounds");
        }
        blueprint.rounds = count;
        return this;
    }

    /**
     * Has every key step in every round, and ends the loop after a step whose totals pass a test. That step's messages
     * are dropped, and the finish sees its totals. Together with {@link #rounds}, whichever comes first ends the loop.
     */
    public KeyedLoop<K, V> until(Predicate<Totals> isDone) {
        blueprint.isDone = isDone;
        return this;
    }

    /** Sets what each key does once the loop has ended, if nothing follows the loop. */
    public void finish(Consumer<Key<K, V>> function) {
        blueprint.finish = (key, _) -> function.accept(key);
    }

    /** Sets what each key does once the loop has ended, and returns the records that the keys pass on. */
    public <R> Stream<R> emit(Class<R> type, BiConsumer<Key<K, V>, Consumer<R>> function) {
        Schema<R> schema = Schema.of(type);
        blueprint.emittedWidth = schema.width();
        blueprint.finish = (key, out) -> function.accept(key, record -> schema.write(record, out));
        return following.as(schema);
    }

    private <M> Messages<K, M> addMessages(Class<M> type, @Nullable BinaryOperator<M> combiner) {
        Pairs<K, M> pairs = new Pairs<>(blueprint.input.keys(), Schema.of(type));
        Messages<K, M> messages = new Messages<>(blueprint, flow.nextName("messages"), pairs, combiner);
        flow.declare(messages.channel);
        blueprint.messages.add(messages);
        return messages;
    }

    private <S> State<S> addState(State<S> state) {
        blueprint.states.add(state);
        return state;
    }

    private <A extends Total> A addTotal(A total) {
        flow.declare(total.aggregate);
        blueprint.totals.add(total);
        return total;
    }
}
