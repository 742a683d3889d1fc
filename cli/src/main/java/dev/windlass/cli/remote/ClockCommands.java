package dev.windlass.cli.remote;

import dev.windlass.client.Status;
import dev.windlass.client.WindlassClient;
import dev.windlass.text.CommandFailure;
import dev.windlass.text.Durations;
import dev.windlass.text.Times;
import java.time.Duration;
import java.util.Objects;
import java.util.regex.Pattern;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

/** The commands for a cluster on the manual clock. */
@SuppressWarnings("NullAway.Init") // picocli sets the fields.
public final class ClockCommands {
    private ClockCommands() {}

    @Command(name = "watermark", description = "On the manual clock, close every window that ends by a time.")
    public static final class Watermark extends RemoteCommand {
        @Parameters(paramLabel = "TIME", description = "Milliseconds since 1970, or RFC 3339.")
        private String time;

        @Override
        int run(WindlassClient client) {
            client.advanceWatermark(CommandFailure.onBadInput(() -> Times.parseMillis(time)));
            return 0;
        }
    }

    @Command(
            name = "go-live",
            description = "End a backfill: switch to the wall clock for good, and wait until history is published.")
    public static final class GoLive extends RemoteCommand {
        /** The cluster refuses for now while its watermark is up to a minute ahead of the present. */
        private static final Duration PATIENCE = Duration.ofSeconds(90);

        private static final Duration POLL = Duration.ofMillis(200);
        private static final Duration BETWEEN_REPORTS = Duration.ofSeconds(3);
        /** A running sender sees the switch, and moves its mark, within a second. */
        private static final Duration LEAST_HOLD = Duration.ofSeconds(3);

        private static final Pattern KEPT_OPEN_BY_A_SENDER = Pattern.compile("held open .*\\b(hold|writer) '");

        @Override
        int run(WindlassClient client) throws InterruptedException {
            // A wrong URL should not take that long to fail.
            var _ = client.recentStatus();
            try (WindlassClient patient = connect(PATIENCE)) {
                awaitBackfills(patient);
                patient.useWallClock();
                awaitHistory(patient);
            }
            return 0;
        }

        /** The switch would make the rest of their files late. */
        private void awaitBackfills(WindlassClient client) throws InterruptedException {
            for (boolean isTold = false; RunningBackfill.isAnyOn(client); isTold = true) {
                if (!isTold) {
                    err().println("Waiting until every 'windlass ingest' has ended");
                }
                Thread.sleep(POLL);
            }
        }

        /** Until the windows that are due at the switch are published, a read would call loaded accounts unseen. */
        private void awaitHistory(WindlassClient client) throws InterruptedException {
            Long last = null;
            Long open = null;
            long openSinceNanos = System.nanoTime();
            long reportedNanos = System.nanoTime();
            for (Status status = client.recentStatus(); ; status = client.recentStatus()) {
                last = last != null || status.isOnManualClock() ? last : status.dueWindow();
                if (last != null && Objects.requireNonNullElse(status.published(), Long.MIN_VALUE) >= last) {
                    err().println("Live. Window " + status.published() + " is published");
                    return;
                }
                if (status.jobFailure() != null) {
                    throw new CommandFailure(
                            "The clock is switched, but history is not published. " + status.jobFailure());
                }
                // Whoever keeps them open may be waiting for this command to end before sending their links.
                if (!Objects.equals(open, status.firstOpenWindow())) {
                    open = status.firstOpenWindow();
                    openSinceNanos = System.nanoTime();
                }
                if (KEPT_OPEN_BY_A_SENDER.matcher(status.blockedBy()).find()
                        && System.nanoTime() - openSinceNanos >= LEAST_HOLD.toNanos()) {
                    err().println("Live, and every closed window is published. " + status.blockedBy());
                    return;
                }
                if (System.nanoTime() - reportedNanos >= BETWEEN_REPORTS.toNanos()) {
                    reportedNanos = System.nanoTime();
                    err().println("The clock is switched. Waiting for history"
                            + status.behind()
                                    .map(time -> ", which is " + Durations.roughly(time) + " behind")
                                    .orElse("")
                            + ": " + status.blockedBy());
                }
                Thread.sleep(POLL);
            }
        }
    }
}
