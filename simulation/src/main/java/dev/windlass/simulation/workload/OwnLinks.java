package dev.windlass.simulation.workload;

import dev.windlass.api.JobPlan;
import dev.windlass.api.PublishedWindow;
import dev.windlass.api.Rows;
import dev.windlass.components.contraction.Contraction;
import dev.windlass.components.link.AccountId;
import dev.windlass.components.link.Link;
import dev.windlass.components.read.LinkReader;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.Optional;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;

/**
 * Contraction on few accounts, so that most links are repeats, and with a hub. Its results are every account's distinct links.
 *
 * @param remainderEdges see {@link JoiningLinks}
 */
public record OwnLinks(int accounts, int remainderEdges) implements Workload {
    private static final int PAGE_LINKS = 25;

    private record Distinct(AccountId account, AccountId neighbour, String kind) {
        String firstSeen(long time) {
            return this + " was first seen at " + time;
        }

        /** Returns the fact of this link's last sighting. It is optional, since a later window may have replaced that time. */
        String lastSeen(long time) {
            return OPTIONAL + this + " was last seen at " + time;
        }
    }

    @Override
    public JobPlan plan() {
        return JobPlan.of(Contraction.withRemainder(remainderEdges), Map.of());
    }

    @Override
    public void addRecord(Rows batch, long time, RandomGenerator random) {
        AccountId src = AccountId.of(random.nextBoolean() ? 0 : random.nextInt(accounts));
        AccountId dst = AccountId.of(random.nextInt(accounts));
        Link.FORMAT.write(new Link(src, dst, time, random.nextInt(4) == 0 ? "card" : ""), batch);
    }

    @Override
    public List<String> read(PublishedWindow window) {
        return read(window, all());
    }

    @Override
    public Model newModel() {
        return new Sightings(all());
    }

    static List<String> read(PublishedWindow window, List<AccountId> accounts) {
        List<String> facts = new ArrayList<>();
        LinkReader reader = Contraction.linkReader(window);
        for (AccountId account : accounts) {
            for (Optional<LinkReader.Page> next = reader.links(account, null, PAGE_LINKS, null); next.isPresent(); ) {
                LinkReader.Page page = next.get();
                page.links().forEach(link -> addFacts(account, link, facts));
                if (!page.complete()) {
                    facts.add("the links of " + account + " are incomplete");
                }
                next = page.next() == null ? Optional.empty() : reader.links(account, null, PAGE_LINKS, page.next());
            }
        }
        return facts;
    }

    static Model modelOf(List<AccountId> accounts) {
        return new Sightings(accounts);
    }

    /** Returns a model with the facts of another, and those of some accounts' links. */
    static Model besides(Model other, List<AccountId> accounts) {
        Model own = new Sightings(accounts);
        return new Model() {
            @Override
            public void apply(long window, Rows records) {
                other.apply(window, records);
                own.apply(window, records);
            }

            @Override
            public List<String> facts() {
                List<String> facts = new ArrayList<>(other.facts());
                facts.addAll(own.facts());
                return facts;
            }
        };
    }

    private List<AccountId> all() {
        return IntStream.range(0, accounts).mapToObj(AccountId::of).toList();
    }

    private static void addFacts(AccountId account, LinkReader.DistinctLink link, List<String> facts) {
        Distinct distinct = new Distinct(account, link.neighbour(), link.kind());
        facts.add(distinct.firstSeen(link.time()));
        if (link.lastTime() != null) {
            facts.add(distinct.lastSeen(link.lastTime()));
        }
    }

    private static final class Sightings implements Model {
        private final List<AccountId> accounts;
        private final Map<Distinct, LongSummaryStatistics> times = new LinkedHashMap<>();

        Sightings(List<AccountId> accounts) {
            this.accounts = accounts;
        }

        @Override
        public void apply(long window, Rows records) {
            for (int row = 0; row < records.size(); row++) {
                Link link = Link.FORMAT.read(records, row);
                add(new Distinct(link.src(), link.dst(), link.kind()), link.time());
                add(new Distinct(link.dst(), link.src(), link.kind()), link.time());
            }
        }

        @Override
        public List<String> facts() {
            List<String> facts = new ArrayList<>();
            times.forEach(
                    (link, seen) -> facts.addAll(List.of(link.firstSeen(seen.getMin()), link.lastSeen(seen.getMax()))));
            return facts;
        }

        private void add(Distinct link, long time) {
            if (accounts.contains(link.account)) {
                times.computeIfAbsent(link, _ -> new LongSummaryStatistics()).accept(time);
            }
        }
    }
}
