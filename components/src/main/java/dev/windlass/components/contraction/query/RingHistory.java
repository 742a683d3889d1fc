package dev.windlass.components.contraction.query;

import dev.windlass.api.ArchiveView;
import dev.windlass.api.KeyedRows;
import dev.windlass.api.Keys;
import dev.windlass.api.PartitionView;
import dev.windlass.api.PublishedWindow;
import dev.windlass.api.Query;
import dev.windlass.api.Routing;
import dev.windlass.api.Rows;
import dev.windlass.api.TableView;
import dev.windlass.components.common.Root;
import dev.windlass.components.contraction.query.Parts.Part;
import dev.windlass.components.contraction.query.PathSearch.Side;
import dev.windlass.components.contraction.store.Era;
import dev.windlass.components.contraction.store.Forest;
import dev.windlass.components.contraction.store.MainParts;
import dev.windlass.components.contraction.store.MergeLog;
import dev.windlass.components.contraction.store.Nodes;
import dev.windlass.components.contraction.store.Register;
import dev.windlass.components.contraction.store.Returns;
import dev.windlass.components.link.AccountId;
import dev.windlass.components.link.Link;
import dev.windlass.components.read.ComponentsReader;
import dev.windlass.components.read.RingReader.History;
import dev.windlass.components.read.RingReader.Merge;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Follows a ring back through each window's {@linkplain MainParts main part}, and tells for each other part which link leads from it
 * towards the main one. In the window in which a ring had only new accounts, the first link's {@code src} counts as the main part.
 */
final class RingHistory {
    /** Takes a root's address, and answers with its {@link Origin}: the label, and the fields below. */
    static final Query ORIGIN = new Query("origin", Routing.BY_ADDRESS, RingHistory::origin);

    private static final int SIZE = 1;
    private static final int IS_UNDATED = 2;
    private static final int TAKEN_OVER = 3;
    private static final int FIRST_ERA = 4;
    private static final int MAY_HAVE_LOST = 5;
    private static final int LABEL_HAS_LEFT = 6;
    private static final int OWN_GROUPS = 7;

    private static final long NO_ADDRESS = -1;

    /**
     * Sorts merges newest first. They are in that order already, except in windows of early releases, where
     * {@link EarliestLinks} may change their links' times.
     */
    private static final Comparator<Merge> NEWEST_FIRST = Comparator.comparingLong(Merge::window)
            .thenComparingLong(merge -> merge.link().time())
            .reversed();

    private final PublishedWindow published;
    private final PathSearch search;
    private final ComponentsReader labels;
    private final Root root;
    private final int limit;
    private final int maxListed;
    private final List<Merge> merges = new ArrayList<>();
    private boolean more;
    private boolean mayHaveLost;
    private boolean allCurrent = true;

    private RingHistory(PublishedWindow published, ComponentsReader labels, Root root, int limit, int maxListed) {
        this.published = published;
        this.search = new PathSearch(published, root.address());
        this.labels = labels;
        this.root = root;
        this.limit = limit;
        this.maxListed = maxListed;
    }

    /**
     * Where a history has to leave a root: the latest window in which the root's own ring was not the largest that was
     * merged, or else the window in which the root was new.
     *
     * @param isUndated whether the root's node does not tell when its account was new
     * @param own the root's own part in that window
     * @param takenOver the main part, unless all accounts were new
     */
    private record Origin(
            long root,
            long era,
            boolean isUndated,
            Part own,
            @Nullable Part takenOver) {
        /**
         * Returns the window in which the ring was formed, or null if that is unknown. After a repair or a rebuild the root is just
         * any member, and says nothing about the ring's first.
         */
        @Nullable
        Long formedWindow() {
            return isUndated || Era.isAnew(era) ? null : Era.windowOf(era);
        }
    }

    static History read(PublishedWindow published, ComponentsReader labels, Root root, int limit, int maxListed) {
        if (root.size() == 1) {
            return new History(root.label(), 1, null, List.of(), false, true);
        }
        return new RingHistory(published, labels, root, limit, maxListed).follow();
    }

    /**
     * Follows the ring back from one main part to the next. A root takes over another main part only if its own ring is
     * at least half as large, so there are few such steps.
     */
    private History follow() {
        Origin origin = originOf(root.address());
        addMerges(origin, Parts.groupsOf(published, root));
        for (Part main = origin.takenOver; main != null; main = origin.takenOver) {
            origin = originOf(main.address());
            addMerges(origin, main.groupsBefore());
        }
        merges.sort(NEWEST_FIRST);
        History byHooks = new History(root.label(), root.size(), origin.formedWindow(), merges, more, allCurrent);
        return origin.era == Era.REBUILT
                ? JoiningLinks.read(published, root, tree -> tree.history(limit))
                        .orElse(byHooks)
                : byHooks;
    }

    /**
     * Adds the merges that some of a root's groups record, from the newest back to the window of {@code origin}, as far
     * as the limit allows.
     */
    private void addMerges(Origin origin, Branch groups) {
        int room = limit - merges.size();
        if (room == 0 || groups.members() == 0) {
            more |= groups.members() > 0;
            return;
        }
        RingHooks found = new RingHooks(published, origin.root, groups, origin.era, room + 1, maxListed);
        List<Hook> newest = found.newest();
        List<Hook> hooks = newest.subList(0, Math.min(room, newest.size()));
        more |= newest.size() > room;
        allCurrent &= Hook.areAllCurrent(hooks);

        long firstMain = mainPartAt(origin, hooks.getLast(), found);
        List<Side> sides = search.partsLeftBy(hooks, hook -> hook.era() == origin.era ? firstMain : origin.root);
        Map<Long, Part> parts = Parts.describe(
                published,
                sides.stream()
                        .map(Side::top)
                        .filter(address -> address != origin.root)
                        .toList());
        List<Link> links = HookReads.links(published, hooks);
        Set<Hook> left = HookReads.leftAmong(published, hooks);
        Remnants remnants = new Remnants(published, labels, root);
        for (int index = 0; index < hooks.size(); index++) {
            long address = sides.get(index).top();
            Part part = address == origin.root ? origin.own : Objects.requireNonNull(parts.get(address));
            boolean isLeft = left.contains(hooks.get(index));
            allCurrent &= isLeft;
            if (isLeft) {
                remnants.add(
                        part,
                        sides.get(index).end(),
                        new Merge(Era.windowOf(hooks.get(index).era()), part.label(), part.size(), links.get(index)));
            }
        }
        allCurrent &= !(mayHaveLost && remnants.recount());
        merges.addAll(remnants.merges());
    }

    /**
     * Returns an account towards which the shown merges' links lead. If the oldest of them is from the origin's window,
     * that is an account of that window's main part, and otherwise it is the root.
     */
    private static long mainPartAt(Origin origin, Hook oldestShown, RingHooks found) {
        if (oldestShown.era() != origin.era || oldestShown.age() != Hook.Age.CURRENT) {
            return origin.root;
        }
        return origin.takenOver != null
                ? origin.takenOver.address()
                : found.oldestOf(origin.era).srcNode();
    }

    private Origin originOf(long root) {
        Rows request = new Rows(1);
        request.add(root);
        Rows answer = published.ask(ORIGIN, request).getFirst();
        long address = answer.get(0, TAKEN_OVER);
        Part main = address == NO_ADDRESS
                ? null
                : Parts.describe(published, List.of(address)).get(address);
        mayHaveLost = answer.get(0, MAY_HAVE_LOST) != 0;
        long era = main == null ? answer.get(0, FIRST_ERA) : main.era();
        Branch groups = new Branch(Branch.Kind.GROUPS, answer.get(0, OWN_GROUPS), answer.get(0, SIZE) - 1);
        Part own = new Part(
                root,
                era,
                AccountId.read(answer, 0, 0),
                answer.get(0, LABEL_HAS_LEFT) != 0,
                answer.get(0, SIZE),
                new Branch(Branch.Kind.NEWEST_GROUPS, root, 0),
                groups);
        return new Origin(root, era, answer.get(0, IS_UNDATED) != 0, own, main);
    }

    /** Returns the {@link Era} in which a node got its account, or {@link Era#REBUILT} if that was before the last rebuild. */
    private static long firstEraOf(PartitionView state, int node) {
        TableView accounts = state.table(Forest.ACCOUNTS);
        if (Nodes.isExtra(node)) {
            return Math.max(Era.REBUILT, Nodes.born(accounts, node));
        }
        if (node >= Register.REBUILT_SLOTS.get(state)) {
            return Era.of(Forest.arrivalOf(state, node));
        }
        long arrival = Returns.arrivalsOf(state, new int[] {node})[0];
        long rebuiltIn = Register.REBUILT_IN.get(state);
        return rebuiltIn > 0 && arrival >= rebuiltIn && !Nodes.isEmpty(accounts, node) ? Era.of(arrival) : Era.REBUILT;
    }

    /**
     * Tells whether a node's account has left it, or got it in a window for which no return is recorded. Releases up to 0.6.0 recorded
     * none, and dated a node alike whether its account had been away or had gone and come back within that window.
     */
    private static boolean isUndated(PartitionView state, int node) {
        TableView accounts = state.table(Forest.ACCOUNTS);
        return Nodes.isEmpty(accounts, node)
                || (Nodes.isExtra(node)
                        && Era.of(Returns.arrivalsOf(state, new int[] {Nodes.slotOf(accounts, node)})[0])
                                != Nodes.born(accounts, node));
    }

    private static Rows origin(Rows request, PartitionView state) {
        int slot = Keys.addressIndex(request.get(0, 0));
        TableView takeovers = state.table(MainParts.TAKEOVERS);
        int takeover = takeovers.find(slot);
        boolean hasTakenOver = takeover != KeyedRows.ABSENT;
        int ownPart = hasTakenOver ? (int) takeovers.get(takeover, MainParts.OWN_FORMER_RING) : Forest.NONE;
        ArchiveView formerRings = state.archive(MergeLog.FORMER_RINGS);

        Rows answer = new Rows(OWN_GROUPS + 1);
        long ownState = Parts.addLabel(state, slot, formerRings, ownPart, answer);
        answer.set(0, SIZE, Forest.sizeIn(ownState));
        answer.set(0, OWN_GROUPS, Keys.address(state.partition(), Forest.reference(ownState)));
        TableView accounts = state.table(Forest.ACCOUNTS);
        answer.set(0, LABEL_HAS_LEFT, Parts.hasLabelLeft(accounts, slot, ownState) ? 1 : 0);
        answer.set(0, IS_UNDATED, isUndated(state, slot) ? 1 : 0);
        answer.set(0, FIRST_ERA, firstEraOf(state, slot));
        answer.set(0, MAY_HAVE_LOST, accounts instanceof Nodes ? 1 : 0);
        answer.set(0, TAKEN_OVER, hasTakenOver ? takeovers.get(takeover, MainParts.TAKEN_OVER) : NO_ADDRESS);
        return answer;
    }
}
