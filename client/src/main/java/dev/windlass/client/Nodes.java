package dev.windlass.client;

import java.net.URI;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;

/** The nodes that a client knows, and which to ask next. Safe for use by many threads. */
final class Nodes {
    /** Long enough that a paused node costs a busy client few time-outs. */
    private static final Duration SUSPICION = Duration.ofSeconds(30);

    /** A node to ask, once a wait is over. */
    record Choice(String url, Duration delay) {}

    private static final class Node {
        final String url;
        long notBeforeNanos = System.nanoTime();
        long suspectUntilNanos = notBeforeNanos;

        Node(String url) {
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
     * Adds the cluster's other nodes, if it knows itself by a URL that this client was given. Otherwise a proxy or a
     * tunnel is in between, and the cluster's own addresses may lead somewhere else from here.
     */
    synchronized void learn(List<String> urls) {
        List<String> known = nodes.stream().map(node -> node.url).toList();
        if (!Collections.disjoint(known, urls)) {
            urls.stream().filter(url -> !known.contains(url)).forEach(url -> nodes.add(new Node(url)));
        }
    }

    /** Takes the nodes in turn, but passes over those that failed lately or asked for a pause while there are others. */
    synchronized Choice choose() {
        long now = System.nanoTime();
        Node best = Collections.min(
                nodes,
                Comparator.<Node>comparingLong(node -> Math.max(0, node.suspectUntilNanos - now))
                        .thenComparingLong(node -> Math.max(0, node.notBeforeNanos - now)));
        nodes.remove(best);
        nodes.add(best);
        return new Choice(best.url, Duration.ofNanos(Math.max(0, best.notBeforeNanos - now)));
    }

    synchronized void answered(String url, Duration retryAfter) {
        Node node = find(url);
        node.suspectUntilNanos = System.nanoTime();
        if (retryAfter.isPositive()) {
            node.notBeforeNanos = node.suspectUntilNanos + retryAfter.toNanos();
        }
    }

    synchronized void failed(String url) {
        find(url).suspectUntilNanos = System.nanoTime() + SUSPICION.toNanos();
    }

    private Node find(String url) {
        return nodes.stream().filter(node -> node.url.equals(url)).findFirst().orElseThrow();
    }
}
