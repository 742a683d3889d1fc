package dev.windlass.cli.remote.operations;

import dev.windlass.cli.remote.RemoteCommand;
import dev.windlass.client.Status;
import dev.windlass.client.WindlassClient;
import dev.windlass.text.Durations;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.Locale;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;

/** Prints how a cluster is doing. */
@Command(name = "status", description = "Print how a cluster is doing. Exits with 1 unless it is accepting links.")
public final class StatusCommand extends RemoteCommand {
    private static final int LATEST_FAILURES = 5;

    // When to warn that one ring holds too many of the accounts. The monitoring alert uses the same bounds.
    private static final double GIANT_SHARE = 0.1;
    private static final long GIANT_ACCOUNTS = 1_000;

    @Override
    protected int run(WindlassClient client) {
        Status status = client.status();
        print("ready", status.ready() ? "yes" : "no");
        print("fully replicated", status.fullyReplicated() ? "yes" : "no");
        // Do not trust "manual" without a first open window: a node that is starting or cut off may have missed the
        // switch to the wall clock.
        String clock = status.isOnManualClock() && status.firstOpenWindow() == null ? "unknown" : status.clock();
        print("clock", clock + ", windows of " + Durations.format(Duration.ofMillis(status.windowMs())));
        if (status.replaying()) {
            print("replaying", status.awaitingSenders() ? "waiting for 'windlass replay'" : "until 'windlass go-live'");
        }
        if (status.bindKinds() != null) {
            print(
                    "kinds that bind",
                    status.bindKinds().stream()
                            .map(kind -> kind.isEmpty() ? "(no kind)" : kind)
                            .collect(Collectors.joining(", ")));
        }
        status.caps().forEach((prefix, cap) -> print("cap", prefix + "=" + cap));
        print("published", Objects.toString(status.published(), "none known"));
        status.behind()
                .filter(Duration::isPositive)
                .ifPresent(time -> print("behind", Durations.roughly(time) + ", up to window " + status.dueWindow()));
        print("next window", status.blockedBy());
        Optional.ofNullable(status.largestRing()).ifPresent(this::printLargest);
        status.warnings().forEach(warning -> print("warning", warning));
        status.settingWarnings().forEach(warning -> print("warning", warning));
        status.zoneWarnings().forEach(warning -> print("warning", warning));
        if (status.certificateWarning() != null) {
            print("warning", status.certificateWarning());
        }
        for (Status.Node node : status.nodes()) {
            print(
                    "node " + node.id(),
                    Stream.of(node.state(), node.url(), node.zone(), node.release(), node.detail())
                            .filter(Objects::nonNull)
                            .collect(Collectors.joining("  ")));
        }
        status.failures().stream()
                .filter(failure -> failure.endedAt() == null)
                .forEach(failure -> print("ongoing", describe(failure)));
        // Planned stops are left out, or a restart of all nodes would push out the failure that led to it.
        status.failures().stream()
                .filter(failure -> failure.endedAt() != null && !failure.cause().equals("planned_stop"))
                .limit(LATEST_FAILURES)
                .forEach(failure -> print("past", describe(failure)));
        return status.ready() ? ExitCode.OK : ExitCode.SOFTWARE;
    }

    private void printLargest(Status.LargestRing ring) {
        print(
                "largest ring",
                String.format(Locale.ROOT, "%d accounts, %.2f%% of all", ring.size(), 100 * ring.share()));
        if (ring.share() > GIANT_SHARE && ring.size() >= GIANT_ACCOUNTS) {
            print(
                    "warning",
                    "So large a ring says little about its members. If ids that strangers share hold it together, see --bind-kinds and --cap.");
        }
    }

    /** Says when a failure began, what happened, what it cost and how long it lasted. */
    static String describe(Status.Failure failure) {
        String end = failure.endedAt() == null
                ? "It is not over."
                : "It was over after %d s.".formatted(Math.ceilDiv(failure.endedAt() - failure.beganAt(), 1_000));
        Instant began = Instant.ofEpochMilli(failure.beganAt()).truncatedTo(ChronoUnit.SECONDS);
        return began + "  " + (failure.detail() + " " + failure.cost()).strip() + " " + end;
    }

    private static void print(String name, String value) {
        System.out.printf("%-18s%s%n", name, value.strip());
    }
}
