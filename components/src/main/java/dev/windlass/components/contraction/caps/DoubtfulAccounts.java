package dev.windlass.components.contraction.caps;

import dev.windlass.api.Dataflow;
import dev.windlass.api.LoopContext;
import dev.windlass.api.LoopPhase;
import dev.windlass.api.Rows;
import dev.windlass.api.Superstep;
import dev.windlass.api.Table;
import dev.windlass.api.TableSpec;
import dev.windlass.api.TableView;
import dev.windlass.components.common.AccountLayout;
import dev.windlass.components.contraction.removal.Cut;
import dev.windlass.components.contraction.removal.Lane;
import dev.windlass.components.contraction.removal.Retractions;
import dev.windlass.components.contraction.store.Forest;
import dev.windlass.components.contraction.store.LinkStore;

/**
 * Lists the accounts that are not full in a replay only thanks to its retractions. A backup cannot tell how long the first cluster took
 * for those. If it took longer, such an account may have been full there, so that its new links did not bind. The first
 * cluster may also have been faster, so an account that becomes full while a retraction is overdue is listed too. So is a full one
 * that gets a link then, which may keep it from being deleted.
 */
public final class DoubtfulAccounts {
    /** Each such account's id, and the first window in which it is in doubt. It is keyed by id, so it outlasts the account's slot. */
    public static final TableSpec TABLE = new TableSpec("doubtful-accounts", 2).startingEmpty();

    /** One row, with the two fields below. Both are 0 outside a replay. */
    private static final TableSpec REPLAY = new TableSpec("replayed-retractions", 3).startingEmpty();

    private static final int EARLIEST_UNTIL = 1;

    /** The running window, if a faster cluster might have applied one of its pending retractions in an earlier one, or else 0. */
    private static final int LATE_WINDOW = 2;

    private static final long NO_REPLAY = Long.MAX_VALUE;

    private DoubtfulAccounts() {}

    static void declareIn(Dataflow flow) {
        flow.declare(TABLE, REPLAY);
    }

    /**
     * Notes the beginning or the end of a replay, and whether it is behind with its retractions. Call it in a pass's first superstep,
     * before any retraction takes effect.
     */
    public static void followReplay(Superstep step, LoopContext context) {
        if (step.isReplayed() != isReplay(step)) {
            Table replay = step.table(REPLAY);
            replay.set(replay.insert(0), EARLIEST_UNTIL, step.isReplayed() ? earliestPending(step, context) : 0);
            replay.set(0, LATE_WINDOW, 0);
        }
        if (step.isReplayed() && context.pass() == 0) {
            boolean isLate = earliestPending(step, context) < context.window() * context.windowMillis();
            Table replay = step.table(REPLAY);
            replay.set(0, LATE_WINDOW, isLate ? context.window() : 0);
        }
    }

    /** Notes that a full account of this partition has a new link. */
    public static void noteLinkOfFull(LoopPhase phase, int slot) {
        TableView replay = phase.table(REPLAY);
        if (replay.size() > 0 && replay.get(0, LATE_WINDOW) != 0) {
            add(phase, slot, replay.get(0, LATE_WINDOW));
        }
    }

    /** Returns a time before which no retraction of the replay has its {@code until}. Outside a replay it is after all times. */
    static long earliestUntil(LoopPhase phase) {
        TableView replay = phase.table(REPLAY);
        return replay.size() == 0 || replay.get(0, EARLIEST_UNTIL) == 0 ? NO_REPLAY : replay.get(0, EARLIEST_UNTIL);
    }

    /** Lists an account of this partition, if this is a replay and it is not listed yet. */
    static void add(LoopPhase phase, int slot, long window) {
        TableView accounts = phase.table(Forest.ACCOUNTS);
        if (!isReplay(phase) || accounts.isVacant(slot)) {
            return;
        }
        Rows id = new Rows(1);
        AccountLayout.addKey(accounts, slot, id);
        Table listed = phase.table(TABLE);
        int next = listed.size();
        if (listed.insertKeysOf(id)[0] == next) {
            listed.set(next, 1, window);
        }
    }

    private static boolean isReplay(LoopPhase phase) {
        return earliestUntil(phase) != NO_REPLAY;
    }

    private static long earliestPending(LoopPhase phase, LoopContext context) {
        Cut applied = Retractions.applied(phase);
        long earliest = context.window() * context.windowMillis();
        for (Lane lane : Lane.values()) {
            long pending = Retractions.marked(phase).until(lane) > applied.until(lane)
                    ? applied.until(lane) + 1
                    : phase.sets(LinkStore.LINKS).firstFence(lane.number).orElse(earliest);
            earliest = Math.min(earliest, pending);
        }
        return earliest;
    }
}
