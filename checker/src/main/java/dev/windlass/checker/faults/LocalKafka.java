package dev.windlass.checker.faults;

import dev.windlass.checker.record.ChangesTopic;
import dev.windlass.checker.record.Topic;
import dev.windlass.harness.LocalCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.apache.kafka.common.Uuid;

/** A real Kafka broker, the sources that feed a local cluster from it, and the sink that writes back. */
public final class LocalKafka {
    private static final int SOURCES = 2;

    /** The process numbers of the broker, the sources and the sink, and the sources' topic. */
    public record Parts(int broker, List<Integer> sources, int sink, Topic topic) {}

    private final LocalCluster cluster;
    private final String brokers;
    private final List<String> source;
    private final List<String> sink;
    private final int broker;

    /** Starts the broker, on two of the ports after the cluster's. All processes end with the cluster's. */
    public LocalKafka(LocalCluster cluster, Path directory, String launcher, Duration grace)
            throws IOException, InterruptedException {
        this.cluster = cluster;
        int port = cluster.takePorts(1) + 1;
        this.brokers = "127.0.0.1:" + port;
        this.source = List.of(
                launcher,
                "kafka",
                Topic.NAME,
                "--brokers=" + brokers,
                cluster.urlOption(),
                "--grace=" + grace.toMillis() + "ms",
                "--live");
        this.sink = List.of(
                launcher, "kafka-sink", ChangesTopic.NAME, "--brokers=" + brokers, cluster.urlOption(), "--from=0");
        String config = Files.writeString(directory.resolve("kafka.properties"), """
                node.id=1
                process.roles=broker,controller
                listeners=PLAINTEXT://%1$s,CONTROLLER://127.0.0.1:%2$d
                controller.listener.names=CONTROLLER
                controller.quorum.voters=1@127.0.0.1:%2$d
                log.dirs=%3$s
                offsets.topic.replication.factor=1
                offsets.topic.num.partitions=1
                transaction.state.log.replication.factor=1
                transaction.state.log.min.isr=1
                transaction.state.log.num.partitions=1
                """.formatted(
                                brokers, port + 1, directory.resolve("kafka")))
                .toString();
        cluster.processes()
                .runToEnd(
                        java(
                                "kafka.tools.StorageTool",
                                "format",
                                "--config",
                                config,
                                "--cluster-id=" + Uuid.randomUuid()),
                        "kafka-format");
        broker = cluster.processes().startNew(java("kafka.Kafka", config), "kafka");
    }

    public String brokers() {
        return brokers;
    }

    /**
     * Starts the sink and the sources, once the topics exist. It waits until the sources
     * read, because nothing holds a window open for a group that has never run.
     */
    public Parts start(Topic topic) throws IOException, InterruptedException {
        int sinkNumber = cluster.processes().startNew(sink, "sink");
        List<Integer> sources = new ArrayList<>();
        for (int i = 0; i < SOURCES; i++) {
            sources.add(cluster.processes().startNew(source, "source-" + i));
        }
        for (int i = 0; i < SOURCES; i++) {
            cluster.processes().awaitLogged("source-" + i, "This source reads");
        }
        return new Parts(broker, sources, sinkNumber, topic);
    }

    private static List<String> java(String... arguments) {
        var command = new ArrayList<>(List.of(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-Xmx1g",
                "-cp",
                System.getProperty("java.class.path")));
        command.addAll(List.of(arguments));
        return command;
    }
}
