package dev.windlass.checker.verify;

import dev.windlass.checker.history.Digest;
import dev.windlass.checker.history.Event;
import dev.windlass.checker.history.History;
import dev.windlass.checker.history.ReadKind;
import dev.windlass.checker.history.Result;
import dev.windlass.checker.traffic.Accounts;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Replays the accepted links window by window, and compares every read that named a window with the right answer. */
final class ContentChecks {
    private static final int LARGEST_RING_FOLLOWED_AGAIN = 10_000;

    private static final int LONGEST_PATH = 10_000;

    private final History history;
    private final Violations violations;
    private final Components truth = new Components();
    private final AnalystChecks analyst;
    private final OwnLinkChecks ownLinks;
    private final TagChecks tags;
    private final LinkLists allLinks = new LinkLists();
    private final SearchChecks searches;
    private final PreviewChecks previews;
    private final CitedLinks citedLinks = new CitedLinks();
    private final Bindings bindings;
    private final Retractions retractions;
    private final boolean isRestored;
    /** Null unless retractions took effect in the window at hand. */
    private @Nullable SplitChecks splits;

    private long linkCount;
    private long linkHashes;

    ContentChecks(History history, Retractions retractions, Violations violations, boolean isRestored) {
        this.isRestored = isRestored;
        this.retractions = retractions;
        this.history = history;
        this.violations = violations;
        this.bindings =
                new Bindings(history.run().binding(), history.run().traffic().windowMs());
        this.ownLinks = new OwnLinkChecks(violations, bindings);
        this.analyst = new AnalystChecks(history.run().traffic(), truth, violations);
        this.tags = new TagChecks(history, truth, violations);
        this.searches = new SearchChecks(allLinks, truth::isSeen, violations);
        Set<Integer> everRetracted = history.all(Event.Retracted.class).stream()
                .flatMap(retraction -> retraction.accounts().stream())
                .collect(Collectors.toSet());
        this.previews = new PreviewChecks(everRetracted, allLinks, bindings, truth, violations);
    }

    static void checkRestored(History history, Ledger ledger, Violations violations) {
        List<Event.RestoredRead> copies = history.all(Event.RestoredRead.class);
        for (Event.RestoredRead copy : copies) {
            if (!Objects.equals(copy.read().named(), copy.window())) {
                violations.add(
                        Promise.RESTORE, "not window " + copy.window() + ": " + OrderChecks.describe(copy.read()));
            }
        }
        if (!copies.isEmpty()) {
            var _ = new ContentChecks(
                            history, new Retractions(history, /* restored= */ true), violations, /* isRestored= */ true)
                    .check(copies.stream().map(Event.RestoredRead::read).toList(), ledger);
        }
    }

    /** Returns the windows of the reads that were compared, by kind. */
    Map<ReadKind, List<Long>> check(List<Event.Read> all, Ledger ledger) {
        var readsByWindow = new TreeMap<Long, List<Event.Read>>();
        ledger.windows().forEach(window -> readsByWindow.put(window, new ArrayList<>()));
        retractions.windows().forEach(window -> readsByWindow.put(window, new ArrayList<>()));

        for (Event.Read read : all) {
            if (read.named() != null) {
                readsByWindow
                        .computeIfAbsent(read.named(), _ -> new ArrayList<>())
                        .add(read);
            }
            long window = Objects.requireNonNullElse(read.named(), Long.MAX_VALUE);
            if (read.result() instanceof Result.Path path && path.links() != null) {
                path.links().forEach(link -> citedLinks.cite(link, window, path.earliest()));
                if (path.earliest()) {
                    analyst.noteClaims(read, path, path.links(), since -> isUntouched(since, window));
                }
            } else if (read.result() instanceof Result.RingHistory ring) {
                ring.merges().forEach(merge -> citedLinks.cite(merge.link(), window, ring.earliest()));
                if (ring.earliest()) {
                    analyst.noteClaims(read, ring, since -> isUntouched(since, window));
                }
            } else if (read.result() instanceof Result.OwnLinks links) {
                ownLinks.follow(links.account());
            }
        }
        var compared = new EnumMap<ReadKind, List<Long>>(ReadKind.class);
        readsByWindow.headMap(ledger.firstDoubtfulWindow()).forEach((window, reads) -> {
            replay(ledger, window);
            for (Event.Read read : reads) {
                long before = violations.count();
                check(read, window, ledger);
                if (!isRestored) {
                    compared.computeIfAbsent(read.kind(), _ -> new ArrayList<>())
                            .add(window);
                } else if (violations.count() > before) {
                    violations.add(Promise.RESTORE, "wrong in the restored cluster: " + OrderChecks.describe(read));
                }
            }
        });
        return compared;
    }

    /** Tells whether no retraction took effect from one window through another. */
    private boolean isUntouched(long from, long through) {
        return retractions.countThrough(from - 1) == retractions.countThrough(through);
    }

    /**
     * Tells whether the cluster may have lost some of a ring's history. It may if a retraction has touched the ring, if a rebuild
     * has found the ring too large to trace again, or if not all links bind.
     */
    private boolean mayHaveForgotten(long window, Result.RingHistory ring) {
        return !isUntouched(0, window)
                && ((!ring.earliest() && ring.size() > LARGEST_RING_FOLLOWED_AGAIN)
                        || bindings.isRestricted()
                        || retractions.hasLostLinkOrLoop(window, account -> truth.label(account) == ring.label()));
    }

    private void replay(Ledger ledger, long window) {
        analyst.beforeWindow(window);
        retractions.matchBefore(window);
        splits = retractions.countIn(window) == 0
                ? null
                : new SplitChecks(
                        IntStream.range(0, truth.capacity()).map(truth::label).toArray(), truth, violations);
        truth.beginWindow();
        linkCount = 0;
        linkHashes = 0;
        ledger.replay(window, (src, dst, timeMs, kind) -> {
            bindings.add(src, dst, timeMs, kind);
            ownLinks.add(src, dst, timeMs, kind);
            allLinks.add(src, dst, timeMs, kind);
            retractions.add(src, dst, timeMs, kind);
            linkCount++;
            linkHashes += Digest.link(src, dst, timeMs, kind);
        });
        // With caps, a window's removals come before its neighbours are counted, so its links are then joined only
        // after those.
        if (splits == null || !bindings.isRestricted()) {
            joinAdded(window);
        }
        if (splits != null) {
            replayWhatIsLeft(window);
            truth.compareWith(splits.before());
        }
    }

    private void replayWhatIsLeft(long window) {

        retractions.matchBefore(window + 1);
        truth.clear();
        citedLinks.clear();
        ownLinks.clear();
        allLinks.clear();
        bindings.clear();
        retractions.replay(
                window,
                (src, dst, timeMs, kind) -> {
                    bindings.add(src, dst, timeMs, kind);
                    ownLinks.add(src, dst, timeMs, kind);
                    allLinks.add(src, dst, timeMs, kind);
                },
                account -> truth.link(account, account));
        joinAdded(window);
        bindings.retainSeen(truth::isSeen);
    }

    private void joinAdded(long window) {
        bindings.settle(
                window,
                (src, dst, timeMs, kind) -> citedLinks.add(src, dst, timeMs, Digest.link(src, dst, timeMs, kind)),
                account -> truth.link(account, account));
        citedLinks.replayInto(truth);
    }

    private void check(Event.Read read, long window, Ledger ledger) {
        switch (read.result()) {
            case Result.Summary summary -> checkSummary(read, window, summary);
            case Result.Labelled rows -> checkRows(read, rows);
            case Result.Export(Digest digest) -> checkExport(read, digest);
            case Result.Members members -> checkMembers(read, members);
            case Result.OwnLinks links ->
                ownLinks.check(read, links, truth.isSeen(links.account()), /* isLatest= */ isRestored);
            case Result.Relabelled changes -> checkSplits(read, changes);
            case Result.Top top -> checkTop(read, top);
            case Result.Path path -> checkPath(read, window, path);
            case Result.Near near -> searches.check(read, near, tags.taggedIn(window));
            case Result.ShortestPath path -> searches.check(read, path);
            case Result.Preview preview -> previews.check(read, preview);
            case Result.RingHistory ring -> {
                checkLabel(read, ring.account(), ring.label(), ring.size());
                checkCited(
                        read,
                        window,
                        ring.merges().stream().map(Result.Joined::link).toList(),
                        ring.earliest());
                analyst.checkHistory(read, window, ring, () -> mayHaveForgotten(window, ring));
            }
            case Result.Tagged tagged -> tags.check(read, window, tagged);
            case Result.Busiest busiest -> {
                expect(Promise.EXACT_LINKS, read, "links", busiest.links(), linkCount);
                analyst.checkBusiest(read, window, busiest, ledger);
            }
            case Result.Changes(List<Result.Change> changes) -> analyst.checkChanges(read, changes);
            case Result.Unseen(int[] accounts) ->
                expect(read, "seen", false, Arrays.stream(accounts).allMatch(truth::isSeen));
            case Result.NotPublished _, Result.Gone _ ->
                throw new IllegalArgumentException("a refusal names no window");
        }
    }

    private void checkSummary(Event.Read read, long window, Result.Summary summary) {
        long lengthMs = history.run().traffic().windowMs();
        expect(Promise.ONE_WINDOW, read, "start", summary.startMs(), window * lengthMs);
        expect(Promise.ONE_WINDOW, read, "end", summary.endMs(), (window + 1) * lengthMs);
        expect(Promise.EXACT_LINKS, read, "links", summary.links(), linkCount);
        expect(read, "accounts", summary.accounts(), truth.accounts());
        expect(read, "components", summary.components(), truth.count());
        expect(read, "retractions", summary.retractions(), retractions.countIn(window));
        expect(read, "total_retractions", summary.totalRetractions(), retractions.countThrough(window));
    }

    private void checkSplits(Event.Read read, Result.Relabelled changes) {
        expect(read, "has splits", true, splits != null);
        if (splits != null) {
            splits.check(read, changes);
        }
    }

    private void checkRows(Event.Read read, Result.Labelled rows) {
        for (int i = 0; i < rows.accounts().length; i++) {
            checkLabel(read, rows.accounts()[i], rows.labels()[i], rows.sizes()[i]);
        }
        if (rows.full() != null) {
            int[] full = Arrays.stream(rows.accounts()).filter(bindings::isFull).toArray();
            expect(read, "full accounts", Arrays.toString(rows.full()), Arrays.toString(full));
        }
    }

    private void checkLabel(Event.Read read, int account, int label, long size) {
        if (label != truth.label(account) || size != truth.size(account)) {
            expect(
                    read,
                    "label/size of " + Accounts.describe(account),
                    Accounts.describe(label) + "/" + size,
                    Accounts.describe(truth.label(account)) + "/" + truth.size(account));
        }
    }

    private void checkExport(Event.Read read, Digest digest) {
        switch (read.kind()) {
            case LINKS -> expect(Promise.EXACT_LINKS, read, "export", digest, new Digest(linkCount, linkHashes));
            case FULL_ACCOUNTS -> expect(read, "export", digest, bindings.fullAccounts());
            case MERGES -> {
                expect(read, "has splits", false, splits != null);
                expect(read, "export", digest, truth.merges());
            }
            default -> expect(read, "export", digest, truth.labels());
        }
    }

    private void checkMembers(Event.Read read, Result.Members page) {
        checkLabel(read, page.account(), page.label(), page.size());
        long listed = page.members().length;
        long belonging = Arrays.stream(page.members())
                .distinct()
                .filter(member -> truth.label(member) == page.label())
                .count();
        expect(read, "distinct true members among those listed", belonging, listed);
        if (page.complete()) {
            expect(read, "members listed", listed, page.size());
        }
    }

    /** Ties may be broken in any way, so each row must be true and the ranked figures must be the greatest. */
    private void checkTop(Event.Read read, Result.Top top) {
        List<Result.Ranked> rows = top.components();
        for (Result.Ranked row : rows) {
            checkLabel(read, row.label(), row.label(), row.size());
            expect(read, "growth of " + Accounts.describe(row.label()), row.growth(), (long) truth.growth(row.label()));
            expect(read, "within max_size", row.size() <= top.maxSize(), true);
        }
        expect(
                read,
                "distinct labels",
                rows.stream().map(Result.Ranked::label).distinct().count(),
                (long) rows.size());

        int[] ranked = rows.stream()
                .mapToInt(row -> (int) (top.byGrowth() ? row.growth() : row.size()))
                .filter(figure -> figure > 0)
                .toArray();
        int[] greatest = top.byGrowth()
                ? truth.topGrowths(top.limit(), top.maxSize())
                : truth.topSizes(top.limit(), top.maxSize());
        expect(read, top.byGrowth() ? "growths" : "sizes", Arrays.toString(ranked), Arrays.toString(greatest));
    }

    private void checkPath(Event.Read read, long window, Result.Path path) {
        boolean connected = truth.isSeen(path.from()) && truth.label(path.from()) == truth.label(path.to());
        expect(read, "connected", path.connected(), connected);
        List<Integer> unseen = IntStream.of(path.from(), path.to())
                .filter(end -> !truth.isSeen(end))
                .distinct()
                .boxed()
                .toList();
        expect(read, "unseen", path.unseen(), unseen);
        List<Result.Hop> hops = path.links();
        if (hops == null) {
            expect(
                    read,
                    "large enough for links to be null",
                    connected && truth.size(path.from()) > LONGEST_PATH,
                    true);
            return;
        }
        checkCited(read, window, hops, path.earliest());
        int at = path.from();
        for (Result.Hop hop : hops) {
            at = hop.src() == at ? hop.dst() : hop.dst() == at ? hop.src() : Accounts.NONE;
        }
        expect(read, "the path's end", Accounts.describe(at), Accounts.describe(connected ? path.to() : path.from()));
    }

    private void checkCited(Event.Read read, long window, List<Result.Hop> links, boolean earliest) {
        if (!links.isEmpty() && isUntouched(0, window)) {
            expect(Promise.EXACT_LINKS, read, "earliest", earliest, true);
        }
        for (Result.Hop link : links) {
            if (!citedLinks.wasAccepted(link)) {
                violations.add(Promise.EXACT_LINKS, link + " was not accepted by then: " + OrderChecks.describe(read));
            } else if (earliest && !citedLinks.hasJoined(link)) {
                violations.add(Promise.EXACT_LINKS, link + " did not join its ends: " + OrderChecks.describe(read));
            }
        }
    }

    private <T> void expect(Event.Read read, String what, T got, T right) {
        expect(Promise.EXACT_COMPONENTS, read, what, got, right);
    }

    private <T> void expect(Promise promise, Event.Read read, String what, T got, T right) {
        if (!Objects.equals(got, right)) {
            violations.add(promise, "%s: got %s, not %s: %s".formatted(what, got, right, OrderChecks.describe(read)));
        }
    }
}
