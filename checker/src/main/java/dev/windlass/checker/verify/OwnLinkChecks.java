package dev.windlass.checker.verify;

import dev.windlass.checker.history.Event;
import dev.windlass.checker.history.Result;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.HashMap;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.Objects;

/** Keeps the sightings of the accounts whose own links were read, as the replay goes, and compares those reads with them. */
final class OwnLinkChecks {
    private record Distinct(int neighbour, String kind) {}

    private final Violations violations;
    private final Bindings bindings;
    private final Int2ObjectMap<Map<Distinct, LongSummaryStatistics>> sightings = new Int2ObjectOpenHashMap<>();

    OwnLinkChecks(Violations violations, Bindings bindings) {
        this.bindings = bindings;
        this.violations = violations;
    }

    /** Starts tracking an account's links. Call it before the replay. */
    void follow(int account) {
        sightings.put(account, new HashMap<>());
    }

    void add(int src, int dst, long timeMs, String kind) {
        addEnd(src, dst, timeMs, kind);
        addEnd(dst, src, timeMs, kind);
    }

    void clear() {
        sightings.values().forEach(Map::clear);
    }

    /** {@code isLatest} says that the window stayed the latest for all pages. */
    void check(Event.Read read, Result.OwnLinks listed, boolean isSeen, boolean isLatest) {
        var unlisted = new HashMap<>(sightings.get(listed.account()));
        require(read, isSeen, "an unseen account has a list of links");
        for (Result.Sighted link : listed.links()) {
            LongSummaryStatistics times = unlisted.remove(new Distinct(link.neighbour(), link.kind()));
            if (times == null || !link.matches(listed.kind())) {
                require(read, false, link + " was not accepted by then, was not asked for, or is listed twice");
            } else {
                long lastMs = Objects.requireNonNullElse(link.lastMs(), times.getMax());
                require(
                        read,
                        link.firstMs() == times.getMin() && lastMs == times.getMax(),
                        link + " was seen from " + times.getMin() + " to " + times.getMax());
                boolean binds = bindings.binds(listed.account(), link.neighbour(), link.kind());
                require(read, binds == (link.binds() == null), link + (binds ? " binds" : " does not bind"));
            }
        }
        // Later pages name their window, which may no longer be the latest.
        int ofLatest = isLatest ? listed.links().size() : read.asked() == null ? listed.firstPage() : 0;
        require(
                read,
                listed.links().stream().limit(ofLatest).allMatch(link -> link.lastMs() != null),
                "a link of the latest window has no last time");
        if (listed.whole()) {
            unlisted.keySet().removeIf(link -> listed.kind() != null && !link.kind.equals(listed.kind()));
            require(read, unlisted.isEmpty(), unlisted.size() + " links are missing");
        }
    }

    private void addEnd(int account, int neighbour, long timeMs, String kind) {
        Map<Distinct, LongSummaryStatistics> links = sightings.get(account);
        if (links != null) {
            links.computeIfAbsent(new Distinct(neighbour, kind), _ -> new LongSummaryStatistics())
                    .accept(timeMs);
        }
    }

    private void require(Event.Read read, boolean holds, String otherwise) {
        if (!holds) {
            violations.add(Promise.EXACT_LINKS, otherwise + ": " + OrderChecks.describe(read));
        }
    }
}
