package dev.windlass.simulation.workload;

import dev.windlass.api.JobPlan;
import dev.windlass.api.PublishedWindow;
import dev.windlass.api.Rows;
import dev.windlass.components.ComponentsJob;
import dev.windlass.components.link.AccountId;
import dev.windlass.components.link.AccountIds;
import dev.windlass.components.link.Link;
import dev.windlass.components.read.ComponentsReader;
import dev.windlass.components.read.Labels;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.TreeSet;
import java.util.random.RandomGenerator;

/** A real components job, on random links among some accounts, of which every fifth has a text id. */
public record Components(ComponentsJob job, int accounts) implements Workload {
    @Override
    public JobPlan plan() {
        return JobPlan.of(job, Map.of());
    }

    @Override
    public void addRecord(Rows batch, long time, RandomGenerator random) {
        Link.FORMAT.write(new Link(account(random), account(random), time, random.nextBoolean() ? "card" : ""), batch);
    }

    private AccountId account(RandomGenerator random) {
        int number = random.nextInt(accounts);
        return number % 5 == 0 ? AccountId.parse("card:" + number) : AccountId.of(number);
    }

    @Override
    public List<String> read(PublishedWindow window) {
        ComponentsReader reader = job.reader(window);
        List<String> facts = new ArrayList<>();
        reader.labels(0, 1).forEachRemaining(page -> {
            for (int i = 0; i < page.sizes().length; i++) {
                // A single lookup takes a way of its own, so it gives the first fact of each page.
                facts.add(
                        i == 0
                                ? fact(
                                        reader.lookup(
                                                AccountIds.of(page.accounts().get(0))),
                                        0)
                                : fact(page, i));
            }
        });
        facts.add(totals(reader.accounts(), reader.components()));
        return facts;
    }

    private static String fact(Labels rows, int row) {
        return fact(rows.accounts().get(row), rows.labels().get(row), rows.sizes()[row]);
    }

    private static String fact(AccountId account, AccountId label, long size) {
        return account + " has label " + label + " and size " + size;
    }

    private static String totals(long accounts, long components) {
        return accounts + " accounts in " + components + " components";
    }

    @Override
    public Model newModel() {
        return new MemberSets();
    }

    /** Keeps, for each account, the one set of members that it shares with the rest of its component. */
    private static final class MemberSets implements Model {
        private final Map<AccountId, NavigableSet<AccountId>> components = new HashMap<>();

        @Override
        public void apply(long window, Rows records) {
            for (int row = 0; row < records.size(); row++) {
                Link link = Link.FORMAT.read(records, row);
                NavigableSet<AccountId> src = membersWith(link.src());
                NavigableSet<AccountId> dst = membersWith(link.dst());
                if (!src.contains(link.dst())) {
                    NavigableSet<AccountId> larger = src.size() >= dst.size() ? src : dst;
                    NavigableSet<AccountId> smaller = src.size() >= dst.size() ? dst : src;
                    larger.addAll(smaller);
                    smaller.forEach(account -> components.put(account, larger));
                }
            }
        }

        private NavigableSet<AccountId> membersWith(AccountId account) {
            return components.computeIfAbsent(account, _ -> new TreeSet<>(List.of(account)));
        }

        @Override
        public List<String> facts() {
            List<String> facts = new ArrayList<>();
            components.forEach((account, members) -> facts.add(fact(account, members.first(), members.size())));
            long labels = components.values().stream()
                    .map(NavigableSet::first)
                    .distinct()
                    .count();
            facts.add(totals(components.size(), labels));
            return facts;
        }
    }
}
