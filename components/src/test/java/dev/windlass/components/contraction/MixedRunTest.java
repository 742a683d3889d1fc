package dev.windlass.components.contraction;

import static dev.windlass.components.contraction.RetractingRun.WINDOW_MILLIS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.windlass.api.Keys;
import dev.windlass.api.Retry;
import dev.windlass.components.contraction.split.Effort;
import dev.windlass.components.link.AccountId;
import dev.windlass.components.link.Link;
import dev.windlass.components.testing.BindingOracle;
import dev.windlass.engine.local.LocalRunner;
import dev.windlass.engine.loop.PassHeadroom;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.function.IntToLongFunction;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Mixes what other tests try apart: backlogs, passes, spare time, lost heaps, shapes of graph, tags and retractions. */
class MixedRunTest {
    /**
     * In the first, a later pass displaces a hook that a repair has read. In the second, a side gains links during a repair of the
     * second forest. Such seeds are one in hundreds, so after a change to repairs try {@code -Dmixed.seeds=2000}.
     */
    static IntStream seeds() {
        return IntStream.concat(IntStream.of(17, 5_340), IntStream.range(0, Integer.getInteger("mixed.seeds", 4)));
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void everyReadOfEveryWindowShowsWhatIsLeft(int seed) {
        assertExact(seed, _ -> Long.MAX_VALUE);
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void theSameHoldsWhileTheRoomForARebuildComesAndGoes(int seed) {
        assertExact(seed, window -> window % 40 < 35 ? 0 : Long.MAX_VALUE);
    }

    /** Any window may be one that the engine runs again after a failure. Odd seeds have caps. */
    @ParameterizedTest
    @MethodSource("retrySeeds")
    void theSameHoldsWhileWorkRestsAfterFailures(int seed) {
        Random random = new Random(Keys.mix(seed));
        Mix mix = new Mix(
                new Random(random.nextLong()),
                seed % 2 == 0 ? new BindingOracle(List.of(), Map.of(), WINDOW_MILLIS) : rulesFrom(random));
        int rarity = 2 + random.nextInt(8);
        mix.retries = () -> random.nextInt(rarity) == 0
                ? List.of(Retry.AFTER_OWN_WORK, Retry.AFTER_INPUT).get(random.nextInt(2))
                : Retry.NONE;
        assertExact(mix, _ -> Long.MAX_VALUE);
    }

    static IntStream retrySeeds() {
        return IntStream.range(0, Integer.getInteger("retry.seeds", 12));
    }

    /**
     * The first two seeds once found a bug: a repair ends a ring in which a suspended comparison of the two forests is looking for a
     * root. In the third, each try of a search stops in a pass's first superstep. After a change to caps, try {@code -Dbinding.seeds=1000}.
     */
    static IntStream bindingSeeds() {
        return IntStream.concat(
                IntStream.of(143, 480, 76), IntStream.range(0, Integer.getInteger("binding.seeds", 16)));
    }

    @ParameterizedTest
    @MethodSource("bindingSeeds")
    void everyWindowIsTheComponentsOfItsLinksThatBind(int seed) {
        assertExact(new Mix(new Random(Keys.mix(~seed)), rulesFrom(new Random(Keys.mix(seed)))), _ -> Long.MAX_VALUE);
    }

    private static BindingOracle rulesFrom(Random random) {
        List<List<String>> kinds = List.of(List.of(), List.of(), List.of(""), List.of("card"), List.of("", "card"));
        int[] caps = {0, 1, 2, 2, 3, 3, 5, 8, 20, 300};
        Map<String, Integer> capped = new TreeMap<>();
        for (String prefix : List.of("*", "card:", "card:1", "1", "id")) {
            if (random.nextInt(5) < 2) {
                capped.put(prefix, caps[random.nextInt(caps.length)]);
            }
        }
        return new BindingOracle(
                capped.isEmpty() ? List.of("") : kinds.get(random.nextInt(kinds.size())), capped, WINDOW_MILLIS);
    }

    private static void assertExact(int seed, IntToLongFunction memoryBytesIn) {
        assertExact(
                new Mix(new Random(Keys.mix(seed)), new BindingOracle(List.of(), Map.of(), WINDOW_MILLIS)),
                memoryBytesIn);
    }

    private static void assertExact(Mix mix, IntToLongFunction memoryBytesIn) {
        try (RetractingRun run = mix.run) {
            while (run.window() < mix.windows) {
                mix.advance(memoryBytesIn.applyAsLong(run.window()));
            }
            run.spare(mix.oneOf(0, 1_000));
            while (run.hasPending()) {
                assertThat(run.window()).isLessThan(mix.windows + 250);
                run.close(40);
            }

            IntStream.range(0, run.window()).forEach(window -> SplitChecks.assertExact(run, window, mix.random));
            IntStream.range(0, run.window()).forEach(window -> BindingChecks.assertExact(run, window, mix.random));
        }
    }

    /** The seeds above depend on the order of its draws. */
    private static final class Mix {
        private enum Shape {
            RANDOM,
            CHAIN,
            BAND,
            TREE,
            HUBS
        }

        final Random random;
        final RetractingRun run;
        final int windows;
        Supplier<Retry> retries = () -> Retry.NONE;
        private final List<AccountId> ids = new ArrayList<>();
        private final int partitions;
        private final Shape shape;
        private final int retractionsInTen;
        private final int retractionsPerSeen;
        private final int backlogsInTen;
        private final int leisure;
        private final int lostHeapsInTen;
        private final int linksPerBatch;
        private final int distinctTimes;
        private final boolean grows;

        Mix(Random random, BindingOracle binding) {
            this.random = random;
            Effort effort =
                    new Effort(oneOf(8, 16), oneOf(40, 150, 600, 3_000, 100_000, 100_000), oneOf(15, 60, 300, 5_000));
            Contraction job = Contraction.withRemainder(oneOf(4, 16, 60, 200, 65_536, 65_536))
                    .with(effort);
            partitions = oneOf(1, 2, 3, 5, 8);
            int accounts = oneOf(15, 40, 100, 250, 500);
            shape = Shape.values()[random.nextInt(Shape.values().length)];
            retractionsInTen = oneOf(0, 1, 3, 3, 10, 10);
            retractionsPerSeen = oneOf(0, 0, 10, 3);
            backlogsInTen = oneOf(0, 3, 7, 10);
            leisure = random.nextInt(4);
            lostHeapsInTen = oneOf(0, 0, 1, 3);
            windows = oneOf(25, 50, 90);
            linksPerBatch = oneOf(3, 8, 1 + accounts / 8);
            distinctTimes = oneOf(2, 50, 60_000);
            var options = LocalRunner.Options.defaults()
                    .withThreads(1)
                    .withPartitions(partitions)
                    .withRestoreAtEverySuperstep(random.nextInt(12) == 0);
            grows = random.nextBoolean();
            String prefix = random.nextInt(3) == 2 ? "id" : "";
            for (int number = 0; number < accounts; number++) {
                ids.add(AccountId.parse((number % 3 == 0 ? "card:" : prefix)
                        + number
                        + (number % 7 == 0 ? "-a-long-text-that-packs-badly" : "")));
            }
            if (random.nextInt(3) > 0) {
                Collections.shuffle(ids, random);
            }
            run = new RetractingRun(job, binding, options);
        }

        /** Runs one window, or one backlog. */
        void advance(long memoryBytes) {
            int spare = switch (leisure) {
                case 0 -> 0;
                case 1 -> oneOf(0, 0, 8, 12, 20);
                case 2 -> oneOf(0, 0, 9, 15, 50, 1_000);
                default -> 1_000;
            };
            run.runner.setSpare(new PassHeadroom(
                            memoryBytes,
                            Long.MAX_VALUE,
                            Long.MAX_VALUE,
                            done -> Math.max(0, spare - done),
                            /* isBehind= */ random.nextInt(5) > 0)
                    .with(retries.get()));
            if (random.nextInt(10) < backlogsInTen) {
                for (int left = 1 + random.nextInt(oneOf(2, 3, 7)); left > 0; left--) {
                    addInput();
                    run.fallBehind();
                }
                run.catchUp();
            } else {
                addInput();
                run.close(oneOf(1, 1, 2, 3, 8));
            }
            IntStream.range(0, partitions)
                    .filter(_ -> random.nextInt(10 * partitions) < lostHeapsInTen)
                    .forEach(run::loseHeap);
        }

        int oneOf(int... choices) {
            return choices[random.nextInt(choices.length)];
        }

        private void addInput() {
            int window = run.window();
            int inUse = grows ? Math.min(ids.size(), 6 + 2 * ids.size() * window / windows) : ids.size();
            for (int batch = window == 0 ? 2 : random.nextInt(4); batch > 0; batch--) {
                List<Link> links = IntStream.rangeClosed(0, random.nextInt(window < 2 ? inUse : linksPerBatch))
                        .mapToObj(_ -> linkAmong(inUse))
                        .toList();
                run.link(links);
                for (int left = oneOf(0, 0, 2, 8); left > 0; left--) {
                    run.tag(
                            random.nextBoolean()
                                    ? ids.get(random.nextInt(ids.size()))
                                    : links.get(random.nextInt(links.size())).src(),
                            random.nextInt(3) > 0);
                }
            }
            if (window >= 2 && random.nextInt(10) < retractionsInTen) {
                retract(window);
            }
        }

        private Link linkAmong(int accounts) {
            int src = random.nextInt(accounts);
            int dst = switch (random.nextInt(25) == 0 ? Shape.RANDOM : shape) {
                case RANDOM -> random.nextInt(accounts);
                case CHAIN -> src + 1;
                case BAND -> src + random.nextInt(4);
                case TREE -> src / 2;
                case HUBS -> random.nextBoolean() ? random.nextInt(3) : src + 1;
            };
            return new Link(
                    ids.get(src),
                    ids.get(dst % accounts),
                    run.window() * WINDOW_MILLIS + random.nextInt(distinctTimes),
                    random.nextInt(5) == 0 ? "card" : "");
        }

        private void retract(int window) {
            if (retractionsPerSeen > 0 && random.nextInt(retractionsPerSeen) == 0) {
                long from = random.nextBoolean() ? 0 : random.nextInt(window + 1) * WINDOW_MILLIS;
                run.retractSeen(from, from + (1 + random.nextInt(from == 0 ? window : 4)) * WINDOW_MILLIS);
                return;
            }
            for (int left = 1 + random.nextInt(oneOf(1, 4, 12)); left > 0; left--) {
                Link link = run.links
                        .reversed()
                        .get(random.nextInt(Math.min(run.links.size(), oneOf(20, Integer.MAX_VALUE))));
                if (random.nextInt(3) == 0) {
                    run.retractAccount(random.nextBoolean() ? link.src() : link.dst());
                } else {
                    run.retractPair(link.dst(), link.src(), random.nextBoolean() ? null : link.kind());
                }
            }
        }
    }
}
