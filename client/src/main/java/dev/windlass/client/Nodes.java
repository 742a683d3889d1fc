package dev.windlass.client;

import java.net.URI;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** The nodes that a client knows, and which to ask next. Safe for use by many threads. */
final class Nodes {
    /** A node to ask, and how long to wait first. */
    record Choice(Node node, Duration delay) {}

    /** One node's address and health. Its fields are guarded by the lock of {@link Nodes}. */
    static final class Node {
        final URI url;
        private long notBeforeNanos = System.nanoTime();
        private boolean wasListed;

        private Node(String url) {
            this.url = URI.create(url);
        }
    }

    /** The node that was chosen longest ago comes first. */
    private final List<Node> nodes = new ArrayList<>();

    private final KeyOwners<Node> owners = new KeyOwners<>();

    Nodes(List<URI> urls) {
        if (urls.isEmpty()) {
            throw new IllegalArgumentException("A client needs the URL of at least one node");
        }
        for (URI url : urls) {
            Urls.requireNode(url);
            nodes.add(new Node(url.toString().replaceAll("/+$", "")));
        }
    }

    /**
     * Adds the cluster's other nodes and forgets those that have left, but only if {@code urls} includes one that this client knows.
     * Otherwise a proxy or a tunnel is in between, and the cluster's own addresses may lead elsewhere from here.
     */
    synchronized void learn(List<String> urls) {
        List<String> known = nodes.stream().map(node -> node.url.toString()).toList();
        if (!Collections.disjoint(known, urls)) {
            urls.stream().filter(url -> !known.contains(url)).forEach(url -> nodes.add(new Node(url)));
            nodes.removeIf(node -> node.wasListed && !urls.contains(node.url.toString()));
            nodes.forEach(node -> node.wasListed = urls.contains(node.url.toString()));
        }
    }

    /**
     * Chooses the node for a call. It takes the nodes in turn, but skips those that have failed or asked for a pause while there are
     * others. A batch goes to the owner of its key, unless that node is worse by those measures. In the same way a mark goes to some
     * owner: a window waits for all of those anyway, and a node without partitions may have lost them for being slow.
     *
     * @param failed the node that this call has just failed on, if any
     * @param key a batch's idempotency key
     */
    synchronized Choice choose(FailedNodes standings, @Nullable Node failed, @Nullable String key, boolean isMark) {
        Node owner = key == null ? null : owners.ownerOf(key);
        Set<Node> preferred = isMark ? owners.allOwners() : Collections.singleton(owner);
        long now = System.nanoTime();
        Node best = Collections.min(
                nodes,
                Comparator.comparing((Node node) -> standings.standingOf(node.url))
                        .thenComparing(node -> node.equals(failed))
                        .thenComparingLong(node -> Math.max(0, node.notBeforeNanos - now))
                        .thenComparing(node -> !preferred.contains(node)));
        nodes.remove(best);
        nodes.add(best);
        return new Choice(best, Duration.ofNanos(Math.max(0, best.notBeforeNanos - now)));
    }

    synchronized void notePartitions(Node node, String header) {
        owners.note(node, header);
    }

    synchronized List<URI> urls() {
        return nodes.stream().map(node -> node.url).toList();
    }

    synchronized int count() {
        return nodes.size();
    }

    synchronized boolean hasAnotherThatAnswers(FailedNodes standings, Node than) {
        return nodes.stream()
                .anyMatch(node -> !node.equals(than) && standings.standingOf(node.url) == FailedNodes.Standing.ANSWERS);
    }

    /**
     * Tells whether a call may go on to other nodes, after it has found strangers at some addresses. The cluster must have listed those, so
     * that they are nodes that have left it. If they are most of its nodes, it has been replaced itself.
     */
    synchronized boolean canDoWithout(Set<Node> strangers) {
        return strangers.stream().allMatch(node -> node.wasListed) && 2 * strangers.size() <= nodes.size();
    }

    synchronized void leaveAlone(Node node, Duration retryAfter) {
        if (retryAfter.isPositive()) {
            node.notBeforeNanos = System.nanoTime() + retryAfter.toNanos();
        }
    }
}
