package dev.windlass.components.contraction.store;

import dev.windlass.api.ArchiveSpec;
import dev.windlass.api.LoopPhase;
import dev.windlass.api.RowView;
import dev.windlass.api.Rows;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Records where a forest's spanning trees differ from its hooks. When a link that joined is removed, another link
 * between the same two sides may take its place as a <em>bypass</em>. Nothing else changes, however large the sides
 * are. Every partition has all bypasses, and a rebuild clears them. Only earlier releases wrote them.
 */
public final class Bypasses {
    // A row starts with the addresses of the removed link's two nodes. The new link's two follow from this field on.
    public static final int NEW_PAIR = 2;
    public static final int TIME = 4;

    /**
     * The bypasses, with the fields above, and the new link's kind as the row's bytes. A new link may itself be
     * bypassed later, and a removed pair may come back as a new one.
     */
    public static final ArchiveSpec ARCHIVE = new ArchiveSpec("bypasses", TIME + 1);

    /** Two addresses, in either order. */
    public record Pair(long low, long high) {
        public static Pair of(long one, long other) {
            return new Pair(Math.min(one, other), Math.max(one, other));
        }

        /** Returns the pair of the addresses in {@code field} and the next field of a row. */
        public static Pair in(RowView rows, int row, int field) {
            return of(rows.get(row, field), rows.get(row, field + 1));
        }
    }

    private final Map<Pair, Boolean> inTree = new HashMap<>();
    private final Map<Pair, Pair> successors = new HashMap<>();
    private int indexed;

    public static Bypasses of(LoopPhase phase) {
        Bypasses known = phase.memo(Bypasses.class, Bypasses::new);
        known.addAll(phase.archive(ARCHIVE)
                .read(known.indexed, phase.archive(ARCHIVE).size()));
        return known;
    }

    public void addAll(Rows added) {
        for (int row = 0; row < added.size(); row++) {
            inTree.put(Pair.in(added, row, 0), false);
            inTree.put(Pair.in(added, row, NEW_PAIR), true);
            successors.put(Pair.in(added, row, 0), Pair.in(added, row, NEW_PAIR));
        }
        indexed += added.size();
    }

    /** Returns the link that last replaced the one between two nodes, or null if none has. */
    public @Nullable Pair successorOf(long node, long other) {
        return successors.get(Pair.of(node, other));
    }

    /**
     * Tells whether two nodes are neighbours in the spanning tree, or returns null if no bypass concerns them, so that
     * the hooks decide.
     */
    public @Nullable Boolean isInTree(long node, long other) {
        return inTree.isEmpty() ? null : inTree.get(Pair.of(node, other));
    }
}
