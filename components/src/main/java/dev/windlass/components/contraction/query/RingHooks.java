package dev.windlass.components.contraction.query;

import dev.windlass.api.PublishedWindow;
import dev.windlass.components.contraction.query.Parts.Part;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;

/** Picks the newest or oldest of the hooks that a root's ring got in a range of windows. */
final class RingHooks {
    private static final int GROWTH = 8;

    private final PublishedWindow published;
    private final long root;

    /** The hooks that have been fetched: all of the windows after {@link #crowdedEra}, and some of that one. */
    private final List<Hook> listed;

    /** The era of the window that gave the ring too many hooks to list, or a value before all eras if there is none. */
    private final long crowdedEra;

    private final int wanted;

    /**
     * Lists the hooks of the latest windows, going back until they include the {@code wanted} newest.
     *
     * @param groups the root's groups up to the end of the range
     * @param maxListed how many parts are worth listing. Past that a {@link HookScan} is faster.
     */
    RingHooks(PublishedWindow published, long root, Branch groups, long firstEra, int wanted, int maxListed) {
        this.published = published;
        this.root = root;
        this.wanted = wanted;
        int count = 2 * wanted;
        List<Part> parts = Parts.latest(published, groups, firstEra, count);
        while (mayLackSome(parts, count) && count < maxListed) {
            count = Math.min(GROWTH * count, maxListed);
            parts = Parts.latest(published, groups, parts.get(wanted - 1).era(), count);
        }
        boolean crowded = mayLackSome(parts, count);
        long oldest = parts.size() < wanted ? firstEra : parts.get(wanted - 1).era();
        crowdedEra = crowded ? oldest : -1;
        listed = hooksOf(parts.stream()
                .limit(crowded ? wanted : count)
                .filter(part -> part.era() >= oldest)
                .map(Part::address)
                .toList());
    }

    /**
     * Returns the newest hooks, newest first. If a window has too many to list and an early release published it, any
     * of its hooks may stand in for its newest.
     */
    List<Hook> newest() {
        List<Hook> hooks = new ArrayList<>(listed);
        if (hooks.removeIf(hook -> hook.era() == crowdedEra && hook.age() == Hook.Age.CURRENT)) {
            hooks.addAll(hooksOf(new HookScan(published, crowdedEra, root).newest(wanted - hooks.size())));
        }
        hooks.sort(Hook.OLDEST_FIRST.reversed());
        return hooks.subList(0, Math.min(wanted, hooks.size()));
    }

    /** Returns the oldest hook of a window. One of the {@link #newest} hooks must be from that window. */
    Hook oldestOf(long era) {
        return Collections.min(
                era == crowdedEra
                        ? hooksOf(List.of(new HookScan(published, era, root).oldest()))
                        : listed.stream().filter(hook -> hook.era() == era).toList(),
                Hook.OLDEST_FIRST);
    }

    /**
     * Tells whether a list that was cut off at {@code count} parts may lack some of the wanted ones, because it ends
     * within the same window as the last of those.
     */
    private boolean mayLackSome(List<Part> parts, int count) {
        return parts.size() == count
                && parts.getLast().era() == parts.get(wanted - 1).era();
    }

    private List<Hook> hooksOf(List<Long> accounts) {
        return List.copyOf(HookReads.fetch(published, accounts).values());
    }
}
