package dev.windlass.components.contraction.heights;

import dev.windlass.api.KeyedRows;
import dev.windlass.api.Rows;
import java.util.List;
import java.util.function.LongConsumer;

/**
 * Decides whether the {@link Detours} that were found keep the rings connected. It gets the facts of one
 * <em>hearing</em>, which is a joint check of the ends, lost links and detours of all partitions.
 *
 * <p>A link is <em>lost</em> if it is removed, or if one of its accounts leaves. Lost links that share accounts form a
 * <em>gap</em>. A path that used to join two accounts enters and leaves each gap at ends that stay. So if the staying
 * ends of every gap are connected among themselves, all that stays of a ring is connected. Two ends count as connected
 * if a detour joins them, or if both are firm (have a proven path to their ring's anchor).
 */
final class DetourJudge {
    // The fields of a row that tells the judge one Fact. Field 0 is the address that it is sent to.
    private static final int KIND = 1;
    private static final int ACCOUNT = 2;
    private static final int OTHER = 3;

    /** In a detour's row: how many accounts of all partitions were leaving when its search began. */
    private static final int KNOWN_LEAVERS = 4;

    static final int WIDTH = 5;

    enum Fact {
        FIRM_END,
        OPEN_END,
        LEAVER,
        LOST_LINK,
        /** A link from an end to an account that leaves. It is lost although it was not removed. */
        LINK_TO_LEAVER,
        DETOUR;

        static final List<Fact> ALL = List.of(values());

        long code() {
            return ALL.indexOf(this);
        }
    }

    // The fields of a row of "accounts", after the address. GAP and CONNECTED are the parent pointers of two union-find
    // structures, each stored as the parent's row plus one.
    private static final int GAP = 1;
    private static final int CONNECTED = 2;

    /**
     * The field that tells whether the account is proved connected, still unproved, or leaving: the code of FIRM_END,
     * OPEN_END or LEAVER plus one. It is 0 if the account is not an end.
     */
    private static final int STANDING = 3;

    /**
     * A field of the account that represents a <em>gap</em>, a group of lost links that share accounts. It tells
     * whether the gap's staying ends are connected: their common CONNECTED root plus one, {@link #APART} if their roots
     * differ, or 0 if there are no such ends.
     */
    private static final int JOINT = 4;

    private static final long APART = -1;

    /**
     * One pseudo-account that stands for the anchors of all rings. Ends of two different rings may then seem connected, which is
     * harmless, since no path ever led from one to the other.
     */
    private static final long ANCHOR = -1;

    private final KeyedRows accounts = new KeyedRows(JOINT + 1);

    DetourJudge(Iterable<Rows> batches) {
        Rows facts = new Rows(WIDTH);
        batches.forEach(batch -> facts.addRange(batch, 0, batch.size()));
        long leavers = 0;
        for (int row = 0; row < facts.size(); row++) {
            Fact fact = factOf(facts, row);
            int account = accounts.insert(facts.get(row, ACCOUNT));
            switch (fact) {
                case FIRM_END, OPEN_END, LEAVER -> accounts.set(account, STANDING, fact.code() + 1);
                case LOST_LINK, LINK_TO_LEAVER -> join(GAP, account, accounts.insert(facts.get(row, OTHER)));
                case DETOUR -> {}
            }
            leavers += fact == Fact.LEAVER ? 1 : 0;
        }
        connect(facts, touchesLeavers(facts) ? leavers : 0);
    }

    /**
     * Passes to {@code action} the address of each end that has to search further: it is not firm, and the accounts
     * that stay beside its lost links are not known to be connected to each other.
     */
    void forEachRefused(LongConsumer action) {
        for (int account = 0; account < accounts.size(); account++) {
            if (stays(account)) {
                int gap = rootOf(GAP, account);
                long joint = rootOf(CONNECTED, account) + 1L;
                long before = accounts.get(gap, JOINT);
                accounts.set(gap, JOINT, before == 0 || before == joint ? joint : APART);
            }
        }
        for (int account = 0; account < accounts.size(); account++) {
            if (is(account, Fact.OPEN_END) && accounts.get(rootOf(GAP, account), JOINT) == APART) {
                action.accept(accounts.get(account, 0));
            }
        }
    }

    /**
     * Tells whether an end that stays in its ring has a link to an account that leaves. Only then can a detour have
     * passed through an account that was later told to leave.
     */
    private boolean touchesLeavers(Rows facts) {
        for (int row = 0; row < facts.size(); row++) {
            if (factOf(facts, row) == Fact.LINK_TO_LEAVER && stays(accounts.find(facts.get(row, ACCOUNT)))) {
                return true;
            }
        }
        return false;
    }

    private void connect(Rows facts, long leaversToKnow) {
        for (int row = 0; row < facts.size(); row++) {
            int account = accounts.find(facts.get(row, ACCOUNT));
            if (factOf(facts, row) == Fact.FIRM_END) {
                join(CONNECTED, account, accounts.insert(ANCHOR));
            } else if (factOf(facts, row) == Fact.DETOUR && facts.get(row, KNOWN_LEAVERS) >= leaversToKnow) {
                int other = accounts.insert(facts.get(row, OTHER));
                if (stays(account) && stays(other)) {
                    join(CONNECTED, account, other);
                }
            }
        }
    }

    private boolean stays(int account) {
        return is(account, Fact.FIRM_END) || is(account, Fact.OPEN_END);
    }

    private boolean is(int account, Fact standing) {
        return accounts.get(account, STANDING) == standing.code() + 1;
    }

    private void join(int field, int one, int other) {
        int first = rootOf(field, one);
        int second = rootOf(field, other);
        if (first != second) {
            accounts.set(Math.max(first, second), field, Math.min(first, second) + 1L);
        }
    }

    /** Returns an account's root in the union-find of {@code field}, with path halving. */
    private int rootOf(int field, int account) {
        int at = account;
        while (accounts.get(at, field) != 0) {
            long above = accounts.get((int) accounts.get(at, field) - 1, field);
            if (above != 0) {
                accounts.set(at, field, above);
            }
            at = (int) accounts.get(at, field) - 1;
        }
        return at;
    }

    private static Fact factOf(Rows facts, int row) {
        return Fact.ALL.get((int) facts.get(row, KIND));
    }
}
