package dev.windlass.cli.remote;

import dev.windlass.client.WindlassClient;
import dev.windlass.client.WindowReader;
import dev.windlass.text.CommandFailure;
import dev.windlass.text.Times;
import java.time.Duration;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options that name the window that a command reads. */
final class WindowChoice {
    @Option(names = "--window", paramLabel = "W", description = "The window's number. Default: the latest.")
    private @Nullable Long number;

    @Option(
            names = "--at",
            paramLabel = "TIME",
            description = "The window that holds a time, such as 2026-01-31T12:00:00Z, or milliseconds since 1970.")
    private @Nullable String time;

    WindowReader open(WindlassClient client) {
        String text = time;
        if (text == null) {
            return number == null ? client.latest() : client.window(number, Duration.ZERO);
        }
        if (number != null) {
            throw new CommandFailure("Give --window or --at, not both");
        }
        return client.at(CommandFailure.onBadInput(() -> Times.parseMillis(text)));
    }
}
