package dev.windlass.components.contraction.split;

import dev.windlass.api.Channel;
import dev.windlass.api.Finish;
import dev.windlass.api.Keys;
import dev.windlass.api.Loop;
import dev.windlass.api.LoopContext;
import dev.windlass.api.Outbox;
import dev.windlass.api.RowView;
import dev.windlass.api.Rows;
import dev.windlass.api.Superstep;
import dev.windlass.api.TableView;
import dev.windlass.components.contraction.store.Forest;
import dev.windlass.components.link.AccountId;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.TreeMap;
import java.util.function.IntConsumer;
import java.util.function.IntPredicate;

/**
 * Finds the new label of a large ring whose smallest id leaves it. Each partition tries its next few ids above the old
 * label, in order, and reports the first that stays in the ring, or else the last that it has tried. If the smallest id
 * reported is not in the ring, a {@link LabelScan} finds the label.
 */
final class LabelSearch implements Loop {
    /** Asks a partition for a new label. A row has an address in that partition, the old label, and the address of the ring's root. */
    static final Channel WANTED = Channel.byAddress("labels-wanted", 3);

    /** Reports a candidate to a root. A row has the root's address, an id, and 1 if that id stays in the ring. */
    static final Channel FOUND = Channel.byAddress("labels-found", 3);

    /** The most rings that are searched this way, since each costs a look at all ids. With more, they share one {@link LabelScan}. */
    private static final int MAX_RINGS = 16;

    /** The most ids that a partition tries for one ring. It tries fewer if those of all rings would not fit its heap. */
    private static final int IDS_TRIED = 2_048;
    // The further fields of a tried id: the ring's root, and 1 if it is the last that was tried although there may be
    // more.
    private static final int WANTED_ROOT = RootSearch.WIDTH;
    private static final int IS_LAST_TRIED = WANTED_ROOT + 1;

    static final int TRIED_WIDTH = IS_LAST_TRIED + 1;

    private final LoopContext context;
    private final Repair repair;
    private final RootSearch roots;

    private record Tried(AccountId id, int slot) {}

    LabelSearch(LoopContext context, Repair repair) {
        this.context = context;
        this.repair = repair;
        this.roots = new RootSearch(context, repair.triedLabels);
    }

    @Override
    public void entry(Superstep step) {
        for (int ring = 0; ring < repair.rings.size(); ring++) {
            int root = (int) repair.rings.get(ring, 0);
            for (int partition = 0; repair.needsLabel(ring) && partition < context.partitions(); partition++) {
                send(
                        step.outbox(WANTED),
                        Keys.address(partition, 0),
                        Repair.labelOf(step, root),
                        0,
                        Keys.address(context.partition(), root));
            }
        }
    }

    @Override
    public void step(Superstep step) {
        if (step.number() > 1) {
            roots.step(step);
            return;
        }
        Rows wanted = new Rows(WANTED.width());
        step.inbox(WANTED).forEach(batch -> wanted.addRange(batch, 0, batch.size()));
        if (wanted.size() > MAX_RINGS) {
            repair.untriedLabels.takeOver(wanted);
            return;
        }
        for (int row = 0; row < wanted.size(); row++) {
            int most = Math.clamp(Effort.fitting(step) / wanted.size(), 1, IDS_TRIED);
            List<Tried> ids = idsAfter(AccountId.read(wanted, row, 1), most, step);
            for (int next = 0; next < ids.size(); next++) {
                int tried = repair.triedLabels.add(
                        Keys.address(context.partition(), ids.get(next).slot), 0, 0, wanted.get(row, 2));
                repair.triedLabels.set(tried, IS_LAST_TRIED, next == most - 1 ? 1 : 0);
            }
        }
        roots.entry(step);
    }

    /** Returns the stage that follows this one, in which each root chooses its label among the reported ids. */
    static Loop choice(LoopContext context, Repair repair) {
        LabelScan scan = new LabelScan(context, repair);
        return new Loop() {
            @Override
            public void entry(Superstep step) {
                name(step, repair.triedLabels);
                Rows untried = repair.untriedLabels;
                // For the rings for which no ids were tried, report the old label. It is the smallest of all and does
                // not stay in the ring, so the root starts a LabelScan.
                for (int row = 0; row < untried.size(); row++) {
                    step.outbox(FOUND).send(untried.get(row, 2), untried.get(row, 1), 0);
                    step.outbox(FOUND).appendBytes(untried.bytes(), untried.bytesOffset(row), untried.bytesLength(row));
                }
            }

            @Override
            public void step(Superstep step) {
                if (step.number() == 1) {
                    choose(step, repair, scan);
                } else {
                    scan.step(step);
                }
            }

            @Override
            public void finish(Finish finish) {
                forEachSmallest(scan.found(), row -> keep(scan.found(), row, repair));
            }
        };
    }

    private List<Tried> idsAfter(AccountId label, int most, Superstep step) {
        TableView accounts = step.table(Forest.ACCOUNTS);
        IntPredicate stays = repair.staying(step);
        Comparator<Tried> order = Comparator.comparing(Tried::id);
        PriorityQueue<Tried> smallest = new PriorityQueue<>(order.reversed());
        for (int slot = 0; slot < accounts.size(); slot++) {
            AccountId id = AccountId.read(accounts, slot, 0);
            if ((smallest.size() < most || id.compareTo(smallest.element().id) < 0)
                    && id.compareTo(label) > 0
                    && stays.test(slot)) {
                smallest.add(new Tried(id, slot));
                if (smallest.size() > most) {
                    smallest.remove();
                }
            }
        }
        return smallest.stream().sorted(order).toList();
    }

    private static void name(Superstep step, Rows tried) {
        long named = -1;
        for (int row = 0; row < tried.size(); row++) {
            long root = tried.get(row, WANTED_ROOT);
            boolean stays = tried.get(row, RootSearch.SIZE) > 0 && tried.get(row, RootSearch.ROOT) == root;
            if (root != named && (stays || tried.get(row, IS_LAST_TRIED) != 0)) {
                send(
                        step.outbox(FOUND),
                        root,
                        step.table(Forest.ACCOUNTS),
                        Keys.addressIndex(tried.get(row, RootSearch.ACCOUNT)),
                        stays ? 1 : 0);
                named = root;
            }
        }
    }

    private static void choose(Superstep step, Repair repair, LabelScan scan) {
        Rows found = new Rows(FOUND.width());
        step.inbox(FOUND).forEach(batch -> found.addRange(batch, 0, batch.size()));
        forEachSmallest(found, row -> {
            if (found.get(row, 2) == 0) {
                scan.ask(step, found.get(row, 0));
            } else {
                keep(found, row, repair);
            }
        });
    }

    private static void keep(Rows found, int row, Repair repair) {
        repair.newLabels.add(found.get(row, 1), Keys.addressIndex(found.get(row, 0)));
        repair.newLabels.appendBytesOf(found, row);
    }

    /** Passes the row with the smallest id of each root to {@code action}. */
    private static void forEachSmallest(Rows found, IntConsumer action) {
        Map<Long, Integer> smallest = new TreeMap<>();
        for (int row = 0; row < found.size(); row++) {
            smallest.merge(
                    found.get(row, 0),
                    row,
                    (one, other) -> AccountId.compare(found, one, 1, found, other, 1) < 0 ? one : other);
        }
        smallest.values().forEach(action::accept);
    }

    static void send(Outbox outbox, long to, RowView ids, int row, long last) {
        byte[] text = ids.copyBytes(row);
        outbox.send(to, ids.get(row, 0), last);
        outbox.appendBytes(text, 0, text.length);
    }
}
