package dev.windlass.kafka;

import dev.windlass.ports.FreePorts;
import java.io.IOException;
import java.io.OutputStream;
import java.io.PrintStream;
import java.io.StringReader;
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
    private final KafkaRaftServer server;
    private final int port;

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
                group.initial.rebalance.delay.ms=0
                controlled.shutdown.enable=false
                """.formatted(port, controllerPort, folder);
        Path file = Files.writeString(folder.resolve("server.properties"), config);
        StorageTool.execute(
                new String[] {"format", "--config", file.toString(), "--cluster-id=" + Uuid.randomUuid()},
                new PrintStream(OutputStream.nullOutputStream()));
        Properties properties = new Properties();
        properties.load(new StringReader(config));
        server = new KafkaRaftServer(KafkaConfig.fromProps(properties, false), Time.SYSTEM);
        server.startup();
    }

    String bootstrapServers() {
        return "127.0.0.1:" + port;
    }

    @Override
    public void close() throws IOException {
        server.shutdown();
        server.awaitShutdown();
        Utils.delete(folder.toFile());
    }
}
