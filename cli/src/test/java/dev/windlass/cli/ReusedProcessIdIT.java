package dev.windlass.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import dev.windlass.fixtures.Launch;
import dev.windlass.ports.FreePorts;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * Tests what happens when the system gives a dead node's process id to another program. A test can arrange that only in its own PID
 * namespace.
 */
class ReusedProcessIdIT {
    private static final List<String> OWN_PROCESS_IDS = List.of("unshare", "--pid", "--kill-child", "--mount-proc");

    private static final String KILL_THE_NODE_AND_STOP_THE_CLUSTER = """
            "$0" cluster --data data --nodes 1 --port "$1" >ready & cluster=$!
            until [ -s ready ]; do kill -0 $cluster || exit; sleep 0.1; done
            node=$(cat data/run/node-0.pid)
            kill -KILL $node
            until [ "$stranger" = $node ]; do
              sleep 0.1
              echo $((node - 1)) >/proc/sys/kernel/ns_last_pid
              sleep 3600 & stranger=$!
            done
            kill $cluster
            wait $cluster
            kill -0 $stranger && echo "The stranger lives"
            """;

    @Test
    void aClusterStopsWithoutWaitingForTheProgramThatHasADeadNodesId(@TempDir Path directory)
            throws IOException, InterruptedException {
        String probe = String.join(" ", OWN_PROCESS_IDS) + " sh -c 'echo 99 >/proc/sys/kernel/ns_last_pid'";
        assumeTrue(new ProcessBuilder("sh", "-c", probe).start().waitFor() == 0, "It takes root on Linux");

        Launch script = Launch.startThrough(
                Path.of("env"),
                directory,
                OWN_PROCESS_IDS,
                List.of("sh", "-c", KILL_THE_NODE_AND_STOP_THE_CLUSTER, Launch.LAUNCHER, FreePorts.forNodes(1)));

        assertThat(script.output()).isEqualTo("The stranger lives\n");
    }
}
