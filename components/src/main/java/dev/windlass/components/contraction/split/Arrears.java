package dev.windlass.components.contraction.split;

import dev.windlass.api.Archive;
import dev.windlass.api.ArchiveSpec;
import dev.windlass.api.LoopPhase;
import dev.windlass.api.Rows;
import dev.windlass.components.contraction.removal.LinksLeft;
import dev.windlass.components.contraction.store.ForestPhase;
import dev.windlass.components.contraction.store.Register;
import dev.windlass.components.contraction.store.RowSearch;
import dev.windlass.components.contraction.tags.TagPass;

/**
 * The links and the changes of tags that windows have given the live forest, and that the forest of a running {@link Rebuild} has
 * yet to get.
 */
public final class Arrears {
    /**
     * The links, as rows of {@link LinksLeft} with the accounts in any order. Those before {@link Register#ARREARS_JOINED} are
     * already joined.
     */
    static final ArchiveSpec LINKS = new ArchiveSpec("links-for-rebuild", LinksLeft.WIDTH);

    /** The changes of tags that the second forest has yet to count, as rows that {@link TagPass#climbsOf} makes. */
    static final ArchiveSpec CLIMBS = new ArchiveSpec("tags-for-rebuild", 3);

    /** The archive is rewritten without its joined links once those outnumber the waiting ones by this factor. */
    private static final int DONE_PER_REWRITTEN = 4;

    private static final int LEAST_LARGE = 4_096;

    private Arrears() {}

    /**
     * Keeps a window's links and changes of tags for the forest that is being built, if there is one. Call it in the superstep that
     * {@linkplain TagPass#changed changed} the tags, before that forest attaches any root.
     */
    public static void add(LoopPhase phase, Rows links, Rows changedTags) {
        if (!Rebuild.isFollowing(phase)) {
            return;
        }
        if (!links.isEmpty()) {
            phase.archive(LINKS).append(links);
        }
        if (!changedTags.isEmpty()) {
            phase.archive(CLIMBS).append(TagPass.climbsOf(ForestPhase.building(phase), changedTags));
        }
    }

    /** Tells whether so many links or changes of tags are waiting that the rebuild should take them even while the cluster is behind. */
    public static boolean areLarge(LoopPhase phase) {
        return Math.max(waitingLinks(phase), phase.archive(CLIMBS).size()) >= LEAST_LARGE;
    }

    static int waitingLinks(LoopPhase phase) {
        return phase.archive(LINKS).size() - (int) Register.ARREARS_JOINED.get(phase);
    }

    /** Returns how many of the waiting links are from before {@code time}, which must be the start of a window. */
    static int waitingBefore(LoopPhase phase, long time) {
        if (time == Long.MAX_VALUE) {
            return waitingLinks(phase);
        }
        Archive links = phase.archive(LINKS);
        int from = (int) Register.ARREARS_JOINED.get(phase);
        return RowSearch.firstMatch(from, links.size(), row -> links.get(row, LinksLeft.TIME) >= time) - from;
    }

    static Rows nextLinks(LoopPhase phase, int count) {
        int from = (int) Register.ARREARS_JOINED.get(phase);
        return phase.archive(LINKS).read(from, from + count);
    }

    static void noteJoined(LoopPhase phase, int count) {
        Register.ARREARS_JOINED.add(phase, count);
        if (Register.ARREARS_JOINED.get(phase) > (long) DONE_PER_REWRITTEN * waitingLinks(phase)) {
            Rows rest = nextLinks(phase, waitingLinks(phase));
            phase.archive(LINKS).clear();
            phase.archive(LINKS).append(rest);
            Register.ARREARS_JOINED.set(phase, 0);
        }
    }

    static Rows takeClimbs(LoopPhase phase) {
        Archive archive = phase.archive(CLIMBS);
        Rows climbs = archive.read(0, archive.size());
        archive.clear();
        return climbs;
    }

    static void clear(LoopPhase phase) {
        phase.archive(LINKS).clear();
        phase.archive(CLIMBS).clear();
        Register.ARREARS_JOINED.set(phase, 0);
    }
}
