package dev.windlass.checker.verify;

import dev.windlass.checker.history.Event;
import dev.windlass.checker.history.Result;
import dev.windlass.checker.traffic.Accounts;
import dev.windlass.checker.traffic.Listed;
import dev.windlass.checker.traffic.Traffic;
import it.unimi.dsi.fastutil.ints.Int2LongOpenHashMap;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.BooleanSupplier;
import java.util.function.LongPredicate;

/** Checks the reads that tell how a window changed things, and so need the replay just before it as well as after. */
final class AnalystChecks {
    /** Something that a read says of the moment before a window. */
    private record Claim(Event.Read read, BooleanSupplier holds, String otherwise) {}

    /** A ring's history may omit its parts' sizes only if those parts once had more than this many accounts together. */
    private static final int ALWAYS_COUNTED = 32_768;

    private final Traffic traffic;
    private final Components truth;
    private final Violations violations;
    private final Map<Long, List<Claim>> claimsByWindow = new HashMap<>();
    private int[] watchedLabels = {};
    private int[] watchedSizes = {};

    AnalystChecks(Traffic traffic, Components truth, Violations violations) {
        this.traffic = traffic;
        this.truth = truth;
        this.violations = violations;
    }

    /** Notes, before the replay starts, what a ring's history says of those earlier windows that no retraction has changed since. */
    void noteClaims(Event.Read read, Result.RingHistory ring, LongPredicate isUntouchedSince) {
        for (Result.Joined merge : ring.merges()) {
            if (!isUntouchedSince.test(merge.window())) {
                continue;
            }
            claimBefore(
                    merge.window(),
                    new Claim(
                            read,
                            () -> labelOrSelf(merge.label()) == merge.label()
                                    && Long.valueOf(Math.max(1, truth.size(merge.label())))
                                            .equals(merge.size()),
                            merge + " is neither a ring of the window before nor a new account"));
            claimBefore(
                    merge.window(),
                    new Claim(
                            read,
                            () -> (labelOrSelf(merge.link().src()) == merge.label())
                                    != (labelOrSelf(merge.link().dst()) == merge.label()),
                            merge + " has a link that does not lead out of it"));
        }
    }

    /** Notes that the window of a path's newest link is the one that first linked its ends. */
    void noteClaims(Event.Read read, Result.Path path, List<Result.Hop> hops, LongPredicate isUntouchedSince) {
        hops.stream()
                .map(hop -> traffic.window(hop.timeMs()))
                .max(Comparator.naturalOrder())
                .filter(isUntouchedSince::test)
                .ifPresent(newest -> claimBefore(
                        newest,
                        new Claim(
                                read,
                                () -> labelOrSelf(path.from()) != labelOrSelf(path.to()),
                                "the ends were linked before the window of the path's newest link")));
    }

    void beforeWindow(long window) {
        for (Claim claim : claimsByWindow.getOrDefault(window, List.of())) {
            require(claim.read(), claim.holds().getAsBoolean(), claim.otherwise());
        }
        watchedLabels = Listed.WATCHED.stream().mapToInt(truth::label).toArray();
        watchedSizes = Listed.WATCHED.stream().mapToInt(truth::size).toArray();
    }

    /** Checks a ring's history. Its {@code formed_window} and its sizes may be null only where docs/components.md allows that. */
    void checkHistory(Event.Read read, long window, Result.RingHistory ring, BooleanSupplier mayHaveForgotten) {
        Long formed = ring.formedWindow();
        require(
                read,
                ring.size() == 1 ? formed == null : formed != null || mayHaveForgotten.getAsBoolean(),
                "formed_window is " + formed + " for a size of " + ring.size());
        long newestMs = Long.MAX_VALUE;
        long joined = 0;
        var links = new HashSet<Result.Hop>();
        for (Result.Joined merge : ring.merges()) {
            Result.Hop link = merge.link();
            require(
                    read,
                    (formed == null || formed <= merge.window())
                            && merge.window() <= window
                            && link.timeMs() <= newestMs,
                    merge + " is out of order");
            require(
                    read,
                    traffic.window(link.timeMs()) == merge.window() && links.add(link),
                    merge + " cites a link of another window or merge");
            require(
                    read,
                    truth.label(merge.label()) == ring.label() && truth.label(link.src()) == ring.label(),
                    merge + " is of another ring");
            newestMs = link.timeMs();
            require(
                    read,
                    merge.size() != null
                            || (!ring.earliest()
                                    && truth.capacity() > ALWAYS_COUNTED
                                    && mayHaveForgotten.getAsBoolean()),
                    merge + " has no size");
            joined += Objects.requireNonNullElse(merge.size(), 1L);
        }
        require(
                read,
                joined < ring.size() && (!ring.earliest() || ring.more() == (joined < ring.size() - 1)),
                "merges of " + joined + " accounts do not make a ring of " + ring.size());
    }

    void checkChanges(Event.Read read, List<Result.Change> changes) {
        var unannounced = new HashSet<Result.Change>();
        for (int i = 0; i < watchedSizes.length; i++) {
            int account = Listed.WATCHED.get(i);
            if (truth.size(account) != watchedSizes[i] || truth.label(account) != watchedLabels[i]) {
                unannounced.add(new Result.Change(
                        account, truth.label(account), truth.size(account), watchedLabels[i], watchedSizes[i]));
            }
        }
        changes.forEach(change -> require(read, unannounced.remove(change), change + " is untrue or repeated"));
        unannounced.forEach(change -> require(read, false, change + " is missing"));
    }

    void checkBusiest(Event.Read read, long window, Result.Busiest busiest, Ledger ledger) {
        var counts = new Int2LongOpenHashMap();
        ledger.replay(window, (src, dst, _, _) -> {
            counts.addTo(src, 1);
            counts.addTo(dst, src == dst ? 0 : 1);
        });
        Comparator<Integer> byId = (a, b) -> a.equals(b) ? 0 : Accounts.smaller(a, b) == a ? -1 : 1;
        List<Result.Counted> right = counts.int2LongEntrySet().stream()
                .map(entry -> new Result.Counted(entry.getIntKey(), entry.getLongValue()))
                .sorted(Comparator.comparingLong(Result.Counted::links)
                        .reversed()
                        .thenComparing(Result.Counted::account, byId))
                .limit(busiest.limit())
                .toList();
        require(read, busiest.accounts().equals(right), "got " + busiest.accounts() + ", not " + right);
    }

    private void claimBefore(long window, Claim claim) {
        claimsByWindow.computeIfAbsent(window, _ -> new ArrayList<>()).add(claim);
    }

    /** Returns an account's label. An account that has not been seen yet counts as a ring of its own. */
    private int labelOrSelf(int account) {
        return truth.isSeen(account) ? truth.label(account) : account;
    }

    private void require(Event.Read read, boolean holds, String otherwise) {
        if (!holds) {
            violations.add(Promise.EXACT_COMPONENTS, otherwise + ": " + OrderChecks.describe(read));
        }
    }
}
