package dev.windlass.engine.coordinator;

import dev.windlass.engine.protocol.Copy;
import dev.windlass.engine.protocol.Followers;

/** Keeps the {@link Followers} up with the nodes' reports. An entry stays until there is a better one, since all nodes fetch each change. */
final class FollowerTable {
    private Followers table;
    private int fingerprint;
    private Copies reviewed = Copies.NONE;

    /** Goes on from what an earlier coordinator has told this node. */
    FollowerTable(Followers inherited) {
        this.table = inherited;
        this.fingerprint = inherited.fingerprint();
    }

    Followers table() {
        return table;
    }

    int fingerprint() {
        return fingerprint;
    }

    void review(Copies copies) {
        if (copies.equals(reviewed)) {
            return;
        }
        reviewed = copies;
        int[] nodes = table.nodes().clone();
        for (int partition = 0; partition < nodes.length; partition++) {
            for (int holder : copies.holdersOf(partition)) {
                if (copies.has(holder, partition, Copy.Warmth.IN_MEMORY)
                        && !copies.has(nodes[partition], partition, Copy.Warmth.IN_MEMORY)) {
                    nodes[partition] = holder;
                }
            }
        }
        table = new Followers(nodes);
        fingerprint = table.fingerprint();
    }
}
