package dev.windlass.bench.command;

import dev.windlass.harness.LocalCluster;
import java.io.IOException;
import picocli.CommandLine.Mixin;

/** A command whose cluster starts on the manual clock. */
abstract class ManualClockCommand extends ClusterCommand {
    @Mixin
    NewClusterOptions newCluster = new NewClusterOptions();

    @Override
    LocalCluster startCluster() throws IOException, InterruptedException {
        return newCluster.start(traffic.window, "--clock=manual");
    }
}
