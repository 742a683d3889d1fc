package dev.windlass.simulation.workload;

import dev.windlass.api.Rows;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** What {@link Sums} must publish. */
final class SumsModel implements Workload.Model {
    private final Sums job;
    private final Map<Long, Long> balances = new HashMap<>();
    private final Map<Long, Long> visits = new HashMap<>();
    private final Map<Long, String> latest = new HashMap<>();
    private final List<String> deposits = new ArrayList<>();

    SumsModel(Sums job) {
        this.job = job;
    }

    @Override
    public void apply(long window, Rows records) {
        Map<Long, Long> weights = new HashMap<>();
        for (int row = 0; row < records.size(); row++) {
            weights.merge(records.get(row, 1), records.get(row, 2), Long::sum);
            if (job.archives()) {
                deposits.add(Listings.fact("deposit", records.get(row, 0), records.get(row, 1), records.get(row, 2)));
            }
        }
        weights.replaceAll((key, weight) -> weight + balances.getOrDefault(key, 0L));
        Map<Long, Long> earned = new HashMap<>();
        for (int round = 0; round <= job.rounds(); round++) {
            weights.forEach((key, weight) -> {
                earned.merge(key, weight, Long::sum);
                visits.merge(key, 1L, Long::sum);
            });
            weights = round < job.rounds() ? spread(weights, round) : weights;
        }
        long lastRoundWeight = sum(weights);
        earned.forEach((key, weight) -> {
            balances.merge(key, weight + lastRoundWeight, Long::sum);
            latest.put(key, Listings.fact("latest", key, window, weight + lastRoundWeight));
        });
    }

    private Map<Long, Long> spread(Map<Long, Long> weights, int round) {
        Map<Long, Long> next = new HashMap<>();
        weights.forEach((key, weight) -> {
            for (int branch = 0; branch < job.fanOut(); branch++) {
                long sent = Sums.share(weight, branch);
                next.merge(job.receiver(key, round, branch), branch % 2 == 0 ? Sums.share(sent, 0) : sent, Long::sum);
            }
        });
        long roundWeight = sum(weights);
        next.replaceAll((_, received) -> received + roundWeight);
        return next;
    }

    private static long sum(Map<Long, Long> values) {
        return values.values().stream().mapToLong(Long::longValue).sum();
    }

    @Override
    public List<String> facts() {
        List<String> facts = new ArrayList<>(deposits);
        facts.addAll(latest.values());
        balances.forEach(
                (key, balance) -> facts.add(Listings.fact("balance", key, balance, visits.getOrDefault(key, 0L))));
        facts.add("total " + sum(balances));
        return facts;
    }
}
