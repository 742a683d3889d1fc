package dev.windlass.simulation.workload;

import dev.windlass.api.Aggregate;
import dev.windlass.api.ArchiveSpec;
import dev.windlass.api.Channel;
import dev.windlass.api.Combiner;
import dev.windlass.api.Dataflow;
import dev.windlass.api.Format;
import dev.windlass.api.Job;
import dev.windlass.api.JobPlan;
import dev.windlass.api.Keys;
import dev.windlass.api.PublishedWindow;
import dev.windlass.api.Query;
import dev.windlass.api.RowView;
import dev.windlass.api.Rows;
import dev.windlass.api.TableSpec;
import java.util.List;
import java.util.Map;
import java.util.random.RandomGenerator;

/**
 * A job whose results change if any record or message is lost, doubled, or handled in the wrong superstep or window.
 *
 * <p>Deposits are moved to their keys' owners. Each key with a weight then sends a hash of it to {@code fanOut} others,
 * and a key's next weight is the sum of what it received. After {@code rounds} rounds, each key's weights are added to
 * its carried balance, which seeds the next window, and a sink stores them too.
 *
 * @param keys how many keys there are. Only the lower half get deposits: the others are reached by messages alone
 * @param archives whether deposits are archived, which makes state grow for ever
 */
public record Sums(int keys, int rounds, int fanOut, boolean archives) implements Workload, Job {
    /** A row of three fields. A deposit is a time, a key and an amount. What the loop emits is key, window and sum. */
    record Triple(long first, long second, long third) {}

    static final Format<Triple> TRIPLES = new Format<>() {
        @Override
        public int width() {
            return 3;
        }

        @Override
        public Triple read(RowView rows, int row) {
            return new Triple(rows.get(row, 0), rows.get(row, 1), rows.get(row, 2));
        }

        @Override
        public void write(Triple value, Rows out) {
            out.add(value.first, value.second, value.third);
        }
    };

    static final Channel PLAIN = Channel.byKey("plain", 2);
    static final Channel COMBINED = Channel.byKey("combined", 2).combinedBy(Combiner.of(Long::sum));
    static final Aggregate ROUND_WEIGHT = Aggregate.sum("round weight");
    static final Aggregate ALL_BALANCES = Aggregate.sum("all balances");

    /** Key, balance, and how many rounds the key has been part of. The last is written while the loop runs. */
    static final TableSpec BALANCES = new TableSpec("balances", 3);

    static final TableSpec LATEST = new TableSpec("latest sums", 3);
    static final ArchiveSpec DEPOSITS = new ArchiveSpec("deposits", 3);

    private static final List<Query> QUERIES = List.of(
            Listings.of("balance", state -> state.table(BALANCES)),
            Listings.of("latest", state -> state.table(LATEST)),
            Listings.of(
                    "deposit",
                    state -> state.archive(DEPOSITS)
                            .read(0, state.archive(DEPOSITS).size())));

    @Override
    public void define(Dataflow flow) {
        flow.declare(PLAIN, COMBINED, ROUND_WEIGHT, ALL_BALANCES, BALANCES, DEPOSITS);
        QUERIES.forEach(flow::declare);
        flow.source(TRIPLES)
                .keyBy(Triple::second)
                .window()
                .iterate(TRIPLES, context -> new SumsLoop(this, context))
                .sink(LATEST);
    }

    long receiver(long key, int round, int branch) {
        return Math.floorMod(Keys.mix(Keys.mix(key + round) + branch), keys);
    }

    static long share(long weight, int branch) {
        return Keys.mix(weight + branch);
    }

    @Override
    public JobPlan plan() {
        return JobPlan.of(this, Map.of());
    }

    @Override
    public void addRecord(Rows batch, long time, RandomGenerator random) {
        batch.add(time, random.nextInt(keys / 2), random.nextInt(1, Integer.MAX_VALUE));
    }

    @Override
    public List<String> read(PublishedWindow window) {
        List<String> facts = Listings.read(window, QUERIES);
        facts.add("total " + window.total(ALL_BALANCES));
        return facts;
    }

    @Override
    public Model newModel() {
        return new SumsModel(this);
    }
}
