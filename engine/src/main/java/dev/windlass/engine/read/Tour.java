package dev.windlass.engine.read;

import dev.windlass.api.Rows;
import dev.windlass.engine.read.WalkNotices.Route;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a few rows of one lookup in one message. It goes to the next holder of its <em>lead</em>, and the others ride along. So they return together, and
 * rows that come to the same root visit it once. Among many nodes, where different lookups seldom share a message, that saves a quarter to a half of them.
 *
 * <pre>
 * apart:   origin > A > root > origin     origin > B > root > origin
 * a tour:  origin > A > B > root > origin
 * </pre>
 */
final class Tour {
    /** Each further row makes the way longer. */
    private static final int ROW_BITS = 2;

    private final List<Stop> riders = new ArrayList<>(1 << ROW_BITS);
    private @Nullable Stop lead;
    private int nextNode;

    private record Stop(long ticket, int steps, Rows row) {}

    static boolean joins(long ticket, long other) {
        return ticket >> ROW_BITS == other >> ROW_BITS;
    }

    /** The row with the fewest steps leads, so that the others wait for it below a root that they may share. */
    void addOnward(int holder, long ticket, int steps, Rows row) {
        Stop stop = new Stop(ticket, steps, row);
        if (lead != null && lead.steps() <= steps) {
            riders.add(stop);
            return;
        }
        if (lead != null) {
            riders.add(lead);
        }
        lead = stop;
        nextNode = holder;
    }

    void addEnd(long ticket, int steps, Rows row) {
        riders.add(new Stop(ticket, steps, row));
    }

    /** Hands over its rows, the lead first, and is then empty. */
    void goOn(Route route, Parcels out) {
        if (lead != null) {
            out.addOnward(nextNode, route, lead.ticket(), lead.steps(), lead.row());
        }
        for (Stop rider : riders) {
            if (lead == null) {
                out.addBack(route, rider.ticket(), rider.steps(), rider.row());
            } else {
                out.addOnward(nextNode, route, rider.ticket(), rider.steps(), rider.row());
            }
        }
        riders.clear();
        lead = null;
    }
}
