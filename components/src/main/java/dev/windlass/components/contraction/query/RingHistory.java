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
import dev.windlass.components.contraction.query.Merges.Hook;
import dev.windlass.components.contraction.store.Forest;
import dev.windlass.components.contraction.store.MergeLog;
import dev.windlass.components.link.AccountId;
import dev.windlass.components.link.Link;
import dev.windlass.components.read.RingReader.History;
import dev.windlass.components.read.RingReader.Merge;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/** Tells what was attached to a ring's root, newest first. */
final class RingHistory {
    /** From an attached account's address to the (label, size, address) that it had as a root. */
    static final Query FORMER_RINGS =
            new Query("former-rings-by-account", Routing.BY_ADDRESS, RingHistory::formerRings);

    /** From one address to the window in which that account first appeared. */
    static final Query ARRIVAL = new Query("arrival", Routing.BY_ADDRESS, RingHistory::arrival);

    /** A group may hold one merge or thousands, so only a few are opened at a time. */
    private static final int GROUPS_IN_A_ROUND = 32;

    private RingHistory() {}

    static History read(PublishedWindow window, Root root, int limit) {
        List<Long> children = newestChildren(window, root, limit + 1);
        List<Long> shown = children.subList(0, Math.min(limit, children.size()));
        List<Hook> hooks = new PathSearch(window, root.address()).exits(shown);
        List<Link> links = Merges.links(window, hooks);
        Map<Long, Root> formerRings = Merges.askByAddress(
                window,
                FORMER_RINGS,
                shown,
                (rows, row) -> new Root(rows.get(row, 2), AccountId.read(rows, row, 0), rows.get(row, 1)));
        List<Merge> merges = new ArrayList<>();
        for (int index = 0; index < shown.size(); index++) {
            Root former = Objects.requireNonNull(formerRings.get(shown.get(index)));
            merges.add(new Merge(hooks.get(index).window(), former.label(), former.size(), links.get(index)));
        }
        Rows request = new Rows(1);
        request.add(root.address());
        Long formed = root.size() == 1
                ? null
                : window.ask(ARRIVAL, request).getFirst().get(0, 0);
        return new History(root.label(), root.size(), formed, merges, children.size() > limit);
    }

    /** Returns the addresses of at least {@code wanted} of the accounts attached to a root, or else of all. */
    private static List<Long> newestChildren(PublishedWindow window, Root root, int wanted) {
        List<Branch> ring = List.of(new Branch(Branch.Kind.RING, root.address(), root.size()));
        List<Branch> groups = open(window, open(window, ring, 1, Branch.Kind.GROUPS), wanted, Branch.Kind.MERGES);
        List<Long> children = new ArrayList<>();
        for (int from = 0; from < groups.size() && children.size() < wanted; from += GROUPS_IN_A_ROUND) {
            List<Branch> round = groups.subList(from, Math.min(from + GROUPS_IN_A_ROUND, groups.size()));
            open(window, round, wanted - children.size(), Branch.Kind.MEMBER)
                    .forEach(member -> children.add(member.address()));
        }
        return children;
    }

    private static List<Branch> open(
            PublishedWindow window, List<Branch> branches, int childrenOfEach, Branch.Kind kept) {
        Branch.Request request = new Branch.Request();
        branches.forEach(branch -> request.add(branch, branch.members(), childrenOfEach));
        return request.send(window, (_, _, _) -> {}).stream()
                .filter(child -> child.kind() == kept)
                .toList();
    }

    private static Rows formerRings(Rows request, PartitionView state) {
        TableView accounts = state.table(Forest.ACCOUNTS);
        TableView labelTexts = state.table(AccountLayout.LABEL_TEXTS);
        BlockReader formerRings = new BlockReader(state.archive(MergeLog.FORMER_RINGS));
        Rows answer = new Rows(3);
        for (int row = 0; row < request.size(); row++) {
            int slot = Keys.addressIndex(request.get(row, 0));
            int formerRing = Forest.formerRing(accounts, slot);
            long value = formerRing == Forest.NONE ? 0 : formerRings.get(formerRing, 0);
            long formerState = formerRing == Forest.NONE ? 0 : formerRings.get(formerRing, 1);
            Forest.addLabel(accounts, labelTexts, slot, value, formerState, answer);
            answer.set(row, 1, Forest.sizeIn(formerState));
            answer.set(row, 2, request.get(row, 0));
        }
        return answer;
    }

    private static Rows arrival(Rows request, PartitionView state) {
        ArchiveView archive = state.archive(Forest.ARRIVALS);
        BlockReader arrivals = new BlockReader(archive);
        int slot = Keys.addressIndex(request.get(0, 0));
        int low = 0;
        int high = archive.size() - 1;
        while (low < high) {
            int middle = (low + high + 1) >>> 1;
            if (arrivals.get(middle, 1) <= slot) {
                low = middle;
            } else {
                high = middle - 1;
            }
        }
        Rows answer = new Rows(1);
        answer.add(arrivals.get(low, 0));
        return answer;
    }
}
