package dev.windlass.bench.whole;

import static dev.windlass.traffic.Scramble.below;
import static dev.windlass.traffic.Scramble.draw;

import dev.windlass.bench.load.Encoding;
import dev.windlass.bench.load.Spelling;
import dev.windlass.client.Batch;
import dev.windlass.traffic.Giant;
import java.util.List;
import java.util.Objects;

/**
 * The links of one window, in a shuffled order: two kinds of new links within {@link Block}s, some links of the giant, and repeats
 * for the rest.
 *
 * @param cycles the blocks whose cycles are sent
 * @param ties the blocks whose ties are sent. Repeats are of blocks before these.
 * @param ofGiant the numbers of the giant's links that are sent
 */
record Links(Schedule schedule, long window, Range cycles, Range ties, Range ofGiant, long count) {
    /** A prime greater than any window's number of links, so that multiplying an index by it shuffles the links. */
    private static final long STRIDE = 2_654_435_761L;

    record Range(long from, long until) {
        static final Range NONE = new Range(0, 0);

        long count() {
            return until - from;
        }
    }

    static Links ofPreload(Schedule schedule, long window, Range blocks) {
        return new Links(schedule, window, blocks, blocks, Range.NONE, blocks.count() * Block.LINKS);
    }

    static Links ofGiant(Schedule schedule, long window, Range links) {
        return new Links(schedule, window, Range.NONE, Range.NONE, links, links.count());
    }

    static Links ofStep(Schedule schedule, long firstWindow, int step) {
        return new Links(
                schedule,
                firstWindow + step,
                new Range(schedule.born(step - 1), schedule.born(step)),
                new Range(schedule.tied(step - 1), schedule.tied(step)),
                new Range(schedule.giantLinks(step - 1), schedule.giantLinks(step)),
                schedule.links(step));
    }

    long newLinks() {
        return cycles.count() * Block.CYCLES.size() + ties.count() * Block.TIES.size() + ofGiant.count();
    }

    long startMs() {
        return window * schedule.load().windowMs();
    }

    long timeMs(long position) {
        return startMs() + position * schedule.load().windowMs() / count;
    }

    Batch batch(long from, long until) {
        Graph graph = schedule.load().graph();
        Encoding encoding = graph.spelling() == Spelling.INTEGER ? Encoding.BINARY : Encoding.CSV;
        String key = "whole-" + graph.seed() + "-" + window + "-" + from;
        return schedule.load().logins().groups() > 0
                ? Encoding.ofKind(key, triples(from, until), graph.spelling(), Logins.OTHER_KIND)
                : encoding.forClient(key, triples(from, until), graph.spelling());
    }

    /** Returns the src, dst and time of each link between two positions. */
    long[] triples(long from, long until) {
        long[] triples = new long[Math.toIntExact(3 * (until - from))];
        long cycleLinks = cycles.count() * Block.CYCLES.size();
        long newLinks = newLinks();
        long blockLinks = newLinks - ofGiant.count();
        long firstGlued = schedule.firstGlued();
        for (long position = from; position < until; position++) {
            long number = position * STRIDE % count;
            int at = (int) (3 * (position - from));
            if (number < cycleLinks) {
                put(triples, at, cycles.from() + number / Block.CYCLES.size(), Block.CYCLES, number);
            } else if (number < blockLinks) {
                long block = ties.from() + (number - cycleLinks) / Block.TIES.size();
                boolean glued = block >= firstGlued && block < schedule.preloaded();
                put(triples, at, block, glued ? Block.GLUED_TIES : Block.TIES, number - cycleLinks);
            } else if (number < newLinks) {
                putOfGiant(triples, at, (int) (ofGiant.from() + number - blockLinks));
            } else {
                long bits = draw(window, number);
                put(triples, at, activeBlock(bits, ties.from()), Block.REPEATED, draw(bits, 1) >>> 1);
            }
            triples[at + 2] = timeMs(position);
        }
        return triples;
    }

    /** Picks a block of accounts: any block for half of the payments, and mostly one of the newest for the other half. */
    static long activeBlock(long bits, long blocks) {
        return (bits & 1) == 0 ? below(bits, blocks) : blocks - 1 - Graph.skewed(draw(bits, 0), blocks);
    }

    private void putOfGiant(long[] triples, int at, int number) {
        long link = Objects.requireNonNull(schedule.cuts()).giant().link(number);
        triples[at] = schedule.load().graph().idInGiant(Giant.low(link));
        triples[at + 1] = schedule.load().graph().idInGiant(Giant.high(link));
    }

    private void put(long[] triples, int at, long block, List<Block.Pair> pairs, long number) {
        Graph graph = schedule.load().graph();
        Block.Pair pair = pairs.get((int) (number % pairs.size()));
        triples[at] = graph.id(block, pair.from());
        triples[at + 1] = graph.farEnd(block, pair);
    }
}
