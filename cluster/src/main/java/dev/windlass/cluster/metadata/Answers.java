package dev.windlass.cluster.metadata;

import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;
import java.util.function.Function;
import java.util.stream.Collectors;

/**
 * What the other voters have told one that is starting (see {@link BootGate}), before it is known which of them are of
 * this cluster.
 *
 * @param voters how many voters there are
 */
record Answers(int voters, List<Answer> all) {
    /** {@code cluster} is the voter's identity, if it has one. */
    record Answer(Optional<UUID> cluster, Standing standing) {}

    /** Returns the cluster that a voter with no identity should join: the only one named, or else a majority's. */
    Optional<UUID> prevailingCluster() {
        Map<UUID, Long> counts = all.stream()
                .flatMap(answer -> answer.cluster().stream())
                .collect(Collectors.groupingBy(Function.identity(), Collectors.counting()));
        return counts.keySet().stream()
                .filter(cluster -> counts.size() == 1 || counts.getOrDefault(cluster, 0L) > voters / 2)
                .findFirst();
    }

    /** Tells whether several clusters are named, and none prevails. */
    boolean areDivided() {
        return prevailingCluster().isEmpty()
                && all.stream().anyMatch(answer -> answer.cluster().isPresent());
    }

    /**
     * Returns the answers of one cluster's voters, and of those without an identity. A voter of another cluster counts
     * as down.
     */
    List<Standing> standingsIn(Optional<UUID> cluster) {
        return all.stream()
                .filter(answer -> answer.cluster().isEmpty() || answer.cluster().equals(cluster))
                .map(Answer::standing)
                .toList();
    }
}
