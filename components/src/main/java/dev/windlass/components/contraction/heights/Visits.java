package dev.windlass.components.contraction.heights;

import dev.windlass.api.KeyedRows;
import dev.windlass.api.Keys;
import dev.windlass.api.LoopContext;
import dev.windlass.api.Rows;
import dev.windlass.components.contraction.store.HeightParts;
import java.util.function.LongConsumer;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/**
 * What one partition's {@link Searches} have seen. For each search it keeps a <em>visit</em> for every account that it knows of, with the
 * account from which it came there. It also keeps the search's <em>leads</em>: the accounts and pages of links that {@link Probes} have
 * reported, and that it has yet to read.
 */
final class Visits {
    static final int NONE = -1;

    /** The most searches at once. A visit's key packs the search's number and an account's address into one long. */
    static final int MOST_SEARCHES = 1 << (Long.SIZE - 1 - HeightParts.ADDRESS_BITS);

    // The fields of a row of "visits", after the key that packs its search and its account. FROM is the account from
    // which the search came.
    private static final int FROM = 1;

    /** One more than the number of links from the start, or 0 if no probe has reached the account yet. */
    private static final int REACHED = 2;

    /** 1 once the account's links have been read, or a probe that will read them is queued. */
    private static final int IS_COVERED = 3;

    private static final int EARLIER_VISIT = 4;

    private static final int EARLIER_LEAD = Probes.LEAD_WIDTH;

    // The fields of a row of "searches": the newest of the search's visits and of its unsent probes, and how many
    // accounts it knows of.
    private static final int LAST_VISIT = 0;
    private static final int LAST_LEAD = 1;
    private static final int COUNT = 2;

    private final KeyedRows visits;

    /**
     * A hash of each further page of links that a search has queued, so that none is queued twice. A collision only hides some links
     * from the search.
     */
    private final KeyedRows pages;

    private final Rows leads;
    private final Rows searches;

    /** The rows of {@link #leads} that are free for reuse, since their probes have been sent. */
    private final Rows freeLeads;

    Visits(LoopContext context) {
        visits = context.keyedRows("visits", EARLIER_VISIT + 1);
        pages = context.keyedRows("pages-of-searches", 1);
        leads = context.rows("open-leads", EARLIER_LEAD + 1);
        searches = context.rows("visits-of-searches", COUNT + 1);
        freeLeads = context.rows("free-leads", 1);
    }

    void addSearch() {
        searches.add(NONE, NONE);
    }

    /** Notes that a probe has reached an account. The shortest way there is kept. */
    void reach(int search, long account, long from, long distance) {
        int visit = visit(search, account);
        if (visits.get(visit, REACHED) == 0 || distance + 1 < visits.get(visit, REACHED)) {
            visits.set(visit, FROM, from);
            visits.set(visit, REACHED, distance + 1);
        }
    }

    /** Notes that an account's links are read or about to be, and returns false if that was already noted. */
    boolean cover(int search, long account) {
        int visit = visit(search, account);
        boolean isNew = visits.get(visit, IS_COVERED) == 0;
        visits.set(visit, IS_COVERED, 1);
        return isNew;
    }

    /**
     * Notes that a further page of an account's links is about to be read, and returns false if that was already noted. Forwarded
     * probes may reach one account many times, and each reports the same pages.
     */
    boolean coverPage(int search, long account, long place, long cursor) {
        int next = pages.size();
        return pages.insert(Keys.mix(Keys.mix(keyOf(search, account)) + place) + cursor) == next;
    }

    /**
     * Undoes {@link #cover} for an account that a probe failed to reach, for example because its link does not bind, so that another
     * link can still lead there. Does nothing if another probe has reached it.
     */
    void uncoverUnlessReached(int search, long account) {
        int visit = visit(search, account);
        if (visits.get(visit, REACHED) == 0) {
            visits.set(visit, IS_COVERED, 0);
        }
    }

    /**
     * Adds a lead, a probe that is still to be sent, to a search's stack, and returns its row in {@link #leads}. The
     * caller must fill in the first {@link Probes#LEAD_WIDTH} fields.
     */
    int pushLead(int search) {
        int lead;
        if (freeLeads.isEmpty()) {
            lead = leads.add();
        } else {
            lead = (int) freeLeads.get(freeLeads.size() - 1, 0);
            freeLeads.truncate(freeLeads.size() - 1);
        }
        leads.set(lead, EARLIER_LEAD, searches.get(search, LAST_LEAD));
        searches.set(search, LAST_LEAD, lead);
        return lead;
    }

    /**
     * Returns the row of the newest lead (a probe that is still to be sent), which is valid until the next is pushed,
     * or {@link #NONE}. Taking the newest first makes a search with many leads go deep before it goes wide.
     */
    int popLead(int search) {
        int lead = (int) searches.get(search, LAST_LEAD);
        if (lead != NONE) {
            searches.set(search, LAST_LEAD, leads.get(lead, EARLIER_LEAD));
            freeLeads.add(lead);
        }
        return lead;
    }

    boolean hasLeads(int search) {
        return searches.get(search, LAST_LEAD) != NONE;
    }

    Rows leads() {
        return leads;
    }

    /** Counts the accounts that a search knows of. */
    int count(int search) {
        return (int) searches.get(search, COUNT);
    }

    /** Returns the path from an account that the search has reached back to its start, as addresses. */
    long[] wayBack(int search, long account) {
        return LongStream.iterate(account, at -> at != Probes.FROM_NOWHERE, at -> visits.get(visit(search, at), FROM))
                .toArray();
    }

    void forEachReached(int search, LongConsumer action) {
        for (int visit = (int) searches.get(search, LAST_VISIT);
                visit != NONE;
                visit = (int) visits.get(visit, EARLIER_VISIT)) {
            if (visits.get(visit, REACHED) != 0) {
                action.accept(HeightParts.lengthen(visits.get(visit, 0)));
            }
        }
    }

    long size() {
        return (long) visits.size() + pages.size() + leads.size() + searches.size();
    }

    void clear() {
        visits.clear();
        pages.clear();
        Stream.of(leads, searches, freeLeads).forEach(Rows::clear);
    }

    private static long keyOf(int search, long account) {
        return (long) search << HeightParts.ADDRESS_BITS | HeightParts.shorten(account);
    }

    private int visit(int search, long account) {
        int next = visits.size();
        int visit = visits.insert(keyOf(search, account));
        if (visit == next) {
            visits.set(visit, EARLIER_VISIT, searches.get(search, LAST_VISIT));
            searches.set(search, LAST_VISIT, visit);
            searches.set(search, COUNT, searches.get(search, COUNT) + 1);
        }
        return visit;
    }
}
