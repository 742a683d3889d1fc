package dev.windlass.bench.whole;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.windlass.bench.check.WrongAnswer;
import dev.windlass.bench.http.Lookup;
import dev.windlass.bench.http.WindowSummary;
import dev.windlass.bench.load.Spelling;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Holds the worked-out components against a union-find over the links that are really sent. */
class JudgeTest {
    private static final long FIRST = 1_000;
    private static final Graph GRAPH = new Graph(7, Spelling.INTEGER);

    private final Schedule schedule = new Schedule(new Load(
            GRAPH,
            4_000,
            10_000,
            150,
            null,
            0,
            8_000,
            Logins.NONE,
            1,
            100,
            500,
            1_000,
            1,
            2,
            List.of(Phase.parse("calm"), Phase.parse("burst"))));
    private final Set<List<Long>> links = new HashSet<>();
    private final Set<Long> accounts = new HashSet<>();
    private final Set<Long> tagged = new HashSet<>();
    private final Effects effects = new Effects();

    @BeforeEach
    void preload() {
        add(Links.ofPreload(schedule, 0, new Links.Range(0, schedule.preloaded())));
    }

    @Test
    void theAnswersOfAUnionFindPass() {
        Judge judge = new Judge(schedule, FIRST);
        for (int step = 0; step < schedule.steps(); step++) {
            live(step);
            List<Lookup> answers = answers(step);
            answers.forEach(judge::hear);
            long components = answers.stream()
                    .filter(answer -> answer.size() > 0)
                    .map(Lookup::label)
                    .distinct()
                    .count();
            judge.check(
                    new WindowSummary(FIRST + step, 0, 0, schedule.links(step), accounts.size(), components, 0),
                    effects);
        }

        assertThat(judge.conclude(effects)).isGreaterThan(20_000);
    }

    @Test
    void aTenthOfTheLinksAreNew() {
        int before = links.size();
        IntStream.range(0, schedule.steps()).forEach(step -> add(Links.ofStep(schedule, FIRST, step)));

        double sent = IntStream.range(0, schedule.steps()).map(schedule::links).sum();
        assertThat((links.size() - before) / sent).isBetween(0.08, 0.1);
    }

    @Test
    void anyWrongLabelSizeOrCountIsFound() {
        IntStream.range(0, 4).forEach(this::live);
        List<UnaryOperator<Lookup>> mistakes = List.of(
                right -> new Lookup(right.window(), right.account(), "1", right.size(), right.tags()),
                right -> new Lookup(right.window(), right.account(), right.label(), right.size() + 1, right.tags()),
                right -> new Lookup(
                        right.window(),
                        right.account(),
                        right.label(),
                        right.size(),
                        Map.of(Judge.TAG, right.tags().getOrDefault(Judge.TAG, 0L) + 1)));

        for (Lookup answer : answers(3)) {
            mistakes.forEach(mistake -> assertRefused(List.of(mistake.apply(answer))));
        }
    }

    @Test
    void aSplitThatShowsBeforeItsWindowIsFoundWithoutTheGiant() {
        IntStream.range(0, 4).forEach(this::live);
        effects.noteCut(1, FIRST + 4);

        assertRefused(answers(3).stream().filter(answer -> answer.size() <= 16).toList());
    }

    private void assertRefused(List<Lookup> answers) {
        Judge judge = new Judge(schedule, FIRST);
        assertThatThrownBy(() -> {
                    answers.forEach(judge::hear);
                    var _ = judge.conclude(effects);
                })
                .isInstanceOf(WrongAnswer.class);
    }

    private void live(int step) {
        add(Links.ofStep(schedule, FIRST, step));
        blocksOf(step)
                .forEach(block -> IntStream.range(0, Block.ACCOUNTS)
                        .filter(Block::isSuspect)
                        .forEach(account -> tagged.add(GRAPH.id(block, account))));
        effects.noteTagged(step, FIRST + step);
        if (step >= 2) {
            blocksOf(step - 2)
                    .forEach(block -> Block.CUT.forEach(
                            link -> links.remove(pair(GRAPH.id(block, link.from()), GRAPH.farEnd(block, link)))));
            effects.noteCut(step - 2, FIRST + step);
        }
        if (step == 3) {
            assertThat(links.removeIf(link -> link.contains(GRAPH.hub()))).isTrue();
            accounts.remove(GRAPH.hub());
            effects.noteCut(Effects.HUB, FIRST + step);
        }
    }

    private LongStream blocksOf(int group) {
        return LongStream.range(group * schedule.groupBlocks(), (group + 1L) * schedule.groupBlocks());
    }

    private void add(Links window) {
        long[] triples = window.triples(0, window.count());
        for (int at = 0; at < triples.length; at += 3) {
            List<Long> pair = pair(triples[at], triples[at + 1]);
            links.add(pair);
            accounts.addAll(pair);
        }
    }

    private static List<Long> pair(long one, long other) {
        return List.of(Math.min(one, other), Math.max(one, other));
    }

    /** Looks up all accounts, and a block of unseen ones. */
    private List<Lookup> answers(int step) {
        Map<Long, Long> parents = new HashMap<>();
        for (List<Long> link : links) {
            List<Long> roots = pair(root(parents, link.getFirst()), root(parents, link.getLast()));
            parents.put(roots.getLast(), roots.getFirst());
        }
        Map<Long, Long> sizes = countByRoot(parents, accounts);
        Map<Long, Long> suspects = countByRoot(parents, tagged);
        return LongStream.range(0, (schedule.born(step) + 1) * Block.ACCOUNTS)
                .map(GRAPH::id)
                .mapToObj(id -> {
                    long root = root(parents, id);
                    long count = suspects.getOrDefault(root, 0L);
                    return new Lookup(
                            FIRST + step,
                            Long.toString(id),
                            accounts.contains(id) ? Long.toString(root) : null,
                            sizes.getOrDefault(root, 0L),
                            count == 0 ? Map.of() : Map.of(Judge.TAG, count));
                })
                .toList();
    }

    private static Map<Long, Long> countByRoot(Map<Long, Long> parents, Set<Long> ids) {
        return ids.stream().collect(Collectors.groupingBy(id -> root(parents, id), Collectors.counting()));
    }

    private static long root(Map<Long, Long> parents, long id) {
        long parent = parents.getOrDefault(id, id);
        return parent == id ? id : root(parents, parent);
    }
}
