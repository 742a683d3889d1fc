package dev.windlass.simulation.workload;

import dev.windlass.api.JobPlan;
import dev.windlass.api.PublishedWindow;
import dev.windlass.api.Rows;
import dev.windlass.components.ComponentsJob;
import dev.windlass.components.contraction.Contraction;
import dev.windlass.components.link.AccountId;
import dev.windlass.components.link.Link;
import dev.windlass.components.link.LinkRows;
import dev.windlass.components.read.RingReader;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;

/**
 * Contraction's {@link Components}, and also the links in one path and in one ring's history, against Kruskal's algorithm. It reads two accounts' {@link OwnLinks} too.
 *
 * @param remainderEdges see {@link Contraction#withRemainder}. With the job's own bound, every simulated pass would go to the solver whole.
 */
public record JoiningLinks(Components components, int remainderEdges) implements Workload {
    private static final AccountId FROM = AccountId.of(1);
    private static final AccountId TO = AccountId.of(2);
    private static final List<AccountId> WITH_OWN_LINKS = List.of(FROM, AccountId.parse("card:5"));

    public JoiningLinks(int accounts, int remainderEdges) {
        this(new Components(ComponentsJob.CONTRACTION, accounts), remainderEdges);
    }

    @Override
    public JobPlan plan() {
        return JobPlan.of(Contraction.withRemainder(remainderEdges), Map.of());
    }

    @Override
    public void addRecord(Rows batch, long time, RandomGenerator random) {
        components.addRecord(batch, time, random);
    }

    @Override
    public List<String> read(PublishedWindow window) {
        List<String> facts = new ArrayList<>(components.read(window));
        RingReader rings = Contraction.reader(window);
        Objects.requireNonNull(rings.path(FROM, TO).links()).forEach(link -> facts.add(onPath(link)));
        List<RingReader.Merge> merges = rings.history(FROM, RingReader.MAX_MERGES)
                .map(RingReader.History::merges)
                .orElse(List.of());
        merges.stream()
                .filter(merge -> merge.window() == merges.getFirst().window())
                .forEach(merge -> facts.add(inLatestMerges(merge.link())));
        facts.addAll(OwnLinks.read(window, WITH_OWN_LINKS));
        return facts;
    }

    private static String onPath(Link link) {
        return "the path from " + FROM + " to " + TO + " has " + link;
    }

    private static String inLatestMerges(Link link) {
        return "the latest window in the history of " + FROM + " has " + link;
    }

    @Override
    public Model newModel() {
        return new Kruskal(OwnLinks.besides(components.newModel(), WITH_OWN_LINKS));
    }

    private record Joined(long window, Link link) {
        AccountId otherThan(AccountId account) {
            return link.src().equals(account) ? link.dst() : link.src();
        }
    }

    private static final class Kruskal implements Model {
        private final Model labels;
        private final Map<AccountId, AccountId> parents = new HashMap<>();
        private final Map<AccountId, List<Joined>> forest = new HashMap<>();

        /** Oldest first. */
        private final List<Joined> joined = new ArrayList<>();

        Kruskal(Model labels) {
            this.labels = labels;
        }

        @Override
        public void apply(long window, Rows records) {
            labels.apply(window, records);
            IntStream.range(0, records.size())
                    .boxed()
                    .sorted(Comparator.<Integer>comparingLong(row -> LinkRows.time(records, row))
                            .thenComparingLong(row -> LinkRows.tieBreaker(records, row)))
                    .forEachOrdered(row -> add(new Joined(window, Link.FORMAT.read(records, row))));
        }

        @Override
        public List<String> facts() {
            List<String> facts = new ArrayList<>(labels.facts());
            Map<AccountId, Joined> towardsFrom = search();
            for (AccountId at = TO; towardsFrom.containsKey(at); ) {
                Joined step = towardsFrom.get(at);
                facts.add(onPath(step.link));
                at = step.otherThan(at);
            }
            List<Joined> ring = joined.reversed().stream()
                    .filter(each -> root(each.link.src()).equals(root(FROM)))
                    .limit(RingReader.MAX_MERGES)
                    .toList();
            ring.stream()
                    .filter(each -> each.window == ring.getFirst().window)
                    .forEach(each -> facts.add(inLatestMerges(each.link)));
            return facts;
        }

        private void add(Joined candidate) {
            AccountId src = root(candidate.link.src());
            AccountId dst = root(candidate.link.dst());
            if (!src.equals(dst)) {
                parents.put(src, dst);
                joined.add(candidate);
                forest.computeIfAbsent(candidate.link.src(), _ -> new ArrayList<>())
                        .add(candidate);
                forest.computeIfAbsent(candidate.link.dst(), _ -> new ArrayList<>())
                        .add(candidate);
            }
        }

        private AccountId root(AccountId account) {
            AccountId root = account;
            while (parents.containsKey(root)) {
                root = parents.get(root);
            }
            if (!root.equals(account)) {
                parents.put(account, root);
            }
            return root;
        }

        /** Returns the first link on the way to {@link #FROM}, for each other account of its ring. */
        private Map<AccountId, Joined> search() {
            Map<AccountId, Joined> steps = new HashMap<>();
            Deque<AccountId> open = new ArrayDeque<>(List.of(FROM));
            while (!open.isEmpty()) {
                AccountId account = open.remove();
                for (Joined step : forest.getOrDefault(account, List.of())) {
                    if (!step.equals(steps.get(account))) {
                        steps.put(step.otherThan(account), step);
                        open.add(step.otherThan(account));
                    }
                }
            }
            return steps;
        }
    }
}
