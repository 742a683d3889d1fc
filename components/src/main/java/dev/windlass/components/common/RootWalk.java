package dev.windlass.components.common;

import dev.windlass.api.Ends;
import dev.windlass.api.KeyedRows;
import dev.windlass.api.Keys;
import dev.windlass.api.PartitionView;
import dev.windlass.api.PublishedWindow;
import dev.windlass.api.Query;
import dev.windlass.api.Routing;
import dev.windlass.api.Rows;
import dev.windlass.api.TableView;
import dev.windlass.components.link.AccountId;
import dev.windlass.components.link.AccountIds;
import dev.windlass.components.read.LabelBatch;
import dev.windlass.components.read.Labels;
import dev.windlass.components.read.TaggedLabels;
import java.util.AbstractList;
import java.util.BitSet;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/**
 * Finds accounts' roots for lookups. Each account gets a row that is sent from partition to partition along its
 * parents, and comes back only once it has reached the root.
 */
final class RootWalk {
    private static final int NEXT = 0;

    /**
     * The field that has the key of the account's id when the row sets out, and that of the label once it has reached
     * the root. The row's bytes have the text.
     */
    private static final int ID = 1;

    private static final int ACCOUNT = 2;
    private static final int ROOT = 3;

    /**
     * At the start, 1 if the account's own address is wanted. Without that address, all rows for one parent are identical, so nodes
     * can cache their result.
     */
    private static final int WANTS_ADDRESS = ROOT;

    private static final int SIZE = 4;
    /** Once the row has reached the root, how many of its bytes are the label's. The {@link RingTags} follow those. */
    private static final int LABEL_BYTES = 5;

    private static final int WIDTH = 6;

    /** Stands in place of the account's address until it is found. */
    private static final long NOWHERE = -1;

    /** A flag in a row's {@code ACCOUNT} field, which says that the account is full, that is, over its cap. */
    private static final long IS_FULL = 1L << 62;

    final Query step = new Query("root-walk", Routing.BY_ADDRESS, (Query.BatchHandler) this::step);

    private final AccountLayout layout;
    private final RingTags tags;

    RootWalk(AccountLayout layout, RingTags tags) {
        this.tags = tags;
        this.layout = layout;
    }

    /** Returns an account's address and its root, or nothing if the account does not exist in the window. */
    Optional<LabelReader.Located> locate(PublishedWindow window, AccountId account) {
        Rows end = window.follow(step, starts(window, AccountIds.of(account), /* wantAddresses= */ true));
        if (end.get(0, ACCOUNT) == NOWHERE) {
            return Optional.empty();
        }
        int labelBytes = (int) end.get(0, LABEL_BYTES);
        Root root = new Root(
                end.get(0, ROOT),
                RingTags.labelIn(end, 0, ID, labelBytes),
                end.get(0, SIZE),
                RingTags.read(end, 0, labelBytes));
        return Optional.of(new LabelReader.Located(end.get(0, ACCOUNT) & ~IS_FULL, root, isFull(end, 0)));
    }

    /** Looks one account up, and waits for a failover if need be. */
    TaggedLabels lookUpOne(PublishedWindow window, AccountIds account) {
        Rows end = window.follow(step, starts(window, account, /* wantAddresses= */ false));
        return labelsOf(account, new Ends(new Rows[] {end}, new int[1], null)).found();
    }

    CompletableFuture<LabelBatch> lookUp(PublishedWindow window, AccountIds accounts) {
        CompletableFuture<Ends> ends = accounts.size() == 0
                ? CompletableFuture.completedFuture(new Ends(new Rows[0], new int[0], null))
                : window.followAll(step, starts(window, accounts, /* wantAddresses= */ false));
        return ends.thenApply(found -> labelsOf(accounts, found));
    }

    private static Rows starts(PublishedWindow window, AccountIds accounts, boolean wantAddresses) {
        Rows starts = new Rows(WIDTH, accounts.size());
        starts.reserveBytes(accounts.rows().bytesOffset(accounts.size()));
        for (int row = 0; row < accounts.size(); row++) {
            long key = accounts.rows().get(row, 0);
            starts.add(
                    Keys.address(Keys.partitionOf(key, window.partitions()), 0), key, NOWHERE, wantAddresses ? 1 : 0);
            starts.appendBytesOf(accounts.rows(), row);
        }
        return starts;
    }

    private static LabelBatch labelsOf(AccountIds accounts, Ends ends) {
        AccountIds labels = new AccountIds(ends.size());
        long[] sizes = new long[ends.size()];
        BitSet full = new BitSet(0);
        BitSet unanswered = new BitSet(0);
        int longestBytes = 0;
        for (int index = 0; index < sizes.length; index++) {
            Rows batch = ends.batchOf(index);
            int row = ends.rowOf(index);
            if (!ends.hasEnded(index)) {
                unanswered.set(index);
                labels.add(0);
                continue;
            }
            // For an account that does not exist these fields are zero, so it gets the size 0.
            labels.addKey(batch.get(row, ID), batch.bytes(), batch.bytesOffset(row), (int) batch.get(row, LABEL_BYTES));
            sizes[index] = batch.get(row, SIZE);
            longestBytes = Math.max(longestBytes, batch.bytesLength(row));
            if (isFull(batch, row)) {
                full.set(index);
            }
        }
        TaggedLabels found = new TaggedLabels(new Labels(accounts, labels, sizes), new TagsAt(ends), full);
        return new LabelBatch(found, unanswered, ends.failure(), longestBytes);
    }

    private static boolean isFull(Rows ends, int row) {
        return ends.get(row, ACCOUNT) != NOWHERE && (ends.get(row, ACCOUNT) & IS_FULL) != 0;
    }

    /** The list of each account's ring's counts of tags. An element is decoded from the answer's bytes only when it is read. */
    private static final class TagsAt extends AbstractList<Map<String, Long>> {
        private final Ends ends;

        TagsAt(Ends ends) {
            this.ends = ends;
        }

        @Override
        public Map<String, Long> get(int index) {
            Rows batch = ends.batchOf(index);
            int row = ends.rowOf(index);
            return ends.hasEnded(index) ? RingTags.read(batch, row, (int) batch.get(row, LABEL_BYTES)) : Map.of();
        }

        @Override
        public int size() {
            return ends.size();
        }
    }

    /** Takes each row of a request one step towards its root. */
    private Rows step(Rows request, PartitionView state) {
        Step step = new Step(state, request.size());
        if (request.size() > 1) {
            step.prefetch(request);
        }
        for (int row = 0; row < request.size(); row++) {
            step.take(request, row, step.slotOf(request, row));
        }
        return step.answer;
    }

    /** Builds one partition's answer to some rows. Tables that only some rows need are opened on first use. */
    private final class Step {
        final Rows answer;
        private final TableView accounts;
        private final PartitionView state;
        private @Nullable IntPredicate full;
        private @Nullable TableView labelTexts;
        private RingTags.@Nullable Appender counts;

        Step(PartitionView state, int rows) {
            this.state = state;
            this.accounts = state.table(layout.table());
            this.answer = new Rows(WIDTH, rows);
        }

        /** Loads the rows that a request names into the processor's cache, so that their cache misses overlap. */
        void prefetch(Rows request) {
            long[] keys = new long[request.size()];
            long[] slots = new long[request.size()];
            int keyCount = 0;
            int slotCount = 0;
            for (int row = 0; row < request.size(); row++) {
                if (request.get(row, ACCOUNT) == NOWHERE) {
                    keys[keyCount++] = request.get(row, ID);
                } else {
                    slots[slotCount++] = Keys.addressIndex(request.get(row, NEXT));
                }
            }
            accounts.prefetchSlots(slots, slotCount);
            accounts.prefetchKeys(keys, keyCount);
        }

        /** Returns the slot that a row names, by its id or by its address. */
        int slotOf(Rows request, int row) {
            return request.get(row, ACCOUNT) == NOWHERE
                    ? accounts.find(
                            request.get(row, ID), request.bytes(), request.bytesOffset(row), request.bytesLength(row))
                    : Keys.addressIndex(request.get(row, NEXT));
        }

        void take(Rows request, int row, int own) {
            long account = request.get(row, ACCOUNT);
            int slot = own;
            if (account == NOWHERE) {
                slot = layout.nodeOf(accounts, own);
                if (slot == KeyedRows.ABSENT) {
                    answer.add(PublishedWindow.END, 0, NOWHERE);
                    return;
                }
                full = full == null ? layout.fullAccounts(state) : full;
                account = request.get(row, WANTS_ADDRESS) == 0 ? 0 : Keys.address(state.partition(), slot);
                account |= full.test(own) ? IS_FULL : 0;
            }
            long parent = layout.parent(accounts, state.partition(), slot);
            if (parent == Keys.address(state.partition(), slot)) {
                addRoot(slot, parent);
            } else {
                answer.add(parent);
            }
            answer.set(row, ACCOUNT, account);
        }

        private void addRoot(int slot, long address) {
            if (labelTexts == null || counts == null) {
                labelTexts = state.table(AccountLayout.LABEL_TEXTS);
                counts = tags.in(state);
            }
            int row = layout.addLabel(accounts, labelTexts, slot, answer);
            answer.set(row, ID, answer.get(row, 0));
            answer.set(row, NEXT, PublishedWindow.END);
            answer.set(row, ROOT, address);
            answer.set(row, SIZE, layout.size(accounts, slot));
            answer.set(row, LABEL_BYTES, answer.bytesLength(row));
            counts.appendTo(answer, slot);
        }
    }
}
