package dev.windlass.cli.remote.operations;

import com.google.common.util.concurrent.Uninterruptibles;
import dev.windlass.cli.remote.RemoteCommand;
import dev.windlass.cli.remote.ingest.IngestName;
import dev.windlass.client.Status;
import dev.windlass.client.WindlassClient;
import dev.windlass.client.WindlassException;
import dev.windlass.client.Writers;
import dev.windlass.text.CommandFailure;
import dev.windlass.text.Durations;
import dev.windlass.text.Excerpts;
import dev.windlass.text.Times;
import java.net.HttpURLConnection;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Objects;
import java.util.regex.Pattern;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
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
        protected int run(WindlassClient client) {
            client.advanceWatermark(CommandFailure.onBadInput(() -> Times.parseMillis(time)));
            return 0;
        }
    }

    @Command(
            name = "replay",
            description =
                    "Tell a restored cluster that all senders have started, so that their marks close its windows."
                            + " Prints each writer and its mark.")
    public static final class Replay extends RemoteCommand {
        @Option(names = "--list", description = "Only print the writers, to check that none is missing.")
        private boolean onlyLists;

        @Option(
                names = "--end",
                paramLabel = "NAME",
                description =
                        "Only end a writer that will not come back, so that no window waits for it. May be repeated.")
        private List<String> ended = List.of();

        @Override
        protected int run(WindlassClient client) {
            Writers writers = client.writers();
            if (!ended.isEmpty()) {
                List<String> known =
                        writers.list().stream().map(Writers.Writer::name).toList();
                ended.stream().filter(name -> !known.contains(name)).findFirst().ifPresent(name -> {
                    throw new CommandFailure(
                            "there is no writer " + Excerpts.quote(name) + ". 'windlass replay --list' prints all");
                });
                ended.forEach(writers::end);
            }
            boolean confirms = !onlyLists && ended.isEmpty();
            List<Writers.Writer> found = confirms ? writers.confirmAll() : writers.list();
            found.forEach(writer -> System.out.println(writer.name() + "  " + Instant.ofEpochMilli(writer.mark())));
            if (found.isEmpty()) {
                err().println("No writer is registered.");
            }
            if (confirms) {
                err().println(
                                "Windows now close as the writers pass them. 'windlass go-live' waits for that, and switches to the wall clock.");
            }
            return 0;
        }
    }

    @Command(
            name = "go-live",
            description =
                    "End a backfill or a replay: switch to the wall clock for good, and wait until history is published.")
    public static final class GoLive extends RemoteCommand {
        /** How long to keep trying. The cluster refuses the switch for a while if its watermark is up to a minute ahead of the present. */
        private static final Duration PATIENCE = Duration.ofSeconds(90);

        private static final Duration POLL = Duration.ofMillis(200);
        private static final Duration BETWEEN_REPORTS = Duration.ofSeconds(3);
        /**
         * How long a sender must keep a window open before this command stops waiting for that window. A running sender moves its
         * mark within a second of the switch.
         */
        private static final Duration LEAST_HOLD = Duration.ofSeconds(3);

        private static final Pattern KEPT_OPEN_BY_A_SENDER = Pattern.compile("held open .*\\b(hold|writer) '");

        @Override
        protected int run(WindlassClient client) throws InterruptedException {
            // Try the impatient client first, so that a wrong URL fails quickly.
            var _ = client.recentStatus();
            try (WindlassClient patient = connect(PATIENCE)) {
                awaitBackfills(patient);
                switchOnceAllowed(patient);
                awaitHistory(patient);
            }
            return 0;
        }

        /**
         * Waits until no {@code ingest} is running, since one that is interrupted after the switch could not be run again. A
         * restored cluster enforces that itself.
         */
        private void awaitBackfills(WindlassClient client) throws InterruptedException {
            for (boolean isTold = false; hasBackfill(client); isTold = true) {
                if (!isTold) {
                    err().println("Waiting until every 'windlass ingest' has ended");
                }
                Thread.sleep(POLL);
            }
        }

        private static boolean hasBackfill(WindlassClient client) {
            return client.writers().list().stream().anyMatch(writer -> IngestName.isOne(writer.name()))
                    && !sureStatus(client).restored();
        }

        /**
         * Switches to the wall clock. It keeps trying while a restored cluster refuses because its writers are behind, and reports
         * their names.
         */
        private void switchOnceAllowed(WindlassClient client) throws InterruptedException {
            long reportAtNanos = System.nanoTime();
            while (true) {
                Status before = sureStatus(client);
                try {
                    client.useWallClock();
                    return;
                } catch (WindlassException e) {
                    if (e.status() != HttpURLConnection.HTTP_CONFLICT
                            || !before.replaying()
                            || hasClosedPresent(before)) {
                        throw e;
                    }
                    if (System.nanoTime() - reportAtNanos >= 0) {
                        reportAtNanos = System.nanoTime() + BETWEEN_REPORTS.toNanos();
                        err().println("Waiting. " + e.getMessage());
                    }
                }
                Thread.sleep(POLL);
            }
        }

        private static boolean hasClosedPresent(Status cluster) {
            return cluster.startOf(Objects.requireNonNull(cluster.firstOpenWindow()))
                    > Objects.requireNonNull(cluster.clusterTime());
        }

        /** Waits for a status that can be trusted. A node that is starting or cut off does not know whether the cluster was restored. */
        private static Status sureStatus(WindlassClient client) {
            long start = System.nanoTime();
            while (true) {
                Status status = client.recentStatus();
                if (status.firstOpenWindow() != null && status.clusterTime() != null) {
                    return status;
                }
                if (System.nanoTime() - start > PATIENCE.toNanos()) {
                    throw new CommandFailure("the cluster is not ready: " + status.blockedBy());
                }
                Uninterruptibles.sleepUninterruptibly(POLL);
            }
        }

        /** Waits until the windows that became due at the switch are published. Until then, a read would not find the loaded accounts. */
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
                // Stop waiting if a sender keeps the windows open. It may itself be waiting for this command to end
                // before it sends its links.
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
