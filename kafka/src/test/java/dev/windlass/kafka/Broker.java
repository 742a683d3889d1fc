package dev.windlass.kafka;

import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;
import static org.assertj.core.api.Assertions.assertThat;

import dev.windlass.ports.FreePorts;
import java.io.IOException;
import java.io.OutputStream;
import java.io.PrintStream;
import java.io.StringReader;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Properties;
import java.util.stream.Stream;
import kafka.server.KafkaConfig;
import kafka.server.KafkaRaftServer;
import kafka.tools.StorageTool;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.utils.Time;
import org.apache.kafka.common.utils.Utils;
import org.jspecify.annotations.Nullable;

/** A real Kafka broker inside the test's JVM. The first of a cluster is also its controller. */
public final class Broker implements AutoCloseable {
    private final Path folder = Files.createTempDirectory("broker");
    private final Properties properties = new Properties();
    private final int port = FreePorts.forNodes(1);
    private final int id;
    private final Uuid clusterId;
    private final int controllerPort;
    private @Nullable KafkaRaftServer server;

    /** Whether a log has been truncated or restored since a test has cleared this. */
    public boolean hasLostRecords;

    public Broker() throws IOException {
        this("");
    }

    /** Starts a broker. {@code settings} has further lines for its properties. */
    public Broker(String settings) throws IOException {
        properties.load(new StringReader(settings));
        id = 1;
        clusterId = Uuid.randomUuid();
        controllerPort = port + 1;
        formatAndStart("broker,controller", ",CONTROLLER://127.0.0.1:" + controllerPort);
    }

    /** Adds a broker to the cluster of another. */
    public Broker(int id, Broker first) throws IOException {
        this(id, first, /* isReachable= */ true);
    }

    /** One that is not reachable is listed with a port on which nothing listens, like a broker that has just crashed. */
    public Broker(int id, Broker first, boolean isReachable) throws IOException {
        this.id = id;
        if (!isReachable) {
            properties.setProperty("advertised.listeners", "PLAINTEXT://127.0.0.1:" + (port + 1));
        }
        clusterId = first.clusterId;
        controllerPort = first.controllerPort;
        formatAndStart("broker", "");
    }

    private void formatAndStart(String roles, String controllerListener) throws IOException {
        String config = """
                node.id=%d
                process.roles=%s
                listeners=PLAINTEXT://127.0.0.1:%d%s
                controller.listener.names=CONTROLLER
                controller.quorum.voters=1@127.0.0.1:%d
                log.dirs=%s/logs
                broker.heartbeat.interval.ms=100
                broker.session.timeout.ms=2000
                auto.leader.rebalance.enable=false
                replica.fetch.backoff.ms=50
                log.cleaner.dedupe.buffer.size=2097152
                offsets.topic.replication.factor=1
                offsets.topic.num.partitions=1
                transaction.state.log.replication.factor=1
                transaction.state.log.min.isr=1
                transaction.state.log.num.partitions=1
                log.cleaner.backoff.ms=100
                log.retention.ms=-1
                group.initial.rebalance.delay.ms=0
                group.consumer.heartbeat.interval.ms=100
                group.consumer.min.heartbeat.interval.ms=100
                """.formatted(id, roles, port, controllerListener, controllerPort, folder);
        Path file = Files.writeString(folder.resolve("server.properties"), config);
        StorageTool.execute(
                new String[] {"format", "--config", file.toString(), "--cluster-id=" + clusterId},
                new PrintStream(OutputStream.nullOutputStream()));
        properties.load(new StringReader(config));
        start();
    }

    /** Restarts the broker without the end of a topic's first partition, as after a power cut. A batch must start there. */
    public void truncate(String topic, long offset) throws IOException {
        hasLostRecords = true;
        stop();
        Path logs = folder.resolve("logs");
        try (FileChannel segment = FileChannel.open(logs.resolve(topic + "-0/00000000000000000000.log"), READ, WRITE)) {
            // A batch starts with its first offset and the length of its rest.
            ByteBuffer head = ByteBuffer.allocate(Long.BYTES + Integer.BYTES);
            long position = 0;
            while (segment.read(head.clear(), position) > 0 && head.getLong(0) < offset) {
                position += head.capacity() + head.getInt(Long.BYTES);
            }
            assertThat(head.getLong(0)).isEqualTo(offset);
            segment.truncate(position);
        }
        Files.delete(logs.resolve(".kafka_cleanshutdown"));
        Files.delete(logs.resolve("recovery-point-offset-checkpoint"));
        start();
    }

    /** Restarts the broker, and copies all its files meanwhile. */
    public void backUp() throws IOException {
        stop();
        Path logs = folder.resolve("logs");
        Utils.delete(folder.resolve("backup").toFile());
        try (Stream<Path> files = Files.walk(logs)) {
            for (Path file : files.toList()) {
                Files.copy(file, folder.resolve("backup").resolve(logs.relativize(file)));
            }
        }
        start();
    }

    /** Restarts the broker from the copy that {@link #backUp} has made. */
    public void restore() throws IOException {
        hasLostRecords = true;
        stop();
        Utils.delete(folder.resolve("logs").toFile());
        Files.move(folder.resolve("backup"), folder.resolve("logs"));
        start();
    }

    /** Waits for the whole shutdown, since a follower goes on copying records for a moment after it has stopped listening. */
    public void stop() {
        if (server != null) {
            server.shutdown();
            server = null;
        }
    }

    public void start() {
        if (server == null) {
            server = new KafkaRaftServer(KafkaConfig.fromProps(properties, false), Time.SYSTEM);
            server.startup();
        }
    }

    public int id() {
        return id;
    }

    public String bootstrapServers() {
        return "127.0.0.1:" + port;
    }

    @Override
    public void close() throws IOException {
        stop();
        Utils.delete(folder.toFile());
    }
}
