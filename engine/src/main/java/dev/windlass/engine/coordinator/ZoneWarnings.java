package dev.windlass.engine.coordinator;

import dev.windlass.engine.platform.Lineup;
import java.util.ArrayList;
import java.util.IntSummaryStatistics;
import java.util.List;
import java.util.Map;

/** Says in words why the loss of a zone would cost a cluster more than it should. A cluster without zones gets no warning. */
final class ZoneWarnings {
    private static final int COPIES = 3;
    private static final int NAMED_NODES = 20;

    private ZoneWarnings() {}

    /**
     * Returns the warnings, the gravest first.
     *
     * @param crowdedCopies copies of ledgers that share a zone with another, while some zone has none
     * @param standbysBesideOwner partitions whose standby is in its owner's zone
     */
    static List<String> of(Lineup lineup, long crowdedCopies, int standbysBesideOwner) {
        List<Integer> nodes = lineup.nodes().boxed().toList();
        Map<String, List<Integer>> zones = lineup.zones().group(nodes);
        if (zones.isEmpty()) {
            return List.of();
        }
        List<Integer> without = nodes.stream()
                .filter(node -> lineup.zones().of(node).isEmpty())
                .limit(NAMED_NODES)
                .toList();
        List<String> warnings = new ArrayList<>();
        if (!without.isEmpty()) {
            warnings.add("Nodes " + without + " have no zone. Start each with --zone");
        }
        zones.forEach((zone, members) -> {
            long voters =
                    members.stream().filter(node -> node < lineup.voters()).count();
            if (!lineup.keepsQuorumWithout(members)) {
                warnings.add(
                        "Zone %s holds %d of the %d voters, so its loss stops the cluster. Spread nodes 0 to %d over three zones"
                                .formatted(zone, voters, lineup.voters(), lineup.voters() - 1));
            } else if (!lineup.carriesOnWithout(members)) {
                warnings.add("Without zone " + zone
                        + " too few nodes are left for a ledger's copies. Add nodes to the other zones");
            }
        });
        IntSummaryStatistics sizes =
                zones.values().stream().mapToInt(List::size).summaryStatistics();
        if (without.isEmpty() && zones.size() < COPIES) {
            warnings.add("The cluster has fewer than three zones, so copies of each ledger share one");
        } else if (without.isEmpty() && zones.size() == COPIES && sizes.getMax() > 2 * sizes.getMin()) {
            warnings.add(
                    "The zones have from %d to %d nodes, and each holds a copy of every ledger. The smallest will fill up first"
                            .formatted(sizes.getMin(), sizes.getMax()));
        }
        if (crowdedCopies > 0) {
            warnings.add(
                    crowdedCopies
                            + " copies of ledgers share a zone with another copy. They move once the other zones are up and have room");
        }
        if (standbysBesideOwner > 0) {
            warnings.add(standbysBesideOwner + " partitions have their standby in their owner's zone");
        }
        return warnings;
    }
}
