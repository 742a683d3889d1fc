package dev.windlass.bench.desk;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.windlass.bench.check.Digest;
import dev.windlass.client.Link;
import dev.windlass.client.WindowReader;
import java.net.URI;
import java.util.List;

/** The command line: a new process for each read. It prints a whole ring where the others give a page. */
public record CommandDesk(URI url) implements Desk {
    @Override
    public String name() {
        return "command line";
    }

    @Override
    public Answer<WindowReader.Members> members(String account) throws InterruptedException {
        Answer<List<String[]>> rows = read("members", account);
        List<String> members = rows.value().stream().map(row -> row[0]).toList();
        String label = rows.value().getFirst()[1];
        return new Answer<>(rows.window(), new WindowReader.Members(label, members.size(), members, null));
    }

    @Override
    public Answer<List<WindowReader.Component>> top(WindowReader.Order order) throws InterruptedException {
        Answer<List<String[]>> rows = read("top", "--by=" + order, "--limit=" + TOP_COMPONENTS);
        return new Answer<>(
                rows.window(),
                rows.value().stream()
                        .map(row -> new WindowReader.Component(row[0], Long.parseLong(row[1]), Long.parseLong(row[2])))
                        .toList());
    }

    @Override
    public Answer<WindowReader.Path> path(String from, String to) throws InterruptedException {
        Answer<List<String[]>> rows = read("path", from, to);
        List<Link> links = rows.value().stream()
                .map(row -> new Link(row[0], row[1], Long.parseLong(row[2]), null))
                .toList();
        return new Answer<>(rows.window(), new WindowReader.Path(true, links, true));
    }

    @Override
    public Digest labels(long window) throws InterruptedException {
        return Windlass.labels("labels", "--url=" + url, "--window=" + window);
    }

    private Answer<List<String[]>> read(String command, String... arguments) throws InterruptedException {
        Windlass.Result<String> result =
                new Windlass(command, "--url=" + url).with(arguments).run(out -> new String(out.readAllBytes(), UTF_8));
        String named = result.errors()
                .lines()
                .filter(line -> line.startsWith("Window "))
                .findFirst()
                .orElseThrow();
        return new Answer<>(
                Long.parseLong(named.substring("Window ".length())),
                result.output().lines().skip(1).map(line -> line.split(",", -1)).toList());
    }
}
