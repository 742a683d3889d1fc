package dev.windlass.checker.verify;

import dev.windlass.checker.history.Digest;
import dev.windlass.checker.history.Event;
import dev.windlass.checker.history.History;
import dev.windlass.checker.history.Result;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.IntConsumer;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Works out which accepted links the retractions leave in each window. It keeps every link, unless there are no retractions. */
final class Retractions {
    private static final long NEVER = Long.MAX_VALUE;

    private final List<Event.Retracted> all;
    private final Map<String, Long> windows = new HashMap<>();
    private final long windowMs;
    private final List<Result.Hop> links = new ArrayList<>();
    /** For each link, the first window that lacks it. */
    private final LongArrayList goneIn = new LongArrayList();

    private final BitSet matched = new BitSet();
    private int next;

    Retractions(History history) {
        all = history.all(Event.Retracted.class);
        windowMs = history.run().traffic().windowMs();
        for (Event.RetractionRead read : history.all(Event.RetractionRead.class)) {
            Optional.ofNullable(read.window()).ifPresent(window -> windows.putIfAbsent(read.id(), window));
        }
    }

    /** Checks when each took effect, and that it was said to be pending only until then. */
    void checkOrder(History history, Timeline timeline, Violations violations) {
        long latest = 0;
        long latestOfNames = 0;
        long latestUntilMs = 0;
        for (Event.Retracted each : all) {
            long window = windowOf(each);
            if (each.untilMs() < latestUntilMs
                    || window < each.untilMs() / windowMs - 1
                    || window < (each.seen() == null ? latestOfNames : latest)) {
                violations.add(Promise.WINDOW_ORDER, each.id() + " took effect out of order, in window " + window);
            }
            latestUntilMs = each.untilMs();
            latest = Math.max(latest, window);
            latestOfNames = each.seen() == null ? window : latestOfNames;
        }
        for (Event.RetractionRead read : history.all(Event.RetractionRead.class)) {
            long window = windows.getOrDefault(read.id(), NEVER);
            if (read.window() == null
                    ? timeline.shown().reachedUs(window).orElse(NEVER)
                            < read.call().startUs()
                    : read.window() != window) {
                violations.add(Promise.WINDOW_ORDER, read + " does not name window " + window);
            }
        }
    }

    Collection<Long> windows() {
        return windows.values();
    }

    long countIn(long window) {
        return Collections.frequency(windows.values(), window);
    }

    boolean haveBegunBy(long window) {
        return windows.values().stream().anyMatch(first -> first <= window);
    }

    /** Comes before a window's links, and after them with the next window. */
    void matchBefore(long window) {
        for (; next < all.size() && all.get(next).untilMs() <= window * windowMs; next++) {
            match(all.get(next));
        }
    }

    void add(int src, int dst, long timeMs, String kind) {
        if (!all.isEmpty()) {
            links.add(new Result.Hop(src, dst, timeMs, kind));
            goneIn.add(NEVER);
        }
    }

    /** Hands over the links that a window has, and the accounts that exist even if none of those names them. */
    void replay(long window, Ledger.LinkConsumer left, IntConsumer existing) {
        Set<Integer> retracted = all.stream()
                .filter(each -> windowOf(each) <= window)
                .flatMap(each -> each.accounts().stream())
                .collect(Collectors.toSet());
        for (int i = 0; i < links.size(); i++) {
            Result.Hop link = links.get(i);
            if (goneIn.getLong(i) > window) {
                left.accept(link.src(), link.dst(), link.timeMs(), link.kind());
            } else {
                IntStream.of(link.src(), link.dst())
                        .filter(end -> !retracted.contains(end))
                        .forEach(existing);
            }
        }
    }

    private long windowOf(Event.Retracted retraction) {
        return windows.getOrDefault(retraction.id(), NEVER);
    }

    private void match(Event.Retracted retraction) {
        Predicate<Result.Hop> matches = retraction.seen() == null ? namedBy(retraction) : seenOnlyIn(retraction.seen());
        long window = windowOf(retraction);
        for (int i = 0; i < links.size(); i++) {
            if (matches.test(links.get(i))) {
                matched.set(i);
                goneIn.set(i, Math.min(goneIn.getLong(i), window));
            }
        }
    }

    private static Predicate<Result.Hop> namedBy(Event.Retracted retraction) {
        var accounts = new IntOpenHashSet(retraction.accounts());
        var pairs = LongOpenHashSet.toSet(
                retraction.links().stream().mapToLong(link -> distinct(link, retraction.byKind())));
        return link -> accounts.contains(link.src())
                || accounts.contains(link.dst())
                || pairs.contains(distinct(link, retraction.byKind()));
    }

    private Predicate<Result.Hop> seenOnlyIn(Event.Seen seen) {
        var spared = LongOpenHashSet.toSet(IntStream.range(0, links.size())
                .filter(i -> !matched.get(i))
                .mapToObj(links::get)
                .filter(link -> link.timeMs() < seen.fromMs() || link.timeMs() >= seen.toMs())
                .mapToLong(link -> distinct(link, /* byKind= */ true)));
        return link -> (seen.kind() == null || seen.kind().equals(link.kind()))
                && !spared.contains(distinct(link, /* byKind= */ true));
    }

    private static long distinct(Result.Hop link, boolean byKind) {
        return Digest.link(link.src(), link.dst(), 0, byKind ? link.kind() : "");
    }
}
