package dev.windlass.service.lists;

import dev.windlass.engine.EngineException;
import dev.windlass.engine.platform.Metadata;
import dev.windlass.engine.wire.StoredFormat;
import dev.windlass.server.stored.StoredValue;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.IntSupplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * How many links each entry of the deny-list has denied, in the whole cluster. Ingest only adds to a map in memory, which is added to
 * the stored counts a little later. They are a guide for people: a node that dies loses its last seconds.
 */
public final class DeniedCounts {
    private static final StoredFormat<Stored> FORMAT =
            new StoredFormat<>("counts of denied links", Stored.class, "DeniedCounts");
    private static final Duration MIN_DELAY = Duration.ofSeconds(2);

    /** So the voters get at most ten writes a second from all nodes together. */
    private static final Duration DELAY_PER_NODE = Duration.ofMillis(100);

    /** Entries go by their hashes, so that the value stays small however long their ids are. */
    private record Stored(List<Long> entries, List<Long> links) {
        static Stored of(Map<Long, Long> counts) {
            return new Stored(List.copyOf(counts.keySet()), List.copyOf(counts.values()));
        }

        Map<Long, Long> toMap() {
            Map<Long, Long> counts = new TreeMap<>();
            for (int i = 0; i < entries.size(); i++) {
                counts.put(entries.get(i), links.get(i));
            }
            return counts;
        }
    }

    private final StoredValue<Stored> value;
    private final DenyList denyList;
    private final IntSupplier nodes;
    private Map<Long, Long> unstored = new HashMap<>();
    private boolean isStoringSoon;

    public DeniedCounts(Metadata metadata, DenyList denyList, IntSupplier nodes) {
        this.value = new StoredValue<>(metadata, "server.denied-counts", FORMAT, Stored.of(Map.of()));
        this.denyList = denyList;
        this.nodes = nodes;
    }

    /** Never waits. */
    public void add(List<DeniedLinks> counts) {
        if (!counts.isEmpty()) {
            addByHash(counts.stream().collect(Collectors.toMap(DeniedLinks::entryHash, DeniedLinks::links, Long::sum)));
        }
    }

    /** Returns the list's entries that have denied any links, with all that this node has counted. */
    public List<DeniedLinks> of(DenyList.Entries list) {
        Map<Long, Long> counts = store();
        return uncounted(list)
                .map(entry ->
                        new DeniedLinks(entry.account(), entry.prefix(), counts.getOrDefault(entry.entryHash(), 0L)))
                .filter(entry -> entry.links() > 0)
                .toList();
    }

    private synchronized void addByHash(Map<Long, Long> counts) {
        counts.forEach((entry, links) -> unstored.merge(entry, links, Long::sum));
        if (!isStoringSoon && !unstored.isEmpty()) {
            isStoringSoon = true;
            Thread.startVirtualThread(this::storeSoon);
        }
    }

    private synchronized Map<Long, Long> takeUnstored() {
        Map<Long, Long> taken = unstored;
        unstored = new HashMap<>();
        return taken;
    }

    private void storeSoon() {
        try {
            Thread.sleep(MIN_DELAY.plus(DELAY_PER_NODE.multipliedBy(nodes.getAsInt())));
            var _ = store();
        } catch (EngineException | InterruptedException _) {
            // The counts are still here, for the next attempt.
        } finally {
            synchronized (this) {
                isStoringSoon = false;
                addByHash(Map.of());
            }
        }
    }

    /** Adds this node's counts to the stored ones, and drops those of entries that have left the list. */
    private Map<Long, Long> store() {
        Map<Long, Long> added = takeUnstored();
        try {
            return value.update(stored -> {
                        // Read after the counts, so that it has every entry that another node has counted for.
                        Set<Long> listed = uncounted(denyList.entries())
                                .map(DeniedLinks::entryHash)
                                .collect(Collectors.toSet());
                        Map<Long, Long> counts = stored.toMap();
                        added.forEach((entry, links) -> counts.merge(entry, links, Long::sum));
                        counts.keySet().retainAll(listed);
                        return Stored.of(counts);
                    })
                    .toMap();
        } catch (EngineException e) {
            addByHash(added);
            throw e;
        }
    }

    private static Stream<DeniedLinks> uncounted(DenyList.Entries list) {
        return Stream.concat(
                list.accounts().stream().map(account -> new DeniedLinks(account, null, 0)),
                list.prefixes().stream().map(prefix -> new DeniedLinks(null, prefix, 0)));
    }
}
