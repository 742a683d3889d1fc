package dev.windlass.simulation.workload;

import dev.windlass.api.Channel;
import dev.windlass.api.Finish;
import dev.windlass.api.KeyedRows;
import dev.windlass.api.Loop;
import dev.windlass.api.LoopContext;
import dev.windlass.api.Rows;
import dev.windlass.api.Superstep;
import dev.windlass.api.Table;
import java.util.List;

/** The loop of {@link Sums}. */
final class SumsLoop implements Loop {
    private static final int WEIGHT = 1;
    private static final int BALANCE = 1;
    private static final int VISITS = 2;

    private final Sums job;
    private final LoopContext context;
    private final KeyedRows deposited;
    private final KeyedRows earned;

    SumsLoop(Sums job, LoopContext context) {
        this.job = job;
        this.context = context;
        this.deposited = context.keyedRows("deposited", 2);
        this.earned = context.keyedRows("earned", 2);
    }

    @Override
    public void prepare(Rows batch) {
        for (int row = 0; row < batch.size(); row++) {
            add(deposited, batch.get(row, 1), batch.get(row, 2));
        }
    }

    @Override
    public void entry(Superstep step) {
        Table balances = step.table(Sums.BALANCES);
        for (int slot = 0; slot < deposited.size(); slot++) {
            long key = deposited.get(slot, 0);
            visit(step, key, deposited.get(slot, WEIGHT) + balances.get(balances.insert(key), BALANCE));
        }
    }

    @Override
    public void step(Superstep step) {
        KeyedRows received = new KeyedRows(2);
        for (Channel channel : List.of(Sums.PLAIN, Sums.COMBINED)) {
            for (Rows batch : step.inbox(channel)) {
                for (int row = 0; row < batch.size(); row++) {
                    if (channel.combiner() != null) {
                        add(received, batch.get(row, 0), batch.get(row, WEIGHT));
                    } else {
                        // Hashed on arrival, so that combining on a channel without a combiner would show.
                        add(received, batch.get(row, 0), Sums.share(batch.get(row, WEIGHT), 0));
                    }
                }
            }
        }
        for (int slot = 0; slot < received.size(); slot++) {
            visit(step, received.get(slot, 0), received.get(slot, WEIGHT) + step.aggregated(Sums.ROUND_WEIGHT));
        }
    }

    private void visit(Superstep step, long key, long weight) {
        add(earned, key, weight);
        Table balances = step.table(Sums.BALANCES);
        int slot = balances.insert(key);
        balances.set(slot, VISITS, balances.get(slot, VISITS) + 1);
        step.contribute(Sums.ROUND_WEIGHT, weight);
        for (int branch = 0; step.number() < job.rounds() && branch < job.fanOut(); branch++) {
            step.outbox(branch % 2 == 0 ? Sums.PLAIN : Sums.COMBINED)
                    .send(job.receiver(key, step.number(), branch), Sums.share(weight, branch));
        }
    }

    @Override
    public void finish(Finish finish) {
        Table balances = finish.table(Sums.BALANCES);
        Rows sums = new Rows(3);
        for (int row = 0; row < earned.size(); row++) {
            int slot = balances.find(earned.get(row, 0));
            long sum = earned.get(row, WEIGHT) + finish.aggregated(Sums.ROUND_WEIGHT);
            balances.set(slot, BALANCE, balances.get(slot, BALANCE) + sum);
            sums.add(earned.get(row, 0), context.window(), sum);
        }
        finish.emit(sums);
        for (int slot = 0; slot < balances.size(); slot++) {
            finish.publish(Sums.ALL_BALANCES, balances.get(slot, BALANCE));
        }
        if (job.archives()) {
            finish.input().forEach(finish.archive(Sums.DEPOSITS)::append);
        }
    }

    private static void add(KeyedRows sums, long key, long amount) {
        int slot = sums.insert(key);
        sums.set(slot, WEIGHT, sums.get(slot, WEIGHT) + amount);
    }
}
