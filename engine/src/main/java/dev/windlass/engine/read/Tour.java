package dev.windlass.engine.read;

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

    /** Rows of one tour have the same. */
    record Name(int origin, long number) {
        static Name of(Party party, int row) {
            return new Name(party.origin(row), party.ticket(row) >> ROW_BITS);
        }
    }

    private record Stop(Party party, int row) {
        int steps() {
            return party.steps(row);
        }

        void sendOn(int holder, Route route, Parcels out) {
            out.addOnward(holder, route, party.ticket(row), party.origin(row), steps(), party.rows, row);
        }

        void sendBack(Route route, Parcels out) {
            out.addBack(route, party.ticket(row), party.origin(row), steps(), party.rows, row);
        }
    }

    /** The row with the fewest steps leads, so that the others wait for it below a root that they may share. */
    void addOnward(int holder, Party party, int row) {
        Stop stop = new Stop(party, row);
        if (lead != null && lead.steps() <= stop.steps()) {
            riders.add(stop);
            return;
        }
        if (lead != null) {
            riders.add(lead);
        }
        lead = stop;
        nextNode = holder;
    }

    void addEnd(Party party, int row) {
        riders.add(new Stop(party, row));
    }

    /** Hands over its rows, the lead first. */
    void goOn(Route route, Parcels out) {
        if (lead == null) {
            riders.forEach(rider -> rider.sendBack(route, out));
        } else {
            lead.sendOn(nextNode, route, out);
            riders.forEach(rider -> rider.sendOn(nextNode, route, out));
        }
    }
}
