package dev.windlass.components.contraction;

import dev.windlass.api.Channel;
import dev.windlass.api.Outbox;
import dev.windlass.api.Rows;
import dev.windlass.api.Superstep;
import dev.windlass.components.contraction.caps.Standing;
import dev.windlass.components.contraction.store.Edge;
import dev.windlass.components.contraction.store.Handle;
import dev.windlass.components.link.LinkEnd;
import dev.windlass.components.link.LinkRows;

/**
 * Links of which one account has been looked up, on their way to the owner of the other, where they become
 * {@linkplain Edge edges}.
 */
final class HalfLinks {
    private static final int KNOWN_END = 1;
    private static final int KNOWN_ACCOUNT = 2;
    private static final int TIME = 3;
    private static final int TIE_BREAKER = 4;

    /**
     * Takes a half link to the owner of its unknown end. A row has that end's key and the fields above. Its bytes are those of a
     * {@linkplain LinkRows link} whose {@code src} is that end.
     */
    static final Channel CHANNEL = Channel.byKey("half-links", TIE_BREAKER + 1);

    /** After this many links, the share that became edges is used to reserve room for all, so that the rows need not grow again. */
    private static final int SAMPLE_LINKS = 2_000;

    private static final double SPARE_ROOM = 1.125;

    private final Outbox outbox;

    HalfLinks(Superstep step) {
        outbox = step.outbox(CHANNEL);
    }

    /**
     * Sends a link to the owner of the account that has not been looked up yet. The given row has the link's text ids and kind as
     * its bytes.
     *
     * @param knownAccount the address of the account that has been looked up, with its {@link Standing} bits, and with
     *     {@link Edge#SRC_BIT} if it is the link's src
     */
    void send(long otherKey, long knownEnd, long knownAccount, long time, long tieBreaker, Rows links, int row) {
        outbox.send(otherKey, knownEnd, knownAccount, time, tieBreaker);
        if (links.hasBytes()) {
            LinkRows.appendEndAndKind(links, row, Edge.isSrc(knownAccount) ? LinkEnd.DST : LinkEnd.SRC, outbox);
        }
    }

    /**
     * Adds an edge for each link that has arrived, unless it does not bind or its accounts were already joined at its time.
     *
     * @param expected about how many links have arrived, if they are many
     * @param own receives the edges whose near end is this partition's account and is the lower end, so that they need no further
     *     message
     */
    static void addEdges(
            Superstep step,
            OwnAccounts accounts,
            long expected,
            Rows own,
            Rows others,
            Screen screen,
            Sightings sightings) {
        int ownBefore = own.size();
        int othersBefore = others.size();
        long seen = 0;
        for (Rows links : step.inbox(CHANNEL)) {
            addEdges(links, accounts, own, others, screen, sightings);
            if (seen < SAMPLE_LINKS && seen + links.size() >= SAMPLE_LINKS) {
                double further = SPARE_ROOM * expected / (seen + links.size()) - 1;
                own.reserve((int) (further * (own.size() - ownBefore)));
                others.reserve((int) (further * (others.size() - othersBefore)));
            }
            seen += links.size();
        }
    }

    private static void addEdges(
            Rows links, OwnAccounts accounts, Rows own, Rows others, Screen screen, Sightings sightings) {
        Rows ids = LinkRows.srcIds(links);
        int[] slots = accounts.slotsOf(ids);
        for (int row = 0; row < slots.length; row++) {
            long time = links.get(row, TIME);
            long near = accounts.end(slots[row], time);
            long far = links.get(row, KNOWN_END);
            long account = accounts.account(slots[row], ids, row);
            boolean areApart = !Handle.isSameAccount(near, far);
            boolean isOwn =
                    areApart && Handle.isSameAccount(near, account) && Handle.priority(near) < Handle.priority(far);
            Rows out = screen.sort(account, links.get(row, KNOWN_ACCOUNT), time, links, row, isOwn ? own : others);
            if (areApart && out != null) {
                addEdge(links, row, near, account, out);
            }
        }
        for (int row = 0; row < slots.length; row++) {
            long known = Handle.address(links.get(row, KNOWN_ACCOUNT));
            sightings.addOwn(accounts.address(slots[row]), known, links.get(row, TIME), links, row);
        }
    }

    private static void addEdge(Rows links, int row, long near, long account, Rows out) {
        long farAccount = links.get(row, KNOWN_ACCOUNT);
        out.add(
                near,
                links.get(row, KNOWN_END),
                account | (~farAccount & Edge.SRC_BIT),
                farAccount,
                links.get(row, TIME),
                links.get(row, TIE_BREAKER));
        if (links.hasBytes()) {
            out.appendBytes(links.bytes(), LinkRows.kindOffset(links, row), LinkRows.kindLength(links, row));
        }
    }
}
