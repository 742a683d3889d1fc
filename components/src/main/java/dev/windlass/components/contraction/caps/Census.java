package dev.windlass.components.contraction.caps;

import dev.windlass.api.Aggregate;
import dev.windlass.api.Channel;
import dev.windlass.api.Dataflow;
import dev.windlass.api.Finish;
import dev.windlass.api.KeyedRows;
import dev.windlass.api.Keys;
import dev.windlass.api.LoopContext;
import dev.windlass.api.Outbox;
import dev.windlass.api.Rows;
import dev.windlass.api.Superstep;
import dev.windlass.components.contraction.backlog.Deferred;
import dev.windlass.components.contraction.removal.Retractions;
import dev.windlass.components.contraction.stages.Variables;
import dev.windlass.components.contraction.store.Binding;
import dev.windlass.components.contraction.store.CountingSort;
import dev.windlass.components.contraction.store.Handle;
import dev.windlass.components.contraction.store.LinkStore;
import java.util.Arrays;
import java.util.BitSet;
import java.util.stream.IntStream;

/**
 * Finds out which of one partition's accounts become full (get more neighbours than their cap) in a pass, and in which of its windows.
 * It takes these steps:
 *
 * <ol>
 *   <li>In superstep 2, and perhaps 3, the partitions that have the links report each sighting of a capped account to its owner.
 *   <li>In the next superstep, the owner counts. Each sighting raises its account's {@linkplain NeighbourBounds bound}, unless it is
 *       known to be a repeat. Only if the bound passes the cap are the account's stored links read.
 *   <li>In the two supersteps after that, any other partitions that store links of those accounts list them. If their answers would
 *       not fit the heap, this step is repeated for some accounts at a time.
 * </ol>
 *
 * <p>The owner tells the reporting partitions of each account that is full.
 */
public final class Census {
    /**
     * Reports a link of a capped account to its owner. A row has the account, its neighbour, the window, and the sender's partition
     * and the cap packed as an address.
     */
    public static final Channel SIGHTINGS = Channel.byAddress("capped-sightings", 4);

    /**
     * Tells a partition that an account is full. A row has an address in that partition, the account, and the window from which it
     * is full.
     */
    public static final Channel VERDICTS = Channel.byAddress("full-verdicts", 3).asTrailing();

    /** Is above 0 while some partition still has links to report, or is still counting. */
    public static final Aggregate MORE_TO_COME = Aggregate.sum("sightings-to-come");

    /** Asks a partition for its share of a hub's stored links. A row has an address in that partition, the hub, and the hub's cap. */
    private static final Channel QUESTIONS = Channel.byAddress("neighbour-questions", 3);

    private static final int NEIGHBOUR = 1;
    private static final int WINDOW = 2;
    private static final int SENDER_AND_CAP = 3;

    /** Stands in a report's {@link #NEIGHBOUR} field if the sender has no new link, and only wants to know whether the account is full. */
    private static final long NO_NEIGHBOUR = -1;

    /** Stands in a report's {@link #NEIGHBOUR} field if an export says that the account is full from the report's window on. */
    private static final long TOO_MANY = -2;

    /**
     * Stands in a report's {@link #SENDER_AND_CAP} field if the neighbour was read from the link store, so that nobody waits for an
     * answer.
     */
    private static final long STORED = -1;

    /** Stands in a report's {@link #WINDOW} field if a retraction of the running replay has removed the link. */
    private static final long LOST = -1;

    private static final long NOT_FULL = Long.MAX_VALUE;
    private static final int FIRST_TO_COUNT = 3;
    private static final int SUPERSTEPS_FOR_QUESTIONS = 2;

    /** A stored neighbour may be read here and elsewhere, and is copied on its way to the count. */
    private static final int HEAP_BYTES_PER_NEIGHBOUR = 512;

    private enum Progress {
        /** The superstep in which the count, or its latest round of questions, began. */
        COUNTED_IN,
        /** How many rows of {@link Census#doubtful} have had their accounts' links read. */
        READ
    }

    private final LoopContext context;
    private final BindingRules rules;
    private final FullAccounts full;
    private final Variables<Progress> progress;

    /**
     * The rows received on {@link #SIGHTINGS} for the accounts of which it is not yet decided whether they are full.
     */
    private final Rows heard;

    /** The rows of {@link #heard} for the accounts whose stored links have to be read. Those of one account are adjacent. */
    private final Rows doubtful;

    public Census(LoopContext context, BindingRules rules, FullAccounts full) {
        this.context = context;
        this.rules = rules;
        this.full = full;
        progress = new Variables<>(context, "census");
        heard = context.rows("heard-sightings", SIGHTINGS.width());
        doubtful = context.rows("doubtful-sightings", SIGHTINGS.width());
    }

    public static void declareIn(Dataflow flow) {
        flow.declare(Binding.FULL, Binding.GONE_WHILE_FULL, NeighbourBounds.TABLE, SIGHTINGS, VERDICTS, QUESTIONS);
        flow.declare(MORE_TO_COME, Finish.AWAITING_CLOSE);
        DoubtfulAccounts.declareIn(flow);
    }

    /** Reports a neighbour to the owner of an account that has a cap and {@linkplain Standing#mayFill is not known to be full}. */
    public static void tell(Outbox sightings, int sender, long account, long neighbour, long window) {
        sightings.send(Handle.address(account), neighbour, window, Keys.address(sender, Standing.capIn(account)));
    }

    /** Like {@link #tell}, for an account that passed its cap in another cluster, by links that may be gone since. */
    public static void tellFull(Outbox sightings, int sender, long account, long window) {
        tell(sightings, sender, account, TOO_MANY, window);
    }

    /** Asks a capped account's owner whether the account is full, without reporting a neighbour. */
    public static void ask(Outbox sightings, int sender, long account) {
        tell(sightings, sender, account, NO_NEIGHBOUR, 0);
    }

    /**
     * Runs one superstep of the count, and tells whether this partition now knows of all full accounts. Call it in each superstep
     * but the first.
     */
    public boolean advance(Superstep step) {
        boolean hasHeardAll = step.number() >= FIRST_TO_COUNT && step.aggregated(MORE_TO_COME) == 0;
        long countedIn = progress.get(Progress.COUNTED_IN);
        if (step.hasMessages()) {
            Deferred.addAll(step.inbox(SIGHTINGS), heard);
            answerQuestions(step);
        }
        if (countedIn == 0 && hasHeardAll) {
            progress.set(Progress.COUNTED_IN, step.number());
            count(step);
            readSome(step);
        } else if (countedIn != 0 && step.number() == countedIn + SUPERSTEPS_FOR_QUESTIONS) {
            decideAll(step, heard);
            heard.clear();
            readSome(step);
        }
        if (!heard.isEmpty()) {
            step.contribute(MORE_TO_COME, progress.get(Progress.COUNTED_IN) == 0 ? 0 : 1);
            step.voteToContinue();
        }
        return countedIn != 0 && hasHeardAll;
    }

    /**
     * Decides for each reported account whether its bound on neighbours stays within its cap. If not, it may be {@link #doubtful}.
     */
    private void count(Superstep step) {
        if (heard.isEmpty()) {
            return;
        }
        Binding binding = Binding.of(step);
        NeighbourBounds bounds = new NeighbourBounds(step, rules);
        bounds.fitMemory(step, context.partitions());
        for (Sightings own = new Sightings(heard); own.next(); ) {
            if (own.isAskedAbout && binding.isFull(own.slot)) {
                own.tellSenders(step, context.window());
                continue;
            }
            int added = own.countNew(bounds);
            // The bound may be beyond the cap even if nothing is added, since another id may have left it.
            int bound = bounds.get(own.slot);
            if (bound + added <= own.cap) {
                bounds.raise(own.slot, bound + added);
            } else if (own.windowOfFilling() == context.window() || bound == 0) {
                decide(step, bounds, own);
            } else if (bound + own.distinct <= own.cap) {
                bounds.raise(own.slot, bound + own.distinct);
            } else {
                own.copyTo(doubtful);
            }
        }
        heard.clear();
    }

    /**
     * Reads the stored links of the next {@link #doubtful} accounts, as many at a time as fit the heap. It stops once that many have
     * links in other partitions. Those stay in {@link #heard} until the others have answered.
     */
    private void readSome(Superstep step) {
        long most = Math.max(1, step.headroom().heapBytes() / HEAP_BYTES_PER_NEIGHBOUR);
        int row = (int) progress.get(Progress.READ);
        for (long awaited = 0; row < doubtful.size() && awaited < most; ) {
            int first = row;
            Rows wanted = new Rows(StoredNeighbours.WANTED_WIDTH);
            for (long neighbours = 0; row < doubtful.size() && neighbours < most; ) {
                long account = doubtful.get(row, 0);
                int cap = Keys.addressIndex(doubtful.get(row, SENDER_AND_CAP));
                wanted.add(Keys.addressIndex(account), cap);
                neighbours += cap + 1;
                while (row < doubtful.size() && doubtful.get(row, 0) == account) {
                    row++;
                }
            }
            Rows sightings = new Rows(SIGHTINGS.width());
            sightings.addRange(doubtful, first, row);
            awaited += readStored(step, wanted, sightings);
        }
        if (row == doubtful.size()) {
            doubtful.clear();
            row = 0;
        }
        progress.set(Progress.READ, row);
        if (!heard.isEmpty()) {
            progress.set(Progress.COUNTED_IN, step.number());
        }
    }

    /** Decides for some accounts, or asks other partitions about them. Returns about how many neighbours those may report. */
    private long readStored(Superstep step, Rows wanted, Rows sightings) {
        KeyedRows spread = new KeyedRows(2);
        StoredNeighbours.list(step, context.partition(), wanted, new StoredNeighbours.Listener() {
            @Override
            public void neighbour(long account, long neighbour) {
                sightings.add(account, neighbour, context.window(), STORED);
            }

            @Override
            public void lost(long account, long neighbour) {
                sightings.add(account, neighbour, LOST, STORED);
            }

            @Override
            public void elsewhere(long account, int cap, int partition) {
                step.outbox(QUESTIONS).send(Keys.address(partition, 0), account, cap);
                spread.set(spread.insert(account), 1, cap + 1L);
            }
        });
        Rows whole = new Rows(SIGHTINGS.width());
        for (int row = 0; row < sightings.size(); row++) {
            (spread.find(sightings.get(row, 0)) == KeyedRows.ABSENT ? whole : heard).addCopy(sightings, row);
        }
        decideAll(step, whole);
        return IntStream.range(0, spread.size())
                .mapToLong(row -> spread.get(row, 1))
                .sum();
    }

    private void answerQuestions(Superstep step) {
        Rows wanted = new Rows(StoredNeighbours.WANTED_WIDTH);
        for (Rows questions : step.inbox(QUESTIONS)) {
            for (int row = 0; row < questions.size(); row++) {
                wanted.add(LinkStore.keyOf(questions.get(row, 1), context.partition()), questions.get(row, 2));
            }
        }
        StoredNeighbours.list(step, context.partition(), wanted, new StoredNeighbours.Listener() {
            @Override
            public void neighbour(long account, long neighbour) {
                step.outbox(SIGHTINGS).send(account, neighbour, context.window(), STORED);
            }

            @Override
            public void lost(long account, long neighbour) {
                step.outbox(SIGHTINGS).send(account, neighbour, LOST, STORED);
            }

            @Override
            public void elsewhere(long account, int cap, int partition) {
                throw new IllegalStateException("Only an account's owner has marks");
            }
        });
    }

    /**
     * Decides for each account in {@code rows} whether it is full. The rows must have all of the account's neighbours,
     * or at least more than its cap.
     */
    private void decideAll(Superstep step, Rows rows) {
        if (rows.isEmpty()) {
            return;
        }
        NeighbourBounds bounds = new NeighbourBounds(step, rules);
        for (Sightings own = new Sightings(rows); own.next(); ) {
            decide(step, bounds, own);
        }
    }

    /**
     * Counts an account's distinct neighbours, stores that as its upper bound on neighbours, and reports the account if
     * it is full. The count may include later windows that end up not sharing this pass, but is an upper bound even
     * then.
     */
    private void decide(Superstep step, NeighbourBounds bounds, Sightings own) {
        long window = own.windowOfFilling();
        int withLost = own.distinct + own.countLost();
        // The bound keeps the lost neighbours, so that the account is read again when it would have passed its cap with
        // them.
        bounds.reset(own.slot, withLost <= own.cap ? withLost : own.distinct);
        boolean isSpared = withLost > Math.max(own.cap, own.distinct) && window > context.window();
        if (isSpared || (window != NOT_FULL && step.isReplayed() && Retractions.areOverdue(step, context))) {
            DoubtfulAccounts.add(step, own.slot, context.window());
        }
        if (window == NOT_FULL) {
            own.noteCounted(bounds);
        } else {
            full.add(own.slot, window);
            own.tellSenders(step, window);
        }
    }

    /** Goes through some rows of {@link #SIGHTINGS}, one account at a time. */
    private final class Sightings {
        private final Rows rows;
        private final int[] order;

        /** The present account's distinct neighbours, each with the first window in which it was seen. */
        private final KeyedRows neighbours = new KeyedRows(2);

        private final BitSet senders = new BitSet();
        private int from;
        private int to;

        /** The window from which a report says that the present account is full, or {@link #NOT_FULL}. */
        private long saidFull;

        int slot;
        int cap;
        boolean isAskedAbout;

        /** How many distinct neighbours the present account has, up to one more than its cap. {@link #windowOfFilling} sets it. */
        int distinct;

        Sightings(Rows rows) {
            this.rows = rows;
            KeyedRows accounts = new KeyedRows(1);
            accounts.reserve(rows.size());
            int[] numbers = new int[rows.size()];
            Arrays.setAll(numbers, row -> accounts.insert(rows.get(row, 0)));
            order = CountingSort.order(numbers, accounts.size());
        }

        boolean next() {
            from = to;
            if (from == order.length) {
                return false;
            }
            long account = rows.get(order[from], 0);
            slot = Keys.addressIndex(account);
            isAskedAbout = false;
            saidFull = NOT_FULL;
            for (; to < order.length && rows.get(order[to], 0) == account; to++) {
                isAskedAbout |= rows.get(order[to], NEIGHBOUR) == NO_NEIGHBOUR;
                if (rows.get(order[to], NEIGHBOUR) == TOO_MANY) {
                    saidFull = Math.min(saidFull, rows.get(order[to], WINDOW));
                }
            }
            // The first row has the cap: rows read from the link store, which lack it, come after all reported ones.
            cap = Keys.addressIndex(rows.get(order[from], SENDER_AND_CAP));
            return true;
        }

        /**
         * Returns an upper bound on how many of the current account's reported neighbours are not yet included in its
         * stored bound on neighbours.
         */
        int countNew(NeighbourBounds bounds) {
            if (saidFull != NOT_FULL) {
                return cap + 1;
            }
            int count = 0;
            for (int place = from; place < to; place++) {
                long neighbour = rows.get(order[place], NEIGHBOUR);
                count += neighbour != NO_NEIGHBOUR && bounds.isNew(slot, neighbour) ? 1 : 0;
            }
            return count;
        }

        /** Counts the neighbours that the present account has {@link #LOST}, and that {@link #windowOfFilling} has not found again. */
        int countLost() {
            int count = 0;
            for (int place = from; place < to; place++) {
                boolean isLost = rows.get(order[place], WINDOW) == LOST;
                count += isLost && neighbours.find(rows.get(order[place], NEIGHBOUR)) == KeyedRows.ABSENT ? 1 : 0;
            }
            return count;
        }

        /** Remembers the neighbours that {@link #windowOfFilling} has just collected as counted. */
        void noteCounted(NeighbourBounds bounds) {
            for (int row = neighbours.size() - 1; row >= 0; row--) {
                bounds.noteCounted(slot, neighbours.get(row, 0));
            }
        }

        /** Returns the first window by which the present account has more distinct neighbours than its cap, or {@link #NOT_FULL}. */
        long windowOfFilling() {
            neighbours.truncate(0);
            for (int place = from; place < to; place++) {
                long neighbour = rows.get(order[place], NEIGHBOUR);
                if (neighbour != NO_NEIGHBOUR && neighbour != TOO_MANY && rows.get(order[place], WINDOW) != LOST) {
                    int known = neighbours.size();
                    int row = neighbours.insert(neighbour);
                    long window = rows.get(order[place], WINDOW);
                    neighbours.set(row, 1, row == known ? window : Math.min(window, neighbours.get(row, 1)));
                }
            }
            distinct = saidFull == NOT_FULL ? Math.min(neighbours.size(), cap + 1) : cap + 1;
            if (neighbours.size() <= cap) {
                return saidFull;
            }
            long[] firstWindows = new long[neighbours.size()];
            Arrays.setAll(firstWindows, row -> neighbours.get(row, 1));
            Arrays.sort(firstWindows);
            return Math.min(saidFull, firstWindows[cap]);
        }

        void tellSenders(Superstep step, long window) {
            senders.clear();
            for (int place = from; place < to; place++) {
                if (rows.get(order[place], SENDER_AND_CAP) != STORED) {
                    senders.set(Keys.addressPartition(rows.get(order[place], SENDER_AND_CAP)));
                }
            }
            long account = Keys.address(context.partition(), slot);
            senders.stream().forEach(sender -> step.outbox(VERDICTS).send(Keys.address(sender, 0), account, window));
        }

        void copyTo(Rows out) {
            for (int place = from; place < to; place++) {
                out.addCopy(rows, order[place]);
            }
        }
    }
}
