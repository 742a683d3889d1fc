package dev.windlass.cli.local;

import dev.windlass.cluster.NodeAddress;
import dev.windlass.cluster.NodeList;
import dev.windlass.cluster.Port;
import dev.windlass.cluster.disk.DataDirectory;
import dev.windlass.cluster.disk.NodeListFile;
import java.io.IOException;
import java.nio.file.FileSystemException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * The nodes that a local cluster should be running.
 *
 * @param first the list with which the cluster was created
 * @param latest the newest list that has been found
 */
record LocalNodes(ClusterDirectory directory, NodeList first, NodeList latest) {
    /** One process. Its {@code name} is that of its data, log and pid file, and differs from its predecessor's. */
    record Node(int id, NodeAddress address, String name) {}

    /** Looks for a newer list, which the voters keep in their data directories, and keeps a copy of it. */
    LocalNodes refreshed() throws IOException {
        NodeListFile own = new NodeListFile(directory.root());
        List<NodeList> found = new ArrayList<>(List.of(latest));
        own.read().ifPresent(found::add);
        int ownVersion = found.getLast().version();
        found.addAll(listsOfVoters());
        NodeList newest =
                found.stream().max(Comparator.comparingInt(NodeList::version)).orElseThrow();
        if (newest.version() > ownVersion) {
            own.write(newest);
        }
        LocalNodes next = new LocalNodes(directory, first, newest);
        return newest.version() == latest.version() ? next : next.refreshed();
    }

    List<Node> members() {
        return IntStream.range(0, latest.size())
                .mapToObj(id -> node(id, latest.addressOf(id)))
                .filter(this::isLocal)
                .toList();
    }

    List<Node> membersAndNewcomers() {
        Stream<Node> newcomers = latest.step().newcomers().stream()
                .map(newcomer -> node(newcomer.id(), newcomer.address()))
                .filter(this::isLocal);
        return Stream.concat(members().stream(), newcomers).toList();
    }

    /** Returns a node's {@code --nodes}. One of the first nodes keeps the first list, which its disk may still expect. */
    List<NodeAddress> startingList(Node node) {
        if (first.addressOf(node.id()).equals(node.address())) {
            return first.addresses();
        }
        return latest.addressOf(node.id()).equals(node.address()) ? latest.addresses() : latest.addressesAfterStep();
    }

    String host() {
        return first.addressOf(0).host();
    }

    /**
     * Reads the lists of nodes in the voters' data directories. A directory from another cluster has that cluster's
     * list, so only the lists of the cluster with the most voters count.
     */
    private List<NodeList> listsOfVoters() throws IOException {
        List<Set<UUID>> clusters = new ArrayList<>();
        Map<NodeList, Set<UUID>> clusterByList = new HashMap<>();
        for (Node voter :
                members().stream().limit(latest.electorate().voters().size()).toList()) {
            try {
                Path data = directory.data(voter.name());
                Set<UUID> cluster = DataDirectory.clustersOf(data);
                clusters.add(cluster);
                new NodeListFile(data).read().ifPresent(list -> clusterByList.put(list, cluster));
            } catch (FileSystemException _) {
                // Skip this voter. Its directory is being emptied, or is unusable, which its own node reports.
            }
        }
        clusters.removeIf(Set::isEmpty);
        clusterByList.values().removeIf(cluster -> 2 * Collections.frequency(clusters, cluster) <= clusters.size());
        return List.copyOf(clusterByList.keySet());
    }

    private Node node(int id, NodeAddress address) {
        boolean usual = address.basePort() == first.addressOf(0).basePort() + id * Port.PER_NODE;
        return new Node(id, address, "node-" + id + (usual ? "" : "-at-" + address.basePort()));
    }

    private boolean isLocal(Node node) {
        return node.address().host().equals(host());
    }
}
