package dev.windlass.testkit;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.windlass.api.Dataflow;
import dev.windlass.api.Job;
import dev.windlass.api.JobPlan;
import dev.windlass.api.Query;
import dev.windlass.api.Routing;
import dev.windlass.api.Rows;
import dev.windlass.api.Stream;
import dev.windlass.api.TableSpec;
import dev.windlass.api.keyed.Key;
import dev.windlass.api.keyed.KeyedLoop;
import dev.windlass.api.keyed.Messages;
import dev.windlass.api.keyed.State;
import dev.windlass.api.keyed.Store;
import dev.windlass.api.keyed.Total;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.BinaryOperator;
import java.util.function.Consumer;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.Parameter;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Each test runs with and without a crash at every superstep. */
@ParameterizedClass
@ValueSource(booleans = {false, true})
class KeyedLoopTest {
    private record Word(String text, int count) {}

    private record Name(String family, String given) {}

    private record Friend(Name from, Name to) {}

    private static final Store<String, Long> COUNTS = Store.carried("counts", String.class, Long.class);
    private static final Store<Long, Long> NUMBERS = Store.perWindow("numbers", Long.class, Long.class);

    @Parameter
    private boolean crash;

    @Test
    void aJobWithNoLoopCarriesItsStoreAndEveryWindowCanBeRead() {
        Job count = flow -> COUNTS.sink(
                flow.source(Word.class).filter(word -> word.count() > 0),
                Word::text,
                word -> (long) word.count(),
                Long::sum);
        try (TestRun run = start(count)) {
            run.publish(List.of(new Word("a", 1), new Word("", 2), new Word("a", 3), new Word("b", -1)));
            run.publish(List.of());
            run.publish(List.of(new Word("a", 10), new Word("\uD83D\uDE00", 1)));

            assertThat(run.read(COUNTS, 1)).isEqualTo(Map.of("a", 4L, "", 2L));
            assertThat(run.read(COUNTS)).isEqualTo(Map.of("a", 14L, "", 2L, "\uD83D\uDE00", 1L));
            assertThat(COUNTS.in(run.open(0)).get("a")).contains(4L);
            assertThat(COUNTS.in(run.open(0)).get("\uD83D\uDE00")).isEmpty();
        }
    }

    @Test
    void recordsWithTextServeAsKeysMessagesAndStateThroughTwoLoops() {
        Job circles = flow -> {
            KeyedLoop<Name, Name> loop = KeyedLoop.over(
                    flow.source(Friend.class),
                    Name.class,
                    Name.class,
                    (friend, to) -> to.accept(friend.from(), friend.to()));
            Messages<Name, String> offers = loop.messages(String.class, BinaryOperator.minBy(String::compareTo));
            State<String> eldest = loop.state(String.class);
            Stream<Word> labels = loop.entry(
                            name -> name.send(offers, name.id(), name.id().given()))
                    .step(name -> {
                        assertThat(name.received(offers)).hasSize(1);
                        String offer = name.received(offers).getFirst();
                        if (offer.compareTo(name.getOrDefault(eldest, "~")) < 0) {
                            name.set(eldest, offer);
                            name.input().forEach(friend -> name.send(offers, friend, offer));
                        }
                    })
                    .emit(Word.class, (name, out) -> out.accept(new Word(name.get(eldest), 1)));
            COUNTS.sink(labels.map(String.class, Word::text), text -> text, _ -> 1L, Long::sum);
        };
        String longName = "ann".repeat(40);
        List<Name> chain =
                List.of(new Name("x", longName), new Name("ab", "c"), new Name("a", "bc"), new Name("", "d"));
        try (TestRun run = start(circles)) {
            run.publish(List.of(
                    new Friend(chain.get(0), chain.get(1)),
                    new Friend(chain.get(1), chain.get(2)),
                    new Friend(chain.get(2), chain.get(3)),
                    new Friend(new Name("y", "zed"), new Name("y", "zoe"))));

            assertThat(run.read(COUNTS)).isEqualTo(Map.of(longName, 4L, "zed", 2L));
        }
    }

    @Test
    void manyMessagesForBusyAndQuietKeysAreEachCombinedOnce() {
        Job sum = flow -> {
            KeyedLoop<Long, Long> loop = byValue(flow);
            Messages<Long, Long> ones = loop.messages(Long.class, Long::sum);
            State<Long> result = loop.state(NUMBERS);
            loop.entry(key -> LongStream.range(0, 100_000).forEach(n -> key.send(ones, n % 2 == 0 ? 0 : n, 1L)))
                    .step(key -> key.set(result, key.received(ones).getFirst()));
        };
        try (TestRun run = start(sum)) {
            run.publish(List.of(1L, 2L, 3L));

            Map<Long, Long> sums = run.read(NUMBERS);
            assertThat(sums.remove(0L)).isEqualTo(150_000);
            assertThat(sums.values()).hasSize(50_000).containsOnly(3L);
        }
    }

    @Test
    void messagesWithoutACombinerAllArrive() {
        Job collect = flow -> {
            KeyedLoop<Long, Long> loop = byValue(flow);
            Messages<Long, Word> words = loop.messages(Word.class);
            State<Long> result = loop.state(NUMBERS);
            loop.entry(key -> key.send(
                            words, key.id() % 2, new Word("x".repeat(key.id().intValue()), 1)))
                    .step(key -> key.set(
                            result,
                            key.received(words).stream()
                                    .mapToLong(word -> word.text().length())
                                    .sum()));
        };
        try (TestRun run = start(collect)) {
            run.publish(LongStream.rangeClosed(1, 100).boxed().toList());

            assertThat(run.read(NUMBERS)).isEqualTo(Map.of(0L, 2_550L, 1L, 2_500L));
        }
    }

    @ParameterizedTest
    @CsvSource({"0, 0", "3, 3", "5, 5", "50, 5"})
    void aLoopEndsOnItsCountOrItsTotalAndTheFinishSeesTheLastTotals(int limit, long expectedRounds) {
        Job halve = flow -> {
            KeyedLoop<Long, Long> loop = byValue(flow);
            Total.OfDouble largest = loop.doubleTotal(Double.NEGATIVE_INFINITY, Math::max);
            State<Long> result = loop.state(NUMBERS);
            Consumer<Key<Long, Long>> add = key -> key.add(largest, key.id() / Math.pow(2, key.round()));
            loop.entry(add)
                    .step(add)
                    .rounds(limit)
                    .until(totals -> totals.total(largest) <= 1)
                    .finish(key -> {
                        assertThat(key.total(largest)).isEqualTo(32 / Math.pow(2, key.round()));
                        key.set(result, (long) key.round());
                    });
        };
        try (TestRun run = start(halve)) {
            run.publish(List.of(3L, 32L));

            assertThat(run.read(NUMBERS)).isEqualTo(Map.of(3L, expectedRounds, 32L, expectedRounds));
        }
    }

    @Test
    void aKeyStepsWhileItStaysActiveAndAPerWindowStoreStartsEmpty() {
        Job countDown = flow -> {
            KeyedLoop<Long, Long> loop = byValue(flow);
            State<Long> steps = loop.state(NUMBERS);
            loop.entry(Key::stayActive).step(key -> {
                key.set(steps, key.getOrDefault(steps, 0L) + 1);
                if (key.round() < key.id()) {
                    key.stayActive();
                } else if (key.id() == 4) {
                    key.clear(steps);
                }
            });
        };
        try (TestRun run = start(countDown)) {
            run.publish(List.of(2L, 4L, 7L));
            run.publish(List.of(2L));
            run.publish(List.of());

            assertThat(List.of(run.read(NUMBERS, 0), run.read(NUMBERS, 1), run.read(NUMBERS, 2)))
                    .containsExactly(Map.of(2L, 2L, 7L, 7L), Map.of(2L, 2L), Map.of());
        }
    }

    @Test
    void aFailureNamesWindowSuperstepAndKeyAndPublishesNothing() {
        Job fragile = flow -> {
            KeyedLoop<String, Integer> loop = KeyedLoop.over(
                    flow.source(Word.class),
                    String.class,
                    Integer.class,
                    (word, to) -> to.accept(word.text(), word.count()));
            State<Long> count = loop.state(COUNTS);
            loop.step(key -> key.set(count, 6L / (key.input().getFirst() - key.round())))
                    .rounds(2);
        };
        try (TestRun run = start(fragile)) {
            run.publish(List.of(new Word("a", 5)));

            assertThatThrownBy(() -> run.publish(List.of(new Word("a", 8), new Word("b", 2))))
                    .hasMessageContainingAll("Window 1", "superstep 3", "round 2 of key 'b'", "/ by zero");
            assertThat(run.publish(List.of(new Word("c", 3)))).isEqualTo(1);
            assertThat(run.read(COUNTS)).isEqualTo(Map.of("a", 2L, "c", 6L));
        }
    }

    @Test
    void aLoopThatNeverConvergesNamesAKeyThatIsStillActive() {
        Job endless = flow -> {
            KeyedLoop<Long, Long> loop = byValue(flow);
            Messages<Long, Long> ball = loop.messages(Long.class);
            loop.entry(key -> key.send(ball, 13L, 0L)).step(key -> key.send(ball, 13L, 0L));
        };
        try (TestRun run = TestKit.of(endless)
                .withCrashAtEverySuperstep(crash)
                .withMaxSupersteps(20)
                .start()) {
            assertThatThrownBy(() -> run.publish(List.of(1L, 2L)))
                    .hasMessageContainingAll("Window 0", "superstep 19", "not converged", "key '13'");
        }
    }

    @Test
    void rewritingTextTakesNoMoreRoomAndOldWindowsKeepTheirs() {
        Store<Long, String> notes = Store.carried("notes", Long.class, String.class);
        Query rowCount = new Query("rows", Routing.BY_KEY, (request, state) -> {
            Rows counts = new Rows(1);
            tablesOf(notes)
                    .forEach(table -> counts.add(
                            state.table(table).size() + state.table(table).bytes().length));
            return counts;
        });
        Job rewrite = flow -> {
            flow.declare(rowCount);
            notes.sink(flow.source(String.class), _ -> 1L, text -> text, (_, later) -> later);
        };
        List<String> texts = new Random(1)
                .ints(200, 0, 90)
                .mapToObj(length -> ("é" + length).repeat(length / 4))
                .toList();
        try (TestRun run = TestKit.of(rewrite)
                .withPartitions(1)
                .withCrashAtEverySuperstep(crash)
                .start()) {
            texts.forEach(text -> run.publish(List.of(text)));

            for (int window = 0; window < texts.size(); window++) {
                assertThat(run.read(notes, window)).isEqualTo(Map.of(1L, texts.get(window)));
            }
            Rows counts = run.open(199).askAll(rowCount, new Rows(1)).getFirst();
            // One key, and the three chunks of its longest text.
            assertThat(List.of(counts.get(0, 0), counts.get(1, 0))).containsExactly(1L, 3L);
        }
    }

    @Test
    void aStoreOfManyPagesIsReadWhole() {
        Job copy = flow -> NUMBERS.sink(flow.source(Long.class), number -> number, number -> -number, Long::sum);
        try (TestRun run = TestKit.of(copy)
                .withPartitions(1)
                .withCrashAtEverySuperstep(crash)
                .start()) {
            run.publish(LongStream.range(0, 150_000).boxed().toList());

            assertThat(run.read(NUMBERS)).hasSize(150_000).containsEntry(149_999L, -149_999L);
        }
    }

    private static List<TableSpec> tablesOf(Store<Long, String> store) {
        Job job = flow -> store.sink(flow.source(String.class), _ -> 1L, text -> text, String::concat);
        return JobPlan.of(job, Map.of()).declared(TableSpec.class).stream()
                .filter(table -> table.name().contains(store.name()))
                .toList();
    }

    private static KeyedLoop<Long, Long> byValue(Dataflow flow) {
        return KeyedLoop.over(flow.source(Long.class), Long.class, Long.class, (value, to) -> to.accept(value, value));
    }

    private TestRun start(Job job) {
        return TestKit.of(job).withCrashAtEverySuperstep(crash).start();
    }
}
