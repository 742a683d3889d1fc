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
import kafka.server.KafkaConfig;
import kafka.server.KafkaRaftServer;
import kafka.tools.StorageTool;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.utils.Time;
import org.apache.kafka.common.utils.Utils;

/** A real Kafka broker, with its controller, inside the test's JVM. */
final class Broker implements AutoCloseable {
    private final Path folder = Files.createTempDirectory("broker");
    private final Properties properties = new Properties();
    private final int port;
    private KafkaRaftServer server;

    Broker() throws IOException {
        port = FreePorts.forNodes(1);
        int controllerPort = port + 1;
        String config = """
                node.id=1
                process.roles=broker,controller
                listeners=PLAINTEXT://127.0.0.1:%1$d,CONTROLLER://127.0.0.1:%2$d
                controller.listener.names=CONTROLLER
                controller.quorum.voters=1@127.0.0.1:%2$d
                log.dirs=%3$s/logs
                offsets.topic.replication.factor=1
                offsets.topic.num.partitions=1
                transaction.state.log.replication.factor=1
                transaction.state.log.min.isr=1
                transaction.state.log.num.partitions=1
                log.cleaner.backoff.ms=100
                group.initial.rebalance.delay.ms=0
                group.consumer.heartbeat.interval.ms=100
                group.consumer.min.heartbeat.interval.ms=100
                """.formatted(port, controllerPort, folder);
        Path file = Files.writeString(folder.resolve("server.properties"), config);
        StorageTool.execute(
                new String[] {"format", "--config", file.toString(), "--cluster-id=" + Uuid.randomUuid()},
                new PrintStream(OutputStream.nullOutputStream()));
        properties.load(new StringReader(config));
        start();
    }

    /** Restarts the broker without the end of a topic's first partition, as after a power cut. A batch must start there. */
    void truncate(String topic, long offset) throws IOException {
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

    private void stop() {
        server.shutdown();
        server.awaitShutdown();
    }

    private void start() {
        server = new KafkaRaftServer(KafkaConfig.fromProps(properties, false), Time.SYSTEM);
        server.startup();
    }

    String bootstrapServers() {
        return "127.0.0.1:" + port;
    }

    @Override
    public void close() throws IOException {
        stop();
        Utils.delete(folder.toFile());
    }
}
