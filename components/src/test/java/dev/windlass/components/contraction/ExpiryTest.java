package dev.windlass.components.contraction;

import static org.assertj.core.api.Assertions.assertThat;

import dev.windlass.api.JobPlan;
import dev.windlass.api.Rows;
import dev.windlass.components.contraction.removal.Expiry;
import dev.windlass.components.contraction.removal.RetractionReader;
import dev.windlass.components.link.AccountId;
import dev.windlass.components.link.Link;
import dev.windlass.components.link.LinkRows;
import dev.windlass.engine.local.LocalRunner;
import dev.windlass.engine.loop.PassHeadroom;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ExpiryTest {
    private static final long WINDOW_MILLIS = 1_000;

    @Test
    void expiriesEndOnceTheLastLinkHasGoneAndBeginAgainWithTheNext() {
        JobPlan plan = JobPlan.of(new Contraction(), Map.of(Expiry.AGES, "%2A=5000", Expiry.EVERY, "1000"));
        try (var runner = new LocalRunner(plan, LocalRunner.Options.defaults().withWindowMillis(WINDOW_MILLIS))) {
            for (int round = 0; round < 2; round++) {
                long first = 30L * round;
                Rows link = new Rows(LinkRows.WIDTH);
                LinkRows.add(link, 1, 2, first * WINDOW_MILLIS);
                var _ = runner.run(first, List.of(link));
                for (long window = first + 1; window < first + 29; window++) {
                    var _ = runner.run(window, List.of());
                }

                assertThat(runner.run(first + 29, List.of()).supersteps()).isZero();
                assertThat(Contraction.reader(runner.open(first + 4)).components())
                        .isOne();
                assertThat(Contraction.reader(runner.open(first + 29)).components())
                        .isEqualTo(2);
            }
        }
    }

    /** Pairs expire: first the few of windows 0 and 10, and then the many of window 20. The last pair of each has many kinds. */
    @Test
    void anExpiryReadsTheLinksThatComeDueAndNotAll() {
        int many = 50_000;
        Meter meter = new Meter();
        meter.start();
        JobPlan plan = JobPlan.of(new Contraction(), Map.of(Expiry.AGES, "%2A=30000", Expiry.EVERY, "10000"));
        LocalRunner.Options options =
                LocalRunner.Options.defaults().withPartitions(2).withWindowMillis(WINDOW_MILLIS);
        try (var runner = new LocalRunner(meter.around(plan), options)) {
            for (long window = 0; window < 55; window++) {
                var _ = runner.run(
                        window,
                        window <= 20 && window % 10 == 0 ? List.of(pairs(window, window == 20 ? many : 5)) : List.of());
                if (window == 35) {
                    var _ = meter.takeCosts();
                }
            }
            assertThat(Contraction.reader(runner.open(54)).components()).isEqualTo(2L * 10 + many);
            assertThat(meter.takeCosts().get(Meter.Cost.ENTRIES)).isLessThan(many / 10);

            long window = 55;
            do {
                var _ = runner.run(window, List.of());
            } while (new RetractionReader(runner.open(window++)).appliedInAll() < 3);
            assertThat(Contraction.reader(runner.open(window - 1)).components()).isEqualTo(2L * (10 + many));
        }
    }

    private static Rows pairs(long window, int count) {
        Rows links = new Rows(LinkRows.WIDTH);
        long first = window * 1_000_000;
        long last = first + 2L * (count - 1);
        for (int pair = 0; pair < count; pair++) {
            LinkRows.add(links, first + 2L * pair, first + 2L * pair + 1, window * WINDOW_MILLIS);
        }
        for (int kind = 0; kind < 40; kind++) {
            Link.FORMAT.write(
                    new Link(AccountId.of(last), AccountId.of(last + 1), window * WINDOW_MILLIS, "k" + kind), links);
        }
        return links;
    }

    /** A full disk holds the expiries up until window 122, so that of 120 s is put off. The next is that of 130 s. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void oneThatWasPutOffIsMadeOnceTheOthersAreDone(boolean hasInputMeanwhile) {
        JobPlan plan = JobPlan.of(new Contraction(), Map.of(Expiry.AGES, "%2A=20000", Expiry.EVERY, "10000"));
        try (var runner = new LocalRunner(plan, LocalRunner.Options.defaults().withWindowMillis(WINDOW_MILLIS))) {
            for (long window = 0; window < 129; window++) {
                long diskBytes = window >= 25 && window < 122 ? 0 : Long.MAX_VALUE;
                runner.setSpare(
                        new PassHeadroom(Long.MAX_VALUE, diskBytes, Long.MAX_VALUE, _ -> 1_000, /* isBehind= */ false));
                Rows link = new Rows(LinkRows.WIDTH);
                LinkRows.add(link, 1, window == 99 ? 2 : 1, window * WINDOW_MILLIS);
                var _ = runner.run(window, window < 110 || hasInputMeanwhile ? List.of(link) : List.of());
            }

            assertThat(Contraction.reader(runner.open(121)).components()).isOne();
            assertThat(Contraction.reader(runner.open(128)).components()).isEqualTo(2);
        }
    }

    @Test
    void aLinkThatCameWhileTheRulesWereGoneExpiresWithoutFurtherInput() {
        JobPlan with = JobPlan.of(new Contraction(), Map.of(Expiry.AGES, "%2A=5000", Expiry.EVERY, "1000"));
        JobPlan without = JobPlan.of(new Contraction(), Map.of());
        JobPlan.Stage changing = with.stages()
                .getFirst()
                .withLoop(context -> (context.window() >= 2 && context.window() < 22 ? without : with)
                        .stages()
                        .getFirst()
                        .loop()
                        .create(context));
        JobPlan plan = new JobPlan(with.input(), List.of(changing), with.declarations());
        try (var runner = new LocalRunner(plan, LocalRunner.Options.defaults().withWindowMillis(WINDOW_MILLIS))) {
            for (long window = 0; window <= 60; window++) {
                Rows link = new Rows(LinkRows.WIDTH);
                LinkRows.add(link, window, ~window, window * WINDOW_MILLIS);
                var _ = runner.run(window, window == 0 || window == 20 ? List.of(link) : List.of());
            }

            assertThat(Contraction.reader(runner.open(21)).components()).isEqualTo(2);
            assertThat(Contraction.reader(runner.open(60)).components()).isEqualTo(4);
        }
    }
}
