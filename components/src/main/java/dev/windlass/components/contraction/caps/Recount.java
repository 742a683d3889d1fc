package dev.windlass.components.contraction.caps;

import dev.windlass.api.Channel;
import dev.windlass.api.Dataflow;
import dev.windlass.api.Finish;
import dev.windlass.api.KeyedRows;
import dev.windlass.api.Keys;
import dev.windlass.api.LoopContext;
import dev.windlass.api.LoopPhase;
import dev.windlass.api.Rows;
import dev.windlass.api.SetsView;
import dev.windlass.api.Superstep;
import dev.windlass.api.TableView;
import dev.windlass.components.common.RowOrder;
import dev.windlass.components.contraction.backlog.Deferred;
import dev.windlass.components.contraction.store.Binding;
import dev.windlass.components.contraction.store.ForestPhase;
import dev.windlass.components.contraction.store.HeapCosts;
import dev.windlass.components.contraction.store.LinkStore;
import dev.windlass.components.contraction.store.Nodes;
import java.util.Arrays;

/**
 * Works out from the stored links when some of a partition's accounts became full, and corrects {@link Binding#FULL}. Release 0.7.0
 * could miss that an id had passed its cap, and then noticed it only at a later neighbour, or never.
 *
 * <p>It can only make a date earlier. If the links that are left exceed the cap in some window, so did those that were left then.
 */
public final class Recount {
    /** Asks a partition for its share of an account's links. A row has an address there, the account, the time before which they count, and its cap. */
    private static final Channel QUESTIONS = Channel.byAddress("recount-questions", 4);

    /** Takes a link to its account's owner. A row has the account, the link's first time, and the neighbour. */
    private static final Channel LINKS = Channel.byAddress("recounted-links", 3);

    private static final int TIME = 1;
    private static final int NEIGHBOUR = 2;

    private static final int SLOTS_PER_PASS = 1 << 18;
    private static final int BYTES_PER_NEIGHBOUR = 128;

    /** A pass reads about this many entries of the link store for the partition's own accounts, and counts each read as a page of them. */
    private static final int ENTRIES_PER_PASS = 1 << 18;

    private static final int LEAST_ENTRIES_PER_READ = 256;
    private static final int ENTRIES_PER_READ = 4_096;

    private final LoopContext context;
    private final BindingRules rules;
    private final Rows heard;

    // What the reads of this superstep have cost: entries of the link store, and neighbours that may be sent.
    private long entriesRead;
    private long neighboursDue;

    public Recount(LoopContext context, BindingRules rules) {
        this.context = context;
        this.rules = rules;
        heard = context.rows("recounted-links", LINKS.width());
    }

    public static void declareIn(Dataflow flow) {
        flow.declare(QUESTIONS, LINKS);
    }

    /** Starts on the slots from {@code first} on, and returns the first that is left for a later pass. Call it in a pass's first superstep. */
    public int begin(Superstep step, int first) {
        TableView accounts = accounts(step);
        Binding binding = Binding.of(step);
        NeighbourBounds bounds = new NeighbourBounds(step, rules);
        long mostDue = step.headroom().heapBytes() / BYTES_PER_NEIGHBOUR;
        int end = first + Math.min(accounts.size() - first, SLOTS_PER_PASS);
        int slot = first;
        for (; slot < end && entriesRead < ENTRIES_PER_PASS && neighboursDue <= mostDue; slot++) {
            if (Nodes.of(accounts, slot) == KeyedRows.ABSENT) {
                continue;
            }
            int cap = rules.capOf(accounts, slot);
            if (cap != BindingRules.NO_CAP
                    && cap < rules.largestCap()
                    && (binding.isFull(slot) || bounds.get(slot) > cap)) {
                long before = Math.min(binding.fullSince(slot), context.window() * context.windowMillis());
                read(step, Keys.address(context.partition(), slot), before, cap);
            }
        }
        return slot;
    }

    /** Call it in each superstep but the pass's first. */
    public void advance(Superstep step) {
        for (Rows questions : step.inbox(QUESTIONS)) {
            for (int row = 0; row < questions.size(); row++) {
                read(step, questions.get(row, 1), questions.get(row, 2), (int) questions.get(row, 3));
            }
        }
        Deferred.addAll(step.inbox(LINKS), heard);
    }

    /** Stores the corrections, after the pass's own full accounts, and returns their number. */
    public int finish(Finish finish) {
        TableView accounts = accounts(finish);
        int[] order = RowOrder.by(heard, 0, TIME);
        KeyedRows neighbours = new KeyedRows(1);
        int corrected = 0;
        for (int place = 0; place < order.length; place++) {
            int row = order[place];
            if (place > 0 && heard.get(order[place - 1], 0) != heard.get(row, 0)) {
                neighbours.clear();
            }
            int slot = Keys.addressIndex(heard.get(row, 0));
            int known = neighbours.size();
            if (neighbours.insert(heard.get(row, NEIGHBOUR)) == known
                    && known == rules.capOf(accounts, slot)
                    && Nodes.of(accounts, slot) != KeyedRows.ABSENT) {
                FullAccounts.fill(finish, slot, heard.get(row, TIME) / context.windowMillis() * context.windowMillis());
                corrected++;
            }
        }
        return corrected;
    }

    /** Sends the owner an account's earliest neighbours in this partition, up to one more than its cap. */
    private void read(Superstep step, long account, long before, int cap) {
        Binding binding = Binding.of(step);
        long key = LinkStore.keyOf(account, context.partition());
        int atOnce = HeapCosts.entriesPerRead(step, ENTRIES_PER_READ);
        // No account has had more neighbours than the largest cap before it was stored as full, so these are few.
        KeyedRows firstTimes = new KeyedRows(TIME + 1);
        for (SetsView.Position from = SetsView.Position.ofKey(key); from != null; ) {
            Rows entries = step.sets(LinkStore.LINKS).read(from, key, atOnce);
            entriesRead += Math.max(LEAST_ENTRIES_PER_READ, entries.size());
            for (int row = 0; row < entries.size(); row++) {
                long value = entries.get(row, SetsView.VALUE);
                long time = entries.get(row, SetsView.FIRST_TIME);
                if (time == SetsView.REMOVED || value == LinkStore.valueOf(account)) {
                    continue;
                }
                if (LinkStore.isMark(value)) {
                    step.outbox(QUESTIONS).send(value, account, before, cap);
                    neighboursDue += cap + 1;
                } else if (time < before && binding.mayBind(entries, row)) {
                    int known = firstTimes.size();
                    int neighbour = firstTimes.insert(LinkStore.neighbourIn(value));
                    firstTimes.set(
                            neighbour,
                            TIME,
                            neighbour == known ? time : Math.min(time, firstTimes.get(neighbour, TIME)));
                }
            }
            from = entries.size() < atOnce ? null : SetsView.Position.after(entries, atOnce - 1);
        }
        Arrays.stream(RowOrder.by(firstTimes.rows(), TIME, 0))
                .limit(cap + 1L)
                .forEach(row -> step.outbox(LINKS).send(account, firstTimes.get(row, TIME), firstTimes.get(row, 0)));
        neighboursDue += Math.min(cap + 1, firstTimes.size());
    }

    private TableView accounts(LoopPhase phase) {
        return ForestPhase.nodes(ForestPhase.live(phase, context.window()));
    }
}
