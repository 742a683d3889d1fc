package dev.windlass.cli.remote.ingest.counting;

import dev.windlass.api.Rows;
import dev.windlass.client.WindlassClient;
import dev.windlass.client.WindlassException;
import dev.windlass.client.WindowReader;
import dev.windlass.client.WindowReader.AccountLinks;
import dev.windlass.client.WindowReader.DistinctLink;
import dev.windlass.components.link.Link;
import java.net.HttpURLConnection;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Gatherers;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One search for some distinct links in the link store, which lists them only by account. Either end may be a hub, so it goes in rounds. Each link
 * picks the end that has cost least for the links that it can settle, and each picked account is read one page further.
 */
final class StoredLinks {
    private static final int FIRST_PAGE = 100;
    private static final int LARGEST_PAGE = 20_000;
    private static final int READS_AT_ONCE = 8;

    /** What makes a link distinct. Its ends are in order. */
    record Pair(String one, String other, String kind) {
        static Pair of(String src, String dst, String kind) {
            return src.compareTo(dst) <= 0 ? new Pair(src, dst, kind) : new Pair(dst, src, kind);
        }

        static Pair of(Rows links, int row) {
            Link link = Link.FORMAT.read(links, row);
            return of(link.src().toString(), link.dst().toString(), link.kind());
        }
    }

    /** How far an account's links have been read. */
    private static final class End {
        final String account;
        final List<Pair> sought = new ArrayList<>();
        long read;

        @Nullable
        String cursor;

        End(String account) {
            this.account = account;
        }

        double cost() {
            return (double) (read + FIRST_PAGE) / sought.size();
        }
    }

    private final WindlassClient client;
    private final Set<Pair> unsettled = ConcurrentHashMap.newKeySet();
    private final Map<Pair, List<Long>> found = new ConcurrentHashMap<>();

    private StoredLinks(WindlassClient client) {
        this.client = client;
    }

    /** Returns the first and the last sighting of each of these links that the latest published window has. */
    static Map<Pair, List<Long>> find(WindlassClient client, Collection<Pair> pairs) {
        StoredLinks search = new StoredLinks(client);
        search.unsettled.addAll(pairs);
        while (!search.unsettled.isEmpty()) {
            search.searchLatest();
        }
        return search.found;
    }

    /** Searches the latest window. If that expires meanwhile, the remaining links are left undecided. */
    private void searchLatest() {
        try {
            searchIn(client.latest());
        } catch (WindlassException e) {
            switch (e.status()) {
                case HttpURLConnection.HTTP_NOT_FOUND -> unsettled.clear();
                case HttpURLConnection.HTTP_GONE -> {}
                default -> throw e;
            }
        }
    }

    private void searchIn(WindowReader window) {
        Map<String, End> ends = new HashMap<>();
        unsettled.forEach(pair -> endsOf(pair, ends).forEach(end -> end.sought.add(pair)));
        while (!unsettled.isEmpty()) {
            List<End> picked = unsettled.stream()
                    .map(pair -> endsOf(pair, ends)
                            .min(Comparator.comparingDouble(End::cost))
                            .orElseThrow())
                    .distinct()
                    .toList();
            picked.stream()
                    .gather(Gatherers.mapConcurrent(READS_AT_ONCE, end -> readPage(end, window)))
                    .forEach(settled -> settled.forEach(unsettled::remove));
        }
    }

    private static Stream<End> endsOf(Pair pair, Map<String, End> ends) {
        return Stream.of(pair.one(), pair.other()).map(account -> ends.computeIfAbsent(account, End::new));
    }

    /**
     * Reads the next page of an account's links, and returns the sought links that are now known to be present or
     * absent.
     */
    private List<Pair> readPage(End end, WindowReader window) {
        AccountLinks page;
        try {
            page = window.linksOf(
                    end.account, null, Math.clamp(end.read + end.sought.size(), FIRST_PAGE, LARGEST_PAGE), end.cursor);
        } catch (WindlassException e) {
            if (e.status() != HttpURLConnection.HTTP_NOT_FOUND) {
                throw e;
            }
            return end.sought;
        }
        List<Pair> met = new ArrayList<>();
        for (DistinctLink link : page.links()) {
            Pair pair = Pair.of(link.src(), link.dst(), link.kind());
            if (unsettled.contains(pair)) {
                found.put(pair, List.of(link.time(), Objects.requireNonNullElse(link.lastTime(), link.time())));
                met.add(pair);
            }
        }
        end.read += page.links().size();
        end.cursor = page.next();
        return page.next() == null ? end.sought : met;
    }
}
