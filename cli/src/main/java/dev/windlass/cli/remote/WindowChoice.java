package dev.windlass.cli.remote;

import dev.windlass.client.WindlassClient;
import dev.windlass.client.WindowReader;
import dev.windlass.text.CommandFailure;
import dev.windlass.text.Times;
import java.time.Duration;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options that name the window that a command reads. */
public final class WindowChoice {
    @Option(names = "--window", paramLabel = "W", description = "The window's number. Default: the latest.")
    private @Nullable Long number;

    @Option(
            names = "--at",
            paramLabel = "TIME",
            description = "The window that holds a time, such as 2026-01-31T12:00:00Z, or milliseconds since 1970.")
    private @Nullable String time;

    @Option(
            names = "--before",
            paramLabel = "TIME",
            description = "The last window that ends by a time, and so has no later link.")
    private @Nullable String before;

    public WindowReader open(WindlassClient client) {
        if (Stream.of(number, time, before).filter(Objects::nonNull).count() > 1) {
            throw new CommandFailure("Give only one of --window, --at and --before");
        }
        if (time != null) {
            return client.at(millisOf(time));
        }
        if (before != null) {
            return client.before(millisOf(before));
        }
        return number == null ? client.latest() : client.window(number, Duration.ZERO);
    }

    public static long millisOf(String text) {
        return CommandFailure.onBadInput(() -> Times.parseMillis(text));
    }
}
