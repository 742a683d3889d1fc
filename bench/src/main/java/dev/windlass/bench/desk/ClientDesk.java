package dev.windlass.bench.desk;

import dev.windlass.bench.check.Digest;
import dev.windlass.client.WindlassClient;
import dev.windlass.client.WindowReader;
import java.time.Duration;
import java.util.List;
import java.util.function.Function;
import java.util.stream.Stream;

/** The Java client. Each read includes the call that finds the latest window. */
public record ClientDesk(WindlassClient client) implements Desk {
    @Override
    public String name() {
        return "Java client";
    }

    @Override
    public Answer<WindowReader.Members> members(String account) {
        return read(window -> window.members(account, MEMBERS_PER_PAGE, null));
    }

    @Override
    public Answer<List<WindowReader.Component>> top(WindowReader.Order order) {
        return read(window -> window.top(order, TOP_COMPONENTS, null));
    }

    @Override
    public Answer<WindowReader.Path> path(String from, String to) {
        return read(window -> window.path(from, to));
    }

    @Override
    public Digest labels(long window) {
        try (Stream<WindowReader.Label> rows =
                client.window(window, Duration.ZERO).labels()) {
            return rows.reduce(
                    Digest.EMPTY,
                    (digest, row) -> digest.plus(Long.parseLong(row.account()), Long.parseLong(row.label())),
                    Digest::plus);
        }
    }

    private <T> Answer<T> read(Function<WindowReader, T> read) {
        WindowReader window = client.latest();
        return new Answer<>(window.summary().window(), read.apply(window));
    }
}
