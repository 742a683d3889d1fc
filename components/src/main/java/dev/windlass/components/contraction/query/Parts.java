package dev.windlass.components.contraction.query;

import dev.windlass.api.ArchiveView;
import dev.windlass.api.Keys;
import dev.windlass.api.PartitionView;
import dev.windlass.api.PublishedWindow;
import dev.windlass.api.Query;
import dev.windlass.api.Routing;
import dev.windlass.api.Rows;
import dev.windlass.api.TableView;
import dev.windlass.components.common.AccountLayout;
import dev.windlass.components.common.Root;
import dev.windlass.components.contraction.store.Forest;
import dev.windlass.components.contraction.store.Joins;
import dev.windlass.components.contraction.store.MergeLog;
import dev.windlass.components.contraction.store.Nodes;
import dev.windlass.components.link.AccountId;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;

/**
 * Finds the <em>parts</em> that have been merged into a ring. Each is a ring of the window before its merge, or a new
 * account. If an earlier pass of that window had already joined several parts, they are listed separately, because no
 * published window showed them together.
 */
final class Parts {
    /** Takes an attached account's address, and answers with its part's label, the fields below, and that address. */
    static final Query PARTS = new Query("parts", Routing.BY_ADDRESS, Parts::parts);

    private static final int SIZE = 1;
    private static final int ERA = 2;
    private static final int NEWEST_GROUP = 3;
    private static final int GAINED = 4;
    private static final int NEWEST_GROUP_BEFORE = 5;
    private static final int LABEL_HAS_LEFT = 6;
    private static final int ADDRESS = 7;

    /**
     * A group may hold one hook or thousands, so one round reads only as many groups as could yield this many times the
     * parts that are wanted.
     */
    private static final int MAX_SURPLUS = 32;

    private static final int MAX_PARTS_IN_A_ROUND = 32_768;

    private static final Comparator<Part> LATEST_FIRST =
            Comparator.comparingLong(Part::era).reversed();

    private Parts() {}

    /**
     * The ring that an attached account was the root of, at the start of the window that attached it.
     *
     * @param labelHasLeft whether the label's account is known to have left the ring, in which case it may be any
     *     id
     * @param gained the groups that it got in that window before it was attached, which may have no members
     * @param groupsBefore the groups that it had when that window began
     */
    record Part(
            long address,
            long era,
            AccountId label,
            boolean labelHasLeft,
            long size,
            Branch gained,
            Branch groupsBefore) {}

    /** Returns the list of the groups that were attached to a root, whose ring must have several accounts. */
    static Branch groupsOf(PublishedWindow window, Root root) {
        List<Branch> ring = List.of(new Branch(Branch.Kind.RING, root.address(), root.size()));
        return open(window, ring, 1, Branch.Kind.GROUPS).getFirst();
    }

    /**
     * Returns up to {@code wanted} parts that are in a list of groups and joined in {@code firstEra} or later, latest
     * window first. No part that is left out is from a later window than the last one returned.
     */
    static List<Part> latest(PublishedWindow window, Branch groups, long firstEra, int wanted) {
        List<Part> parts = new ArrayList<>();
        for (List<Branch> unopened = List.of(groups); !unopened.isEmpty(); ) {
            List<Part> found = describe(window, children(window, unopened, wanted)).values().stream()
                    .filter(part -> part.era() >= firstEra)
                    .sorted(LATEST_FIRST)
                    .toList();
            parts.addAll(found);
            parts.sort(LATEST_FIRST);
            parts.subList(Math.min(wanted, parts.size()), parts.size()).clear();
            // Do not look inside parts from the same window as the last one kept. What they hold would be no later, and
            // so could only replace equally good ones.
            long cutOff = parts.size() < wanted ? -1 : parts.getLast().era();
            unopened = found.stream()
                    .filter(part -> part.era() > cutOff && part.gained().members() > 0)
                    .map(Part::gained)
                    .toList();
        }
        return parts;
    }

    /** Returns the {@link Part} of each of some attached accounts, by address. */
    static Map<Long, Part> describe(PublishedWindow window, List<Long> addresses) {
        return HookReads.askByAddress(
                window,
                PARTS,
                addresses,
                (rows, row) -> new Part(
                        rows.get(row, ADDRESS),
                        rows.get(row, ERA),
                        AccountId.read(rows, row, 0),
                        rows.get(row, LABEL_HAS_LEFT) != 0,
                        rows.get(row, SIZE),
                        new Branch(Branch.Kind.NEWEST_GROUPS, rows.get(row, NEWEST_GROUP), rows.get(row, GAINED)),
                        new Branch(Branch.Kind.GROUPS, rows.get(row, NEWEST_GROUP_BEFORE), rows.get(row, SIZE) - 1)));
    }

    /**
     * Adds a row with the label of the ring that an account was the root of, or its own id if {@code formerRing} is
     * {@link Forest#NONE}. Returns that ring's state.
     */
    static long addLabel(PartitionView state, int slot, ArchiveView formerRings, int formerRing, Rows out) {
        long value = formerRing == Forest.NONE ? 0 : formerRings.get(formerRing, 0);
        long ringState = formerRing == Forest.NONE ? 0 : formerRings.get(formerRing, 1);
        Forest.addLabel(
                state.table(Forest.ACCOUNTS), state.table(AccountLayout.LABEL_TEXTS), slot, value, ringState, out);
        return ringState;
    }

    /**
     * Tells whether a former ring's label was its root's own id, and that account has since left the ring. The label is then
     * unknown, since another id may have taken the slot.
     */
    static boolean hasLabelLeft(TableView accounts, int root, long ringState) {
        return Forest.hasOwnLabel(ringState) && Nodes.isEmpty(accounts, root);
    }

    /**
     * Returns the addresses of the first {@code wanted} accounts that were attached in some lists of groups, or of all
     * if those are fewer.
     */
    private static List<Long> children(PublishedWindow window, List<Branch> lists, int wanted) {
        List<Branch> groups = open(window, lists, wanted, Branch.Kind.HOOKS);
        List<Long> children = new ArrayList<>();
        for (int to = 0; to < groups.size() && children.size() < wanted; ) {
            int from = to;
            for (long room = Math.min(MAX_SURPLUS * wanted, MAX_PARTS_IN_A_ROUND);
                    room > 0 && to < groups.size();
                    to++) {
                room -= Math.min(wanted, groups.get(to).members());
            }
            List<Branch> round = groups.subList(from, to);
            open(window, round, wanted - children.size(), Branch.Kind.MEMBER)
                    .forEach(member -> children.add(member.address()));
        }
        return children.subList(0, Math.min(wanted, children.size()));
    }

    private static List<Branch> open(
            PublishedWindow window, List<Branch> branches, int childrenOfEach, Branch.Kind kept) {
        Branch.Request request = new Branch.Request();
        branches.forEach(branch -> request.add(branch, branch.members(), childrenOfEach));
        return request.send(window, (_, _, _) -> {}).stream()
                .filter(child -> kept == Branch.Kind.MEMBER ? child.isLeaf() : child.kind() == kept)
                .toList();
    }

    private static Rows parts(Rows request, PartitionView state) {
        TableView accounts = state.table(Forest.ACCOUNTS);
        ArchiveView formerRings = state.archive(MergeLog.FORMER_RINGS);
        Joins joins = new Joins(state);
        Rows answer = new Rows(ADDRESS + 1);
        for (int row = 0; row < request.size(); row++) {
            int slot = Keys.addressIndex(request.get(row, 0));
            int formerRing = joins.formerRing(Forest.hook(accounts, slot));
            long whenAttached = formerRing == Forest.NONE ? 0 : formerRings.get(formerRing, 1);
            int before = MergeLog.hadGrown(whenAttached) ? formerRing + 1 : formerRing;
            long stateBefore = addLabel(state, slot, formerRings, before, answer);
            answer.set(row, SIZE, Forest.sizeIn(stateBefore));
            answer.set(row, LABEL_HAS_LEFT, hasLabelLeft(accounts, slot, stateBefore) ? 1 : 0);
            answer.set(row, ERA, joins.era(Forest.hook(accounts, slot)).number());
            answer.set(row, NEWEST_GROUP, Keys.address(state.partition(), Forest.reference(whenAttached)));
            answer.set(row, GAINED, Forest.sizeIn(whenAttached) - Forest.sizeIn(stateBefore));
            answer.set(row, NEWEST_GROUP_BEFORE, Keys.address(state.partition(), Forest.reference(stateBefore)));
            answer.set(row, ADDRESS, request.get(row, 0));
        }
        return answer;
    }
}
