package dev.windlass.bench.timeline;

import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** All nodes' parts in one pass. Comparing their waits at a barrier needs no common clock: the node that came last has waited least. */
record SharedPass(Map<NodeTrace, Pass> parts) {
    /**
     * Groups the nodes' passes by name. A pass that a failure has broken off or repeated is left out, since its parts cannot be
     * compared.
     */
    static List<SharedPass> allOf(List<NodeTrace> nodes) {
        Map<Pass.Name, Map<NodeTrace, Pass>> byName = new LinkedHashMap<>();
        for (NodeTrace node : nodes) {
            for (Pass pass : node.passes()) {
                byName.computeIfAbsent(pass.name(), _ -> new LinkedHashMap<>()).put(node, pass);
            }
        }
        return byName.values().stream()
                .filter(parts -> parts.values().stream()
                                .map(part -> part.supersteps().size())
                                .distinct()
                                .count()
                        == 1)
                .map(SharedPass::new)
                .toList();
    }

    Pass anyPart() {
        return parts.values().iterator().next();
    }

    NodeTrace lastAt(int superstep) {
        return Collections.min(parts.keySet(), Comparator.comparingLong(node -> waitOf(node, superstep)));
    }

    long waitOf(NodeTrace node, int superstep) {
        return parts.getOrDefault(node, anyPart()).supersteps().get(superstep).waiting();
    }

    /** Returns the shortest wait of any node at a superstep's barrier, which is the time that its messages took to travel. */
    long transitAt(int superstep) {
        return waitOf(lastAt(superstep), superstep);
    }

    /** Returns how long the median node waited for the slowest one at a superstep's barrier. */
    long tailAt(int superstep) {
        return Ranks.percentile(parts.keySet().stream().mapToLong(node -> waitOf(node, superstep)), 50)
                - transitAt(superstep);
    }

    long medianLoopEnd() {
        return Ranks.percentile(parts.values().stream().mapToLong(Pass::loopEnd), 50);
    }
}
