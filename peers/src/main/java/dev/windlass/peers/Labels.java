package dev.windlass.peers;

import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.io.DataOutput;
import java.io.IOException;
import java.util.Collection;
import java.util.stream.IntStream;

/**
 * The labels that last from window to window. They stay in memory beside Flink, in shards that are worked on in
 * parallel, so that Flink is not charged for reading and writing the whole graph in every window.
 */
final class Labels {
    private static final int SHARDS = 64;

    /** Each account leads to the label that replaced it, and a label leads to itself. */
    private final Long2LongOpenHashMap[] parents = IntStream.range(0, SHARDS)
            .mapToObj(shard -> new Long2LongOpenHashMap())
            .toArray(Long2LongOpenHashMap[]::new);

    /** Replaces both ends of each link by their labels, and drops the links that lie inside a known component. */
    LongArrayList[] contract(long[] ends) {
        return IntStream.range(0, SHARDS)
                .parallel()
                .mapToObj(slice -> contract(ends, slice))
                .toArray(LongArrayList[]::new);
    }

    /** Takes in lists of pairs: a label or new account, and its label from now on. */
    void apply(Collection<LongArrayList> changes) {
        IntStream.range(0, SHARDS).parallel().forEach(shard -> {
            for (LongArrayList pairs : changes) {
                for (int i = 0; i < pairs.size(); i += 2) {
                    if (shardOf(pairs.getLong(i)) == shard) {
                        parents[shard].put(pairs.getLong(i), pairs.getLong(i + 1));
                    }
                }
            }
        });
    }

    void writeTo(DataOutput out) throws IOException {
        out.writeLong(IntStream.range(0, SHARDS)
                .mapToLong(shard -> parents[shard].size())
                .sum());
        for (Long2LongOpenHashMap shard : parents) {
            for (long account : shard.keySet().toLongArray()) {
                out.writeLong(account);
                out.writeLong(label(account));
            }
        }
    }

    private LongArrayList contract(long[] ends, long slice) {
        LongArrayList edges = new LongArrayList();
        int links = ends.length / 2;
        for (int link = (int) (links * slice / SHARDS); link < links * (slice + 1) / SHARDS; link++) {
            long src = label(ends[2 * link]);
            long dst = label(ends[2 * link + 1]);
            if (src != dst || !parents[shardOf(src)].containsKey(src)) {
                edges.add(src);
                edges.add(dst);
            }
        }
        return edges;
    }

    private long label(long account) {
        long current = account;
        for (long parent; (parent = parents[shardOf(current)].getOrDefault(current, current)) != current; ) {
            current = parent;
        }
        return current;
    }

    private static int shardOf(long account) {
        return (int) (account >>> 8) & (SHARDS - 1);
    }
}
