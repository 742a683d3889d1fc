package dev.windlass.bench.whole;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.windlass.bench.check.WrongAnswer;
import dev.windlass.bench.http.Lookup;
import dev.windlass.bench.load.Spelling;
import dev.windlass.traffic.Giant;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Compares the {@link GiantJudge} with a plain search of each window's links. */
class GiantJudgeTest {
    private static final long FIRST = 1_000;
    private static final int ACCOUNTS = 600;
    private static final int STEPS = 6;
    private static final int PER_STEP = 20;
    private static final Graph GRAPH = new Graph(7, Spelling.INTEGER);

    private final Effects effects = new Effects();

    @ParameterizedTest
    @EnumSource
    void rightAnswersPassAndAreCounted(Giant.Kind kind) {
        Cuts cuts = cuts(kind);
        GiantJudge judge = new GiantJudge(cuts, GRAPH, FIRST);
        // Check the windows out of order, since the judge must allow that.
        for (int step : List.of(3, -1, STEPS + 2, 0, 2, 1)) {
            List<Lookup> answers = answers(cuts, step);
            IntStream.range(0, ACCOUNTS).forEach(account -> judge.hear(account, answers.get(account)));
            List<String> labels = answers.stream()
                    .filter(answer -> answer.size() > 0)
                    .map(Lookup::label)
                    .toList();

            assertThat(judge.check(FIRST + step, effects))
                    .isEqualTo(new GiantJudge.Counts(
                            labels.size(), Set.copyOf(labels).size()));
        }
    }

    @Test
    void theBridgeIsAllThatJoinsTheHalves() {
        Cuts cuts = cuts(Giant.Kind.BRIDGE);

        assertThat(largest(answers(cuts, 1))).isGreaterThan(ACCOUNTS * 3 / 4);
        assertThat(largest(answers(cuts, 2))).isLessThanOrEqualTo(ACCOUNTS / 2);
    }

    @Test
    void anyWrongLabelOrSizeIsFound() {
        Cuts cuts = cuts(Giant.Kind.THIN);
        List<Lookup> answers = answers(cuts, 3);
        for (int account = 0; account < ACCOUNTS; account += 7) {
            Lookup right = answers.get(account);
            assertRefused(cuts, account, new Lookup(right.window(), right.account(), "1", right.size()));
            assertRefused(cuts, account, new Lookup(right.window(), right.account(), right.label(), right.size() + 1));
        }
    }

    private void assertRefused(Cuts cuts, int account, Lookup answer) {
        GiantJudge judge = new GiantJudge(cuts, GRAPH, FIRST);
        assertThatThrownBy(() -> {
                    judge.hear(account, answer);
                    judge.conclude(effects);
                })
                .isInstanceOf(WrongAnswer.class);
    }

    private Cuts cuts(Giant.Kind kind) {
        IntStream.range(0, STEPS).forEach(group -> effects.noteRemoved(group, FIRST + group + 1));
        effects.noteRemoved(Cuts.KEYSTONE, FIRST + 2);
        return new Cuts(new Giant(kind, ACCOUNTS, STEPS * PER_STEP, 1), PER_STEP, STEPS);
    }

    private static long largest(List<Lookup> answers) {
        return answers.stream().mapToLong(Lookup::size).max().orElseThrow();
    }

    private List<Lookup> answers(Cuts cuts, int step) {
        Set<Long> removed = new HashSet<>();
        cuts.groups()
                .filter(group -> effects.isRemoved(group, FIRST + step))
                .flatMap(cuts::linksOf)
                .forEach(link -> removed.add(cuts.giant().link(link)));
        Map<Integer, List<Integer>> neighbours = new HashMap<>();
        for (int number = 0; number < cuts.sent(step); number++) {
            long link = cuts.giant().link(number);
            List<Integer> ofLow = neighbours.computeIfAbsent(Giant.low(link), _ -> new ArrayList<>());
            List<Integer> ofHigh = neighbours.computeIfAbsent(Giant.high(link), _ -> new ArrayList<>());
            if (!removed.contains(link)) {
                ofLow.add(Giant.high(link));
                ofHigh.add(Giant.low(link));
            }
        }
        if (cuts.giant().kind() == Giant.Kind.HUB && step >= 2) {
            neighbours.remove(Giant.HUB);
        }
        return IntStream.range(0, ACCOUNTS)
                .mapToObj(account -> {
                    List<Long> ids = neighbours.containsKey(account) ? idsAround(account, neighbours) : List.of();
                    String label = ids.isEmpty() ? null : Collections.min(ids).toString();
                    return new Lookup(FIRST + step, Long.toString(GRAPH.idInGiant(account)), label, ids.size());
                })
                .toList();
    }

    private static List<Long> idsAround(int start, Map<Integer, List<Integer>> neighbours) {
        Set<Integer> seen = new HashSet<>(List.of(start));
        for (Deque<Integer> open = new ArrayDeque<>(seen); !open.isEmpty(); ) {
            neighbours.getOrDefault(open.pop(), List.of()).stream()
                    .filter(seen::add)
                    .forEach(open::push);
        }
        return seen.stream().map(GRAPH::idInGiant).toList();
    }
}
