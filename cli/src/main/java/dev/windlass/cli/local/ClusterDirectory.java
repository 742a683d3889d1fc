package dev.windlass.cli.local;

import static java.nio.charset.StandardCharsets.US_ASCII;

import dev.windlass.cluster.disk.DurableFiles;
import dev.windlass.server.node.PendingOptions;
import dev.windlass.server.node.Settings;
import dev.windlass.server.security.Credentials;
import dev.windlass.text.CommandFailure;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import tools.jackson.databind.json.JsonMapper;

/** The files of a local cluster. A node's log and pid file lie outside its data, so that they outlive a wipe. */
record ClusterDirectory(Path root) {
    /** A node's entry in {@code cluster.json}. */
    record NodeEntry(int id, long pid, String url, String data, String log, List<String> command) {}

    ClusterDirectory {
        root = root.toAbsolutePath().normalize();
    }

    Path data(String node) {
        return root.resolve(node);
    }

    Path log(String node) {
        return root.resolve("logs", node + ".log");
    }

    Path pidFile(String node) {
        return root.resolve("run", node + ".pid");
    }

    /** Returns the pid file of every node that there has been. */
    List<Path> nodePidFiles() throws IOException {
        Path run = root.resolve("run");
        return Files.notExists(run)
                ? List.of()
                : DurableFiles.list(run).stream()
                        .filter(file -> file.getFileName().toString().matches("node-.*\\.pid"))
                        .toList();
    }

    Path supervisorPidFile() {
        return root.resolve("run", "cluster.pid");
    }

    /** The cluster is secured if this folder exists. */
    Credentials credentials() {
        return new Credentials(root.resolve("credentials"));
    }

    Path listing() {
        return root.resolve("cluster.json");
    }

    Optional<Settings> readSettings() throws IOException {
        Path file = settingsFile();
        return Files.exists(file)
                ? Optional.of(Settings.fromJson(Files.readAllBytes(file), file.toString()))
                : Optional.empty();
    }

    void writeSettings(Settings settings) throws IOException {
        DurableFiles.replace(settingsFile(), settings.toJson());
    }

    PendingOptions readPendingOptions() throws IOException {
        Path file = pendingOptionsFile();
        return Files.exists(file)
                ? PendingOptions.fromJson(Files.readAllBytes(file), file.toString())
                : PendingOptions.NONE;
    }

    void writePendingOptions(PendingOptions pending) throws IOException {
        DurableFiles.createDirectories(root.resolve("run"));
        DurableFiles.replace(pendingOptionsFile(), pending.toJson());
    }

    /** Returns the first port of the latest run, if there was one. */
    Optional<Integer> readFirstPort() throws IOException {
        return readNumber("port");
    }

    void writeFirstPort(int port) throws IOException {
        writeNumber("port", port);
    }

    /** Returns how many zones the latest run had, or 0. */
    int readZones() throws IOException {
        return readNumber("zones").orElse(0);
    }

    void writeZones(int zones) throws IOException {
        writeNumber("zones", zones);
    }

    void writeListing(List<NodeEntry> nodes) throws IOException {
        DurableFiles.replace(
                listing(),
                JsonMapper.shared().writerWithDefaultPrettyPrinter().writeValueAsBytes(Map.of("nodes", nodes)));
    }

    private Path settingsFile() {
        return root.resolve("settings.json");
    }

    private Path pendingOptionsFile() {
        return root.resolve("run", "pending-options.json");
    }

    /** The file is named after the option that it remembers. */
    private Optional<Integer> readNumber(String option) throws IOException {
        Path file = root.resolve("run", option);
        if (!Files.exists(file)) {
            return Optional.empty();
        }
        try {
            return Optional.of(Integer.parseInt(Files.readString(file).strip()));
        } catch (NumberFormatException e) {
            throw new CommandFailure("%s is damaged: name the %s with --%s".formatted(file, option, option), e);
        }
    }

    private void writeNumber(String option, int number) throws IOException {
        DurableFiles.createDirectories(root.resolve("run"));
        DurableFiles.replace(root.resolve("run", option), (number + "\n").getBytes(US_ASCII));
    }
}
