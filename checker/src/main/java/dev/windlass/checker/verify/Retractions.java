package dev.windlass.checker.verify;

import dev.windlass.checker.history.Digest;
import dev.windlass.checker.history.Event;
import dev.windlass.checker.history.History;
import dev.windlass.checker.history.Result;
import it.unimi.dsi.fastutil.ints.Int2LongOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.IntConsumer;
import java.util.function.IntPredicate;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Works out which accepted links the retractions leave in each window. It keeps every link, unless there are no retractions. */
final class Retractions {
    private static final long NEVER = Long.MAX_VALUE;

    private final List<Event.Retracted> all;
    private final Map<String, Long> windows = new HashMap<>();
    private final long windowMs;
    private final List<Result.Hop> links = new ArrayList<>();
    /** For each link, the first window that lacks it. */
    private final LongArrayList goneIn = new LongArrayList();

    /** For each link, the window of the expiry that first removed it, if that was an expiry that forgets unlinked accounts. */
    private final LongArrayList expiredIn = new LongArrayList();

    private final Set<String> forgetting;
    private final BitSet matched = new BitSet();
    private int next;

    /** In a restored cluster, pending ones may take effect in other windows than they did in the original. */
    Retractions(History history, boolean restored) {
        windowMs = history.run().traffic().windowMs();
        List<Event.ListedRetraction> listed = listed(history, restored).orElse(List.of());
        Set<String> ids = listed.stream().map(Event.ListedRetraction::id).collect(Collectors.toSet());
        forgetting = listed.stream()
                .filter(Event.ListedRetraction::forgets)
                .map(Event.ListedRetraction::id)
                .collect(Collectors.toSet());
        all = Stream.concat(
                        history.all(Event.Retracted.class).stream()
                                .filter(sent -> !restored || ids.contains(sent.id())),
                        listed.stream()
                                .filter(each -> each.expiry() != null)
                                .map(each -> new Event.Retracted(
                                        each.id(),
                                        each.untilMs(),
                                        List.of(),
                                        List.of(),
                                        /* byKind= */ false,
                                        each.expiry())))
                .sorted(Comparator.comparingLong(Event.Retracted::untilMs))
                .toList();
        if (!restored) {
            history.all(Event.RetractionRead.class).forEach(read -> noteWindow(read.id(), read.window()));
        }
        listed.forEach(each -> noteWindow(each.id(), each.window()));
    }

    /** A cluster lists each retraction once and in order. A restored one needs only those from before its backup began. */
    static void checkLists(History history, Violations violations) {
        List<String> sent = history.all(Event.Retracted.class).stream()
                .map(each -> each.id() + " until " + each.untilMs())
                .toList();
        for (Event.RetractionsListed list : history.all(Event.RetractionsListed.class)) {
            List<String> got = list.all().stream()
                    .filter(each -> each.expiry() == null)
                    .map(each -> each.id() + " until " + each.untilMs())
                    .toList();
            int count = list.restored() ? Math.clamp(got.size(), countBeforeBackup(history), sent.size()) : sent.size();
            if (!got.equals(sent.subList(0, count))) {
                violations.add(
                        list.restored() ? Promise.RESTORE : Promise.EXACT_LINKS,
                        "the retractions are " + got + ", not " + sent.subList(0, count));
            }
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
        for (Event.ListedRetraction each :
                listed(history, /* restored= */ false).orElse(List.of())) {
            if (!Objects.equals(each.window(), windows.get(each.id()))) {
                violations.add(Promise.WINDOW_ORDER, each + " had been read with window " + windows.get(each.id()));
            }
        }
    }

    Collection<Long> windows() {
        return windows.values();
    }

    long countIn(long window) {
        return Collections.frequency(windows.values(), window);
    }

    long countThrough(long window) {
        return windows.values().stream().filter(each -> each <= window).count();
    }

    /**
     * Matches the retractions that end by a window's start against the links so far. It is called before a window's links, and after
     * them with the next window.
     */
    void matchBefore(long window) {
        for (; next < all.size() && all.get(next).untilMs() <= window * windowMs; next++) {
            match(all.get(next));
        }
    }

    void add(int src, int dst, long timeMs, String kind) {
        if (!all.isEmpty()) {
            links.add(new Result.Hop(src, dst, timeMs, kind));
            goneIn.add(NEVER);
            expiredIn.add(NEVER);
        }
    }

    /** Passes on the links that are left in a window, and the accounts that exist even if none of those links names them. */
    void replay(long window, Ledger.LinkConsumer left, IntConsumer existing) {
        IntOpenHashSet needingLink = forgottenBy(window);
        all.stream().filter(each -> windowOf(each) <= window).forEach(each -> needingLink.addAll(each.accounts()));
        for (int i = 0; i < links.size(); i++) {
            Result.Hop link = links.get(i);
            if (goneIn.getLong(i) > window) {
                left.accept(link.src(), link.dst(), link.timeMs(), link.kind());
            } else {
                IntStream.of(link.src(), link.dst())
                        .filter(end -> !needingLink.contains(end))
                        .forEach(existing);
            }
        }
    }

    /** Returns the accounts that are forgotten by a window: an expiry has taken their last link, and they have got no new one since. */
    private IntOpenHashSet forgottenBy(long window) {
        var unlinkedFrom = new Int2LongOpenHashMap();
        for (int i = 0; !forgetting.isEmpty() && i < links.size(); i++) {
            unlinkedFrom.mergeLong(links.get(i).src(), goneIn.getLong(i), Math::max);
            unlinkedFrom.mergeLong(links.get(i).dst(), goneIn.getLong(i), Math::max);
        }
        return IntOpenHashSet.toSet(IntStream.range(0, links.size())
                .filter(i -> expiredIn.getLong(i) <= window)
                .flatMap(i -> IntStream.of(links.get(i).src(), links.get(i).dst())
                        .filter(end -> unlinkedFrom.get(end) <= expiredIn.getLong(i))));
    }

    /**
     * Tells whether any of some accounts has lost a link by a window, or has ever had a link to itself, by which it could exist
     * alone first.
     */
    boolean hasLostLinkOrLoop(long window, IntPredicate isAmong) {
        return IntStream.range(0, links.size()).anyMatch(i -> {
            Result.Hop link = links.get(i);
            return (goneIn.getLong(i) <= window || link.src() == link.dst())
                    && (isAmong.test(link.src()) || isAmong.test(link.dst()));
        });
    }

    private static Optional<List<Event.ListedRetraction>> listed(History history, boolean restored) {
        return history.all(Event.RetractionsListed.class).stream()
                .filter(list -> list.restored() == restored)
                .map(Event.RetractionsListed::all)
                .findFirst();
    }

    private static int countBeforeBackup(History history) {
        long beganUs = history.all(Event.BackupBegan.class).getFirst().atUs();
        return (int) history.all(Event.RetractionRead.class).stream()
                .filter(read -> read.call().startUs() < beganUs)
                .map(Event.RetractionRead::id)
                .distinct()
                .count();
    }

    private void noteWindow(String id, @Nullable Long window) {
        if (window != null) {
            windows.putIfAbsent(id, window);
        }
    }

    private long windowOf(Event.Retracted retraction) {
        return windows.getOrDefault(retraction.id(), NEVER);
    }

    private void match(Event.Retracted retraction) {
        Predicate<Result.Hop> named = namedBy(retraction);
        Predicate<Result.Hop> inRange = retraction.seen() == null ? _ -> false : seenOnlyIn(retraction.seen());
        long window = windowOf(retraction);
        boolean forgets = forgetting.contains(retraction.id());
        for (int i = 0; i < links.size(); i++) {
            boolean isInRange = inRange.test(links.get(i));
            if (isInRange && forgets && !matched.get(i)) {
                expiredIn.set(i, window);
            }
            if (isInRange || named.test(links.get(i))) {
                matched.set(i);
                goneIn.set(i, Math.min(goneIn.getLong(i), window));
            }
        }
    }

    static Predicate<Result.Hop> namedBy(Event.Retracted retraction) {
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
        return link -> isWithin(seen, link) && !spared.contains(distinct(link, /* byKind= */ true));
    }

    static boolean isWithin(Event.Seen seen, Result.Hop link) {
        return (seen.kind() == null || seen.kind().equals(link.kind()))
                && !seen.exceptKinds().contains(link.kind())
                && seen.fromMs() <= link.timeMs()
                && link.timeMs() < seen.toMs();
    }

    private static long distinct(Result.Hop link, boolean byKind) {
        return Digest.link(link.src(), link.dst(), 0, byKind ? link.kind() : "");
    }
}
