package dev.windlass.engine.coordinator;

import dev.windlass.engine.EngineSettings;
import dev.windlass.engine.Tuning;
import dev.windlass.engine.log.Attachment;
import dev.windlass.engine.protocol.Plan;
import java.util.ArrayDeque;
import java.util.Collections;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.IntUnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Spreads the partitions evenly over a new set of members, and moves as few as it can.
 *
 * <p>In a large cluster the voters get none. With their own work on top they would be last at every barrier, and the
 * death of one would cost an election and then a restore.
 */
final class Assignment {
    private static final int NOBODY = -1;

    /** Voters that have been spared stay so while the cluster is a few nodes short. */
    private static final int MISSING_NODES_BORNE = 10;

    private Assignment() {}

    /** Returns the plan that follows {@code old}. The members are in the order of their nodes. */
    static Plan next(Plan old, List<Plan.Member> members, boolean grid, long base, Attachment.@Nullable Cut resume) {
        int partitions = old.shape().partitions();
        Map<Integer, Deque<Integer>> held = new TreeMap<>();
        workers(old, members).forEach(node -> held.put(node, new ArrayDeque<>()));
        Set<Integer> survivors = old.members().stream()
                .filter(new HashSet<>(members)::contains)
                .map(Plan.Member::node)
                .collect(Collectors.toSet());
        IntUnaryOperator keeper = partition ->
                old.epoch() > 0 && survivors.contains(old.owners()[partition]) ? old.owners()[partition] : NOBODY;

        Deque<Integer> orphans = new ArrayDeque<>();
        IntStream.range(0, partitions)
                .forEach(partition ->
                        held.getOrDefault(keeper.applyAsInt(partition), orphans).add(partition));
        Comparator<Deque<Integer>> bySize = Comparator.comparingInt(Deque::size);
        orphans.forEach(partition -> Collections.min(held.values(), bySize).add(partition));
        while (Collections.max(held.values(), bySize).size()
                        - Collections.min(held.values(), bySize).size()
                > 1) {
            Collections.min(held.values(), bySize)
                    .add(Collections.max(held.values(), bySize).removeLast());
        }

        long epoch = old.epoch() + 1;
        int[] owners = new int[partitions];
        held.forEach((node, own) -> own.forEach(partition -> owners[partition] = node));
        long[] ownedSince = IntStream.range(0, partitions)
                .mapToLong(partition ->
                        keeper.applyAsInt(partition) == owners[partition] ? old.ownedSince()[partition] : epoch)
                .toArray();
        return new Plan(epoch, old.shape(), members, owners, ownedSince, grid, base, resume);
    }

    private static IntStream workers(Plan old, List<Plan.Member> members) {
        int voters = EngineSettings.voters(Tuning.SPARE_VOTERS_FROM_NODES);
        boolean wereSpared = old.epoch() > 0 && old.ownerNodes()[0] >= voters;
        boolean spare = members.size() >= Tuning.SPARE_VOTERS_FROM_NODES - (wereSpared ? MISSING_NODES_BORNE : 0);
        return members.stream().mapToInt(Plan.Member::node).filter(node -> !spare || node >= voters);
    }
}
