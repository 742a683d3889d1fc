package dev.windlass.examples;

import dev.windlass.api.Dataflow;
import dev.windlass.api.Job;
import dev.windlass.api.Keys;
import dev.windlass.api.keyed.Key;
import dev.windlass.api.keyed.KeyedLoop;
import dev.windlass.api.keyed.Messages;
import dev.windlass.api.keyed.State;
import dev.windlass.api.keyed.Store;
import dev.windlass.api.keyed.Total;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.NavigableMap;
import java.util.function.BinaryOperator;
import java.util.stream.IntStream;

/**
 * The {@code k} centres of each window's points, by Lloyd's algorithm, starting from the previous window's centres. The
 * first window starts from points chosen at random. A centre that no point is nearest to stays where it is.
 *
 * <p>Keys are small numbers, and each plays two parts: it holds a shard of the points, and it may be a centre. Centres
 * move in odd rounds, and shards assign their points in even ones.
 */
public final class KMeans implements Job {
    public static final Store<Integer, Point> CENTRES = Store.carried("centres", Integer.class, Point.class);

    private static final int SHARDS = 64;
    private static final int MAX_K = 10_000;
    private static final int MAX_ITERATIONS = 300;

    /** A centre has settled once it moves by less than this share of its distance from the origin. */
    private static final double TOLERANCE = 1e-9;

    /** Scales large coordinates without rounding, so that no sum and no squared distance overflows. */
    private static final double SHRINK = 0x1p-520;

    public record Point(double x, double y) {
        public Point {
            if (!Double.isFinite(x) || !Double.isFinite(y)) {
                throw new IllegalArgumentException("x and y must be finite");
            }
        }

        double squaredDistanceTo(Point other) {
            return (x - other.x) * (x - other.x) + (y - other.y) * (y - other.y);
        }

        Point times(double factor) {
            return new Point(x * factor, y * factor);
        }

        private Centre nearestOf(List<Centre> centres) {
            Centre nearest =
                    Collections.min(centres, Comparator.comparingDouble(centre -> squaredDistanceTo(centre.place())));
            if (Double.isFinite(squaredDistanceTo(nearest.place()))) {
                return nearest;
            }
            return Collections.min(
                    centres,
                    Comparator.comparingDouble(centre ->
                            times(SHRINK).squaredDistanceTo(centre.place().times(SHRINK))));
        }

        boolean isCloseTo(Point other) {
            return Math.hypot(x - other.x, y - other.y) <= Math.hypot(TOLERANCE * x, TOLERANCE * y);
        }

        long hash(long salt) {
            return Keys.mix(Keys.mix(Double.doubleToLongBits(x) + salt) + Double.doubleToLongBits(y));
        }
    }

    private record Centre(int id, Point place) {}

    /** A point that a new centre may start from. The lowest ticket wins. */
    private record Seed(long ticket, Point place) {}

    /** A negative count marks a sum that would overflow, and so has been multiplied by {@link #SHRINK}. */
    private record Sum(double x, double y, long count) {
        Sum plus(Sum other) {
            Sum plain = new Sum(x + other.x, y + other.y, count + other.count);
            if (count > 0 && other.count > 0 && Double.isFinite(plain.x) && Double.isFinite(plain.y)) {
                return plain;
            }
            Sum left = shrunk();
            Sum right = other.shrunk();
            return new Sum(left.x + right.x, left.y + right.y, left.count + right.count);
        }

        Point mean() {
            if (count > 0) {
                return new Point(x / count, y / count);
            }
            // Rounding may take a mean past all of its points.
            Point mean = new Point(x / -count, y / -count);
            double most = Double.MAX_VALUE * SHRINK;
            return new Point(Math.clamp(mean.x(), -most, most), Math.clamp(mean.y(), -most, most)).times(1 / SHRINK);
        }

        private Sum shrunk() {
            return count < 0 ? this : new Sum(x * SHRINK, y * SHRINK, -count);
        }
    }

    /** Returns the number of the centre to which the loop would give a point. */
    public static int nearest(NavigableMap<Integer, Point> centres, Point point) {
        return point.nearestOf(centres.entrySet().stream()
                        .map(each -> new Centre(each.getKey(), each.getValue()))
                        .toList())
                .id();
    }

    @Override
    public void define(Dataflow flow) {
        int k = flow.requiredParameter("k", Integer::parseInt);
        if (k < 1 || k > MAX_K) {
            throw new IllegalArgumentException("k must be from 1 to " + MAX_K);
        }
        KeyedLoop<Integer, Point> loop = KeyedLoop.over(
                flow.source(Point.class),
                Integer.class,
                Point.class,
                (point, to) -> to.accept(Math.floorMod(point.hash(-1), SHARDS), point));
        Lloyd lloyd = new Lloyd(
                k,
                loop.messages(Seed.class, BinaryOperator.minBy(Comparator.comparingLong(Seed::ticket))),
                loop.messages(Centre.class),
                loop.messages(Sum.class, Sum::plus),
                loop.state(CENTRES),
                loop.longSum());

        // Earlier windows may have had a larger k.
        loop.include(IntStream.range(0, MAX_K).boxed().toList())
                .entry(key -> {
                    if (key.id() >= k && key.get(lloyd.place) != null) {
                        key.clear(lloyd.place);
                    }
                    lloyd.offerSeeds(key);
                })
                .step(key -> {
                    if (key.round() % 2 == 0) {
                        lloyd.assign(key);
                    } else if (key.id() < k) {
                        lloyd.move(key);
                    }
                })
                .until(totals -> totals.total(lloyd.settled) == k)
                .rounds(1 + 2 * MAX_ITERATIONS);
    }

    private record Lloyd(
            int k,
            Messages<Integer, Seed> seeds,
            Messages<Integer, Centre> centres,
            Messages<Integer, Sum> sums,
            State<Point> place,
            Total.OfLong settled) {
        void offerSeeds(Key<Integer, Point> shard) {
            for (Point point : shard.input()) {
                IntStream.range(0, k).forEach(id -> shard.send(seeds, id, new Seed(point.hash(id), point)));
            }
        }

        void move(Key<Integer, Point> centre) {
            Point old = centre.get(place);
            Point now = old != null ? old : centre.received(seeds).getFirst().place();
            for (Sum sum : centre.received(sums)) {
                now = sum.mean();
            }
            if (old != null && centre.round() > 1 && now.isCloseTo(old)) {
                centre.add(settled, 1);
            }
            centre.set(place, now);
            for (int shard = 0; shard < SHARDS; shard++) {
                centre.send(centres, shard, new Centre(centre.id(), now));
            }
        }

        void assign(Key<Integer, Point> shard) {
            // In order, so that a tie goes the same way in every shard and round.
            List<Centre> all = shard.received(centres).stream()
                    .sorted(Comparator.comparingInt(Centre::id))
                    .toList();
            for (Point point : shard.input()) {
                shard.send(sums, point.nearestOf(all).id(), new Sum(point.x(), point.y(), 1));
            }
        }
    }
}
