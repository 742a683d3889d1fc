package dev.windlass.kafka.source.closing;

import dev.windlass.client.Status;
import dev.windlass.client.Turn;
import dev.windlass.client.WindlassClient;
import dev.windlass.client.Writers.Writer;
import dev.windlass.kafka.SourceSettings;
import dev.windlass.kafka.source.delivery.LastingKeys;
import java.util.ArrayList;
import java.util.List;
import org.apache.kafka.clients.CommonClientConfigs;
import org.apache.kafka.common.config.ConfigDef;

/**
 * The {@link GroupWriter} that an earlier source has left, as one finds it that has not reached Kafka yet. Its name has the topic's id,
 * which only Kafka tells. So the cluster keeps the name under each broker's address, with the topic and the group. A source with only
 * mistyped addresses finds none, and holds no window.
 */
final class LeftWriter {
    private final SourceSettings settings;
    private final WindlassClient client;

    LeftWriter(SourceSettings settings, WindlassClient client) {
        this.settings = settings;
        this.client = client;
    }

    /** Lets later sources find the writer. */
    void store(String name, LastingKeys lasting) {
        for (String key : keys()) {
            Turn earlier = lasting.get(key);
            if (!earlier.memo().equals(name)) {
                lasting.offer(key, new Turn(earlier.number() + 1, name));
            }
        }
    }

    /** Repeats the writer's mark, so that its time-out begins anew. A writer that has lapsed or ended stays so. */
    void renew() {
        List<String> names = new ArrayList<>();
        keys().forEach(key -> names.add(client.turnOf(key).memo()));
        Status cluster = client.recentStatus();
        for (Writer writer : client.writers().list()) {
            if (names.contains(writer.name())) {
                var _ = client.writers()
                        .markAsSole(writer.name(), writer.mark(), GroupWriter.timeoutFor(settings, cluster));
            }
        }
    }

    private List<String> keys() {
        String setting = CommonClientConfigs.BOOTSTRAP_SERVERS_CONFIG;
        var addresses = (List<?>) ConfigDef.parseType(setting, settings.kafka().get(setting), ConfigDef.Type.LIST);
        return addresses.stream()
                .map(address ->
                        LastingKeys.prefixOf(address.toString(), settings.topic(), settings.group()) + "writer-at")
                .toList();
    }
}
