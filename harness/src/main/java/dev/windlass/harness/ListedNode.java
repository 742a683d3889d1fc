package dev.windlass.harness;

import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/**
 * A node as {@code windlass cluster} lists it in its folder.
 *
 * @param command starts the node again
 */
public record ListedNode(URI url, long pid, Path data, List<String> command) {
    /** The file that {@code windlass cluster} writes into its folder once all nodes are running. */
    static final String FILE = "cluster.json";

    /** Returns the nodes of the cluster in a folder, in the order of their ids. */
    public static List<ListedNode> readAll(Path clusterFolder) throws IOException {
        return JsonMapper.shared()
                .readTree(Files.readString(clusterFolder.resolve(FILE)))
                .required("nodes")
                .valueStream()
                .map(ListedNode::of)
                .toList();
    }

    private static ListedNode of(JsonNode node) {
        return new ListedNode(
                URI.create(node.required("url").stringValue()),
                node.required("pid").longValue(),
                Path.of(node.required("data").stringValue()),
                node.required("command")
                        .valueStream()
                        .map(JsonNode::stringValue)
                        .toList());
    }
}
