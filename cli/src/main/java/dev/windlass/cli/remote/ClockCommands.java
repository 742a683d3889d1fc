package dev.windlass.cli.remote;

import dev.windlass.client.WindlassClient;
import dev.windlass.text.CommandFailure;
import dev.windlass.text.Times;
import java.time.Duration;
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

    @Command(name = "go-live", description = "End a backfill: switch from the manual clock to the wall clock for good.")
    public static final class GoLive extends RemoteCommand {
        /** The cluster refuses for now while its watermark is up to a minute ahead of the present. */
        private static final Duration PATIENCE = Duration.ofSeconds(90);

        @Override
        int run(WindlassClient client) {
            // A wrong URL should not take that long to fail.
            var _ = client.status();
            try (WindlassClient patient = connect(PATIENCE)) {
                patient.useWallClock();
            }
            return 0;
        }
    }
}
