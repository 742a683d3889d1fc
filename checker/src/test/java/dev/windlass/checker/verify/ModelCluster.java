package dev.windlass.checker.verify;

import dev.windlass.checker.history.Call;
import dev.windlass.checker.history.Digest;
import dev.windlass.checker.history.Event;
import dev.windlass.checker.history.History;
import dev.windlass.checker.history.ReadKind;
import dev.windlass.checker.history.Result;
import dev.windlass.checker.history.Result.Hop;
import dev.windlass.checker.history.Run;
import dev.windlass.checker.traffic.Accounts;
import dev.windlass.checker.traffic.Batch;
import dev.windlass.checker.traffic.Encoding;
import dev.windlass.checker.traffic.Links;
import dev.windlass.checker.traffic.Listed;
import dev.windlass.checker.traffic.Traffic;
import java.net.URI;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/** Writes the history of an imagined cluster, right or with one bug. It finds labels by propagation, from scratch. */
final class ModelCluster {
    enum Bug {
        NONE,
        DROPPED_LINK,
        DOUBLED_LINK,
        REJECTED_LINK_KEPT,
        LINK_IN_THE_NEXT_WINDOW,
        PARTIAL_FIXPOINT,
        MIXED_READ,
        /** Not a bug: no verdicts for most of the run, and the windows wait. */
        OUTAGE,
        WINDOWS_CLOSE_IN_OUTAGE
    }

    static final long FIRST = 1_000_000;
    static final long BUGGY = FIRST + 3;
    static final long LAST = FIRST + 6;
    static final long WINDOW_MS = 4000;
    private static final long GRACE_MS = 1000;
    private static final int BATCHES_PER_WINDOW = 8;
    private static final int POPULATION = 4000;
    private static final Comparator<Hop> BY_TIME = Comparator.comparingLong(Hop::timeMs);

    private final Traffic traffic;
    private final Run.Clock clock;
    private final Bug bug;
    private final List<Event> events = new ArrayList<>();
    private final Map<Long, List<Hop>> linksByWindow = new TreeMap<>();
    private Hop lateLink;

    private ModelCluster(long seed, Run.Clock clock, Bug bug) {
        this.traffic = new Traffic(seed, WINDOW_MS, GRACE_MS);
        this.clock = clock;
        this.bug = bug;
    }

    static History history(long seed, Run.Clock clock, Bug bug) {
        return new ModelCluster(seed, clock, bug).play();
    }

    /** Returns the accepted links of a right history, by window. */
    static Map<Long, List<Hop>> accepted(long seed, Run.Clock clock) {
        ModelCluster cluster = new ModelCluster(seed, clock, Bug.NONE);
        cluster.play();
        return cluster.linksByWindow;
    }

    static Call callAt(long timeMs) {
        return new Call(0, timeMs * 1000, timeMs * 1000 + 500);
    }

    static long dueMs(long window) {
        return (window + 1) * WINDOW_MS + GRACE_MS;
    }

    private History play() {
        events.add(new Event.Began(callAt(dueMs(FIRST) + 20).endUs(), FIRST));
        for (int number = 0; number < (LAST - FIRST) * BATCHES_PER_WINDOW - 2; number++) {
            long timeMs = dueMs(FIRST) + 50 + number * WINDOW_MS / BATCHES_PER_WINDOW;
            ingest(new Batch(
                    number, timeMs, 200, POPULATION, List.of(Encoding.values()).get(number % 4)));
        }
        switch (bug) {
            case DROPPED_LINK -> links(BUGGY).removeLast();
            case DOUBLED_LINK -> links(BUGGY).add(links(BUGGY).getLast());
            case REJECTED_LINK_KEPT -> links(BUGGY).add(lateLink);
            case LINK_IN_THE_NEXT_WINDOW -> links(BUGGY + 1).add(links(BUGGY).removeLast());
            default -> {}
        }
        for (long window = FIRST; window <= LAST; window++) {
            publish(window);
        }
        events.add(new Event.Ended(callAt(dueMs(LAST) + 100).endUs(), LAST));
        return new History(
                new Run(traffic, clock, List.of(URI.create("http://node")), EnumSet.allOf(ReadKind.class)), events);
    }

    private long afterOutage(long timeMs) {
        long endMs = dueMs(FIRST + 4) + 500;
        boolean down = (bug == Bug.OUTAGE || bug == Bug.WINDOWS_CLOSE_IN_OUTAGE) && timeMs > dueMs(FIRST + 1) + 200;
        return down ? Math.max(timeMs, endMs) : timeMs;
    }

    private void ingest(Batch batch) {
        Links links = traffic.links(batch);
        long answeredMs = afterOutage(batch.timeMs()) + 1;
        long firstOpen = traffic.window((bug == Bug.WINDOWS_CLOSE_IN_OUTAGE ? answeredMs : batch.timeMs()) - GRACE_MS);
        long horizon = 8 + (clock == Run.Clock.MANUAL ? firstOpen : traffic.window(batch.timeMs()));
        var rejected = new TreeMap<String, List<Integer>>();
        int accepted = 0;
        for (int i = 0; i < links.size(); i++) {
            var link = new Hop(links.src()[i], links.dst()[i], links.timeMs()[i], links.kind()[i]);
            long window = traffic.window(link.timeMs());
            boolean valid = links.flaw()[i] == Links.Flaw.NONE;
            if (valid && window >= firstOpen && window <= horizon) {
                links(window).add(link);
                accepted++;
            } else {
                String reason = !valid ? "invalid" : window < firstOpen ? "late" : "future";
                rejected.computeIfAbsent(reason, _ -> new ArrayList<>()).add(i);
                lateLink = reason.equals("late") ? link : lateLink;
            }
        }
        var verdict = new Event.Verdict(accepted, rejected);
        events.add(new Event.Queued(batch));
        events.add(new Event.Answered(batch.number(), callAt(answeredMs), verdict));
        events.add(new Event.Answered(batch.number(), callAt(answeredMs + 1), verdict));
        events.add(new Event.KeyReused(batch.number(), callAt(answeredMs + 2), 422));
    }

    private void publish(long window) {
        long closedMs = afterOutage(dueMs(window));
        if (clock == Run.Clock.MANUAL) {
            events.add(new Event.Watermark((window + 1) * WINDOW_MS, closedMs * 1000, false));
            events.add(new Event.Watermark((window + 1) * WINDOW_MS, closedMs * 1000 + 10, true));
        }
        Call call = callAt(closedMs + 10 + window - FIRST);
        var before = new State(window - 1, Integer.MAX_VALUE);
        var now = new State(window, bug == Bug.PARTIAL_FIXPOINT && window == BUGGY ? 2 : Integer.MAX_VALUE);
        results(window, before, now)
                .forEach((kind, result) -> events.add(new Event.Read(kind, call, window, window, result)));
        events.add(new Event.Read(ReadKind.WINDOW, call, null, window, summary(window, now)));
        events.add(new Event.Status(call, true, window, ""));
    }

    private Map<ReadKind, Result> results(long window, State before, State now) {
        int[] everyone = IntStream.range(0, POPULATION).toArray();
        Function<Integer, State> shard = a -> bug == Bug.MIXED_READ && window == BUGGY && a % 5 == 0 ? before : now;
        var results = new TreeMap<ReadKind, Result>();
        results.put(ReadKind.WINDOW, summary(window, now));
        results.put(ReadKind.EVENTS, summary(window, now));
        results.put(ReadKind.ACCOUNT, new Result.Unseen(new int[] {2 * POPULATION}));
        results.put(
                ReadKind.LOOKUP,
                new Result.Labelled(
                        everyone,
                        Arrays.stream(everyone)
                                .map(a -> shard.apply(a).label(a))
                                .toArray(),
                        Arrays.stream(everyone)
                                .mapToLong(a -> shard.apply(a).size(a))
                                .toArray()));
        results.put(ReadKind.FULL_ACCOUNTS, new Result.Export(new Digest(0, 0)));
        results.put(ReadKind.LINKS, export(links(window), Hop::hash));
        results.put(
                ReadKind.LABELS,
                export(List.copyOf(now.labels.keySet()), a -> Digest.labelled(Digest.member(a), now.label(a))));
        List<Integer> merged = now.labels.keySet().stream()
                .filter(a -> before.label(a) == Accounts.NONE || (before.label(a) == a && now.label(a) != a))
                .toList();
        results.put(ReadKind.MERGES, export(merged, a -> Digest.merge(a, now.label(a), now.size(a))));
        results.put(
                ReadKind.WATCH,
                new Result.Changes(Listed.WATCHED.stream()
                        .filter(a -> now.size(a) != before.size(a))
                        .map(a -> new Result.Change(a, now.label(a), now.size(a), before.label(a), before.size(a)))
                        .toList()));
        links(window).stream()
                .filter(link -> now.size(link.src()) == 2 && link.src() != link.dst())
                .filter(link -> before.size(link.src()) + before.size(link.dst()) == 0)
                .min(BY_TIME)
                .ifPresent(link -> results.put(
                        ReadKind.HISTORY,
                        new Result.RingHistory(
                                link.src(),
                                now.label(link.src()),
                                2,
                                window,
                                List.of(new Result.Joined(window, link.dst(), 1L, link)),
                                /* more= */ false,
                                /* earliest= */ true)));
        if (!links(window).isEmpty()) {
            results.put(ReadKind.BUSIEST, busiest(links(window)));
            Hop link = links(window).stream()
                    .filter(hop -> hop.src() != hop.dst())
                    .filter(hop -> before.size(hop.src()) == 0 || before.label(hop.src()) != before.label(hop.dst()))
                    .min(BY_TIME)
                    .orElseGet(links(window)::getFirst);
            int label = now.label(link.src());
            results.put(
                    ReadKind.PATH,
                    new Result.Path(link.dst(), link.src(), true, List.of(link), /* earliest= */ true, List.of()));
            results.put(
                    ReadKind.MEMBERS,
                    new Result.Members(link.src(), label, now.size(link.src()), now.members(label), true));
            results.put(ReadKind.OWN_LINKS, ownLinks(link.src(), window));
            results.put(ReadKind.SEARCH, neighbours(ownLinks(link.src(), window)));
            results.put(ReadKind.TOP, top(window % 2 == 0, before, now));
            results.put(ReadKind.TAGS, tagAlone(link.src(), label, window));
        }
        return results;
    }

    /** Returns the answer of a one-hop search from an account. Only the account itself has the tag. */
    private static Result neighbours(Result.OwnLinks own) {
        Map<Integer, Result.Nearby> accounts = new LinkedHashMap<>();
        accounts.put(own.account(), new Result.Nearby(own.account(), 0, false, true, null));
        for (Result.Sighted link : own.links()) {
            Hop via = new Hop(own.account(), link.neighbour(), link.firstMs(), link.kind());
            accounts.putIfAbsent(link.neighbour(), new Result.Nearby(link.neighbour(), 1, false, false, via));
        }
        var found = new Result.Surroundings(
                own.account(), accounts.size(), true, List.of(1, 0), List.copyOf(accounts.values()));
        return new Result.Near(new Result.Search(List.of(), 10_000, 1, 10_000), List.of(found));
    }

    private Result.OwnLinks ownLinks(int account, long window) {
        List<Result.Sighted> links = LongStream.rangeClosed(FIRST, window)
                .mapToObj(this::links)
                .flatMap(List::stream)
                .filter(link -> link.src() == account || link.dst() == account)
                .collect(Collectors.groupingBy(
                        link -> Map.entry(link.src() == account ? link.dst() : link.src(), link.kind()),
                        Collectors.summarizingLong(Hop::timeMs)))
                .entrySet()
                .stream()
                .map(link -> new Result.Sighted(
                        link.getKey().getKey(),
                        link.getKey().getValue(),
                        link.getValue().getMin(),
                        link.getValue().getMax()))
                .toList();
        return new Result.OwnLinks(account, null, links, links.size(), true);
    }

    /** Leaves the tag with one account, by changes whose order matters. */
    private Result tagAlone(int account, int label, long window) {
        List<Integer> everyone = IntStream.range(0, 2 * POPULATION).boxed().toList();
        events.add(new Event.TagChanged(true, everyone, window));
        events.add(new Event.TagChanged(false, everyone, window));
        events.add(new Event.TagChanged(true, List.of(account), window));
        return new Result.Tagged(
                List.of(new Result.TagCount(account, 1)),
                5,
                Integer.MAX_VALUE,
                List.of(new Result.TagCount(label, 1)),
                List.of(account));
    }

    private static Result busiest(List<Hop> links) {
        Result.Counted first = links.stream()
                .flatMap(link -> Stream.of(link.src(), link.dst()).distinct())
                .collect(Collectors.groupingBy(account -> account, Collectors.counting()))
                .entrySet()
                .stream()
                .map(entry -> new Result.Counted(entry.getKey(), entry.getValue()))
                .reduce((a, b) -> a.links() > b.links()
                                || (a.links() == b.links() && Accounts.smaller(a.account(), b.account()) == a.account())
                        ? a
                        : b)
                .orElseThrow();
        return new Result.Busiest(1, links.size(), List.of(first));
    }

    private static Result top(boolean byGrowth, State before, State now) {
        var largestPart = new HashMap<Integer, Long>();
        before.sizes.forEach((label, size) -> largestPart.merge(now.label(label), size, Math::max));
        List<Result.Ranked> ranked = now.sizes.entrySet().stream()
                .filter(entry -> entry.getValue() <= 14)
                .map(entry -> new Result.Ranked(
                        entry.getKey(),
                        entry.getValue(),
                        entry.getValue() - largestPart.getOrDefault(entry.getKey(), 0L)))
                .sorted(Comparator.comparingLong(row -> byGrowth ? -row.growth() : -row.size()))
                .limit(20)
                .toList();
        return new Result.Top(byGrowth, 20, 14, ranked);
    }

    private Result summary(long window, State state) {
        return new Result.Summary(
                window * WINDOW_MS,
                (window + 1) * WINDOW_MS,
                links(window).size(),
                state.labels.size(),
                state.sizes.size(),
                0,
                0);
    }

    private static <T> Result export(List<T> rows, Function<T, Long> hash) {
        return new Result.Export(
                new Digest(rows.size(), rows.stream().mapToLong(hash::apply).sum()));
    }

    private List<Hop> links(long window) {
        return linksByWindow.computeIfAbsent(window, _ -> new ArrayList<>());
    }

    private final class State {
        final Map<Integer, Integer> labels = new HashMap<>();
        final Map<Integer, Long> sizes;

        State(long window, int rounds) {
            List<Hop> links = linksByWindow.entrySet().stream()
                    .filter(entry -> entry.getKey() <= window)
                    .flatMap(entry -> entry.getValue().stream())
                    .toList();
            Map<Integer, Integer> previous = null;
            for (int round = 0; round < rounds && !labels.equals(previous); round++) {
                previous = new HashMap<>(labels);
                for (Hop link : links) {
                    int smaller = Accounts.smaller(
                            labels.getOrDefault(link.src(), link.src()), labels.getOrDefault(link.dst(), link.dst()));
                    labels.put(link.src(), smaller);
                    labels.put(link.dst(), smaller);
                }
            }
            sizes = labels.values().stream().collect(Collectors.groupingBy(label -> label, Collectors.counting()));
        }

        int label(int account) {
            return labels.getOrDefault(account, Accounts.NONE);
        }

        long size(int account) {
            return sizes.getOrDefault(label(account), 0L);
        }

        int[] members(int label) {
            return labels.keySet().stream()
                    .filter(account -> label(account) == label)
                    .mapToInt(Integer::intValue)
                    .toArray();
        }
    }
}
