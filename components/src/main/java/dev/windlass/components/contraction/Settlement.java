package dev.windlass.components.contraction;

import dev.windlass.api.Keys;
import dev.windlass.api.Outbox;
import dev.windlass.api.Rows;
import dev.windlass.api.Superstep;
import dev.windlass.components.contraction.store.CountingSort;
import dev.windlass.components.contraction.store.Edge;
import dev.windlass.components.contraction.store.Group;
import dev.windlass.components.contraction.store.Handle;
import dev.windlass.components.contraction.tags.LaterTags;
import java.util.Arrays;

/**
 * The solver's work in a {@link WholePass}. It knows the size and label of every ring that the edges touch. So it joins
 * the edges of the pass's windows, one window after the other, and tells each owner all that it has to store in each.
 */
final class Settlement {
    /** About what a node takes in the findings and in the arrays here, with the messages that attach it. */
    private static final int HEAP_BYTES_PER_NODE = 250;

    private final Superstep step;
    private final Findings findings;
    /** The rings' sizes and labels, as rows of {@link WholePass#RINGS}. */
    private final Rows rings;

    /** A new row for each ring that has grown. They are numbered on from the {@link #rings}, which are too many to be copied. */
    private final Rows grownRings = new Rows(WholePass.RINGS.width());

    private final long[] windows;
    private final Rows edges;
    private final JoinTree tree;
    private final long[] priorities;

    // For each node of the Findings that is a root, its ring's present row.
    private final int[] ringRows;
    /** For each node, its handle with the exact rank that it has in the window being joined. */
    private final long[] handles;
    /**
     * For each node, the node that it is attached to, or itself. Chains of these are as short as those of parents in
     * the forest.
     */
    private final int[] parents;
    /** For each node, the window that attached it, if that is one of this pass's windows. */
    private final long[] attachedIn;
    /**
     * For each node that has survived a merge, a number by which its attached roots are sorted together. The numbers
     * start at 1, and run on from window to window.
     */
    private final int[] survivorNumbers;

    /** For each partition, how many hooks it has been sent. */
    private final int[] hooksSent;

    private final Group group = new Group();
    private final Group grown = new Group();
    private final Rows hookMessage = new Rows(Settled.HOOKS.width());
    private final Rows groupMessage = new Rows(Settled.GROUPS.width());
    private final Outbox hookOwners;
    private final Outbox survivorOwners;

    // The window that is being joined, and the time of its latest edge.
    private long window;
    private long latestTime;

    private int earlierSurvivors;

    Settlement(Superstep step, Findings findings, Rows rings, long[] windows, int partitions) {
        this.step = step;
        this.findings = findings;
        this.rings = rings;
        this.windows = windows;
        edges = findings.edgesAndHooks();
        priorities = findings.priorities();
        tree = new JoinTree(edges, priorities);
        parents = findings.parts();
        ringRows = new int[parents.length];
        Arrays.setAll(ringRows, findings::rootNumber);
        handles = new long[parents.length];
        Arrays.setAll(handles, findings::handle);
        attachedIn = new long[parents.length];
        Arrays.fill(attachedIn, Long.MIN_VALUE);
        survivorNumbers = new int[parents.length];
        hooksSent = new int[partitions];
        hookOwners = step.outbox(Settled.HOOKS);
        survivorOwners = step.outbox(Settled.GROUPS);
    }

    /** Joins each window's edges in turn, and sends the resulting hooks and groups to their owners. */
    void join(Course course) {
        int[] indexes = new int[edges.size()];
        Arrays.setAll(indexes, row -> Arrays.binarySearch(windows, course.windowOf(edges.get(row, Edge.TIME))));
        int[] order = CountingSort.order(indexes, windows.length);
        for (int from = 0, to = 0; from < order.length; from = to) {
            while (to < order.length && indexes[order[to]] == indexes[order[from]]) {
                to++;
            }
            window = windows[indexes[order[from]]];
            attach(addEdges(order, from, to));
        }
    }

    /**
     * Passes each of some {@link LaterTags#COUNTS} on to the roots that its account's ring is merged into, and tells
     * those roots what to add to their counts of tags in each window.
     */
    void countTags(Rows counts) {
        LaterTags.Sums sums = new LaterTags.Sums();
        for (int row = 0; row < counts.size(); row++) {
            int account = findings.nodeOf(counts.get(row, LaterTags.ACCOUNT));
            long since = counts.get(row, LaterTags.WINDOW);
            int root = account;
            while (parents[root] != root && attachedIn[root] < since) {
                root = parents[root];
            }
            if (root != account) {
                sums.add(since, address(root), counts, row);
            }
            for (; parents[root] != root; root = parents[root]) {
                sums.add(attachedIn[root], address(parents[root]), counts, row);
            }
        }
        sums.send(step);
    }

    int edges() {
        return edges.size();
    }

    /** Returns about the most heap that the solver has held. Each row is there twice: as a message too, or while its array grows. */
    long heapBytes() {
        return 2 * (edges.encodedBytes() + rings.encodedBytes() + grownRings.encodedBytes())
                + (long) HEAP_BYTES_PER_NODE * parents.length;
    }

    /** Adds a window's edges to the tree. Sends the hooks that replace those of earlier passes, and returns the roots that are hooked. */
    private int[] addEdges(int[] rows, int from, int to) {
        int[] hooked = new int[to - from];
        int count = 0;
        latestTime = Long.MIN_VALUE;
        for (int index = from; index < to; index++) {
            int row = rows[index];
            latestTime = Math.max(latestTime, edges.get(row, Edge.TIME));
            hooked[count] = tree.add(row, rootOf(Findings.near(edges, row)), rootOf(Findings.far(edges, row)));
            count += hooked[count] == JoinTree.NONE ? 0 : 1;
        }
        int roots = 0;
        for (int index = 0; index < count; index++) {
            int node = hooked[index];
            if (findings.isRoot(node)) {
                hooked[roots++] = node;
                continue;
            }
            parents[node] = tree.top(node);
            if (findings.isNewHook(tree, node)) {
                sendHook(node, Settled.SAME_PARENT);
            }
        }
        return Arrays.copyOf(hooked, roots);
    }

    private void attach(int[] hooked) {
        for (int node : hooked) {
            parents[node] = tree.top(node);
            attachedIn[node] = window;
        }
        int[] roots = inOrderOfGroups(hooked);
        // A hook must store the ranks that the window began with, so send all hooks before any survivor's size is
        // raised.
        int[] ownRings = new int[roots.length];
        int[] ownEdges = new int[roots.length];
        Arrays.setAll(ownRings, index -> findings.rootNumber(roots[index]));
        Arrays.setAll(ownEdges, index -> tree.row(roots[index]));
        for (int from = 0, loaded = 0; from < roots.length; ) {
            if (from >= loaded) {
                loaded = Math.min(roots.length, from + Lookahead.ROWS);
                rings.prefetch(ownRings, from, loaded);
                edges.prefetch(ownEdges, from, loaded);
            }
            from = sendGroup(roots, from);
        }
        for (int from = 0; from < roots.length && window < windows[windows.length - 1]; ) {
            from = grow(roots, from);
        }
    }

    /** Sorts roots by their survivor, and then by their partition. */
    private int[] inOrderOfGroups(int[] roots) {
        int[] keys = new int[roots.length];
        Arrays.setAll(keys, index -> partitionOf(roots[index]));
        int[] byPartition = CountingSort.order(keys, hooksSent.length);
        int survivors = 0;
        for (int index = 0; index < keys.length; index++) {
            int survivor = parents[roots[byPartition[index]]];
            if (survivorNumbers[survivor] <= earlierSurvivors) {
                survivorNumbers[survivor] = earlierSurvivors + ++survivors;
            }
            keys[index] = survivorNumbers[survivor] - earlierSurvivors - 1;
        }
        earlierSurvivors += survivors;
        int[] sorted = CountingSort.order(keys, survivors);
        Arrays.setAll(sorted, index -> roots[byPartition[sorted[index]]]);
        return sorted;
    }

    /**
     * Sends the hooks of the roots, starting at index {@code from}, that have the same survivor and partition, and
     * sends their sum to the survivor. Returns the index at which the next such group starts.
     */
    private int sendGroup(int[] roots, int from) {
        int survivor = parents[roots[from]];
        int partition = partitionOf(roots[from]);
        group.begin(address(survivor), firstHookOf(roots[from]) + hooksSent[partition]);
        int to = from;
        for (; to < roots.length && parents[roots[to]] == survivor && partitionOf(roots[to]) == partition; to++) {
            sendHook(roots[to], address(survivor));
            addRing(roots[to], group);
        }
        groupMessage.truncate(0);
        groupMessage.set(group.moveTo(groupMessage), Settled.GROUP_WINDOW, window);
        survivorOwners.sendCopy(groupMessage, 0);
        return to;
    }

    /**
     * Adds the rings of the roots that share a survivor, starting at index {@code from}, to that survivor's ring, for
     * the next window to use. Returns the index of the next survivor's first root.
     */
    private int grow(int[] roots, int from) {
        int survivor = parents[roots[from]];
        grown.begin(address(survivor), firstHookOf(survivor));
        addRing(survivor, grown);
        int to = from;
        for (; to < roots.length && parents[roots[to]] == survivor; to++) {
            addRing(roots[to], grown);
        }
        long handle = Handle.ofRing(address(survivor), grown.size());
        int row = grown.moveTo(grownRings);
        handles[survivor] = handle;
        grownRings.set(row, WholePass.WINDOW, window);
        ringRows[survivor] = rings.size() + row;
        priorities[survivor] = Handle.priority(handle);
        return to;
    }

    private void addRing(int root, Group sum) {
        boolean hasGrown = ringRows[root] >= rings.size();
        Rows all = hasGrown ? grownRings : rings;
        int row = hasGrown ? ringRows[root] - rings.size() : ringRows[root];
        if (all.get(row, WholePass.WINDOW) == window) {
            sum.add(all, row);
        } else {
            sum.addPart(all, row, address(root));
        }
    }

    private void sendHook(int node, long parent) {
        hookMessage.truncate(0);
        tree.addHook(node, address(node), handles[tree.target(node)], hookMessage);
        hookMessage.set(0, Settled.HANDLE, handles[node]);
        hookMessage.set(0, Settled.PARENT, parent);
        hookMessage.set(0, Settled.PLACE, hooksSent[partitionOf(node)]++);
        hookMessage.set(0, Settled.LATEST_TIME, latestTime);
        hookOwners.sendCopy(hookMessage, 0);
    }

    private int rootOf(int node) {
        int root = node;
        while (parents[root] != root) {
            root = parents[root];
        }
        return root;
    }

    private long firstHookOf(int root) {
        return rings.get(findings.rootNumber(root), Group.FIRST_HOOK);
    }

    private long address(int node) {
        return Handle.address(handles[node]);
    }

    private int partitionOf(int node) {
        return Keys.addressPartition(address(node));
    }
}
