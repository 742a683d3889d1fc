package dev.windlass.server.remote;

import dev.windlass.client.WindlassClient;
import dev.windlass.server.CommandFailure;
import dev.windlass.server.text.Times;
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
        @Override
        int run(WindlassClient client) {
            client.useWallClock();
            return 0;
        }
    }
}
