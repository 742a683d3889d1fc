package dev.windlass.engine.read;

import dev.windlass.api.Rows;
import dev.windlass.engine.read.WalkNotices.Gait;
import dev.windlass.engine.read.WalkNotices.Route;
import dev.windlass.engine.read.WalkNotices.Walk;
import dev.windlass.engine.read.WalkNotices.Walked;
import dev.windlass.engine.wire.Rpc;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Gathers rows that go the same way into one message. Any thread may use it. */
final class Parcels {
    /** A larger message would hold up the urgent ones that share its lane. */
    private static final int FULL_BYTES = 16 << 10;

    private final Rpc rpc;
    private @Nullable Map<Way, Parcel> open;

    /** Rows on their way back have no route. */
    private record Way(int node, @Nullable Route route, int width, boolean answersRepeat) {}

    Parcels(Rpc rpc) {
        this.rpc = rpc;
    }

    void addOnward(int holder, Route route, long ticket, int steps, Rows row) {
        add(new Way(holder, route, row.width(), false), ticket, steps, row);
    }

    void addBack(Route route, long ticket, int steps, Rows row) {
        add(new Way(route.origin(), null, row.width(), route.gait() == Gait.CAREFUL), ticket, steps, row);
    }

    void send() {
        Map<Way, Parcel> due;
        synchronized (this) {
            due = open;
            open = null;
        }
        if (due != null) {
            due.forEach(this::send);
        }
    }

    private void add(Way way, long ticket, int steps, Rows row) {
        Parcel parcel;
        synchronized (this) {
            open = open == null ? new LinkedHashMap<>() : open;
            parcel = open.computeIfAbsent(way, fresh -> new Parcel(fresh.width()));
            parcel.add(ticket, steps, row);
            if (parcel.rows.encodedBytes() < FULL_BYTES) {
                return;
            }
            open.remove(way);
        }
        send(way, parcel);
    }

    private void send(Way way, Parcel parcel) {
        long[] tickets = Arrays.copyOf(parcel.tickets, parcel.rows.size());
        int[] steps = Arrays.copyOf(parcel.steps, parcel.rows.size());
        if (way.route() == null) {
            rpc.tell(way.node(), new Walked(tickets, steps, parcel.rows, way.answersRepeat()));
        } else {
            rpc.tell(way.node(), new Walk(way.route(), tickets, steps, parcel.rows));
        }
    }

    private static final class Parcel {
        private static final int FIRST_ROWS = 4;

        final Rows rows;
        long[] tickets = new long[FIRST_ROWS];
        int[] steps = new int[FIRST_ROWS];

        Parcel(int width) {
            rows = new Rows(width, FIRST_ROWS);
        }

        void add(long ticket, int taken, Rows row) {
            int index = rows.addCopy(row, 0);
            if (index == tickets.length) {
                tickets = Arrays.copyOf(tickets, 2 * index);
                steps = Arrays.copyOf(steps, 2 * index);
            }
            tickets[index] = ticket;
            steps[index] = taken;
        }
    }
}
