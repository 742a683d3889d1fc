package dev.windlass.bench.check;

import static dev.windlass.traffic.Link.dst;
import static dev.windlass.traffic.Link.src;

import dev.windlass.bench.load.Plan;
import dev.windlass.client.Link;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.IntStream;

/** When each pair of accounts that some path cites was first linked, found in one scan of the traffic. */
final class FirstTimes {
    private record Pair(long lowerIndex, long higherIndex) {
        static Pair of(long index, long other) {
            return new Pair(Math.min(index, other), Math.max(index, other));
        }
    }

    private final Plan plan;
    private final Map<Pair, Long> timesMs = new ConcurrentHashMap<>();

    FirstTimes(Plan plan, List<Claim> claims) {
        this.plan = plan;
        for (Claim claim : claims) {
            if (claim instanceof Claim.Path path) {
                path.links().forEach(link -> timesMs.put(pairOf(link), Long.MAX_VALUE));
            }
        }
        if (!timesMs.isEmpty()) {
            plan.windows().forEach(this::scan);
        }
    }

    /** Returns the earliest time of a cited link's pair, either way round. */
    long of(Link link) {
        return Objects.requireNonNull(timesMs.get(pairOf(link)));
    }

    private void scan(Plan.Window window) {
        IntStream.range(0, window.traffic().links()).parallel().forEach(position -> {
            long link = window.traffic().link(position);
            Pair pair = Pair.of(src(link), dst(link));
            if (timesMs.containsKey(pair)) {
                timesMs.merge(pair, plan.timeMs(window, position), Math::min);
            }
        });
    }

    private Pair pairOf(Link link) {
        return Pair.of(indexOf(link.src()), indexOf(link.dst()));
    }

    private long indexOf(String account) {
        return plan.traffic().ids().index(plan.spelling().parse(account));
    }
}
