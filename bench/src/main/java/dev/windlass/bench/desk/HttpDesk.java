package dev.windlass.bench.desk;

import dev.windlass.bench.check.Digest;
import dev.windlass.bench.check.IntegerLabels;
import dev.windlass.bench.http.ClusterClient;
import dev.windlass.bench.http.LabelExport;
import dev.windlass.client.WindowReader;
import java.util.List;
import java.util.Locale;
import tools.jackson.databind.DeserializationFeature;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** One request for each read. */
public record HttpDesk(ClusterClient cluster) implements Desk {
    private static final JsonMapper JSON = JsonMapper.builder()
            .disable(DeserializationFeature.FAIL_ON_UNKNOWN_PROPERTIES)
            .build();

    private record Top(List<WindowReader.Component> components) {}

    @Override
    public String name() {
        return "HTTP";
    }

    @Override
    public Answer<WindowReader.Members> members(String account) throws InterruptedException {
        return read("/v1/components/" + account + "/members?limit=" + MEMBERS_PER_PAGE, WindowReader.Members.class);
    }

    @Override
    public Answer<List<WindowReader.Component>> top(WindowReader.Order order) throws InterruptedException {
        String by = order.name().toLowerCase(Locale.ROOT);
        Answer<Top> top = read("/v1/components?by=" + by + "&limit=" + TOP_COMPONENTS, Top.class);
        return new Answer<>(top.window(), top.value().components());
    }

    @Override
    public Answer<WindowReader.Path> path(String from, String to) throws InterruptedException {
        return read("/v1/path?from=" + from + "&to=" + to, WindowReader.Path.class);
    }

    @Override
    public Digest labels(long window) throws InterruptedException {
        return new LabelExport(window, 0, 1).readBytes(cluster.nodes(), IntegerLabels::digest);
    }

    private <T> Answer<T> read(String path, Class<T> type) throws InterruptedException {
        JsonNode reply = cluster.read(path);
        return new Answer<>(reply.required("window").asLong(), JSON.treeToValue(reply, type));
    }
}
