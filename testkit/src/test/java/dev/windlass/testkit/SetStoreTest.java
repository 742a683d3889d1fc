package dev.windlass.testkit;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.windlass.api.Job;
import dev.windlass.api.keyed.KeyedLoop;
import dev.windlass.api.keyed.SetState;
import dev.windlass.api.keyed.SetStore;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.Parameter;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.ValueSource;

/** Each test runs with and without a crash at every superstep. */
@ParameterizedClass
@ValueSource(booleans = {false, true})
class SetStoreTest {
    private enum Verb {
        ADD,
        REMOVE,
        CONTAINS,
        REMOVE_SOME,
        CLEAR
    }

    /** One call on a key's set. {@code result} and {@code size} are what the same call gave on a {@link java.util.HashSet}. */
    private record Call(int order, int key, Verb verb, int value, boolean result, int size) {}

    private record Arc(String to, double weight) {}

    private static final int KEYS = 5;
    private static final SetStore<Long, Long> NUMBERS = SetStore.carried("numbers", Long.class, Long.class);
    private static final SetStore<Long, String> TEXTS = SetStore.carried("texts", Long.class, String.class);

    @Parameter
    private boolean crash;

    @Test
    void setsOfNumbersBehaveLikeHashSetsInEveryWindow() {
        compareWithHashSets(Long.class, key -> key - 2L, Long.class, value -> value - 3L);
    }

    @Test
    void setsOfTextsBehaveLikeHashSetsInEveryWindow() {
        compareWithHashSets(String.class, "é"::repeat, String.class, "\uD83D\uDE00"::repeat);
    }

    @Test
    void setsOfRecordsBehaveLikeHashSetsInEveryWindow() {
        IntFunction<Arc> arcs = number -> new Arc("card:" + number / 2, number % 2);
        compareWithHashSets(Arc.class, arcs, Arc.class, arcs);
    }

    @Test
    void aSetOfManyPagesIsReadWhole() {
        List<Long> numbers = LongStream.range(0, 100_000).boxed().toList();
        try (TestRun run = start(onOneSet(NUMBERS, Set::addAll))) {
            run.publish(numbers);

            assertThat(run.read(NUMBERS, 0L).equals(new HashSet<>(numbers))).isTrue();
            assertThat(run.read(NUMBERS, 1L)).isEmpty();
        }
    }

    @Test
    void aWindowThatAddsTooLongATextChangesNothing() {
        int limit = 256 << 10;
        Job job = onOneSet(TEXTS, (texts, lengths) -> {
            texts.clear();
            lengths.forEach(length -> texts.add("x".repeat(length.intValue())));
        });
        try (TestRun run = start(job)) {
            run.publish(List.of(1L, (long) limit));
            assertThatThrownBy(() -> run.publish(List.of(2L, limit + 1L))).hasMessageContaining("256 KiB");
            run.publish(List.of());

            assertThat(run.read(TEXTS, 0L)).map(String::length).containsExactlyInAnyOrder(1, limit);
        }
    }

    @Test
    void changingASetWhileGoingThroughItFailsTheWindow() {
        Job job = onOneSet(NUMBERS, (numbers, input) -> {
            numbers.addAll(input);
            numbers.forEach(number -> numbers.add(-number));
        });
        try (TestRun run = start(job)) {
            assertThatThrownBy(() -> run.publish(List.of(1L, 2L))).hasMessageContaining("The set was changed");
        }
    }

    @Test
    void aLaterLoopSeesWhatTheFinishOfAnEarlierOneAdded() {
        Job job = flow -> {
            var first = KeyedLoop.over(flow.source(Long.class), Long.class, Long.class, (n, to) -> to.accept(0L, n));
            SetState<Long> added = first.state(NUMBERS);
            var keys = first.emit(Long.class, (key, out) -> {
                key.get(added).addAll(key.input());
                out.accept(key.id());
            });
            var second = KeyedLoop.over(keys, Long.class, Long.class, (key, to) -> to.accept(key, key));
            SetState<Long> filtered = second.state(NUMBERS);
            second.entry(key -> key.get(filtered).removeIf(number -> number % 2 == 1));
        };
        try (TestRun run = start(job)) {
            run.publish(List.of(1L, 2L));
            run.publish(List.of(3L, 4L));

            assertThat(run.read(NUMBERS, 0L)).containsExactlyInAnyOrder(2L, 4L);
        }
    }

    private <K, V> void compareWithHashSets(
            Class<K> keyType, IntFunction<K> keyOf, Class<V> valueType, IntFunction<V> valueOf) {
        SetStore<K, V> store = SetStore.carried("sets", keyType, valueType);
        Random random = new Random(1);
        Map<Integer, Set<V>> model = new HashMap<>();
        List<List<Set<V>>> setsByWindow = new ArrayList<>();
        try (TestRun run = start(replaying(store, keyType, keyOf, valueOf))) {
            for (int window = 0; window < 30; window++) {
                List<Call> calls = new ArrayList<>();
                for (int order = random.nextInt(60); order > 0; order--) {
                    int key = random.nextInt(KEYS);
                    int value = random.nextInt(12);
                    Verb verb = random.nextInt(3) > 0 ? Verb.ADD : Verb.values()[random.nextInt(5)];
                    Set<V> set = model.computeIfAbsent(key, _ -> new HashSet<>());
                    boolean result = apply(verb, set, valueOf.apply(value));
                    calls.add(new Call(calls.size(), key, verb, value, result, set.size()));
                }
                run.publish(calls);
                setsByWindow.add(IntStream.range(0, KEYS)
                        .mapToObj(key -> Set.copyOf(model.getOrDefault(key, Set.of())))
                        .toList());
            }
            for (int window = 0; window < setsByWindow.size(); window++) {
                for (int key = 0; key < KEYS; key++) {
                    assertThat(store.get(run.open(window), keyOf.apply(key)))
                            .isEqualTo(setsByWindow.get(window).get(key));
                }
            }
        }
    }

    /**
     * Returns a job in which each key makes one of its calls in each round, so that crashes come between them. A result other than
     * the expected one fails the window.
     */
    private static <K, V> Job replaying(
            SetStore<K, V> store, Class<K> keyType, IntFunction<K> keyOf, IntFunction<V> valueOf) {
        return flow -> {
            KeyedLoop<K, Call> loop = KeyedLoop.over(
                    flow.source(Call.class),
                    keyType,
                    Call.class,
                    (call, to) -> to.accept(keyOf.apply(call.key()), call));
            SetState<V> sets = loop.state(store);
            loop.entry(key -> key.stayActive()).step(key -> {
                List<Call> calls = key.input().stream()
                        .sorted(Comparator.comparingInt(Call::order))
                        .toList();
                Call call = calls.get(key.round() - 1);
                Set<V> earlierView = key.get(sets);
                assertThat(apply(call.verb(), key.get(sets), valueOf.apply(call.value())))
                        .isEqualTo(call.result());
                assertThat(earlierView.size()).isEqualTo(call.size());
                assertThat(List.copyOf(earlierView)).hasSize(call.size());
                if (key.round() < calls.size()) {
                    key.stayActive();
                }
            });
        };
    }

    private static <V> boolean apply(Verb verb, Set<V> set, V value) {
        return switch (verb) {
            case ADD -> set.add(value);
            case REMOVE -> set.remove(value);
            case CONTAINS -> set.contains(value);
            case REMOVE_SOME -> set.removeIf(other -> (other.hashCode() - value.hashCode()) % 3 == 0);
            case CLEAR -> {
                set.clear();
                yield set.isEmpty();
            }
        };
    }

    /** Returns a job that passes all of a window's numbers, and the set of key 0, to {@code action}. */
    private static <V> Job onOneSet(SetStore<Long, V> store, BiConsumer<Set<V>, List<Long>> action) {
        return flow -> {
            var loop = KeyedLoop.over(flow.source(Long.class), Long.class, Long.class, (n, to) -> to.accept(0L, n));
            SetState<V> set = loop.state(store);
            loop.entry(key -> action.accept(key.get(set), key.input()));
        };
    }

    private TestRun start(Job job) {
        return TestKit.of(job)
                .withPartitions(3)
                .withCrashAtEverySuperstep(crash)
                .start();
    }
}
