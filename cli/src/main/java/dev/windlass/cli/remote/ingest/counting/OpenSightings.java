package dev.windlass.cli.remote.ingest.counting;

import dev.windlass.cli.remote.ingest.counting.StoredLinks.Pair;
import dev.windlass.cli.remote.ingest.sending.KnownLinks;
import dev.windlass.client.Link;
import dev.windlass.client.Status;
import dev.windlass.client.WindlassClient;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.stream.LongStream;

/** The sightings of some links that the link store lacks, since their windows are open. Once they are read, it is for any thread. */
final class OpenSightings {
    private final WindlassClient client;
    private final Duration patience;
    private final LongSet sought = new LongOpenHashSet();
    private final LongSet windows = new LongOpenHashSet();
    private final Long2ObjectMap<List<Long>> times = new Long2ObjectOpenHashMap<>();

    OpenSightings(WindlassClient client, Duration patience) {
        this.client = client;
        this.patience = patience;
    }

    void seek(Pair link) {
        sought.add(hashOf(link));
    }

    /** Notes a window of the file, which may be further ahead than other senders can reach. */
    void noteWindow(long window) {
        windows.add(window);
    }

    /** Reads the open windows before a time, and that of the latest restamped link. It waits until the closed ones are published. */
    void read(Status cluster, long until, OptionalLong latestRestamped) {
        if (sought.isEmpty()) {
            return;
        }
        long first = Objects.requireNonNull(cluster.firstOpenWindow());
        long restamped = Math.max(first, cluster.windowOf(latestRestamped.orElse(0)));
        long last = Math.max(restamped, cluster.windowOf(until - 1));
        LongStream.rangeClosed(first, Math.min(last, first + cluster.futureWindows() + 1))
                .forEach(windows::add);
        windows.add(restamped);
        if (first > 0 && first > client.emptyBefore()) {
            var _ = KnownLinks.tryToRead(() -> client.window(first - 1, patience));
        }
        windows.longStream()
                .filter(window -> window >= first && window <= last)
                .forEach(window -> KnownLinks.readAccepted(client, window, all -> all.forEach(this::note)));
    }

    List<Long> timesOf(Pair link) {
        return times.getOrDefault(hashOf(link), List.of());
    }

    private void note(Link link) {
        long hash = hashOf(Pair.of(link.src(), link.dst(), Objects.requireNonNullElse(link.kind(), "")));
        if (sought.contains(hash)) {
            times.computeIfAbsent(hash, (long _) -> new LongArrayList(1)).add(link.time());
        }
    }

    private static long hashOf(Pair link) {
        return KnownLinks.hashOf(link.one(), link.other(), 0, link.kind());
    }
}
