package dev.windlass.engine.coordinator;

import dev.windlass.engine.protocol.Plan;
import java.util.HashMap;
import java.util.Map;
import java.util.function.LongSupplier;

/**
 * Finds the processes that should run one partition for a while before they get their share. Until its loops are compiled, a new
 * process is many times slower than the others, and every superstep waits for it.
 */
final class WarmUps {
    private static final long WARM_UP_MILLIS = 10_000;

    private final LongSupplier millis;
    private final Roster roster;
    private final Map<Plan.Member, Long> warmAt = new HashMap<>();
    private long lastPublished;
    private long publishedAt;
    private long publishedBeforeAt;

    WarmUps(LongSupplier millis, Roster roster) {
        this.millis = millis;
        this.roster = roster;
        this.publishedAt = millis.getAsLong();
        this.publishedBeforeAt = publishedAt;
    }

    /**
     * Updates which new processes are warming up. That costs a further plan, so it is done only if loops take long, and
     * windows are so frequent that a warm-up spans several.
     */
    void review(Plan plan, boolean areLoopsBusy, long published) {
        long now = millis.getAsLong();
        if (published != lastPublished) {
            lastPublished = published;
            publishedBeforeAt = publishedAt;
            publishedAt = now;
        }
        boolean pays = areLoopsBusy && now - publishedBeforeAt < WARM_UP_MILLIS;
        warmAt.values().removeIf(time -> time <= now);
        for (Plan.Member member : plan.members()) {
            if (pays && hasRunNoLoop(member.node()) && !plan.hasPartitionsOn(member)) {
                warmAt.put(member, now + WARM_UP_MILLIS);
            }
        }
    }

    boolean isCold(Plan.Member member) {
        return warmAt.containsKey(member);
    }

    boolean isAnyUnderWay(Plan plan) {
        return warmAt.keySet().stream().anyMatch(plan::hasPartitionsOn);
    }

    boolean hasRunNoLoop(int node) {
        return roster.live(node)
                .filter(report -> report.answer().effort().rows() == 0)
                .isPresent();
    }
}
