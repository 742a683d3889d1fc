package dev.windlass.components.contraction.tags;

import dev.windlass.api.Channel;
import dev.windlass.api.Dataflow;
import dev.windlass.api.Finish;
import dev.windlass.api.KeyedRows;
import dev.windlass.api.Keys;
import dev.windlass.api.LaterWindow;
import dev.windlass.api.LoopContext;
import dev.windlass.api.LoopPhase;
import dev.windlass.api.Outbox;
import dev.windlass.api.RowView;
import dev.windlass.api.Rows;
import dev.windlass.api.Superstep;
import dev.windlass.components.contraction.backlog.ByWindow;
import dev.windlass.components.contraction.backlog.Deferred;
import dev.windlass.components.link.LoadRows;
import dev.windlass.components.link.RowType;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicBoolean;

/**
 * Keeps the counts of tags right in a pass whose solver attaches all roots, perhaps for several windows. The solver is
 * told each root's counts, and each later window's changes of tags. It knows which root is above an account in each
 * window, and tells that root's owner what to add in that window.
 */
public final class LaterTags {
    public static final int WINDOW = CountChanges.WIDTH;
    public static final int ACCOUNT = WINDOW + 1;

    /**
     * Tells the solver of a change in a tag's count. A row has the tag, the change, the window from which it counts,
     * and the account that it is at or below.
     */
    public static final Channel COUNTS =
            Channel.byAddress("tags-for-solver", ACCOUNT + 1).asTrailing();

    /**
     * Takes a later window's changes of tags to their accounts' owners. A row is as in {@link TagBook#MARKS}, followed
     * by the window.
     */
    private static final Channel MARKS = Channel.byKey("later-tag-changes", WINDOW + 1);
    /**
     * Tells a root's owner what the solver has worked out. A row has the root, a tag, the change of its count, and the
     * window.
     */
    private static final Channel SETTLED =
            Channel.byAddress("settled-tags", WINDOW + 1).asTrailing();

    private static final int OWN = 1;

    private final LoopContext context;
    private final Deferred marks;
    private final Deferred settled;

    /** Finds the node of the id that is a row's key, or returns {@link KeyedRows#ABSENT}. */
    public interface NodeFinder {
        int find(Rows ids, int row);
    }

    public LaterTags(LoopContext context) {
        this.context = context;
        marks = new Deferred(context.rows("later-tag-changes", MARKS.width()), WINDOW);
        settled = new Deferred(context.rows("settled-tags", SETTLED.width()), WINDOW);
    }

    public static void declareIn(Dataflow flow) {
        flow.declare(COUNTS, MARKS, SETTLED);
    }

    /**
     * Tells whether a later window may share this pass. Only a window's own pass can give a new tag its number, take in the stamps of
     * an export, or keep the times of changes for a further pass.
     */
    public static boolean canShare(Superstep step, LaterWindow later) {
        TagBook book = new TagBook(step::table);
        AtomicBoolean needsOwnPass = new AtomicBoolean(
                LoadRows.digests(later.input(), RowType.TAG_STAMP).findAny().isPresent());
        TagRows.forEach(later.input(), (batch, row) -> {
            if ((TagRows.adds(batch, row) && book.numberOf(TagRows.nameBytes(batch, row)) == TagBook.UNKNOWN)
                    || (TagRows.isDated(batch, row) && !later.hasLastInput())) {
                needsOwnPass.set(true);
            }
        });
        return !needsOwnPass.get();
    }

    /** Sends the changes of tags in the windows that share this pass to the owners of their accounts. */
    public static void enter(Superstep step, TagPass pass, List<LaterWindow> sharing) {
        Stamps stamps = Stamps.afterOwnInput(
                step, sharing.stream().flatMap(later -> later.input().stream()).toList());
        for (LaterWindow later : sharing) {
            sendMarks(step, pass.changesIn(step, later.input(), stamps, TimeOrder.ofWholeWindow()), later.window());
        }
    }

    private static void sendMarks(Superstep step, KeyedRows changes, long window) {
        for (int row = 0; row < changes.size(); row++) {
            Outbox owners = step.outbox(MARKS);
            owners.send(
                    changes.get(row, 0), changes.get(row, TagBook.ADDED), changes.get(row, TagBook.REMOVED), window);
            owners.appendBytes(changes.bytes(), changes.bytesOffset(row), changes.bytesLength(row));
        }
    }

    public boolean hasChanges() {
        return !marks.rows().isEmpty();
    }

    public void collect(LoopPhase phase) {
        marks.addAll(phase.inbox(MARKS));
        settled.addAll(phase.inbox(SETTLED));
    }

    /**
     * Tells the solver how the later windows' changes of tags, up to {@code lastWindow}, will change the counts. It
     * adds the addresses of the changed accounts to {@code accounts}, so that their roots are traced.
     */
    public void sendChanges(Superstep step, long lastWindow, long solver, NodeFinder nodes, Rows accounts) {
        if (marks.rows().isEmpty()) {
            return;
        }
        step.voteToContinue();
        Reporter reporter = reporter(step, solver);
        KeyedRows own = new KeyedRows(OWN + 1);
        new ByWindow(List.of(marks.rows()), MARKS.width(), WINDOW)
                .through(lastWindow)
                .forEach((window, changes) -> {
                    for (int row = 0; row < changes.size(); row++) {
                        int node = nodes.find(changes, row);
                        if (node == KeyedRows.ABSENT) {
                            continue;
                        }
                        int known = own.size();
                        int id = own.insertKeyOf(changes, row);
                        long before = id == known
                                ? reporter.book.own(changes.get(row, 0), changes.copyBytes(row))
                                : own.get(id, OWN);
                        long after = (before & ~changes.get(row, TagBook.REMOVED)) | changes.get(row, TagBook.ADDED);
                        own.set(id, OWN, after);
                        long address = Keys.address(context.partition(), node);
                        reporter.sendEach(address, after & ~before, 1, window);
                        reporter.sendEach(address, before & ~after, -1, window);
                        accounts.add(address);
                    }
                });
    }

    /** Tells the solver of a change in a tag's count that has {@linkplain TagPass.Climbs#arrived arrived} at a root. */
    public void sendCorrection(Superstep step, long solver, Rows arrived, int row) {
        step.outbox(COUNTS)
                .send(
                        solver,
                        arrived.get(row, CountChanges.TAG),
                        arrived.get(row, CountChanges.CHANGE),
                        context.window(),
                        arrived.get(row, 0));
    }

    public Reporter reporter(Superstep step, long solver) {
        return new Reporter(step, solver, context.window());
    }

    /**
     * Stores a window's changes of tags and of roots' counts. Call it before the window's roots are attached. Tells
     * whether any account's own tags were changed.
     */
    public boolean finish(Finish finish, long window, TagPass pass) {
        pass.remember(finish, window);
        Rows changes = marks.take(window);
        if (!changes.isEmpty()) {
            pass.mark(finish, changes);
        }
        Rows counts = settled.take(window);
        for (int row = 0; row < counts.size(); row++) {
            TagPass.addToRoot(finish, counts, row);
        }
        return !changes.isEmpty();
    }

    /** Tells the solver how many accounts of each root's ring have each tag. It is valid for one superstep. */
    public static final class Reporter {
        private final TagBook book;
        private final Superstep step;
        private final long solver;
        private final long window;

        private Reporter(Superstep step, long solver, long window) {
            this.step = step;
            this.solver = solver;
            this.window = window;
            book = new TagBook(step::table);
        }

        public void sendRing(long root) {
            if (book.tags() > 0) {
                sendEach(root, book.ownOfSlot(Keys.addressIndex(root)), 1, window);
            }
            for (int tag = 0; tag < book.tags(); tag++) {
                long count = book.below(Keys.addressIndex(root), tag);
                if (count != 0) {
                    step.outbox(COUNTS).send(solver, tag, count, window, root);
                }
            }
        }

        /**
         * Tells the solver the own tags of an account that a later window will bring, given a row whose key is its id.
         */
        public void sendOwn(long address, RowView ids, int row) {
            if (book.tags() > 0) {
                sendEach(address, book.own(ids.get(row, 0), ids.copyBytes(row)), 1, window);
            }
        }

        private void sendEach(long address, long tags, long change, long since) {
            for (long rest = tags; rest != 0; rest &= rest - 1) {
                step.outbox(COUNTS).send(solver, Long.numberOfTrailingZeros(rest), change, since, address);
            }
        }
    }

    /** Adds up the solver's changes of counts by window, root and tag. */
    public static final class Sums {
        private final Map<Long, CountChanges> byWindow = new TreeMap<>();

        /** Adds the change in a row of {@link #COUNTS} to what {@code root} gets in {@code window}. */
        public void add(long window, long root, Rows counts, int row) {
            byWindow.computeIfAbsent(window, _ -> new CountChanges())
                    .add(root, (int) counts.get(row, CountChanges.TAG), counts.get(row, CountChanges.CHANGE));
        }

        public void send(Superstep step) {
            byWindow.forEach((window, changes) -> changes.sendTo(step.outbox(SETTLED), window));
        }
    }
}
