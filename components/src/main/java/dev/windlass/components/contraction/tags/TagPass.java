package dev.windlass.components.contraction.tags;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.nio.charset.StandardCharsets.UTF_8;

import dev.windlass.api.Channel;
import dev.windlass.api.Dataflow;
import dev.windlass.api.Declaration;
import dev.windlass.api.Finish;
import dev.windlass.api.KeyedRows;
import dev.windlass.api.Keys;
import dev.windlass.api.Loop;
import dev.windlass.api.LoopContext;
import dev.windlass.api.LoopPhase;
import dev.windlass.api.Outbox;
import dev.windlass.api.Rows;
import dev.windlass.api.Superstep;
import dev.windlass.api.Table;
import dev.windlass.api.TableView;
import dev.windlass.components.contraction.store.Forest;
import dev.windlass.components.contraction.store.Nodes;
import java.util.List;
import java.util.function.IntToLongFunction;

/**
 * One partition's work on the {@link TagBook} in one pass.
 *
 * <ol>
 *   <li>In the first superstep, partition 0 has all changes of tags in their order. It numbers new tags, and tells
 *       each account's owner the net change.
 *   <li>In the next superstep the owners set the accounts' own tags. No root is attached that early, so each has its
 *       final tags by then.
 *   <li>A change of an attached account climbs from parent to parent, and is added to the root that it meets.
 *   <li>A root that is attached hands its own tags and its counts to its survivor. A change that reaches it later
 *       climbs on.
 * </ol>
 */
public final class TagPass {
    /** Tells a partition of a new tag. A row has an address there and the tag's number, and its name as the bytes. */
    private static final Channel NAMES = Channel.byAddress("tag-names-to-all", 2);

    /** Takes this pass's changes of tags to their accounts' owners. A row is as in {@link TagBook#MARKS}. */
    private static final Channel MARKS = Channel.byKey("tag-changes", 3);

    private static final Channel CLIMBING = Channel.byAddress("tag-climbs", CountChanges.WIDTH);
    private static final Channel TO_SURVIVORS =
            Channel.byAddress("tags-attached", CountChanges.WIDTH).asTrailing();

    public static final List<Declaration> CHANNELS = List.of(NAMES, MARKS, CLIMBING, TO_SURVIVORS);

    private final LoopContext context;
    private final TagPrefixes prefixes;

    /**
     * A row for each account whose own tags this pass has changed: its slot, the bits of the tags added, and those of
     * the tags removed.
     */
    private final Rows changed;

    /**
     * What a superstep has done with the changes of counts that are on their way up to their roots.
     *
     * @param arrived the changes that it has added to roots
     * @param goOn whether it has sent any further up
     */
    public record Climbs(Rows arrived, boolean goOn) {}

    public TagPass(LoopContext context, TagPrefixes prefixes) {
        this.context = context;
        this.prefixes = prefixes;
        changed = context.rows("changed-tags", 3);
    }

    /** Returns the changes of own tags so far. A caller may clear them between two supersteps. */
    public Rows changed() {
        return changed;
    }

    /**
     * Turns some rows of {@link #changed} into changes of counts for a rebuild's forest, addressed by that forest's
     * present parents. {@link #climbing} takes them to the roots.
     */
    public static Rows climbsOf(LoopPhase forest, Rows changed) {
        CountChanges onward = new CountChanges();
        addClimbs(forest, changed, 0, onward);
        return onward.toRows();
    }

    /**
     * Returns a loop that does nothing but take some changes from {@link #climbsOf} up to their roots, and add them to
     * the counts there.
     */
    public static Loop climbing(LoopContext context, Rows climbs) {
        TagPass tags = new TagPass(context, TagPrefixes.NONE);
        return new Loop() {
            @Override
            public void entry(Superstep step) {
                startClimbs(step, climbs);
            }

            @Override
            public void step(Superstep step) {
                tags.advance(step);
            }
        };
    }

    public static void startClimbs(Superstep step, Rows climbs) {
        for (int row = 0; row < climbs.size(); row++) {
            step.outbox(CLIMBING).sendCopy(climbs, row);
        }
    }

    /**
     * Subtracts the own tags of accounts that are about to leave their {@code nodes} from the counts at their rings'
     * {@code roots}.
     */
    public static void withdraw(Superstep step, int[] nodes, IntToLongFunction roots) {
        TagBook book = new TagBook(step::table);
        CountChanges lost = new CountChanges();
        for (int index = 0; book.tags() > 0 && index < nodes.length; index++) {
            if (!Forest.isRoot(step.table(Forest.ACCOUNTS), nodes[index])) {
                lost.addEach(roots.applyAsLong(index), book.ownOfSlot(nodes[index]), -1);
            }
        }
        lost.sendTo(step.outbox(TO_SURVIVORS));
    }

    public static void declareIn(Dataflow flow) {
        flow.declare(TagBook.NAMES, TagBook.PREFIXES, TagBook.MARKS, TagBook.BELOW, TagBook.MARKED);
        flow.declare(Stamps.STORED, UnusedRemovals.STORED);
        CHANNELS.forEach(flow::declare);
    }

    public void enter(Superstep step) {
        if (step.table(TagBook.PREFIXES).size() == 0) {
            storePrefixes(step);
        }
        if (context.partition() == LoopContext.ORDERED_PARTITION) {
            sendMarks(step);
        }
    }

    /**
     * Stores new tags and changes of tags, and moves changes of counts one level up towards their roots. Call it first
     * in each superstep but the pass's first.
     */
    public Climbs advance(Superstep step) {
        for (Rows names : step.inbox(NAMES)) {
            for (int row = 0; row < names.size(); row++) {
                storeName(step, names.copyBytes(row), (int) names.get(row, 1));
            }
        }
        Rows arrived = new Rows(CountChanges.WIDTH);
        if (step.table(TagBook.NAMES).size() == 0) {
            return new Climbs(arrived, /* goOn= */ false);
        }
        CountChanges onward = new CountChanges();
        int known = changed.size();
        step.inbox(MARKS).forEach(marks -> mark(step, marks));
        addClimbs(step, changed, known, onward);
        step.inbox(CLIMBING).forEach(changes -> climb(step, changes, onward, arrived));
        onward.sendTo(step.outbox(CLIMBING));
        addToSurvivors(step);
        return new Climbs(arrived, !onward.isEmpty());
    }

    /**
     * Sends the tags of some roots' rings to the roots that they will be attached to. Call it just before they are.
     * {@code survivors} gives that address for each index of {@code roots}.
     */
    public static void handOver(Superstep step, int[] roots, IntToLongFunction survivors) {
        TagBook book = new TagBook(step::table);
        if (book.tags() == 0) {
            return;
        }
        TableView accounts = step.table(Forest.ACCOUNTS);
        CountChanges moved = new CountChanges();
        for (int index = 0; index < roots.length; index++) {
            long survivor = survivors.applyAsLong(index);
            moved.addEach(survivor, book.ownOfSlot(roots[index]), 1);
            for (int tag = Forest.size(accounts, roots[index]) == 1 ? book.tags() : 0; tag < book.tags(); tag++) {
                moved.add(survivor, tag, book.below(roots[index], tag));
            }
        }
        moved.sendTo(step.outbox(TO_SURVIVORS));
    }

    public void finish(Finish finish) {
        addToSurvivors(finish);
    }

    private void storePrefixes(Superstep step) {
        for (String rule : prefixes.rules()) {
            String name = TagPrefixes.nameOf(rule);
            int tag = prefixes.names().indexOf(name);
            storeName(step, name.getBytes(US_ASCII), tag);
            byte[] prefix = TagPrefixes.prefixOf(rule).getBytes(UTF_8);
            step.table(TagBook.PREFIXES).insert(tag, prefix, 0, prefix.length);
        }
    }

    private static void storeName(Superstep step, byte[] name, int tag) {
        Table names = step.table(TagBook.NAMES);
        names.set(names.insert(Keys.hash(name, 0, name.length), name, 0, name.length), TagBook.NUMBER, tag);
    }

    private void sendMarks(Superstep step) {
        List<Rows> input = step.input();
        numberNewTags(step, input);
        TimeOrder order = TimeOrder.ofPass(step, context.pass());
        KeyedRows marks = changesIn(step, input, new Stamps(step, input), order);
        order.store();
        Outbox owners = step.outbox(MARKS);
        for (int row = 0; row < marks.size(); row++) {
            owners.sendCopy(marks, row);
        }
    }

    private void numberNewTags(Superstep step, List<Rows> input) {
        TagBook book = new TagBook(step::table);
        TagRows.forEach(input, (batch, row) -> {
            byte[] name = TagRows.nameBytes(batch, row);
            // Ignore a new tag beyond the limit. That should not occur, since the node that logs a change refuses it.
            if (TagRows.adds(batch, row) && book.numberOf(name) == TagBook.UNKNOWN && book.tags() < TagRows.MAX_TAGS) {
                announce(step, name, book.tags());
            }
        });
    }

    /** Returns each account's net change of numbered tags in some input, as rows of {@link TagBook#MARKS}. */
    KeyedRows changesIn(Superstep step, List<Rows> input, Stamps stamps, TimeOrder order) {
        TagBook book = new TagBook(step::table);
        KeyedRows marks = new KeyedRows(MARKS.width());
        TagRows.forEach(input, (batch, row) -> {
            int tag = book.numberOf(TagRows.nameBytes(batch, row));
            if (stamps.admits(batch, row) && order.admits(batch, row) && tag != TagBook.UNKNOWN) {
                int mark = TagRows.insertAccount(batch, row, marks);
                int set = TagRows.adds(batch, row) ? TagBook.ADDED : TagBook.REMOVED;
                int cleared = TagRows.adds(batch, row) ? TagBook.REMOVED : TagBook.ADDED;
                marks.set(mark, set, marks.get(mark, set) | 1L << tag);
                marks.set(mark, cleared, marks.get(mark, cleared) & ~(1L << tag));
            }
        });
        return marks;
    }

    /** Stores what partition 0 keeps on disk of the changes in a window's pass. */
    void remember(Finish finish, long window) {
        if (context.partition() != LoopContext.ORDERED_PARTITION) {
            return;
        }
        Stamps.store(finish, window);
        TagBook book = new TagBook(finish::table);
        TagRows.forEach(finish.input(), (batch, row) -> {
            if (!TagRows.adds(batch, row) && book.numberOf(TagRows.nameBytes(batch, row)) == TagBook.UNKNOWN) {
                UnusedRemovals.store(finish, window, batch, row);
            }
        });
    }

    private void announce(Superstep step, byte[] name, int tag) {
        storeName(step, name, tag);
        Outbox all = step.outbox(NAMES);
        for (int partition = 0; partition < context.partitions(); partition++) {
            all.send(Keys.address(partition, 0), tag);
            all.appendBytes(name, 0, name.length);
        }
    }

    void mark(LoopPhase phase, Rows changes) {
        TagBook book = new TagBook(phase::table);
        Table marks = phase.table(TagBook.MARKS);
        TableView accounts = phase.table(Forest.ACCOUNTS);
        for (int row = 0; row < changes.size(); row++) {
            long key = changes.get(row, 0);
            byte[] text = changes.copyBytes(row);
            long before = book.own(key, text);
            long added = changes.get(row, TagBook.ADDED);
            long removed = changes.get(row, TagBook.REMOVED);
            // A change is stored even if the id's prefix agrees with it, since an export may take it to other prefixes.
            int mark = marks.insert(key, text, 0, text.length);
            marks.setPair(
                    mark,
                    TagBook.ADDED,
                    (marks.get(mark, TagBook.ADDED) & ~removed) | added,
                    (marks.get(mark, TagBook.REMOVED) & ~added) | removed);
            int slot = accounts.find(key, text, 0, text.length);
            if (slot != KeyedRows.ABSENT && ((added & ~before) | (removed & before)) != 0) {
                changed.add(slot, added & ~before, removed & before);
            }
        }
    }

    private static void addClimbs(LoopPhase phase, Rows changed, int from, CountChanges onward) {
        TableView accounts = phase.table(Forest.ACCOUNTS);
        for (int row = from; row < changed.size(); row++) {
            int node = Nodes.of(accounts, (int) changed.get(row, 0));
            if (node != KeyedRows.ABSENT && !Forest.isRoot(accounts, node)) {
                onward.addEach(Forest.parent(accounts, node), changed.get(row, 1), 1);
                onward.addEach(Forest.parent(accounts, node), changed.get(row, 2), -1);
            }
        }
    }

    private static void climb(Superstep step, Rows changes, CountChanges onward, Rows arrived) {
        TableView accounts = step.table(Forest.ACCOUNTS);
        for (int row = 0; row < changes.size(); row++) {
            int slot = Keys.addressIndex(changes.get(row, 0));
            if (Forest.isRoot(accounts, slot)) {
                addToRoot(step, changes, row);
                arrived.addCopy(changes, row);
            } else if (Forest.state(accounts, slot) != Nodes.DEAD) {
                // A change for a rebuild's forest may find its ring dissolved by a repair. It is then dropped, since
                // the repair has counted those accounts' tags anew.
                onward.add(
                        Forest.parent(accounts, slot),
                        (int) changes.get(row, CountChanges.TAG),
                        changes.get(row, CountChanges.CHANGE));
            }
        }
    }

    public static void addToSurvivors(LoopPhase phase) {
        for (Rows changes : phase.inbox(TO_SURVIVORS)) {
            for (int row = 0; row < changes.size(); row++) {
                addToRoot(phase, changes, row);
            }
        }
    }

    static void addToRoot(LoopPhase phase, Rows changes, int row) {
        Table below = phase.table(TagBook.BELOW);
        int count = below.insert(
                TagBook.countKey(Keys.addressIndex(changes.get(row, 0)), (int) changes.get(row, CountChanges.TAG)));
        below.set(count, TagBook.COUNT, below.get(count, TagBook.COUNT) + changes.get(row, CountChanges.CHANGE));
    }
}
