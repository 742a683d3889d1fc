package dev.windlass.components.contraction;

import dev.windlass.api.Aggregate;
import dev.windlass.api.Channel;
import dev.windlass.api.Dataflow;
import dev.windlass.api.KeyedRows;
import dev.windlass.api.Keys;
import dev.windlass.api.LoopContext;
import dev.windlass.api.LoopPhase;
import dev.windlass.api.Outbox;
import dev.windlass.api.Rows;
import dev.windlass.api.Superstep;
import dev.windlass.components.common.Endpoints;
import dev.windlass.components.contraction.store.Forest;
import dev.windlass.components.contraction.store.LinkStore;
import dev.windlass.components.link.LinkRows;

/**
 * Puts each link into the {@link LinkStore} once both of its accounts have been looked up. It is valid for one
 * superstep.
 *
 * <p>A link has an entry for each of its two accounts. The owner of one stores its entry, and sends the other entry to
 * the other's owner. For any one account it sends only the first few, stores the rest itself, and tells the owner so.
 * So a hub's owner gets a few messages from each partition, however many links the hub has.
 */
final class LinkKeeper implements Sightings {
    /**
     * Takes an entry for the link store to its account's owner. A row has the account, the value that names the
     * neighbour, and the first and last time. Its bytes are the link's kind.
     */
    private static final Channel ENDS = Channel.byAddress("link-ends", 4).asTrailing();

    /** Like {@link #ENDS} with only one time, for a link that was seen once, as most are. */
    private static final Channel SINGLE_ENDS =
            Channel.byAddress("single-link-ends", 3).asTrailing();

    /**
     * Takes a link between an account and a busy neighbour to the account's owner, which stores the entries of both. A
     * row is like those of {@link #ENDS}, with the neighbour's address in place of the value.
     */
    private static final Channel WITH_BUSY = Channel.byAddress("links-with-busy", 4);

    /** How many accounts the cluster had before it had a link store. If there were any, the store lacks their links. */
    private static final Aggregate EARLIER_ACCOUNTS = Aggregate.sum("accounts-before-links");

    private static final int OTHER = 1;
    private static final int FIRST_TIME = 2;
    private static final int LAST_TIME = 3;

    /**
     * The field of {@link #betweenAny} with the link's {@code src}. Such a row's key is the pair of its accounts'
     * {@link #numbers} plus a hash of the kind, which keeps a pair's many kinds out of one bucket.
     */
    private static final int SRC = 4;

    /**
     * An account counts as busy if the entries that all partitions might send for it exceed what one partition has to
     * store, divided by this.
     */
    private static final int ENDS_PER_BUSY_ACCOUNT = 32;

    /**
     * An account needs at least this many links in a superstep to count as busy. A busy account's links are stored in
     * several partitions, which every read must then ask, so a few ordinary repeats should not count.
     */
    private static final int LEAST_BUSY_COUNT = 5;

    private final int partition;
    private final LaterEnds later;
    private final LaterEnds.Store store;
    private final Outbox ends;
    private final Outbox singleEnds;
    private final Outbox withBusy;
    private final Repeats sent;

    /**
     * Each account whose owner has been told that this partition stores some of its links, and the window in which it
     * was last told, plus one.
     */
    private final KeyedRows keptHere = new KeyedRows(2);

    private final KeyedRows numbers = new KeyedRows(1);
    private final KeyedRows betweenAny = new KeyedRows(SRC + 1);

    /** The kind of the link that is being stored, as a range of a byte array. */
    private byte[] kind = {};

    private int kindOffset;
    private int kindLength;

    /** {@code links} is about how many links all partitions together have in this superstep. */
    private LinkKeeper(Superstep step, LoopContext context, LaterEnds later, long links) {
        this.later = later;
        partition = context.partition();
        store = later.open(step);
        ends = step.outbox(ENDS);
        singleEnds = step.outbox(SINGLE_ENDS);
        withBusy = step.outbox(WITH_BUSY);
        long ownEnds = 2 * Math.ceilDiv(links, context.partitions());
        sent = new Repeats(ownEnds, Math.max(LEAST_BUSY_COUNT, ownEnds / context.partitions() / ENDS_PER_BUSY_ACCOUNT));
    }

    static void declareIn(Dataflow flow) {
        flow.declare(LinkStore.LINKS, ENDS, SINGLE_ENDS, WITH_BUSY, EARLIER_ACCOUNTS);
    }

    /**
     * Counts the accounts that are older than the link store, if that has not been started yet. Call it in a pass's
     * first superstep, before any account is added.
     */
    static void enter(Superstep step) {
        if (step.sets(LinkStore.LINKS).isEmpty()) {
            step.contribute(EARLIER_ACCOUNTS, step.table(Forest.ACCOUNTS).size());
        }
    }

    /**
     * Starts the link store if it is empty, and records whether the cluster had accounts before it. Call it in the
     * superstep after {@link #enter}.
     */
    static void startIfEmpty(Superstep step) {
        if (step.sets(LinkStore.LINKS).isEmpty()) {
            LinkStore.start(step.sets(LinkStore.LINKS), step.aggregated(EARLIER_ACCOUNTS) == 0);
        }
    }

    /**
     * Stores the entries that have arrived, and returns a keeper for the links that this superstep looks up. Call it in
     * each superstep but the pass's first.
     */
    static LinkKeeper open(Superstep step, LoopContext context, LaterEnds later, long links) {
        storeEnds(step, later);
        LinkKeeper keeper = new LinkKeeper(step, context, later, links);
        for (Rows batch : step.inbox(WITH_BUSY)) {
            for (int row = 0; row < batch.size(); row++) {
                keeper.setKind(batch.bytes(), batch.bytesOffset(row), batch.bytesLength(row));
                keeper.keep(
                        batch.get(row, 0),
                        batch.get(row, OTHER),
                        batch.get(row, FIRST_TIME),
                        batch.get(row, LAST_TIME));
            }
        }
        return keeper;
    }

    /**
     * Stores the entries that other partitions have sent. {@link #open} does that in a superstep, and the pass's finish
     * must call it too.
     */
    static void storeEnds(LoopPhase phase, LaterEnds later) {
        LaterEnds.Store store = later.open(phase);
        phase.inbox(SINGLE_ENDS).forEach(batch -> storeEnds(batch, FIRST_TIME, store));
        phase.inbox(ENDS).forEach(batch -> storeEnds(batch, LAST_TIME, store));
    }

    private static void storeEnds(Rows batch, int lastTimeField, LaterEnds.Store store) {
        for (int row = 0; row < batch.size(); row++) {
            store.add(
                    Keys.addressIndex(batch.get(row, 0)),
                    batch.get(row, OTHER),
                    batch.get(row, FIRST_TIME),
                    batch.get(row, lastTimeField),
                    batch.bytes(),
                    batch.bytesOffset(row),
                    batch.bytesLength(row));
        }
    }

    @Override
    public void addOwn(long own, long other, long time, Rows links, int row) {
        setKind(links.bytes(), LinkRows.kindOffset(links, row), LinkRows.kindLength(links, row));
        keep(own, other, time, time);
    }

    /** Merges repeats of one link before anything is sent, since one pair may fill a window. */
    @Override
    public void add(long src, long dst, long time, Rows links, int row, boolean mayRepeat) {
        if (!mayRepeat) {
            setKind(links.bytes(), LinkRows.kindOffset(links, row), LinkRows.kindLength(links, row));
            sendBoth(src, dst, time, time);
            return;
        }
        long pair = Endpoints.pair(numbers.insert(src), numbers.insert(dst));
        int known = betweenAny.size();
        int offset = LinkRows.kindOffset(links, row);
        int length = LinkRows.kindLength(links, row);
        int link = betweenAny.insert(
                length == 0 ? pair : pair + Keys.hash(links.bytes(), offset, length), links.bytes(), offset, length);
        betweenAny.set(link, SRC, src);
        betweenAny.set(link, OTHER, dst);
        betweenAny.set(link, FIRST_TIME, link == known ? time : Math.min(time, betweenAny.get(link, FIRST_TIME)));
        betweenAny.set(link, LAST_TIME, Math.max(time, betweenAny.get(link, LAST_TIME)));
    }

    @Override
    public void flush() {
        Rows links = betweenAny.rows();
        for (int row = 0; row < links.size(); row++) {
            setKind(links.bytes(), links.bytesOffset(row), links.bytesLength(row));
            sendBoth(links.get(row, SRC), links.get(row, OTHER), links.get(row, FIRST_TIME), links.get(row, LAST_TIME));
        }
        betweenAny.clear();
    }

    /**
     * Sends a link's two entries to the owners of both its accounts at once, which needs no further superstep. If one
     * account is busy, the other's owner gets the whole link instead.
     */
    private void sendBoth(long src, long dst, long first, long last) {
        boolean srcIsBusy = isBusy(src);
        boolean dstIsBusy = isBusy(dst);
        if (srcIsBusy || dstIsBusy) {
            send(withBusy, srcIsBusy ? dst : src, srcIsBusy ? src : dst, first, last);
        } else {
            sendEnd(src, LinkStore.valueOf(dst), first, last);
            sendEnd(dst, LinkStore.valueOf(src), first, last);
        }
    }

    private void keep(long own, long other, long first, long last) {
        store.add(Keys.addressIndex(own), LinkStore.valueOf(other), first, last, kind, kindOffset, kindLength);
        boolean isElsewhere = Keys.addressPartition(other) != partition;
        if (isElsewhere && !isBusy(other)) {
            sendEnd(other, LinkStore.valueOf(own), first, last);
            return;
        }
        store.add(LinkStore.keyOf(other, partition), LinkStore.valueOf(own), first, last, kind, kindOffset, kindLength);
        int marked = keptHere.insert(other);
        if (isElsewhere && keptHere.get(marked, 1) != later.windowOf(first) + 1) {
            keptHere.set(marked, 1, later.windowOf(first) + 1);
            ends.send(other, LinkStore.markOf(partition), first, first);
        }
    }

    /** Counts one more link of an account, and tells whether it has had enough in this superstep to count as busy. */
    private boolean isBusy(long account) {
        sent.add(account);
        return sent.isFrequent(account);
    }

    private void setKind(byte[] bytes, int offset, int length) {
        kind = bytes;
        kindOffset = offset;
        kindLength = length;
    }

    private void sendEnd(long account, long value, long first, long last) {
        if (first == last) {
            singleEnds.send(account, value, first);
            appendKind(singleEnds);
        } else {
            send(ends, account, value, first, last);
        }
    }

    private void send(Outbox outbox, long account, long other, long first, long last) {
        outbox.send(account, other, first, last);
        appendKind(outbox);
    }

    private void appendKind(Outbox outbox) {
        if (kindLength > 0) {
            outbox.appendBytes(kind, kindOffset, kindLength);
        }
    }
}
