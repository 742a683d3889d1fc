package dev.windlass.components.contraction;

import dev.windlass.api.Finish;
import dev.windlass.api.JobPlan;
import dev.windlass.api.Rows;
import dev.windlass.components.contraction.Meter.Cost;
import dev.windlass.components.contraction.heights.StoredHeights;
import dev.windlass.components.contraction.removal.RetractionReader;
import dev.windlass.components.contraction.removal.RetractionRows;
import dev.windlass.components.contraction.split.Effort;
import dev.windlass.components.link.AccountId;
import dev.windlass.components.link.LinkRows;
import dev.windlass.components.link.RowType;
import dev.windlass.engine.local.LocalRunner;
import dev.windlass.engine.loop.PassHeadroom;
import dev.windlass.traffic.Giant;
import dev.windlass.traffic.Scramble;
import java.io.IOException;
import java.io.PrintStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.function.IntUnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Counts what removals cost the components job,  and checks it against a union-find. It runs the job in one
 * process. A batch's supersteps include its marking and the links of its windows. Every pass has time to spare, or with {@code -Dspare=N} that
 * many supersteps. See journal/decisions/state/removal-by-heights.md.
 *
 * <pre>RemovalCosts SHAPE|FILE ACCOUNTS LINKS_PER_BATCH BATCHES</pre>
 */
final class RemovalCosts implements AutoCloseable {
    private static final long WINDOW_MILLIS = 1_000;
    private static final int PARTITIONS = Integer.getInteger("partitions", 24);
    private static final int LINKS_PER_WINDOW = 2_400_000;
    private static final int LINKS_PER_INPUT = 10_000;
    private static final int MOST_WINDOWS_PER_BATCH = 2_000;

    /**
     * A graph whose links are ordered like a {@link Giant}'s. {@code removed} maps n to the number of the link that is removed after
     * n others.
     */
    record Graph(long[] links, int ordinary, int loaded, boolean hasHub, IntUnaryOperator removed) {
        static Graph of(Giant giant) {
            long[] links =
                    IntStream.range(0, giant.links()).mapToLong(giant::link).toArray();
            return new Graph(links, giant.ordinary(), giant.loaded(), giant.kind() == Giant.Kind.HUB, giant::removed);
        }

        /** Reads a file whose lines begin with two small numbers. */
        static Graph read(Path file) throws IOException {
            long[] links = Files.readAllLines(file).stream()
                    .map(line -> line.split("[ ,]", -1))
                    .mapToLong(fields -> Giant.pair(Integer.parseInt(fields[0]), Integer.parseInt(fields[1])))
                    .distinct()
                    .toArray();
            int[] order = IntStream.range(0, links.length)
                    .boxed()
                    .sorted(Comparator.comparingLong(number -> Scramble.apply(number.longValue())))
                    .mapToInt(number -> number)
                    .toArray();
            return new Graph(links, links.length, links.length, /* hasHub= */ false, earlier -> order[earlier]);
        }
    }

    /** What one retraction took until it was applied. */
    record Batch(Map<Cost, Long> costs, List<String> log) {
        boolean wasGivenUp() {
            return log.stream().anyMatch(line -> line.contains("is given up"));
        }
    }

    private final Graph graph;
    private final Meter meter = new Meter();
    private final LocalRunner runner;
    private final BitSet removed = new BitSet();
    private boolean hasLostHub;
    private int sent;
    private int drawn;
    private long window;
    private long retractions;

    RemovalCosts(Effort effort, Graph graph, LocalRunner.Options options) {
        this.graph = graph;
        runner = new LocalRunner(
                meter.around(JobPlan.of(StoredHeights.around(new Contraction().with(effort)), Map.of())),
                options.withWindowMillis(WINDOW_MILLIS).withKeptWindows(2));
        while (sent < graph.loaded) {
            run(nextLinks(Math.min(LINKS_PER_WINDOW, graph.loaded - sent)));
        }
        meter.start();
    }

    public static void main(String[] words) throws IOException {
        int size = Integer.parseInt(words[2]);
        int count = Integer.parseInt(words[3]);
        Graph graph = Files.exists(Path.of(words[0]))
                ? Graph.read(Path.of(words[0]))
                : Graph.of(new Giant(
                        Giant.Kind.valueOf(words[0].toUpperCase(Locale.ROOT)),
                        Integer.parseInt(words[1]),
                        size * (count + 2),
                        Long.getLong("seed", 1)));

        PrintStream out = System.out;
        out.println(String.join(" ", words) + ": " + Arrays.toString(Cost.values()));
        try (RemovalCosts costs = new RemovalCosts(
                Effort.DEFAULT, graph, LocalRunner.Options.defaults().withPartitions(PARTITIONS))) {
            costs.spare(Integer.getInteger("spare", Integer.MAX_VALUE), Long.MAX_VALUE);
            print(out, "first", List.of(costs.remove(size)));
            print(out, "second", List.of(costs.remove(size)));
            print(out, "afterwards", List.of(costs.finishBackgroundWork()));
            List<Batch> batches = new ArrayList<>();
            for (int batch = 0; batch < count; batch++) {
                batches.add(costs.remove(size));
                if (batches.size() == Integer.getInteger("every", count) || batch == count - 1) {
                    print(out, "later", batches);
                    batches.clear();
                }
            }
            if (graph.loaded > graph.ordinary) {
                print(out, "keystone", List.of(costs.removeKeystone()));
            }
            out.printf(Locale.ROOT, "exact: the labels and sizes of %,d accounts%n", costs.check());
        }
    }

    /** Gives each later pass a number of spare supersteps for retractions, and each partition some spare memory. */
    void spare(int supersteps, long memoryBytes) {
        runner.setSpare(new PassHeadroom(
                memoryBytes,
                Long.MAX_VALUE,
                Long.MAX_VALUE,
                done -> Math.max(0, supersteps - done),
                /* isBehind= */ false));
    }

    /**
     * Retracts the next {@code count} links, which are spare ones once all others have gone. As many spare links are added in the
     * window after.
     */
    Batch remove(int count) {
        int[] links = IntStream.range(drawn, drawn + count)
                .map(earlier -> earlier < graph.ordinary
                        ? graph.removed.applyAsInt(earlier)
                        : graph.loaded + earlier - graph.ordinary)
                .toArray();
        drawn += count;
        return retract(pairs(IntStream.of(links)), count);
    }

    /**
     * Retracts the link by which one account leads down towards the anchor. The account is the one that has {@code lower} lower
     * accounts.
     */
    Batch removeLinkDown(int lower) {
        List<AccountId> ends = StoredHeights.linkDown(runner.open(window - 1), lower);
        long link = Giant.pair(accountOf(ends.getFirst()), accountOf(ends.getLast()));
        return retract(pairs(IntStream.range(0, sent).filter(number -> graph.links[number] == link)), 0);
    }

    Batch removeKeystone() {
        RetractionRows rows = pairs(IntStream.range(graph.ordinary, graph.loaded));
        if (graph.hasHub) {
            rows = new RetractionRows();
            rows.addAccount(AccountId.of(idOf(Giant.HUB)));
            hasLostHub = true;
        }
        return retract(rows, 0);
    }

    /** Runs windows for as long as the job asks for them. */
    Batch finishBackgroundWork() {
        while (runner.open(window - 1).total(Finish.WAKE) != Long.MAX_VALUE) {
            run(List.of());
        }
        return new Batch(meter.takeCosts(), meter.takeLog());
    }

    /** Compares every account of the latest window with a union-find, and returns their number. */
    long check() {
        int accounts =
                1 + Arrays.stream(graph.links).mapToInt(Giant::high).max().orElse(0);
        int[] labels = IntStream.range(0, accounts).toArray();
        BitSet seen = new BitSet();
        for (int link = 0; link < sent; link++) {
            seen.set(Giant.low(graph.links[link]));
            seen.set(Giant.high(graph.links[link]));
            int one = find(labels, Giant.low(graph.links[link]));
            int other = find(labels, Giant.high(graph.links[link]));
            if (!removed.get(link)) {
                labels[idOf(one) < idOf(other) ? other : one] = idOf(one) < idOf(other) ? one : other;
            }
        }
        seen.set(Giant.HUB, seen.get(Giant.HUB) && !hasLostHub);
        int[] sizes = new int[accounts];
        seen.stream().forEach(account -> sizes[find(labels, account)]++);
        long count = seen.cardinality();
        Contraction.reader(runner.open(window - 1)).labels(0, 1).forEachRemaining(page -> {
            for (int row = 0; row < page.sizes().length; row++) {
                int account = accountOf(page.accounts().get(row));
                int label = find(labels, account);
                if (!seen.get(account)
                        || !page.labels().get(row).equals(AccountId.of(idOf(label)))
                        || page.sizes()[row] != sizes[label]) {
                    throw new AssertionError("The account " + account + " has a wrong label or size");
                }
                seen.clear(account);
            }
        });
        if (!seen.isEmpty()) {
            throw new AssertionError("The account " + seen.nextSetBit(0) + " is missing");
        }
        return count;
    }

    @Override
    public void close() {
        runner.close();
    }

    private RetractionRows pairs(IntStream links) {
        RetractionRows rows = new RetractionRows();
        links.forEach(link -> {
            removed.set(link);
            if (link < graph.ordinary || !graph.hasHub) {
                long ends = graph.links[link];
                rows.addPair(AccountId.of(idOf(Giant.low(ends))), AccountId.of(idOf(Giant.high(ends))), null);
            }
        });
        return rows;
    }

    private Batch retract(RetractionRows rows, int newLinks) {
        run(List.of(rows.toRows(window * WINDOW_MILLIS, 0, rows.summary(null, ""))));
        var _ = meter.takeCosts();
        retractions++;
        run(nextLinks(Math.min(newLinks, graph.links.length - sent)));
        for (int left = MOST_WINDOWS_PER_BATCH;
                new RetractionReader(runner.open(window - 1)).appliedInAll() < retractions;
                left--) {
            if (left == 0) {
                throw new AssertionError("A retraction is not applied: " + meter.takeLog());
            }
            run(List.of());
        }
        return new Batch(meter.takeCosts(), meter.takeLog());
    }

    private List<Rows> nextLinks(int count) {
        List<Rows> input = new ArrayList<>();
        for (int index = 0; index < count; index++) {
            if (index % LINKS_PER_INPUT == 0) {
                input.add(new Rows(LinkRows.WIDTH));
            }
            long link = graph.links[sent++];
            long time = window * WINDOW_MILLIS + index * WINDOW_MILLIS / count;
            LinkRows.add(input.getLast(), idOf(Giant.low(link)), idOf(Giant.high(link)), time);
        }
        return input;
    }

    private void run(List<Rows> input) {
        meter.add(runner.runInPasses(
                window++, List.of(input), batch -> RowType.linksOf(batch).isEmpty()));
    }

    private static long idOf(int account) {
        return Scramble.apply(account + 1L);
    }

    private static int accountOf(AccountId id) {
        return (int) (Scramble.invert(Long.parseLong(id.toString())) - 1);
    }

    private static int find(int[] labels, int account) {
        int at = account;
        while (labels[at] != at) {
            labels[at] = labels[labels[at]];
            at = labels[at];
        }
        return at;
    }

    /** Prints the median of each cost, and the worst in brackets. */
    private static void print(PrintStream out, String name, List<Batch> batches) {
        String costs = Stream.of(Cost.values())
                .map(cost -> batches.stream()
                        .mapToLong(batch -> batch.costs.get(cost))
                        .sorted()
                        .toArray())
                .map(sorted -> String.format(Locale.ROOT, "%,d", sorted[sorted.length / 2])
                        + (sorted.length == 1 ? "" : String.format(Locale.ROOT, " (%,d)", sorted[sorted.length - 1])))
                .collect(Collectors.joining(" | "));
        out.printf(
                "%s | %s | %d of %d given up%n",
                name, costs, batches.stream().filter(Batch::wasGivenUp).count(), batches.size());
        batches.getLast().log.stream()
                .filter(line -> line.startsWith("A repair"))
                .forEach(line -> out.println("    " + line));
    }
}
