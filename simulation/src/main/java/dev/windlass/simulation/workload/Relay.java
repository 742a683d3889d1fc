package dev.windlass.simulation.workload;

import dev.windlass.api.Aggregate;
import dev.windlass.api.ArchiveSpec;
import dev.windlass.api.Channel;
import dev.windlass.api.Dataflow;
import dev.windlass.api.Finish;
import dev.windlass.api.Job;
import dev.windlass.api.JobPlan;
import dev.windlass.api.Keys;
import dev.windlass.api.Loop;
import dev.windlass.api.LoopContext;
import dev.windlass.api.LoopPhase;
import dev.windlass.api.PartitionView;
import dev.windlass.api.PublishedWindow;
import dev.windlass.api.Query;
import dev.windlass.api.Rows;
import dev.windlass.api.Superstep;
import dev.windlass.api.Table;
import dev.windlass.api.TableSpec;
import dev.windlass.api.TableView;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * An incremental job whose results change if any record is lost or doubled between the passes over a window.
 *
 * <p>Each deposit goes to its key and on through {@code hops} others. Every key on the way adds it to its balance and counts
 * it. That is linear, so the result does not depend on how a window's input is split. Each key's count for the
 * window goes from pass to pass in a window table.
 */
public record Relay(int keys, int hops) implements Workload, Job {
    private static final int AMOUNT = 1;
    private static final int COUNT = 2;

    /** Messages and balances alike are a key, an amount and a count of deposits. */
    private static final Channel PAYMENTS = Channel.byKey("payments", 3);

    private static final TableSpec BALANCES = new TableSpec("balances", 3);
    public static final ArchiveSpec DEPOSITS = new ArchiveSpec("deposits", 3);
    private static final Aggregate ALL_BALANCES = Aggregate.sum("all balances");

    private static final Aggregate WINDOW_PAYMENTS = Aggregate.sum("payments of the last window with input");
    private static final Aggregate EARLIER_PAYMENTS = Aggregate.sum("payments before that window");
    private static final List<Query> QUERIES = List.of(
            Listings.of("balance", state -> state.table(BALANCES)),
            Listings.of("rebuilt", Relay::rebuiltFromChanges),
            Listings.of(
                    "deposit",
                    state -> state.archive(DEPOSITS)
                            .read(0, state.archive(DEPOSITS).size())));

    /** Returns the balances as one who knew the previous window would have them from this window's changes. */
    private static Rows rebuiltFromChanges(PartitionView state) {
        TableView before = state.tableBefore(BALANCES);
        TableView after = state.table(BALANCES);
        int[] changed = state.changedSlots(BALANCES);
        Rows rows = new Rows(3);
        Arrays.stream(changed).forEach(slot -> rows.addCopy(after, slot));
        Set<Integer> listed = Arrays.stream(changed).boxed().collect(Collectors.toSet());
        for (int slot = 0; slot < after.size(); slot++) {
            if (!listed.contains(slot)) {
                rows.addCopy(slot < before.size() ? before : after, slot);
            }
        }
        return rows;
    }

    @Override
    public void define(Dataflow flow) {
        flow.declare(PAYMENTS, BALANCES, DEPOSITS, ALL_BALANCES, WINDOW_PAYMENTS, EARLIER_PAYMENTS);
        QUERIES.forEach(flow::declare);
        flow.source(Sums.TRIPLES).window().iterateIncrementally(Pass::new);
    }

    private long nextKey(long key) {
        return Math.floorMod(Keys.mix(key + 1), keys);
    }

    @Override
    public JobPlan plan() {
        return JobPlan.of(this, Map.of());
    }

    @Override
    public void addRecord(Rows batch, long time, RandomGenerator random) {
        batch.add(time, random.nextInt(keys), random.nextInt(1, Integer.MAX_VALUE));
    }

    @Override
    public List<String> read(PublishedWindow window) {
        List<String> facts = Listings.read(window, QUERIES);
        facts.add("total " + window.total(ALL_BALANCES));
        facts.add("payments " + window.total(EARLIER_PAYMENTS) + " and " + window.total(WINDOW_PAYMENTS));
        return facts;
    }

    @Override
    public Model newModel() {
        return new Balances();
    }

    private final class Pass implements Loop {
        private final Rows prepared;

        Pass(LoopContext context) {
            prepared = context.rows("prepared", 3);
        }

        @Override
        public void prepare(Rows batch) {
            for (int row = 0; row < batch.size(); row++) {
                prepared.add(batch.get(row, 1), batch.get(row, 2), 1);
            }
        }

        @Override
        public void entry(Superstep step) {
            for (int row = 0; row < prepared.size(); row++) {
                step.outbox(PAYMENTS).send(prepared.get(row, 0), prepared.get(row, AMOUNT), prepared.get(row, COUNT));
            }
        }

        @Override
        public void step(Superstep step) {
            Table balances = step.table(BALANCES);
            Table counts = countsOfWindow(step);
            for (Rows batch : step.inbox(PAYMENTS)) {
                for (int row = 0; row < batch.size(); row++) {
                    int slot = balances.insert(batch.get(row, 0));
                    balances.set(slot, AMOUNT, balances.get(slot, AMOUNT) + batch.get(row, AMOUNT));
                    balances.set(slot, COUNT, balances.get(slot, COUNT) + batch.get(row, COUNT));
                    int counted = counts.insert(batch.get(row, 0));
                    counts.set(counted, COUNT, counts.get(counted, COUNT) + batch.get(row, COUNT));
                    if (step.number() <= hops) {
                        step.outbox(PAYMENTS)
                                .send(nextKey(batch.get(row, 0)), batch.get(row, AMOUNT), batch.get(row, COUNT));
                    }
                }
            }
        }

        @Override
        public void finish(Finish finish) {
            finish.publish(ALL_BALANCES, sum(finish.table(BALANCES), AMOUNT));
            finish.publish(WINDOW_PAYMENTS, sum(countsOfWindow(finish), COUNT));
            finish.publish(EARLIER_PAYMENTS, sum(finish.tableBefore(BALANCES), COUNT));
            finish.input().forEach(finish.archive(DEPOSITS)::append);
        }

        private static Table countsOfWindow(LoopPhase phase) {
            return phase.windowTable("counts", COUNT + 1);
        }

        private static long sum(TableView table, int field) {
            return IntStream.range(0, table.size())
                    .mapToLong(slot -> table.get(slot, field))
                    .sum();
        }
    }

    private final class Balances implements Model {
        private final Map<Long, List<Long>> amounts = new HashMap<>();
        private final List<String> deposits = new ArrayList<>();
        private long earlierPayments;
        private long windowPayments;

        @Override
        public void apply(long window, Rows records) {
            if (!records.isEmpty()) {
                earlierPayments += windowPayments;
                windowPayments = records.size() * (hops + 1L);
            }
            for (int row = 0; row < records.size(); row++) {
                deposits.add(Listings.fact("deposit", records.get(row, 0), records.get(row, 1), records.get(row, 2)));
                long key = records.get(row, 1);
                for (int hop = 0; hop <= hops; hop++, key = nextKey(key)) {
                    amounts.computeIfAbsent(key, _ -> new ArrayList<>()).add(records.get(row, 2));
                }
            }
        }

        @Override
        public List<String> facts() {
            List<String> facts = new ArrayList<>(deposits);
            long total = 0;
            for (Map.Entry<Long, List<Long>> key : amounts.entrySet()) {
                long balance =
                        key.getValue().stream().mapToLong(Long::longValue).sum();
                facts.add(Listings.fact(
                        "balance", key.getKey(), balance, key.getValue().size()));
                facts.add(Listings.fact(
                        "rebuilt", key.getKey(), balance, key.getValue().size()));
                total += balance;
            }
            facts.add("total " + total);
            facts.add("payments " + earlierPayments + " and " + windowPayments);
            return facts;
        }
    }
}
