package dev.windlass.simulation.workload;

import dev.windlass.api.Declaration;
import dev.windlass.api.JobPlan;
import dev.windlass.api.Keys;
import dev.windlass.api.PartitionView;
import dev.windlass.api.PublishedWindow;
import dev.windlass.api.Query;
import dev.windlass.api.Routing;
import dev.windlass.api.Rows;
import dev.windlass.api.TableView;
import dev.windlass.api.unstable.CoveringInput;
import dev.windlass.components.contraction.removal.RetractionRows;
import dev.windlass.components.contraction.store.Forest;
import dev.windlass.components.link.AccountId;
import dev.windlass.components.link.Link;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * The workload {@link RetractedLinks} over ids that keep coming and going, so that new ones reuse the rows of those that are gone.
 * The ids in use are a range of numbers that moves up with each link. The ids that fall below it are retracted, and a few come back.
 * One instance serves one run.
 */
public final class Churn implements Workload {
    /** Asks a partition for the address and the key of each of its ids. */
    private static final Query IDS = new Query("ids-by-slot", Routing.BY_ADDRESS, Churn::ids);

    private static final int IDS_IN_USE = 16;

    private final RetractedLinks links;
    private final Map<Long, Long> firstKeys = new HashMap<>();
    private final Set<Long> reused = new HashSet<>();
    private int first;
    private int retractedBefore;

    public Churn(RetractedLinks links) {
        this.links = links;
    }

    @Override
    public JobPlan plan() {
        JobPlan plan = links.plan();
        return new JobPlan(
                plan.input(),
                plan.stages(),
                Stream.concat(plan.declarations().stream(), Stream.<Declaration>of(IDS))
                        .toList(),
                plan.build());
    }

    @Override
    public void addRecord(Rows batch, long time, RandomGenerator random) {
        int src = first++ + random.nextInt(IDS_IN_USE);
        int dst = random.nextInt(12) == 0 ? random.nextInt(Math.min(src + 1, IDS_IN_USE)) : src + random.nextInt(4);
        Link.FORMAT.write(new Link(idOf(src), idOf(dst), time, random.nextInt(4) == 0 ? "card" : ""), batch);
    }

    @Override
    public List<Function<RandomGenerator, Rows>> orderedSenders() {
        return List.of(this::retraction);
    }

    /** Returns a retraction of the ids that have gone out of use since the last call, and of a pair that may be an old id's last link. */
    public Rows retraction(RandomGenerator random) {
        RetractionRows names = new RetractionRows();
        IntStream.range(retractedBefore, first).forEach(number -> names.addAccount(idOf(number)));
        retractedBefore = first;
        names.addPair(idOf(random.nextInt(IDS_IN_USE)), idOf(first + random.nextInt(IDS_IN_USE)), null);
        return links.retraction(names, null);
    }

    @Override
    public Optional<CoveringInput.Cover> coverOf(Rows ordered) {
        return links.coverOf(ordered);
    }

    @Override
    public List<String> read(PublishedWindow window) {
        Rows partitions = new Rows(1);
        IntStream.range(0, window.partitions()).forEach(partition -> partitions.add(Keys.address(partition, 0)));
        for (Rows ids : window.ask(IDS, partitions)) {
            for (int row = 0; row < ids.size(); row++) {
                long key = ids.get(row, 1);
                if (firstKeys.computeIfAbsent(ids.get(row, 0), _ -> key) != key) {
                    reused.add(ids.get(row, 0));
                }
            }
        }
        return links.read(window);
    }

    @Override
    public Model newModel() {
        return links.newModel();
    }

    /** Returns how many slots have been seen with two different ids, which shows that they were reused. */
    public int reusedSlots() {
        return reused.size();
    }

    private static AccountId idOf(int number) {
        return number % 5 == 1 ? AccountId.parse("card:" + number) : AccountId.of(number);
    }

    private static Rows ids(Rows request, PartitionView state) {
        TableView accounts = state.table(Forest.ACCOUNTS);
        Rows ids = new Rows(2);
        IntStream.range(0, accounts.size())
                .filter(slot -> !accounts.isVacant(slot))
                .forEach(slot -> ids.add(Keys.address(state.partition(), slot), accounts.get(slot, 0)));
        return ids;
    }
}
