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
import dev.windlass.components.contraction.removal.FiledHooks.Joint;
import dev.windlass.components.contraction.store.Binding;
import dev.windlass.components.contraction.store.Kinds;
import dev.windlass.components.contraction.store.LinkStore;
import dev.windlass.components.link.AccountId;
import dev.windlass.components.link.Link;
import dev.windlass.components.link.LinkRows;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * Asks the {@link LinkStore} which links remain between pairs of accounts. Each sighting is stored with the owner of at least one of
 * its two accounts, so both owners are asked.
 */
final class PairLinks {
    /**
     * Finds the kind of a pair's link that was first seen at a given time, and has a given tie-breaker. A request has the fields
     * below. The answer has a row for each such kind, with the request's number.
     */
    static final Query KINDS = new Query("kinds-first-seen", Routing.BY_ADDRESS, PairLinks::kinds);

    /**
     * Asks whether a sighting remains. A request has the fields below and a kind. The answer has a verdict's fields, and the kind of
     * the pair's earliest link that may bind.
     */
    static final Query VERDICTS = new Query("links-of-pairs", Routing.BY_ADDRESS, PairLinks::verdicts);

    static final int ASKED_AT_ONCE = 512;

    // The fields of a request's row, after the account whose owner is asked.
    private static final int NEIGHBOUR = 1;
    private static final int TIME = 2;
    private static final int NUMBER = 3;

    // Only KINDS uses these. Its request's bytes are the two ids, of which the first has this many characters.
    private static final int TIE_BREAKER = 4;
    private static final int SRC_LENGTH = 5;

    // The fields of a row of the answer to VERDICTS, after the request's number.
    private static final int IS_LEFT = 1;
    private static final int EARLIEST = 2;
    private static final int FULL_SINCE = 3;

    private static final int KINDS_AT_FIRST = 32;

    private PairLinks() {}

    private interface EntryVisitor {
        /** Receives one entry of the link store, for the pair that row {@code asked} of the request names. */
        void visit(int asked, Rows entries, int entry);
    }

    /** Combines what the owners of a link's two accounts have answered about it. */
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

        /**
         * Returns the link if it remains, or else the pair's earliest remaining link if that binds. If the earliest does not bind,
         * no later one does.
         */
        Optional<StoredLink> link() {
            return isLeft
                    ? Optional.of(asked)
                    : Optional.ofNullable(earliest).filter(link -> Binding.admitsBy(fullSince, link.time()));
        }
    }

    /**
     * Checks links that once bound. For each it returns the same link if that sighting remains, or else another binding link between
     * the same accounts, or else nothing. A removal takes a link's earliest sightings first, so a sighting remains if the link's
     * first time is not after it.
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
        return new Rows(SRC_LENGTH + 1);
    }

    private static void addBothEnds(Rows request, StoredLink link, int number) {
        byte[] kind = link.kind().getBytes(UTF_8);
        request.add(link.src(), link.dst(), link.time(), number);
        request.appendBytes(kind, 0, kind.length);
        request.add(link.dst(), link.src(), link.time(), number);
        request.appendBytes(kind, 0, kind.length);
    }

    /** Adds the rows by which {@link #KINDS} is asked for a joining link, whose accounts have these ids. */
    static void addJoint(Rows request, Joint joint, AccountId src, AccountId dst, int number) {
        int first = request.size();
        addBothEnds(request, new StoredLink(joint.src(), joint.dst(), joint.time(), src.toString() + dst), number);
        for (int row = first; row < request.size(); row++) {
            request.set(row, TIE_BREAKER, joint.tieBreaker());
            request.set(row, SRC_LENGTH, src.toString().length());
        }
    }

    private static Rows kinds(Rows request, PartitionView state) {
        Rows answer = new Rows(1);
        forEachEntry(request, state, (asked, entries, entry) -> {
            if (entries.get(entry, SetsView.FIRST_TIME) == request.get(asked, TIME)
                    && tieBreakerOf(request, asked, entries.copyBytes(entry)) == request.get(asked, TIE_BREAKER)) {
                answer.add(request.get(asked, NUMBER));
                answer.appendBytesOf(entries, entry);
            }
        });
        return answer;
    }

    private static long tieBreakerOf(Rows request, int asked, byte[] kind) {
        String ids = new String(request.copyBytes(asked), UTF_8);
        int between = (int) request.get(asked, SRC_LENGTH);
        return LinkRows.tieBreaker(new Link(
                AccountId.parse(ids.substring(0, between)),
                AccountId.parse(ids.substring(between)),
                request.get(asked, TIME),
                new String(kind, UTF_8)));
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

    /**
     * Passes each remaining link of the requested pairs to a visitor, at least once. A pair may have any number of kinds, which are
     * read in pages.
     */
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
            if (isSamePair(entries, last, last - KINDS_AT_FIRST + 1)) {
                Kinds.scan(store, SetsView.Position.after(entries, last), page -> {
                    show(page, askers, visitor);
                    return true;
                });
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

    private static boolean isSamePair(Rows entries, int row, int other) {
        return entries.get(row, SetsView.KEY) == entries.get(other, SetsView.KEY)
                && entries.get(row, SetsView.VALUE) == entries.get(other, SetsView.VALUE);
    }
}
