package dev.windlass.peers;

import org.apache.flink.api.java.ExecutionEnvironment;
import org.apache.flink.client.FlinkPipelineTranslationUtil;
import org.apache.flink.configuration.Configuration;
import org.apache.flink.configuration.MemorySize;
import org.apache.flink.configuration.RestOptions;
import org.apache.flink.configuration.TaskManagerOptions;
import org.apache.flink.runtime.minicluster.MiniCluster;
import org.apache.flink.runtime.minicluster.MiniClusterConfiguration;

/** A Flink mini-cluster in this JVM, which stays up between jobs. */
// Iterations exist only in the DataSet API, which 1.20 deprecates.
@SuppressWarnings("deprecation")
public final class FlinkCluster implements AutoCloseable {
    private final Configuration configuration = new Configuration();
    private final MiniCluster cluster;
    private final int parallelism;

    public FlinkCluster(int parallelism, String managedMemory) throws Exception {
        this.parallelism = parallelism;
        configuration.set(RestOptions.BIND_PORT, "0");
        configuration.set(TaskManagerOptions.MANAGED_MEMORY_SIZE, MemorySize.parse(managedMemory));
        configuration.set(TaskManagerOptions.NETWORK_MEMORY_MIN, MemorySize.parse("512m"));
        configuration.set(TaskManagerOptions.NETWORK_MEMORY_MAX, MemorySize.parse("512m"));
        cluster = new MiniCluster(new MiniClusterConfiguration.Builder()
                .setConfiguration(configuration)
                .setCommonBindAddress("127.0.0.1")
                .setNumSlotsPerTaskManager(parallelism)
                .build());
        cluster.start();
    }

    public ExecutionEnvironment newEnvironment() {
        ExecutionEnvironment flink = ExecutionEnvironment.createLocalEnvironment(parallelism);
        flink.getConfig().enableObjectReuse();
        return flink;
    }

    public void execute(ExecutionEnvironment flink) throws Exception {
        cluster.executeJobBlocking(FlinkPipelineTranslationUtil.getJobGraph(
                getClass().getClassLoader(), flink.createProgramPlan(), configuration, parallelism));
    }

    @Override
    public void close() {
        cluster.closeAsync().join();
    }
}
