package dev.windlass.components.contraction.heights;

import dev.windlass.api.Channel;
import dev.windlass.api.KeyedRows;
import dev.windlass.api.Keys;
import dev.windlass.api.Outbox;
import dev.windlass.api.Rows;
import dev.windlass.api.Superstep;
import dev.windlass.components.contraction.removal.Cut;
import dev.windlass.components.contraction.store.Binding;
import java.util.stream.IntStream;

/**
 * Answers the questions that {@link Searches} ask about one partition's accounts. It keeps no state.
 *
 * <p>A search checks whether an account that has lost a link is still connected to its ring. The ring has a tree of
 * links, in which an account's <em>height</em> rises with its distance from the root. The search's goal is an account
 * of that tree that is {@linkplain #isLowEnough far enough below} the one at which it started.
 *
 * <p>A <em>probe</em> is a message that reaches an account over a link. If that account is not a goal, its links are
 * read, and become further probes. A few of those are sent on at once, which saves the superstep of going back through
 * the search. The others are returned to the search as <em>leads</em>. A probe may also follow the tree towards its
 * root, where the heights are lower. That reads no stored links, and takes one superstep for each link.
 *
 * <p>A <em>blind</em> search is one from an account without a height, for which any account of the tree is a goal. Its
 * further probes mostly only <em>peek</em>: they check an account's height without reading its links. Most accounts
 * that a search knows of are those furthest from its start, so that saves most reads.
 */
final class Probes {
    // The fields of a lead, which is a probe that a search has yet to send. Field 0 is the address that it is for.
    static final int ACCOUNT = 1;

    /** The field with the neighbour from which the search came, or {@link #FROM_NOWHERE} at its start, or {@link #FOR_PAGE}. */
    static final int FROM = 2;

    static final long FROM_NOWHERE = -1;

    /** A value of {@link #FROM}: the account has been reached before, and the probe only reads a further page of its links. */
    static final long FOR_PAGE = -2;

    /** The field with when the link that the probe came by was first seen. For a further page, links from this time on are ignored. */
    static final int TIME = 3;

    static final int CURSOR = 4;

    /** How many entries of the link store to read, or 0 if the probe only follows the tree down or only checks the account's height. */
    static final int LIMIT = 5;

    /** The number of links from the search's start. */
    static final int DISTANCE = 6;

    static final int LEAD_WIDTH = 7;

    // A probe has all fields up to LEAD_WIDTH, and then these: its search's address, the ring's current and previous
    // tree of heights, and those below.
    static final int SEARCH = 7;
    static final int CURRENT = 8;
    static final int PREVIOUS = 9;

    /** The field with the height of the account at which the search started. The search looks for an account below that. */
    static final int CEILING = 10;

    /** The field with how many further accounts the probe may be forwarded to, without going back to its search. */
    static final int AHEAD = 11;

    /** The field with how many more links the probe may follow down the tree, towards the anchor. */
    static final int DESCENT = 12;

    /** 1 if the probe's search is blind, that is, started from an account without a height. */
    static final int IS_BLIND = 13;

    /** The tree in a probe whose search does not know its ring's tree yet, and so accepts an account of any tree. */
    static final long ANY_TREE = -1;

    static final int FIRST_LIMIT = 16;

    /**
     * The channel of probes. It is trailing, that is, its messages do not keep the loop going, since a search that has ended waits
     * for none.
     */
    static final Channel PROBES = Channel.byAddress("probes", IS_BLIND + 1).asTrailing();

    /**
     * Takes leads, the probes that were not sent on at once, back to their search. Field 0 has the search's address, so
     * the address that the lead is for comes last.
     */
    static final Channel LEADS = Channel.byAddress("leads", LEAD_WIDTH + 1).asTrailing();

    // Each probe is answered by one report. These are the report's fields, after the search's address and the probe's
    // ACCOUNT and FROM.
    static final int REPORTED_DISTANCE = 3;
    static final int TREE = 4;
    static final int LEVEL = 5;
    static final int OUTCOME = 6;

    /** The field with how many probes were forwarded from this one. The search has to wait for their reports too. */
    static final int SENT_ON = 7;

    static final Channel REPORTS =
            Channel.byAddress("probe-reports", SENT_ON + 1).asTrailing();

    // The bits of a report's OUTCOME. They say that the account was reached, that its links were read, and that it is
    // low enough to be the search's goal. None is set if the probe asked for a further page, came by a link that does
    // not bind, or met a leaving account.
    static final long IS_REACHED = 1;
    static final long IS_READ = 2;
    static final long IS_LOW = 4;

    /** The probed account has lost a link too, and is not yet known to be still connected. */
    static final long IS_OPEN_END = 8;

    private final int partition;
    private final Ends ends;

    Probes(int partition, Ends ends) {
        this.partition = partition;
        this.ends = ends;
    }

    /**
     * Tells whether an account at {@code level} of {@code tree} is far enough below a search's start, whose height is
     * {@code ceiling}, that the {@code distance} accounts of the path between them can be given rising levels.
     */
    static boolean isLowEnough(Trees trees, long ceiling, long tree, long level, long distance) {
        long height = trees.current() == ANY_TREE && tree != Tree.NONE ? level : trees.heightOf(tree, level);
        if (height == Trees.UNRANKED) {
            return false;
        }
        boolean isInSameTree = ceiling / Heights.LEVELS == height / Heights.LEVELS;
        return isInSameTree ? height + distance <= ceiling : height < ceiling && level + distance < Heights.LEVELS;
    }

    /**
     * Answers the probes in {@code probes}, which this partition's own searches made, and those from the inbox, which it adds to
     * them. Only links from before {@code joinedBefore} are followed.
     */
    void answer(Superstep step, Rows probes, Cut cut, long joinedBefore) {
        step.inbox(PROBES).forEach(batch -> probes.addRange(batch, 0, batch.size()));
        if (probes.isEmpty()) {
            return;
        }
        Heights heights = new Heights(step, partition);
        Binding binding = Binding.of(step);
        Pages pages = new Pages(step, partition, cut);
        Rows reports = new Rows(REPORTS.width(), probes.size());
        for (int probe = 0; probe < probes.size(); probe++) {
            long account = probes.get(probe, ACCOUNT);
            int slot = Keys.addressIndex(account);
            reports.add(probes.get(probe, SEARCH), account, probes.get(probe, FROM), probes.get(probe, DISTANCE));
            boolean reads = probes.get(probe, FROM) == FOR_PAGE;
            if (!reads && binding.admits(slot, probes.get(probe, TIME)) && !ends.isLeaving(slot)) {
                reads = reach(step, heights, probes, reports, probe);
                probes.set(probe, TIME, Math.min(joinedBefore, binding.fullSince(slot)));
            }
            if (reads) {
                pages.request(account, probes.get(probe, CURSOR), (int) probes.get(probe, LIMIT), probe);
            }
        }
        pages.read((probe, page) -> follow(step, probes, reports, probe, page));
        Outbox outbox = step.outbox(REPORTS);
        for (int probe = 0; probe < reports.size(); probe++) {
            outbox.sendCopy(reports, probe);
        }
    }

    /**
     * Fills in the report for a probe that has reached its account, and may forward the probe down the tree. Tells whether to read
     * the account's links.
     */
    private boolean reach(Superstep step, Heights heights, Rows probes, Rows reports, int probe) {
        int slot = Keys.addressIndex(probes.get(probe, ACCOUNT));
        Trees trees = new Trees(probes.get(probe, CURRENT), probes.get(probe, PREVIOUS));
        long distance = probes.get(probe, DISTANCE);
        boolean isLow = distance > 0
                && isLowEnough(
                        trees, probes.get(probe, CEILING), heights.treeOf(slot), heights.levelOf(slot), distance);
        boolean reads = !isLow && probes.get(probe, LIMIT) > 0;
        boolean isFirm = ends.isFirm(heights, trees, slot);
        boolean isOpenEnd = !isFirm && ends.find(slot) != KeyedRows.ABSENT;
        reports.set(probe, TREE, heights.treeOf(slot));
        reports.set(probe, LEVEL, heights.levelOf(slot));
        reports.set(
                probe,
                OUTCOME,
                IS_REACHED | (reads ? IS_READ : 0) | (isLow ? IS_LOW : 0) | (isOpenEnd ? IS_OPEN_END : 0));
        if (!isLow
                && probes.get(probe, DESCENT) > 0
                && isFirm
                && heights.levelOf(slot) > 0
                && heights.downOf(slot) != probes.get(probe, FROM)) {
            Rows next = next(probes, probe, heights.downOf(slot), /* time= */ -1);
            next.set(0, LIMIT, 0);
            next.set(0, DESCENT, probes.get(probe, DESCENT) - 1);
            step.outbox(PROBES).sendCopy(next, 0);
            reports.set(probe, SENT_ON, 1);
            // One probe now runs down the tree from here, so the account's other neighbours are not probed at once, but
            // are reported to the search for later.
            probes.set(probe, DESCENT, 0);
            probes.set(probe, AHEAD, 0);
        }
        return reads;
    }

    private void follow(Superstep step, Rows probes, Rows reports, int probe, Pages.Page page) {
        long account = probes.get(probe, ACCOUNT);
        long before = probes.get(probe, TIME);
        long search = probes.get(probe, SEARCH);
        Rows lead = new Rows(LEADS.width());
        int[] links = IntStream.range(page.from, page.to)
                .filter(entry -> page.mayBind(entry, before)
                        && page.neighbourOf(entry) != probes.get(probe, FROM)
                        && page.neighbourOf(entry) != account)
                .toArray();
        long ahead = probes.get(probe, AHEAD) - links.length;
        for (int entry : links) {
            Rows next = next(probes, probe, page.neighbourOf(entry), page.timeOf(entry));
            if (ahead >= 0 || probes.get(probe, IS_BLIND) != 0) {
                next.set(0, AHEAD, Math.max(0, ahead) / links.length);
                next.set(0, LIMIT, ahead >= 0 ? FIRST_LIMIT : 0);
                step.outbox(PROBES).sendCopy(next, 0);
                reports.set(probe, SENT_ON, reports.get(probe, SENT_ON) + 1);
            } else {
                addLead(lead, search, page.neighbourOf(entry), next, 0);
            }
        }
        for (int entry = page.from; entry < page.to; entry++) {
            if (page.isMark(entry)) {
                addPage(lead, probes, probe, page.placeOf(entry), Pages.FIRST, FIRST_LIMIT);
            }
        }
        if (page.next != Pages.END) {
            addPage(lead, probes, probe, Keys.address(partition, 0), page.next, page.nextLimit());
        }
        for (int row = 0; row < lead.size(); row++) {
            step.outbox(LEADS).sendCopy(lead, row);
        }
    }

    /** Returns one row, with the probe that goes on to a neighbour. */
    private static Rows next(Rows probes, int probe, long neighbour, long time) {
        Rows next = new Rows(PROBES.width(), 1);
        next.addCopy(probes, probe);
        next.set(0, 0, neighbour);
        next.set(0, ACCOUNT, neighbour);
        next.set(0, FROM, probes.get(probe, ACCOUNT));
        next.set(0, TIME, time);
        next.set(0, CURSOR, Pages.FIRST);
        next.set(0, LIMIT, FIRST_LIMIT);
        next.set(0, DISTANCE, probes.get(probe, DISTANCE) + 1);
        return next;
    }

    private static void addPage(Rows leads, Rows probes, int probe, long place, long cursor, int limit) {
        int lead = addLead(leads, probes.get(probe, SEARCH), place, probes, probe);
        leads.set(lead, FROM, FOR_PAGE);
        leads.set(lead, CURSOR, cursor);
        leads.set(lead, LIMIT, limit);
    }

    private static int addLead(Rows leads, long search, long place, Rows probes, int probe) {
        int lead = leads.add(search);
        for (int field = ACCOUNT; field < LEAD_WIDTH; field++) {
            leads.set(lead, field, probes.get(probe, field));
        }
        leads.set(lead, LEAD_WIDTH, place);
        return lead;
    }
}
