package dev.windlass.components.contraction.query;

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
import dev.windlass.components.contraction.store.MergeLog;
import dev.windlass.components.link.AccountId;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/**
 * Finds the parts that have joined a ring's root: each a ring of the window before, or a new account. What an early pass
 * put together before it joined the root is taken apart again, because no published window showed it.
 */
final class Parts {
    /** From an attached account's address to the fields below, with the label first and the address last. */
    static final Query PARTS = new Query("parts", Routing.BY_ADDRESS, Parts::parts);

    private static final int SIZE = 1;
    private static final int WINDOW = 2;
    private static final int NEWEST_GROUP = 3;
    private static final int GAINED = 4;
    private static final int ADDRESS = 5;

    /** A group may hold one merge or thousands, so only a few are opened at a time. */
    private static final int GROUPS_IN_A_ROUND = 32;

    private Parts() {}

    /**
     * What an attached account was the root of when its window began.
     *
     * @param gained the groups that it got in that window before it was attached, which may have no members
     */
    record Part(long address, long window, AccountId label, long size, Branch gained) {}

    /** Returns up to {@code wanted} parts, latest window first. None that is left out has a later window than the last. */
    static List<Part> latest(PublishedWindow window, Root root, int wanted) {
        List<Branch> ring = List.of(new Branch(Branch.Kind.RING, root.address(), root.size()));
        List<Branch> unopened = open(window, ring, 1, Branch.Kind.GROUPS);
        List<Part> parts = new ArrayList<>();
        while (!unopened.isEmpty()) {
            List<Part> found = describe(window, children(window, unopened, wanted));
            parts.addAll(found);
            parts.sort(Comparator.comparingLong(Part::window).reversed());
            parts.subList(Math.min(wanted, parts.size()), parts.size()).clear();
            // Parts of the same window as the last one would only take the place of others like them.
            long cutOff = parts.size() < wanted ? -1 : parts.getLast().window();
            unopened = found.stream()
                    .filter(part -> part.window() > cutOff && part.gained().members() > 0)
                    .map(Part::gained)
                    .toList();
        }
        return parts;
    }

    /** Returns the addresses of the first {@code wanted} accounts that some lists of groups hold, or else of all. */
    private static List<Long> children(PublishedWindow window, List<Branch> lists, int wanted) {
        List<Branch> groups = open(window, lists, wanted, Branch.Kind.MERGES);
        List<Long> children = new ArrayList<>();
        for (int from = 0; from < groups.size() && children.size() < wanted; from += GROUPS_IN_A_ROUND) {
            List<Branch> round = groups.subList(from, Math.min(from + GROUPS_IN_A_ROUND, groups.size()));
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
                .filter(child -> child.kind() == kept)
                .toList();
    }

    private static List<Part> describe(PublishedWindow window, List<Long> addresses) {
        Map<Long, Part> parts = Merges.askByAddress(
                window,
                PARTS,
                addresses,
                (rows, row) -> new Part(
                        rows.get(row, ADDRESS),
                        rows.get(row, WINDOW),
                        AccountId.read(rows, row, 0),
                        rows.get(row, SIZE),
                        new Branch(Branch.Kind.GROUPS, rows.get(row, NEWEST_GROUP), rows.get(row, GAINED))));
        return addresses.stream()
                .map(address -> Objects.requireNonNull(parts.get(address)))
                .toList();
    }

    private static Rows parts(Rows request, PartitionView state) {
        TableView accounts = state.table(Forest.ACCOUNTS);
        TableView labelTexts = state.table(AccountLayout.LABEL_TEXTS);
        BlockReader formerRings = new BlockReader(state.archive(MergeLog.FORMER_RINGS));
        BlockReader merges = new BlockReader(state.archive(MergeLog.MERGES));
        Rows answer = new Rows(ADDRESS + 1);
        for (int row = 0; row < request.size(); row++) {
            int slot = Keys.addressIndex(request.get(row, 0));
            int formerRing = Forest.formerRing(accounts, slot);
            long whenAttached = formerRing == Forest.NONE ? 0 : formerRings.get(formerRing, 1);
            int before = MergeLog.hadGrown(whenAttached) ? formerRing + 1 : formerRing;
            long valueBefore = before == Forest.NONE ? 0 : formerRings.get(before, 0);
            long stateBefore = before == Forest.NONE ? 0 : formerRings.get(before, 1);
            Forest.addLabel(accounts, labelTexts, slot, valueBefore, stateBefore, answer);
            answer.set(row, SIZE, Forest.sizeIn(stateBefore));
            answer.set(row, WINDOW, merges.get(Forest.merge(accounts, slot), MergeLog.WINDOW));
            answer.set(row, NEWEST_GROUP, Keys.address(state.partition(), Forest.reference(whenAttached)));
            answer.set(row, GAINED, Forest.sizeIn(whenAttached) - Forest.sizeIn(stateBefore));
            answer.set(row, ADDRESS, request.get(row, 0));
        }
        return answer;
    }
}
