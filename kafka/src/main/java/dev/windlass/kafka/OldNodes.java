package dev.windlass.kafka;

import dev.windlass.client.Status;
import java.util.Optional;
import java.util.regex.Pattern;

/** Finds nodes that are too old for a source. They would refuse its hold, and take its batches without their turns. */
final class OldNodes {
    private static final Pattern RELEASE = Pattern.compile("0\\.[0-3]\\..*");

    private OldNodes() {}

    /** Returns why the source must wait, if it must. */
    static Optional<String> among(Status cluster) {
        return cluster.nodes().stream()
                .filter(node -> node.release() != null
                        && RELEASE.matcher(node.release()).matches())
                .findFirst()
                .map(node -> "Node %d runs release %s. This source goes on once all nodes are upgraded"
                        .formatted(node.id(), node.release()));
    }
}
