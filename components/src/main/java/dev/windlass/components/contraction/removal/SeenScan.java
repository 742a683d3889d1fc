package dev.windlass.components.contraction.removal;

import static dev.windlass.api.SetsView.FIRST_TIME;
import static dev.windlass.api.SetsView.KEY;
import static dev.windlass.api.SetsView.LAST_TIME;
import static dev.windlass.api.SetsView.VALUE;

import dev.windlass.api.Archive;
import dev.windlass.api.ArchiveSpec;
import dev.windlass.api.Channel;
import dev.windlass.api.Dataflow;
import dev.windlass.api.Keys;
import dev.windlass.api.LoopPhase;
import dev.windlass.api.Outbox;
import dev.windlass.api.Rows;
import dev.windlass.api.Sets;
import dev.windlass.api.SetsView;
import dev.windlass.api.SetsView.Position;
import dev.windlass.components.contraction.store.Kinds;
import dev.windlass.components.contraction.store.LinkStore;
import dev.windlass.components.link.LinkRows;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * Goes through all links of a partition's own accounts, and removes those that a retraction's range of time, its {@link Seen},
 * matches. All such retractions that are due when the scan begins share it. If those are only expiries, it looks at just the
 * {@link DueLinks}. An instance is valid for one superstep.
 *
 * <p>An account's entry has all sightings of its link, unless the account has a <em>mark</em>, an entry that says that the
 * neighbour's partition stores some of its links. Then the neighbour's entry has the rest, and the neighbour's owner decides. That
 * owner finds the link in its own scan, unless some of the neighbour's sightings are stored here.
 */
final class SeenScan {
    /**
     * The retractions to scan for: the first row of each retraction of a range of time, with its {@code until} and
     * without its reason. Every partition has them all.
     */
    static final ArchiveSpec RULES = new ArchiveSpec("seen-rules-v1", LinkRows.WIDTH);

    /**
     * Sends an account's sightings of a link to the neighbour's owner, which has the rest. A row has the neighbour, the account, the
     * first and last time, and the kind.
     */
    private static final Channel PARTS = Channel.byAddress("seen-parts", SetsView.WIDTH);

    /** How many rules are read at once. It is small, since those that release 0.5.0 stored include their long reasons. */
    private static final int RULES_PER_READ = 256;

    /** Checking one entry against many retractions costs at most as much as reading this many entries. */
    private static final int MOST_WEIGHT = 4;

    /** Searching for expired links skips over this many entries in the time that an ordinary read takes for one. */
    private static final int SEARCHED_PER_ENTRY = 8;

    /** Fetching one link by its key costs as much as reading this many consecutive entries. */
    private static final int ENTRIES_PER_DUE_LINK = 16;

    private static final int KINDS_PER_READ = 16;
    private static final int ENTRIES_PER_CROWDED_PAIR = 256;

    private static final long LAST_OWN_KEY = Integer.MAX_VALUE;

    private record Link(long own, long other, byte[] kind) {
        static final Comparator<Link> ORDER = Comparator.comparingLong(Link::own)
                .thenComparingLong(Link::other)
                .thenComparing(Link::kind, Arrays::compareUnsigned);

        static Link of(Rows parts, int row) {
            return new Link(parts.get(row, KEY), parts.get(row, VALUE), parts.copyBytes(row));
        }
    }

    /** The key and the value under which the link store has one account's links to one neighbour, of all kinds. */
    private record Pair(long key, long value) {
        static final Comparator<Pair> ORDER =
                Comparator.comparingLong(Pair::key).thenComparingLong(Pair::value);
    }

    /** A link that is to be removed, and of which this partition has all sightings. */
    private record Found(Link link, long firstTime, long fence, boolean forgets) {}

    private final Cutter cutter;
    private final List<Found> found = new ArrayList<>();
    private final SetsView links;
    private final SeenRules rules;
    private final int weight;
    private final Optional<DueLinks> dueLinks;

    SeenScan(Cutter cutter) {
        this.cutter = cutter;
        List<SeenRules.Rule> due = rulesOf(cutter.step, cutter.firstFence, cutter.until);
        links = cutter.step.sets(LinkStore.LINKS).past(cutter.until, cutter.until, cutter.firstFence - 1);
        rules = new SeenRules(due);
        dueLinks = DueLinks.of(cutter.step, due);
        weight = Math.min(MOST_WEIGHT, 1 + due.size() / RuleTree.RULES_PER_LEAF);
    }

    /**
     * Returns the {@code until} of the last retraction that shares a scan with the one at {@code first}. A retraction
     * that also names accounts or pairs ends the scan, since what later retractions match depends on the removal of
     * those.
     */
    static long lastFence(LoopPhase phase, long first, long latestDue) {
        List<SeenRules.Rule> due = rulesOf(phase, first, latestDue);
        return due.stream()
                .filter(SeenRules.Rule::hasNames)
                .findFirst()
                .orElse(due.getLast())
                .fence();
    }

    /**
     * Tells whether the scan for some fences must still wait until all partitions have removed the links of the accounts and pairs
     * that those retractions name.
     */
    static boolean waitsForNames(LoopPhase phase, long firstFence, long until) {
        return Expired.isPending(phase)
                && Progress.NAMES_CUT.get(phase, 0) != until
                && followsNames(rulesOf(phase, firstFence, until), until);
    }

    /**
     * Tells whether the scan must run after the named accounts' and pairs' links are removed. An expiry must not forget an account
     * for a link that a user retracts in the same window, so it has to see which links those are.
     */
    private static boolean followsNames(List<SeenRules.Rule> rules, long until) {
        return rules.stream().anyMatch(SeenRules.Rule::hasNames)
                && rules.stream()
                        .anyMatch(
                                rule -> rule.fence() == until && rule.summary().forgets());
    }

    static void declareIn(Dataflow flow) {
        flow.declare(RULES, PARTS);
    }

    /** Prepares for the next scan. Call it once all partitions have ended the present one. */
    static void reset(LoopPhase phase, long firstFence, long until) {
        DueLinks.of(phase, rulesOf(phase, firstFence, until)).ifPresent(due -> due.noteCut(phase));
        Cursor.SEEN.set(phase, LinkStore.FIRST_LINK);
        Archive stored = phase.archive(RULES);
        if (stored.size() > 0 && stored.get(stored.size() - 1, 0) <= until) {
            stored.clear();
        }
    }

    void receive() {
        SortedMap<Link, Rows> parts = new TreeMap<>(Link.ORDER);
        for (Rows batch : cutter.step.inbox(PARTS)) {
            for (int row = 0; row < batch.size(); row++) {
                parts.computeIfAbsent(Link.of(batch, row), _ -> new Rows(SetsView.WIDTH, 1))
                        .addCopy(batch, row);
            }
        }
        List<Link> asked = List.copyOf(parts.keySet());
        List<Rows> pasts = List.copyOf(parts.values());
        Kinds.find(
                links,
                asked.stream()
                        .map(link ->
                                new Position(Keys.addressIndex(link.own), LinkStore.valueOf(link.other), link.kind))
                        .toList(),
                (wanted, own, row) -> pasts.get(wanted).addCopy(own, row));
        parts.forEach(this::decide);
    }

    void advance() {
        if (isDone()) {
            return;
        }
        Position stored = Cursor.SEEN.get(cutter.step);
        Position from = stored.key() < 0 ? LinkStore.FIRST_LINK : stored;
        Position next = dueLinks.map(due -> scanDue(due, from)).orElseGet(() -> scanAll(from, cutter.sliceEntries()));
        cutFound();
        Cursor.SEEN.set(cutter.step, next);
    }

    boolean isDone() {
        return Cursor.SEEN.get(cutter.step).key() == Cursor.END.key();
    }

    /**
     * Checks the next {@code slice} entries of the link store against the retractions, and returns the position at
     * which to go on.
     */
    private Position scanAll(Position from, int slice) {
        int limit = Math.ceilDiv(slice, weight);
        Rows entries = links.read(from, LAST_OWN_KEY, limit);
        cutter.count((long) entries.size() * weight);
        int values = judge(entries, entries.size(), from.key(), markBefore(from));
        return values < limit ? Cursor.END : Position.after(entries, entries.size() - 1);
    }

    /**
     * Judges the next links that may have expired, and returns where to go on. It scans all entries instead where those links lie
     * close together, or a pair has many kinds.
     */
    private Position scanDue(DueLinks due, Position from) {
        int slice = cutter.sliceEntries();
        Sets.Due search = due.find(
                cutter.step, from, LAST_OWN_KEY, Math.ceilDiv(slice, ENTRIES_PER_DUE_LINK), slice * SEARCHED_PER_ENTRY);
        Rows places = search.places();
        cutter.count(search.entriesRead() / SEARCHED_PER_ENTRY);
        if ((long) places.size() * ENTRIES_PER_DUE_LINK > Math.max(search.entriesRead(), slice)) {
            return scanAll(startOf(places, 0, from), slice);
        }
        Rows entries = links.readEach(rangesOf(places, from));
        cutter.count((long) places.size() * ENTRIES_PER_DUE_LINK);
        int crowded = firstCrowdedPair(entries);
        var _ = judge(entries, crowded, -1, -1);
        if (crowded == entries.size()) {
            return Objects.requireNonNullElse(search.next(), Cursor.END);
        }
        // This pair may have more kinds than were read, so scan on from it. Scan a whole slice only if an earlier scan
        // has already stopped inside this pair, which shows that it has many kinds.
        Position pair = startOf(entries, crowded, from);
        return scanAll(
                pair, pair.bytes().length > 0 ? slice : Math.min(slice, entries.size() + ENTRIES_PER_CROWDED_PAIR));
    }

    /**
     * Returns the ranges to read for some pairs. Before each pair comes the entry, if any, that says that the
     * neighbour's partition stores more sightings.
     */
    private static Rows rangesOf(Rows places, Position from) {
        Rows ranges = new Rows(SetsView.WIDTH);
        for (int row = 0; row < places.size(); row++) {
            long key = places.get(row, KEY);
            long value = places.get(row, VALUE);
            long mark = LinkStore.markOf(LinkStore.partitionIn(value));
            int last = ranges.size() - 1;
            if (last < 0 || ranges.get(last, KEY) != key || ranges.get(last, VALUE) < mark) {
                ranges.add(key, mark, mark, 1);
            }
            if (value != mark) {
                byte[] firstKind = startOf(places, row, from).bytes();
                ranges.add(key, value, value, KINDS_PER_READ);
                ranges.appendBytes(firstKind, 0, firstKind.length);
            }
        }
        return ranges;
    }

    /** Returns the position at which a row's pair starts, or {@code from} if the scan has already got into that pair. */
    private static Position startOf(Rows pairs, int row, Position from) {
        return pairs.get(row, KEY) == from.key() && pairs.get(row, VALUE) == from.value()
                ? from
                : new Position(pairs.get(row, KEY), pairs.get(row, VALUE), new byte[0]);
    }

    /** Returns the first row of the first pair that may have more kinds than were read, or else the number of rows. */
    private static int firstCrowdedPair(Rows entries) {
        int first = 0;
        for (int row = 0, kinds = 0; row < entries.size(); row = endOfLink(entries, row)) {
            if (!isSamePair(entries, first, entries, row)) {
                first = row;
                kinds = 0;
            }
            if (++kinds == KINDS_PER_READ) {
                return first;
            }
        }
        return entries.size();
    }

    /**
     * Judges the links in the first {@code rows} entries, and returns how many distinct links and marks those were. A
     * <em>mark</em> is an entry that says that another partition stores some of the account's links.
     * {@code firstMarkedKey} and {@code firstMark} give the last mark before these entries, if any.
     */
    private int judge(Rows entries, int rows, long firstMarkedKey, long firstMark) {
        long markedKey = firstMarkedKey;
        long mark = firstMark;
        int values = 0;
        for (int row = 0, end; row < rows; row = end, values++) {
            end = endOfLink(entries, row);
            long value = entries.get(row, VALUE);
            if (LinkStore.isMark(value)) {
                markedKey = entries.get(row, KEY);
                mark = value;
            } else if (rules.mayCut(entries, row, end)) {
                cutOrAsk(
                        entries,
                        row,
                        end,
                        markedKey == entries.get(row, KEY) && mark == LinkStore.markOf(LinkStore.partitionIn(value)));
            }
        }
        return values;
    }

    /**
     * If the account at a position has an entry (a <em>mark</em>) which says that the neighbour's partition stores some
     * of its links, returns that entry's value. Otherwise it returns -1.
     */
    private long markBefore(Position place) {
        long mark = LinkStore.markOf(LinkStore.partitionIn(place.value()));
        Rows first = links.read(new Position(place.key(), mark, new byte[0]), place.key(), 1);
        return !first.isEmpty() && first.get(0, VALUE) == mark ? mark : -1;
    }

    private void cutOrAsk(Rows entries, int from, int to, boolean isPart) {
        long own = LinkStore.accountOf(entries.get(from, KEY), cutter.partition);
        long other = LinkStore.neighbourIn(entries.get(from, VALUE));
        if (!isPart) {
            long first = entries.get(from, FIRST_TIME);
            Link link = new Link(own, other, entries.copyBytes(from));
            rules.forEachCut(entries, from, to, (fence, forgets) -> found.add(new Found(link, first, fence, forgets)));
            return;
        }
        Outbox out = cutter.outbox(PARTS);
        for (int row = from; row < to; row++) {
            out.send(other, own, entries.get(row, FIRST_TIME), entries.get(row, LAST_TIME));
            out.appendBytes(entries.bytes(), entries.bytesOffset(row), entries.bytesLength(row));
        }
        cutter.count(Cutter.ENTRIES_PER_SEEK);
    }

    private void cutFound() {
        Set<Pair> keptHere = otherEndsKeptHere();
        for (Found cut : found) {
            Link link = cut.link;
            if (keptHere.contains(otherEndOf(link))) {
                cutter.cutBothEnds(link.own, link.other, link.kind, cut.firstTime, cut.fence, cut.forgets);
            } else {
                cutter.cutOwnEnd(link.own, link.other, link.kind, cut.firstTime, cut.fence, cut.forgets);
            }
        }
        found.clear();
    }

    /**
     * Returns the reverse entries of the found links, from neighbour to account, that this partition stores too. Only hubs have
     * entries outside their own partition, so this reads little.
     */
    private Set<Pair> otherEndsKeptHere() {
        Rows ranges = new Rows(SetsView.WIDTH);
        found.stream()
                .map(cut -> otherEndOf(cut.link))
                .filter(end -> end.key > LAST_OWN_KEY)
                .sorted(Pair.ORDER)
                .distinct()
                .forEachOrdered(end -> ranges.add(end.key, end.value, end.value, 1));
        Rows entries = ranges.isEmpty() ? ranges : links.readEach(ranges);
        cutter.count(ranges.size());
        return IntStream.range(0, entries.size())
                .mapToObj(row -> new Pair(entries.get(row, KEY), entries.get(row, VALUE)))
                .collect(Collectors.toSet());
    }

    private Pair otherEndOf(Link link) {
        return new Pair(LinkStore.keyOf(link.other, cutter.partition), LinkStore.valueOf(link.own));
    }

    /** Judges a link by all its sightings, from this partition and from the other account's. */
    private void decide(Link link, Rows past) {
        Rows sorted = byTime(past);
        long first = sorted.get(0, FIRST_TIME);
        rules.forEachCut(
                sorted,
                0,
                sorted.size(),
                (fence, forgets) -> cutter.cutBothEnds(link.own, link.other, link.kind, first, fence, forgets));
    }

    private static Rows byTime(Rows past) {
        Rows sorted = new Rows(SetsView.WIDTH, past.size());
        IntStream.range(0, past.size())
                .boxed()
                .sorted(Comparator.<Integer>comparingLong(row -> SeenRules.timeOf(past, row))
                        .thenComparingLong(row -> past.get(row, FIRST_TIME)))
                .forEach(row -> sorted.addCopy(past, row));
        return sorted;
    }

    private static List<SeenRules.Rule> rulesOf(LoopPhase phase, long firstFence, long lastFence) {
        Archive stored = phase.archive(RULES);
        List<SeenRules.Rule> found = new ArrayList<>();
        for (int from = 0; from < stored.size(); from += RULES_PER_READ) {
            Rows some = stored.read(from, Math.min(stored.size(), from + RULES_PER_READ));
            for (int row = 0; row < some.size(); row++) {
                long fence = some.get(row, 0);

                if (fence > lastFence) {
                    return found;
                }
                if (fence >= firstFence) {
                    Summary summary = RetractionRows.summaryIn(some, row);
                    found.add(new SeenRules.Rule(fence, Objects.requireNonNull(summary.seen()), summary));
                }
            }
        }
        return found;
    }

    private static int endOfLink(Rows entries, int first) {
        int end = first + 1;
        while (end < entries.size()
                && isSamePair(entries, first, entries, end)
                && Arrays.equals(entries.copyBytes(first), entries.copyBytes(end))) {
            end++;
        }
        return end;
    }

    private static boolean isSamePair(Rows rows, int row, Rows others, int other) {
        return rows.get(row, KEY) == others.get(other, KEY) && rows.get(row, VALUE) == others.get(other, VALUE);
    }
}
