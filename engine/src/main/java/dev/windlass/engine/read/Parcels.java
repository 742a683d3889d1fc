package dev.windlass.engine.read;

import dev.windlass.api.Rows;
import dev.windlass.engine.read.WalkNotices.Gait;
import dev.windlass.engine.read.WalkNotices.Route;
import dev.windlass.engine.wire.Rpc;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Gathers rows that go the same way into one message. Any thread may use it. */
final class Parcels {
    /** A larger message would hold up the urgent ones that share its lane. */
    private static final int FULL_BYTES = 16 << 10;

    private static final Parcel[] NONE = {};

    private final Rpc rpc;
    private List<Parcel> open = new ArrayList<>();

    /** By node, the latest of its parcels. */
    private @Nullable Parcel[] latest = NONE;

    /** Rows on their way back have no route. */
    private static final class Parcel {
        final int node;
        final @Nullable Route route;
        final boolean answersRepeat;
        final @Nullable Parcel earlierToNode;
        Party party;

        Parcel(int node, @Nullable Route route, boolean answersRepeat, int width, @Nullable Parcel earlierToNode) {
            this.node = node;
            this.route = route;
            this.answersRepeat = answersRepeat;
            this.earlierToNode = earlierToNode;
            this.party = new Party(width);
        }

        @SuppressWarnings("ReferenceEquality") // Nearly all rows have the very same route.
        boolean takes(@Nullable Route other, boolean isRepeat, int width) {
            return answersRepeat == isRepeat
                    && party.rows.width() == width
                    && (route == other || (route != null && other != null && route.isLike(other)));
        }
    }

    Parcels(Rpc rpc) {
        this.rpc = rpc;
    }

    void addOnward(int holder, Route route, long ticket, int origin, int steps, Rows rows, int row) {
        add(holder, route, false, ticket, origin, steps, rows, row);
    }

    void addBack(Route route, long ticket, int origin, int steps, Rows rows, int row) {
        add(origin, null, route.gait() == Gait.CAREFUL, ticket, origin, steps, rows, row);
    }

    void send() {
        List<Parcel> due;
        synchronized (this) {
            if (open.isEmpty()) {
                return;
            }
            due = open;
            open = new ArrayList<>();
            latest = NONE;
        }
        due.forEach(parcel -> send(parcel, parcel.party));
    }

    private void add(
            int node, @Nullable Route route, boolean isRepeat, long ticket, int origin, int steps, Rows rows, int row) {
        Parcel parcel;
        Party full;
        synchronized (this) {
            parcel = parcelTo(node, route, isRepeat, rows.width());
            full = parcel.party;
            full.add(ticket, origin, steps, rows, row);
            if (full.rows.encodedBytes() < FULL_BYTES) {
                return;
            }
            parcel.party = new Party(rows.width());
        }
        send(parcel, full);
    }

    private Parcel parcelTo(int node, @Nullable Route route, boolean isRepeat, int width) {
        if (node >= latest.length) {
            latest = Arrays.copyOf(latest, Math.max(node + 1, 2 * latest.length));
        }
        for (Parcel parcel = latest[node]; parcel != null; parcel = parcel.earlierToNode) {
            if (parcel.takes(route, isRepeat, width)) {
                return parcel;
            }
        }
        Parcel fresh = new Parcel(node, route, isRepeat, width, latest[node]);
        latest[node] = fresh;
        open.add(fresh);
        return fresh;
    }

    private void send(Parcel parcel, Party party) {
        if (party.size() == 0) {
            return;
        }
        if (parcel.route == null) {
            rpc.tell(parcel.node, party.back(parcel.answersRepeat));
        } else {
            rpc.tell(parcel.node, party.onward(parcel.route));
        }
    }
}
