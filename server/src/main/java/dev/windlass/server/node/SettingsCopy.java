package dev.windlass.server.node;

import dev.windlass.cluster.disk.DurableFiles;
import dev.windlass.text.CommandFailure;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import org.slf4j.LoggerFactory;

/**
 * A copy of the cluster's settings with a node's options applied, in that node's data directory. It is used until
 * the voters can be asked.
 */
public record SettingsCopy(Path data) {
    /** Returns the settings of a local cluster's last run, with whatever has changed on all its nodes since that began. */
    public static Settings latest(Settings lastRun, PendingOptions pending, List<SettingsCopy> nodes) {
        List<Settings> copies =
                nodes.stream().flatMap(node -> node.read().stream()).toList();
        if (2 * copies.size() <= nodes.size()) {
            return lastRun;
        }
        // If all nodes have started since the last run began, any difference between their copies and that run's
        // options was made by hand.
        boolean areCurrent = nodes.stream().allMatch(node -> Files.exists(node.signOfStart()));
        Settings latest = lastRun;
        for (Choice change : Choice.between(lastRun, copies.getFirst())) {
            List<Choice> all = copies.stream()
                    .map(copy -> Choice.of(change.option(), copy))
                    .distinct()
                    .toList();
            if (!all.contains(Choice.of(change.option(), lastRun)) && (areCurrent || !pending.replacesAny(all))) {
                Settings before = latest;
                latest = all.stream()
                        .map(each -> each.applyTo(before))
                        .reduce(Settings::removingNoMoreThan)
                        .orElseThrow();
            }
        }
        return latest;
    }

    /** Reads the copy, or returns nothing if it is missing or damaged. The node then writes it again. */
    Optional<Settings> read() {
        try {
            Settings settings = Settings.fromJson(Files.readAllBytes(file()), file().toString());
            var _ = settings.forEngine();
            return Optional.of(settings);
        } catch (IOException | CommandFailure | IllegalArgumentException _) {
            return Optional.empty();
        }
    }

    void write(Settings settings) {
        try {
            if (!read().equals(Optional.of(settings))) {
                DurableFiles.replace(file(), settings.toJson());
            }
            if (!Files.exists(signOfStart())) {
                DurableFiles.replace(signOfStart(), new byte[0]);
            }
        } catch (IOException e) {
            LoggerFactory.getLogger(SettingsCopy.class).warn("Could not write {}: {}", file(), e.toString());
        }
    }

    /** Notes that a local cluster has been started with new options, which this copy lacks until its own node has started. */
    public void noteNewRun() throws IOException {
        if (Files.deleteIfExists(signOfStart())) {
            DurableFiles.sync(data);
        }
    }

    private Path signOfStart() {
        return data.resolve("settings.current");
    }

    private Path file() {
        return data.resolve("settings.json");
    }
}
