package dev.windlass.components.contraction.query;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.windlass.api.Keys;
import dev.windlass.api.PartitionView;
import dev.windlass.api.PublishedWindow;
import dev.windlass.api.Query;
import dev.windlass.api.Routing;
import dev.windlass.api.Rows;
import dev.windlass.api.SetsView;
import dev.windlass.components.common.RowOrder;
import dev.windlass.components.contraction.query.Hook.StoredLink;
import dev.windlass.components.contraction.store.Binding;
import dev.windlass.components.contraction.store.LinkStore;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * Asks the {@link LinkStore} what is left between pairs of accounts. Each sighting is in the own entry of at least one of its two accounts, so
 * both owners are asked.
 */
final class PairLinks {
    /** From the fields below to the number, with each kind of that pair that was first seen at that time. */
    static final Query KINDS = new Query("kinds-first-seen", Routing.BY_ADDRESS, PairLinks::kinds);

    /** From the fields below with a kind, to the fields of a verdict with the kind of the pair's earliest link that may bind. */
    static final Query VERDICTS = new Query("links-of-pairs", Routing.BY_ADDRESS, PairLinks::verdicts);

    static final int ASKED_AT_ONCE = 512;

    // A request's row starts with the account whose owner is asked.
    private static final int NEIGHBOUR = 1;
    private static final int TIME = 2;
    private static final int NUMBER = 3;

    // A verdict's row starts with the number.
    private static final int IS_LEFT = 1;
    private static final int EARLIEST = 2;
    private static final int FULL_SINCE = 3;

    private static final int KINDS_AT_FIRST = 32;
    private static final int FURTHER_KINDS_AT_ONCE = 4_096;

    private PairLinks() {}

    private interface EntryVisitor {
        /** Takes an entry of the pair that a row of the request names. */
        void visit(int asked, Rows entries, int entry);
    }

    /** What both owners have said of one link. */
    private static final class Verdict {
        private final StoredLink asked;
        private boolean isLeft;
        private long fullSince = Binding.NEVER;
        private @Nullable StoredLink earliest;

        Verdict(StoredLink asked) {
            this.asked = asked;
        }

        void add(Rows answer, int row) {
            isLeft |= answer.get(row, IS_LEFT) != 0;
            fullSince = Math.min(fullSince, answer.get(row, FULL_SINCE));
            StoredLink link = new StoredLink(
                    asked.src(), asked.dst(), answer.get(row, EARLIEST), new String(answer.copyBytes(row), UTF_8));
            if (earliest == null || link.time() < earliest.time()) {
                earliest = link;
            }
        }

        /** If the earliest link does not bind, no later one does. */
        Optional<StoredLink> link() {
            return isLeft
                    ? Optional.of(asked)
                    : Optional.ofNullable(earliest).filter(link -> Binding.admitsBy(fullSince, link.time()));
        }
    }

    /**
     * Takes links between accounts that did bind once. Returns for each the same link if that sighting is left, or else another link of its pair
     * that binds, if there is any. A removal takes a link's earliest sightings, so a sighting is left if the first is not later.
     */
    static List<Optional<StoredLink>> leftOf(PublishedWindow window, List<StoredLink> links) {
        List<Verdict> verdicts = links.stream().map(Verdict::new).toList();
        for (int from = 0; from < links.size(); from += ASKED_AT_ONCE) {
            Rows request = newRequest();
            for (int number = from; number < Math.min(links.size(), from + ASKED_AT_ONCE); number++) {
                addBothEnds(request, links.get(number), number);
            }
            for (Rows answer : window.ask(VERDICTS, request)) {
                for (int row = 0; row < answer.size(); row++) {
                    verdicts.get((int) answer.get(row, 0)).add(answer, row);
                }
            }
        }
        return verdicts.stream().map(Verdict::link).toList();
    }

    static Rows newRequest() {
        return new Rows(NUMBER + 1);
    }

    static void addBothEnds(Rows request, StoredLink link, int number) {
        byte[] kind = link.kind().getBytes(UTF_8);
        request.add(link.src(), link.dst(), link.time(), number);
        request.appendBytes(kind, 0, kind.length);
        request.add(link.dst(), link.src(), link.time(), number);
        request.appendBytes(kind, 0, kind.length);
    }

    private static Rows kinds(Rows request, PartitionView state) {
        Rows answer = new Rows(1);
        forEachEntry(request, state, (asked, entries, entry) -> {
            if (entries.get(entry, SetsView.FIRST_TIME) == request.get(asked, TIME)) {
                answer.add(request.get(asked, NUMBER));
                answer.appendBytesOf(entries, entry);
            }
        });
        return answer;
    }

    private static Rows verdicts(Rows request, PartitionView state) {
        Binding binding = Binding.of(state);
        boolean[] isLeft = new boolean[request.size()];
        long[] earliest = new long[request.size()];
        byte[][] kinds = new byte[request.size()][0];
        Arrays.fill(earliest, Binding.NEVER);
        forEachEntry(request, state, (asked, entries, entry) -> {
            long first = entries.get(entry, SetsView.FIRST_TIME);
            isLeft[asked] |= first <= request.get(asked, TIME)
                    && Arrays.equals(entries.copyBytes(entry), request.copyBytes(asked));
            if (first < earliest[asked] && binding.mayBind(entries, entry)) {
                earliest[asked] = first;
                kinds[asked] = entries.copyBytes(entry);
            }
        });
        Rows answer = new Rows(FULL_SINCE + 1, request.size());
        for (int asked = 0; asked < request.size(); asked++) {
            long fullSince = binding.fullSince(Keys.addressIndex(request.get(asked, 0)));
            answer.add(request.get(asked, NUMBER), isLeft[asked] ? 1 : 0, earliest[asked], fullSince);
            answer.appendBytes(kinds[asked], 0, kinds[asked].length);
        }
        return answer;
    }

    /** Shows each entry that is left at least once. A pair may have any number of kinds, which are read in pages. */
    private static void forEachEntry(Rows request, PartitionView state, EntryVisitor visitor) {
        Rows ranges = new Rows(SetsView.LIMIT + 1);
        Map<List<Long>, List<Integer>> askers = new HashMap<>();
        for (int row : RowOrder.by(request, 0, NEIGHBOUR)) {
            long key = LinkStore.keyOf(request.get(row, 0), state.partition());
            long value = LinkStore.valueOf(request.get(row, NEIGHBOUR));
            List<Integer> ofPair = askers.computeIfAbsent(List.of(key, value), _ -> new ArrayList<>());
            if (ofPair.isEmpty()) {
                ranges.add(key, value, value, KINDS_AT_FIRST);
            }
            ofPair.add(row);
        }
        SetsView store = state.sets(LinkStore.LINKS);
        Rows entries = store.readEach(ranges);
        show(entries, askers, visitor);
        for (int last = KINDS_AT_FIRST - 1; last < entries.size(); last++) {
            Rows page = entries;
            int end = last;
            for (boolean goesOn = isSamePair(entries, last, entries, last - KINDS_AT_FIRST + 1); goesOn; ) {
                page = store.read(
                        SetsView.Position.after(page, end), entries.get(last, SetsView.KEY), FURTHER_KINDS_AT_ONCE);
                show(page, askers, visitor);
                end = page.size() - 1;
                goesOn = page.size() == FURTHER_KINDS_AT_ONCE && isSamePair(entries, last, page, end);
            }
        }
    }

    private static void show(Rows entries, Map<List<Long>, List<Integer>> askers, EntryVisitor visitor) {
        for (int entry = 0; entry < entries.size(); entry++) {
            if (entries.get(entry, SetsView.FIRST_TIME) != SetsView.REMOVED) {
                List<Long> pair = List.of(entries.get(entry, SetsView.KEY), entries.get(entry, SetsView.VALUE));
                for (int asked : askers.getOrDefault(pair, List.of())) {
                    visitor.visit(asked, entries, entry);
                }
            }
        }
    }

    private static boolean isSamePair(Rows entries, int row, Rows others, int other) {
        return entries.get(row, SetsView.KEY) == others.get(other, SetsView.KEY)
                && entries.get(row, SetsView.VALUE) == others.get(other, SetsView.VALUE);
    }
}
