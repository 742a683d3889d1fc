package dev.windlass.checker.record;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.windlass.checker.history.Call;
import dev.windlass.checker.record.Nodes.Request;
import java.io.BufferedReader;
import java.io.InputStreamReader;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** Reads server-sent events whose ids are windows. */
final class EventStreams {
    interface Listener {
        void hear(Call call, long id, @Nullable JsonNode data);
    }

    private EventStreams() {}

    /** Passes each complete event that has an id to the listener, until the stream breaks. */
    static void follow(Nodes nodes, int node, String path, long lastId, Listener listener) throws InterruptedException {
        // Send the cluster's id too, since a reader that resumes without it is told of a gap.
        Optional<String> cluster = nodes.clusterId(node);
        if (cluster.isEmpty()) {
            return;
        }
        Request request =
                Request.get(path).with("Last-Event-ID", Long.toString(lastId)).with(Nodes.CLUSTER, cluster.get());
        var _ = nodes.ask(node, request.patiently(), reply -> {
            var lines = new BufferedReader(new InputStreamReader(reply.content(), UTF_8));
            String id = "";
            String data = "";
            for (String line = lines.readLine(); line != null; line = lines.readLine()) {
                if (line.startsWith("id:")) {
                    id = line.substring("id:".length()).strip();
                } else if (line.startsWith("data:")) {
                    data += line.substring("data:".length());
                } else if (line.isEmpty() && !(id + data).isEmpty()) {
                    listener.hear(
                            reply.call(),
                            Long.parseLong(id),
                            data.isEmpty() ? null : JsonMapper.shared().readTree(data));
                    id = "";
                    data = "";
                }
            }
            return true;
        });
    }
}
