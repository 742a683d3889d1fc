package dev.windlass.engine.protocol;

import dev.windlass.engine.log.Attachment;
import dev.windlass.engine.state.Version;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Who works on what. Every change of owners and every retry makes a new plan, and a window is attempted once in each.
 *
 * <p>Members without partitions come and go within a plan. Only the coordinator needs to know, so nodes are not told.
 *
 * @param epoch the plan's number
 * @param members the processes that work, in the order of their nodes
 * @param owners each partition's node
 * @param ownedSince for each partition, the epoch since which its process has owned it without a break
 * @param grid whether messages travel through a grid of relays, and not directly
 * @param base the last window published before this plan, or a pass over the next; later changes are dropped
 * @param resume the saved loop from which the pass after the base goes on, if any
 */
public record Plan(
        long epoch,
        Shape shape,
        List<Member> members,
        int[] owners,
        long[] ownedSince,
        boolean grid,
        Version base,
        Attachment.@Nullable Cut resume) {
    /** One process. A node that restarts has a new incarnation, and remembers nothing of the old one's work. */
    public record Member(int node, long incarnation) {}

    /** Returns the plan of a cluster that has not started. */
    public static Plan none(Shape shape) {
        return new Plan(0, shape, List.of(), new int[0], new long[0], false, Version.EMPTY, null);
    }

    public Plan withMembers(List<Member> next) {
        return new Plan(epoch, shape, next, owners, ownedSince, grid, base, resume);
    }

    /** Returns the members that own partitions. */
    public List<Member> ownerMembers() {
        int[] nodes = ownerNodes();
        return members.stream()
                .filter(member -> Arrays.binarySearch(nodes, member.node()) >= 0)
                .toList();
    }

    public Map<Integer, Integer> partitionsByOwner() {
        Map<Integer, Integer> counts = new HashMap<>();
        Arrays.stream(owners).forEach(owner -> counts.merge(owner, 1, Integer::sum));
        return counts;
    }

    public boolean hasPartitionsOn(Member member) {
        return members.contains(member) && Arrays.stream(owners).anyMatch(owner -> owner == member.node());
    }

    /** Returns the members that run loops, in order. The others own no partition. */
    public int[] ownerNodes() {
        BitSet nodes = new BitSet();
        Arrays.stream(owners).forEach(nodes::set);
        return nodes.stream().toArray();
    }
}
