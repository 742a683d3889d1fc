package dev.windlass.engine.read;

import dev.windlass.api.Rows;
import dev.windlass.engine.read.WalkNotices.Route;
import dev.windlass.engine.read.WalkNotices.Walk;
import dev.windlass.engine.read.WalkNotices.Walked;
import java.util.Arrays;

/** Rows of any {@link Walks} that are at the same place, in columns. Each has its ticket, the node that it began at, and its number of steps. */
final class Party {
    private static final int FIRST_ROWS = 8;

    final Rows rows;
    private long[] tickets;
    private int[] origins;
    private int[] steps;

    /** Creates an empty one. */
    Party(int width) {
        this(new Rows(width, FIRST_ROWS), new long[FIRST_ROWS], new int[FIRST_ROWS], new int[FIRST_ROWS]);
    }

    private Party(Rows rows, long[] tickets, int[] origins, int[] steps) {
        this.rows = rows;
        this.tickets = tickets;
        this.origins = origins;
        this.steps = steps;
    }

    static Party of(Walk walk) {
        return new Party(walk.rows(), walk.tickets(), walk.origins(), walk.steps());
    }

    /** Takes rows that have had the same number of steps, and whose tickets follow each other. */
    static Party of(Rows rows, long firstTicket, int origin, int steps) {
        Party party = new Party(rows, new long[rows.size()], new int[rows.size()], new int[rows.size()]);
        Arrays.setAll(party.tickets, row -> firstTicket + row);
        Arrays.fill(party.origins, origin);
        Arrays.fill(party.steps, steps);
        return party;
    }

    int size() {
        return rows.size();
    }

    long ticket(int row) {
        return tickets[row];
    }

    int origin(int row) {
        return origins[row];
    }

    int steps(int row) {
        return steps[row];
    }

    /** Adds a copy of another's row. */
    void add(Party from, int row) {
        add(from.tickets[row], from.origins[row], from.steps[row], from.rows, row);
    }

    void add(long ticket, int origin, int taken, Rows source, int row) {
        int index = rows.addCopy(source, row);
        if (index == tickets.length) {
            tickets = Arrays.copyOf(tickets, 2 * index);
            origins = Arrays.copyOf(origins, 2 * index);
            steps = Arrays.copyOf(steps, 2 * index);
        }
        tickets[index] = ticket;
        origins[index] = origin;
        steps[index] = taken;
    }

    /** Returns one row alone. */
    Party copyOf(int row) {
        return of(rows.copyOf(row), tickets[row], origins[row], steps[row]);
    }

    /** Returns the same walks one step further, where each has come to one row of an answer. */
    Party movedTo(Rows answer) {
        int[] further = new int[size()];
        Arrays.setAll(further, row -> steps[row] + 1);
        return new Party(answer, tickets, origins, further);
    }

    Walk onward(Route route) {
        return new Walk(
                route,
                Arrays.copyOf(tickets, size()),
                Arrays.copyOf(origins, size()),
                Arrays.copyOf(steps, size()),
                rows);
    }

    Walked back(boolean answersRepeat) {
        return new Walked(Arrays.copyOf(tickets, size()), Arrays.copyOf(steps, size()), rows, answersRepeat);
    }
}
