package dev.windlass.engine.coordinator;

import dev.windlass.engine.EngineSettings;
import dev.windlass.engine.Tuning;
import dev.windlass.engine.log.Attachment;
import dev.windlass.engine.protocol.Plan;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Spreads the partitions over a new set of members, and moves as few as it can.
 *
 * <p>Windows wait for the node with the most to restore. So lost partitions go to as many nodes as possible, and a node
 * that has too few gets no more in one plan than a failure would give it. Evening out may so take several plans.
 *
 * <p>In a large cluster the voters get none. With their own work on top they would be last at every barrier, and the
 * death of one would cost an election and then a restore.
 */
final class Assignment {
    /** Voters that have been spared stay so while the cluster is a few nodes short. */
    private static final int MISSING_NODES_BORNE = 10;

    private static final Comparator<Share> BY_SIZE = Comparator.comparingInt(Share::size);

    private final Map<Integer, Share> shares = new TreeMap<>();
    private final List<Integer> orphans = new ArrayList<>();

    /** One node's partitions: those that it has in memory, and those that it must restore. */
    private record Share(Deque<Integer> kept, List<Integer> received) {
        int size() {
            return kept.size() + received.size();
        }
    }

    private Assignment(Plan old, List<Plan.Member> members) {
        workers(old, members).forEach(node -> shares.put(node, new Share(new ArrayDeque<>(), new ArrayList<>())));
        Set<Integer> keepers = old.members().stream()
                .filter(new HashSet<>(members)::contains)
                .map(Plan.Member::node)
                .filter(shares::containsKey)
                .collect(Collectors.toSet());
        for (int partition = 0; partition < old.shape().partitions(); partition++) {
            Share keeper = old.epoch() > 0 && keepers.contains(old.owners()[partition])
                    ? shares.get(old.owners()[partition])
                    : null;
            (keeper == null ? orphans : keeper.kept()).add(partition);
        }
    }

    /** Returns the plan that follows {@code old}. The members are in the order of their nodes. */
    static Plan next(Plan old, List<Plan.Member> members, boolean grid, long base, Attachment.@Nullable Cut resume) {
        int partitions = old.shape().partitions();
        Assignment assignment = new Assignment(old, members);
        assignment.move(partitions);

        long epoch = old.epoch() + 1;
        int[] owners = new int[partitions];
        long[] ownedSince = Arrays.copyOf(old.ownedSince(), partitions);
        assignment.shares.forEach((node, share) -> {
            share.kept().forEach(partition -> owners[partition] = node);
            share.received().forEach(partition -> {
                owners[partition] = node;
                ownedSince[partition] = epoch;
            });
        });
        return new Plan(epoch, old.shape(), members, owners, ownedSince, grid, base, resume);
    }

    /** Tells whether another plan with the same members would spread the partitions more evenly. */
    static boolean isUneven(Plan plan) {
        return new Assignment(plan, plan.members()).needy(1).isPresent();
    }

    private void move(int partitions) {
        if (orphans.isEmpty()) {
            int limit = Math.ceilDiv(partitions, shares.size() * Math.max(1, shares.size() - 1));
            for (Optional<Share> needy = needy(limit); needy.isPresent(); needy = needy(limit)) {
                needy.get().received().add(largest().kept().removeLast());
            }
        }
        Comparator<Share> leastToRestore =
                Comparator.<Share>comparingInt(share -> share.received().size()).thenComparing(BY_SIZE);
        orphans.forEach(partition ->
                Collections.min(shares.values(), leastToRestore).received().add(partition));
    }

    /** Returns the smallest share that has received fewer than {@code limit}, if it is two or more below the largest. */
    private Optional<Share> needy(int limit) {
        return shares.values().stream()
                .filter(share -> share.received().size() < limit)
                .min(BY_SIZE)
                .filter(share -> largest().size() - share.size() > 1);
    }

    private Share largest() {
        return Collections.max(shares.values(), BY_SIZE);
    }

    private static IntStream workers(Plan old, List<Plan.Member> members) {
        int voters = EngineSettings.voters(Tuning.SPARE_VOTERS_FROM_NODES);
        boolean wereSpared = old.epoch() > 0 && old.ownerNodes()[0] >= voters;
        boolean spare = members.size() >= Tuning.SPARE_VOTERS_FROM_NODES - (wereSpared ? MISSING_NODES_BORNE : 0);
        return members.stream().mapToInt(Plan.Member::node).filter(node -> !spare || node >= voters);
    }
}
