package dev.windlass.bench.load;

import dev.windlass.bench.http.Lookup;
import dev.windlass.client.WindlassClient;
import dev.windlass.client.WindlassException;
import dev.windlass.client.WindowReader;
import dev.windlass.traffic.Link;
import dev.windlass.traffic.Scramble;
import java.net.HttpURLConnection;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;

/** One reader with the Java client, who asks for the latest window over and over, and looks up links of each new one. */
public record Lookout(WindlassClient client, Plan plan) {
    private static final Duration PAUSE = Duration.ofMillis(10);

    /** So many that nearly every node of a small cluster has to answer. */
    private static final int LINKS_LOOKED_UP = 16;

    /** Returns when a lookup first showed the links of each measured window, by {@link System#nanoTime}. */
    public Map<Long, Long> run(Consumer<Lookup> answers) throws InterruptedException {
        Map<Long, Long> shownNanos = new HashMap<>();
        WindowReader latest = null;
        long answeredNanos = 0;
        for (Plan.Window window : plan.measured()) {
            if (latest == null || latest.summary().window() < window.number()) {
                WallClock.sleepUntil(plan.endMs(window));
                latest = awaitLatestFrom(window.number());
                long read = latest.summary().window();
                List<WindowReader.Account> found = latest.lookup(endsOfSomeLinks(window));
                answeredNanos = System.nanoTime();
                found.forEach(account ->
                        answers.accept(new Lookup(read, account.account(), account.label(), account.size())));
            }
            shownNanos.put(window.number(), answeredNanos);
        }
        return shownNanos;
    }

    private WindowReader awaitLatestFrom(long window) throws InterruptedException {
        while (true) {
            try {
                WindowReader latest = client.latest();
                if (latest.summary().window() >= window) {
                    return latest;
                }
            } catch (WindlassException e) {
                if (e.status() != HttpURLConnection.HTTP_NOT_FOUND) {
                    throw e;
                }
            }
            Thread.sleep(PAUSE);
        }
    }

    private List<String> endsOfSomeLinks(Plan.Window window) {
        List<String> accounts = new ArrayList<>();
        for (int i = 0; i < LINKS_LOOKED_UP; i++) {
            long link = window.traffic().link((int) Scramble.below(
                    Scramble.draw(window.number(), i), window.traffic().links()));
            accounts.add(plan.account(Link.src(link)));
            accounts.add(plan.account(Link.dst(link)));
        }
        return accounts;
    }
}
