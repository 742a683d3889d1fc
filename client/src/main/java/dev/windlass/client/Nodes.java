package dev.windlass.client;

import java.net.URI;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The nodes that a client knows, and which to ask next. Safe for use by many threads. */
final class Nodes {
    private static final Duration CHECKS_APART = Duration.ofSeconds(1);

    /** How a node has last behaved, from the best to the worst. */
    enum Standing {
        ANSWERS,
        /** It refuses or breaks connections, which costs a call no time. */
        BROKEN,
        SILENT
    }

    /** A node to ask, once a wait is over. */
    record Choice(Node node, Duration delay) {}

    /** Its fields belong to the {@link Nodes}. */
    static final class Node {
        final String url;
        private Standing standing = Standing.ANSWERS;
        private long notBeforeNanos = System.nanoTime();
        private long checkAtNanos = notBeforeNanos;
        private boolean isBeingChecked;
        private boolean wasListed;

        private Node(String url) {
            this.url = url;
        }
    }

    /** The node that was chosen longest ago comes first. */
    private final List<Node> nodes = new ArrayList<>();

    Nodes(List<URI> urls) {
        if (urls.isEmpty()) {
            throw new IllegalArgumentException("A client needs the URL of at least one node");
        }
        for (URI url : urls) {
            if (url.getHost() == null
                    || !List.of("http", "https").contains(url.getScheme())
                    || url.getQuery() != null) {
                throw new IllegalArgumentException("'" + url + "' is not a URL such as http://127.0.0.1:7400");
            }
            nodes.add(new Node(url.toString().replaceAll("/+$", "")));
        }
    }

    /**
     * Adds the cluster's other nodes and forgets those that have left it, if it knows itself by a URL that this client knows.
     * Otherwise a proxy or a tunnel is in between, and the cluster's own addresses may lead somewhere else from here.
     */
    synchronized void learn(List<String> urls) {
        List<String> known = nodes.stream().map(node -> node.url).toList();
        if (!Collections.disjoint(known, urls)) {
            urls.stream().filter(url -> !known.contains(url)).forEach(url -> nodes.add(new Node(url)));
            nodes.removeIf(node -> node.wasListed && !urls.contains(node.url));
            nodes.forEach(node -> node.wasListed = urls.contains(node.url));
        }
    }

    /**
     * Takes the nodes in turn, but passes over those that have failed or asked for a pause while there are others.
     *
     * @param failed the node that this call has just failed on, if any
     */
    synchronized Choice choose(@Nullable Node failed) {
        long now = System.nanoTime();
        Node best = Collections.min(
                nodes,
                Comparator.<Node, Standing>comparing(node -> node.standing)
                        .thenComparing(node -> node.equals(failed))
                        .thenComparingLong(node -> Math.max(0, node.notBeforeNanos - now)));
        nodes.remove(best);
        nodes.add(best);
        return new Choice(best, Duration.ofNanos(Math.max(0, best.notBeforeNanos - now)));
    }

    /** Returns the failed nodes whose health is to be asked now. Each stays with the caller until {@link #noteChecked}. */
    synchronized List<Node> takeForChecks() {
        long now = System.nanoTime();
        List<Node> due = nodes.stream()
                .filter(node ->
                        node.standing != Standing.ANSWERS && !node.isBeingChecked && now - node.checkAtNanos >= 0)
                .toList();
        due.forEach(node -> node.isBeingChecked = true);
        return due;
    }

    synchronized void noteChecked(Node node, Standing standing) {
        node.standing = standing;
        node.isBeingChecked = false;
        node.checkAtNanos = System.nanoTime() + CHECKS_APART.toNanos();
    }

    synchronized void noteAnswer(Node node, Duration retryAfter) {
        node.standing = Standing.ANSWERS;
        if (retryAfter.isPositive()) {
            node.notBeforeNanos = System.nanoTime() + retryAfter.toNanos();
        }
    }

    synchronized void noteFailure(Node node, Standing standing) {
        node.standing = standing;
    }
}
