package dev.windlass.components.contraction;

import static dev.windlass.components.contraction.RetractingRun.WINDOW_MILLIS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.windlass.api.Finish;
import dev.windlass.api.Keys;
import dev.windlass.components.contraction.heights.StoredHeights;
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
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Mixes removals that are too large for one repair with all that may happen while they are prepared. */
class PreparedRemovalTest {
    private static final int WINDOWS = 45;
    private static final int HUBS = 3;
    private static final int WINDOWS_PER_CHECK = 11;

    /** Returns the seeds to run. After a change to slices or moves, try more with {@code -Dprepared.seeds=1000}. */
    static IntStream seeds() {
        return IntStream.range(Integer.getInteger("prepared.first", 0), Integer.getInteger("prepared.seeds", 16));
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void everyReadOfEveryWindowShowsWhatIsLeft(int seed) {
        Mix mix = new Mix(new Random(Keys.mix(seed)));
        try (RetractingRun run = mix.run) {
            while (run.window() < WINDOWS) {
                mix.advance();
            }
            run.spare(1_000);
            while (run.hasPending()) {
                assertThat(run.window()).isLessThan(WINDOWS + 100);
                run.close(40);
            }

            for (int window = 0; window < run.window(); window++) {
                if (window % WINDOWS_PER_CHECK == 0 || mix.isNearLargeChange(window)) {
                    SplitChecks.assertExact(run, window, mix.random);
                    BindingChecks.assertExact(run, window, mix.random);
                }
                var _ = StoredHeights.assertInvariant(
                        run.runner.open(window), run.truth(window).links());
            }
        }
    }

    /** A random workload, in which small rings of neighbouring ids are attached to a few hubs and to a random core. */
    private static final class Mix {
        final Random random;
        final RetractingRun run;

        private final List<AccountId> ids = new ArrayList<>();
        private final int partitions;
        private final int ringSize;
        private final int leisure;
        private final int backlogsInTen;
        private final int lostHeapsInHundred;
        private final int smallRetractionsInTen;
        private final int linksPerWindow;
        private final boolean mayRebuild;

        Mix(Random random) {
            this.random = random;
            partitions = oneOf(1, 2, 3, 5);
            int accounts = oneOf(150, 300, 600);
            int entries = oneOf(200, 900, 100_000) * accounts / 300 / partitions + 60;
            Effort effort = new Effort(Effort.LEAST_SMALL_RING, entries, oneOf(30, 100, 400, 5_000))
                    .preparing(oneOf(0, 1, 1, 3, 5), oneOf(5, 10_000, 10_000));
            Contraction job = Contraction.withRemainder(oneOf(4, 60, 65_536)).with(effort);
            ringSize = oneOf(1, 3, 10, 25);
            leisure = random.nextInt(4);
            backlogsInTen = oneOf(0, 0, 3);
            lostHeapsInHundred = oneOf(0, 3, 10);
            smallRetractionsInTen = oneOf(0, 3, 10);
            linksPerWindow = oneOf(1, 5, 30);
            mayRebuild = random.nextInt(3) == 0;
            IntStream.range(0, accounts)
                    .forEach(number -> ids.add(AccountId.parse((number % 3 == 0 ? "card:" : "") + number)));
            Collections.shuffle(ids, random);
            BindingOracle rules = new BindingOracle(
                    random.nextInt(6) == 0 ? List.of("") : List.of(),
                    random.nextInt(4) == 0 ? Map.of("card:1", oneOf(1, 3, 20)) : Map.of(),
                    WINDOW_MILLIS);
            run = new RetractingRun(
                    StoredHeights.around(job),
                    rules,
                    LocalRunner.Options.defaults()
                            .withPartitions(partitions)
                            .withRestoreAtEverySuperstep(random.nextInt(12) == 0));
        }

        /** Runs one window, or several together as a backlog. */
        void advance() {
            int spare = switch (leisure) {
                case 0 -> oneOf(0, 15, 40);
                case 1 -> oneOf(20, 50, 100);
                case 2 -> oneOf(0, 30, 1_000);
                default -> 1_000;
            };
            // Leave too little disk for a rebuild, which needs 80 bytes for each account. Moving so few accounts needs
            // no spare disk.
            run.runner.setSpare(new PassHeadroom(
                    Long.MAX_VALUE,
                    mayRebuild || ids.size() / partitions > 500 ? Long.MAX_VALUE : 40L * ids.size() / partitions,
                    Long.MAX_VALUE,
                    done -> Math.max(0, spare - done),
                    /* isBehind= */ spare == 0));
            if (random.nextInt(10) < backlogsInTen) {
                for (int left = 1 + random.nextInt(3); left > 0; left--) {
                    addInput();
                    run.fallBehind();
                }
                run.catchUp();
            } else {
                addInput();
                run.close(oneOf(1, 2, 4, 12));
            }
            if (random.nextInt(100) < lostHeapsInHundred) {
                run.loseHeap(random.nextInt(partitions));
            }
        }

        /** Tells whether a window, or the one before, has had passes before its input. */
        boolean isNearLargeChange(int window) {
            return IntStream.of(window - 2, window - 1)
                    .anyMatch(earlier ->
                            earlier >= 0 && run.runner.open(earlier).total(Finish.BEFORE_INPUT) < Long.MAX_VALUE);
        }

        private void addInput() {
            int window = run.window();
            if (window % 15 < 2) {
                linkAll(window % 15 == 0);
            }
            run.link(IntStream.rangeClosed(0, random.nextInt(linksPerWindow))
                    .mapToObj(_ -> link(anyAccount(), random.nextInt(8) == 0 ? random.nextInt(HUBS) : anyAccount()))
                    .toList());
            for (int left = oneOf(0, 2, 8); left > 0; left--) {
                run.tag(ids.get(anyAccount()), random.nextInt(3) > 0);
            }
            if (window % 15 == 3 || random.nextInt(25) == 0) {
                retractMuch(window);
            }
            for (int left = random.nextInt(10) < smallRetractionsInTen ? oneOf(1, 4) : 0; left > 0; left--) {
                Link link = run.links.get(random.nextInt(run.links.size()));
                if (random.nextInt(4) == 0) {
                    run.retractAccount(link.src());
                } else {
                    run.retractPair(link.src(), link.dst(), random.nextBoolean() ? null : link.kind());
                }
            }
        }

        /** Links all accounts. The last two thirds of them are the core. */
        private void linkAll(boolean withHubs) {
            int core = ids.size() / 3;
            List<Link> links = new ArrayList<>();
            for (int account = HUBS; account < ids.size(); account++) {
                if (withHubs && random.nextInt(account < core ? 1 : 3) == 0) {
                    links.add(link(account, random.nextInt(oneOf(1, HUBS))));
                } else if (!withHubs && account < core) {
                    links.add(link(account, account - random.nextInt(1 + account % ringSize)));
                }
                if (account >= core && random.nextInt(3) > 0) {
                    links.add(link(account, core + random.nextInt(ids.size() - core)));
                }
            }
            run.link(links);
        }

        private void retractMuch(int window) {
            switch (random.nextInt(4)) {
                case 0 -> IntStream.range(0, HUBS).forEach(hub -> run.retractAccount(ids.get(hub)));
                case 1 -> run.retractAccount(ids.getFirst());
                case 2 -> run.retractSeen(0, (window - window % 15 + 1L) * WINDOW_MILLIS);
                default -> {
                    long from = (window - window % 15) * WINDOW_MILLIS;
                    run.retractSeen(from, from + oneOf(1, 2) * WINDOW_MILLIS - oneOf(0, 30));
                }
            }
        }

        private Link link(int src, int dst) {
            return new Link(
                    ids.get(src),
                    ids.get(dst),
                    (run.window() + 1L) * WINDOW_MILLIS - 1 - random.nextInt(60),
                    random.nextInt(8) == 0 ? "card" : "");
        }

        private int anyAccount() {
            return random.nextInt(ids.size());
        }

        private int oneOf(int... choices) {
            return choices[random.nextInt(choices.length)];
        }
    }
}
