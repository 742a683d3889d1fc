package dev.windlass.components.contraction;

import static org.assertj.core.api.Assertions.assertThat;

import dev.windlass.api.JobPlan;
import dev.windlass.api.PublishedWindow;
import dev.windlass.api.Rows;
import dev.windlass.components.contraction.export.GraphExport;
import dev.windlass.components.contraction.export.GraphExport.TagMark;
import dev.windlass.components.contraction.tags.TagRows;
import dev.windlass.components.link.AccountId;
import dev.windlass.components.link.AccountIds;
import dev.windlass.components.testing.Harness;
import dev.windlass.engine.local.LocalRunner;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Checks which change of each account and tag is the last, as an export lists them. */
class TagOrderTest {
    private static final long WINDOW_MILLIS = 60_000;
    private static final int WINDOWS = 8;

    private record Subject(AccountId account, String tag) {}

    private record Stamp(Subject subject, boolean added, long number) {}

    /** Makes random changes, and works out their effect one by one. */
    private static final class Model {
        final Map<Subject, Boolean> last = new HashMap<>();
        final Map<Subject, Long> times = new HashMap<>();
        final Set<Stamp> stamps = new HashSet<>();
        final Random random;

        Model(int seed) {
            random = new Random(seed);
        }

        Rows change(int window) {
            // One tag is never given, and one only in the later windows.
            String tag = List.of("fraud", "fraud", "never", "later").get(random.nextInt(4));
            boolean added = !tag.equals("never") && (window > 3 || !tag.equals("later")) && random.nextBoolean();
            Subject subject =
                    new Subject(AccountId.parse(List.of("7", "ann", "bob").get(random.nextInt(3))), tag);
            boolean isDated = random.nextInt(4) > 0;
            boolean isStamped = random.nextInt(3) == 0;
            long start = window * WINDOW_MILLIS;
            long own =
                    (random.nextInt(12) == 0 ? random.nextInt(window + 1) * WINDOW_MILLIS : start) + random.nextInt(3);
            long time = isDated ? Math.max(start, own) : start;
            boolean isRepeat = isStamped && !stamps.add(new Stamp(subject, added, own));
            if (!isRepeat && (!isDated || time >= times.getOrDefault(subject, 0L))) {
                last.put(subject, added);
                times.put(subject, isDated ? time : 0);
            }
            Rows plain = TagRows.of(tag, added, AccountIds.of(subject.account));
            plain.set(0, TagRows.TIME, time);
            return isDated || isStamped
                    ? TagRows.withExtras(plain, isDated, isStamped ? new long[] {own} : null)
                    : plain;
        }

        List<TagMark> marks() {
            return last.entrySet().stream()
                    .map(entry -> new TagMark(entry.getKey().account, entry.getKey().tag, entry.getValue()))
                    .toList();
        }
    }

    static IntStream seeds() {
        return IntStream.range(0, 60);
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void theSameChangesCountHoweverThePassesFall(int seed) {
        Model model = new Model(seed);
        SortedMap<Long, List<Rows>> input = new TreeMap<>();
        List<List<TagMark>> expected = new ArrayList<>();
        for (int window = 0; window < WINDOWS; window++) {
            List<Rows> batches = new ArrayList<>();
            for (int left = 1 + model.random.nextInt(seed % 3 == 0 ? 40 : 8); left > 0; left--) {
                batches.add(model.change(window));
            }
            input.put((long) window, batches);
            expected.add(model.marks());
        }
        try (LocalRunner runner = runner(1 + seed % 4, seed % 4 == 1)) {
            if (seed % 2 == 0) {
                var _ = runner.runBacklog(input, _ -> true);
            } else {
                input.forEach((window, batches) -> {
                    int cut = model.random.nextInt(batches.size() + 1);
                    var _ = runner.runInPasses(
                            window, List.of(batches.subList(0, cut), batches.subList(cut, batches.size())), _ -> true);
                });
            }

            for (int window = 0; window < WINDOWS; window++) {
                assertThat(marksIn(runner.open(window)))
                        .as("window %d", window)
                        .containsExactlyInAnyOrderElementsOf(expected.get(window));
            }
        }
    }

    @Test
    void manyRepeatsAreDroppedAndManyUnusedRemovalsListed() {
        AccountIds accounts = new AccountIds();
        IntStream.range(0, 20_000).forEach(accounts::add);
        Rows stamped = TagRows.withExtras(
                TagRows.of("fraud", /* added= */ true, accounts), /* areDated= */ false, new long[accounts.size()]);
        List<Rows> removals = List.of(
                TagRows.of("fraud", /* added= */ false, accounts), TagRows.of("never", /* added= */ false, accounts));
        try (LocalRunner runner = runner(3, /* restores= */ false)) {
            var _ = runner.runInPasses(0, List.of(List.of(stamped)), _ -> true);
            var _ = runner.runInPasses(1, List.of(removals), _ -> true);
            var _ = runner.runInPasses(2, List.of(List.of(stamped)), _ -> true);

            List<TagMark> marks = marksIn(runner.open(2));
            assertThat(marks).hasSize(2 * accounts.size()).noneMatch(TagMark::added);
            assertThat(Set.copyOf(marks)).hasSameSizeAs(marks);
        }
    }

    /** The row is first sent ahead of its time, in a backlog that starts with it, after it, or before it. */
    @ParameterizedTest
    @ValueSource(ints = {1, 2, 0})
    void aRowThatCountedAheadOfItsTimeIsARepeatAtThatTime(int firstOfBacklog) {
        AccountIds ann = AccountIds.of(AccountId.parse("ann"));
        long[] stamps = {4 * WINDOW_MILLIS};
        Rows dated = TagRows.of("fraud", /* added= */ true, ann);
        dated.set(0, TagRows.TIME, stamps[0]);
        Rows removal = TagRows.of("fraud", /* added= */ false, ann);
        SortedMap<Long, List<Rows>> input = new TreeMap<>(Map.of(
                0L, List.of(TagRows.of("fraud", /* added= */ true, ann)),
                1L,
                        List.of(TagRows.withExtras(
                                TagRows.of("fraud", /* added= */ true, ann), /* areDated= */ false, stamps)),
                2L, List.of(removal),
                3L, List.of(removal),
                4L, List.of(TagRows.withExtras(dated, /* areDated= */ true, stamps))));
        try (LocalRunner runner = runner(2, /* restores= */ false)) {
            var _ = runner.runBacklog(input.headMap((long) firstOfBacklog), _ -> true);
            var _ = runner.runBacklog(input.tailMap((long) firstOfBacklog), _ -> true);

            assertThat(marksIn(runner.open(4)))
                    .containsExactly(new TagMark(AccountId.parse("ann"), "fraud", /* added= */ false));
        }
    }

    private static LocalRunner runner(int partitions, boolean restores) {
        return new LocalRunner(
                JobPlan.of(new Contraction(), Map.of()),
                Harness.REPEATABLE.withPartitions(partitions).withRestoreAtEverySuperstep(restores));
    }

    private static List<TagMark> marksIn(PublishedWindow window) {
        List<TagMark> marks = new ArrayList<>();
        IntStream.range(0, window.partitions())
                .forEach(partition -> new GraphExport(window).readTags(partition, marks::addAll));
        return marks;
    }
}
