package dev.windlass.server.remote;

import dev.windlass.client.Status;
import dev.windlass.client.WindlassClient;
import dev.windlass.server.text.Durations;
import java.time.Duration;
import java.util.Objects;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;

/** Prints how a cluster is doing. */
@Command(name = "status", description = "Print how a cluster is doing. Exits with 1 unless it is accepting links.")
public final class StatusCommand extends RemoteCommand {
    @Override
    int run(WindlassClient client) {
        Status status = client.status();
        print("ready", status.ready() ? "yes" : "no");
        print("fully replicated", status.fullyReplicated() ? "yes" : "no");
        print("clock", status.clock() + ", windows of " + Durations.format(Duration.ofMillis(status.windowMs())));
        print("published", Objects.toString(status.published(), "none known"));
        print("next window", status.blockedBy());
        status.warnings().forEach(warning -> print("warning", warning));
        for (Status.Node node : status.nodes()) {
            print(
                    "node " + node.id(),
                    String.join(
                            "  ", node.state(), Objects.toString(node.url(), ""), Objects.toString(node.detail(), "")));
        }
        return status.ready() ? ExitCode.OK : ExitCode.SOFTWARE;
    }

    private static void print(String name, String value) {
        System.out.printf("%-18s%s%n", name, value.strip());
    }
}
