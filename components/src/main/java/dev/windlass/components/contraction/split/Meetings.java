package dev.windlass.components.contraction.split;

import dev.windlass.api.Channel;
import dev.windlass.api.KeyedRows;
import dev.windlass.api.Keys;
import dev.windlass.api.LoopContext;
import dev.windlass.api.Rows;
import dev.windlass.api.SetsView;
import dev.windlass.api.Superstep;
import dev.windlass.components.contraction.removal.Cut;
import dev.windlass.components.contraction.removal.LinksLeft;
import dev.windlass.components.contraction.store.LinkStore;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * Looks for a link that is left between the two searches of a {@link Race}. It closes a cycle in the tree, and may bypass the cut of the
 * highest rank on that. Any number of such exchanges at once still leave a tree.
 */
final class Meetings {
    /** An account at an end of a cut that is being raced, and that one's rank. */
    static final Channel ENDS = Channel.byAddress("ends-of-cuts", 2);

    private static final int WAY = 3;
    private static final int IS_REPLY = 4;
    static final int TIME = 4;

    /** An account, a neighbour, the search that has reached that and its way, and 1 if the other search has reached the account. */
    static final Channel PROBES = Channel.byAddress("meeting-probes", IS_REPLY + 1);

    /** A search's address, two accounts, the way round the cycle, and the time of their link, with its kind. */
    static final Channel OFFERS = Channel.byAddress("meetings", TIME + 1);

    /** What a search has crossed on its way to an account. */
    enum Way {
        CLEAR,
        PAST_LOWER_CUT,
        PAST_HIGHER_CUT
    }

    static final List<Way> WAYS = List.of(Way.values());

    private static final int KINDS_TRIED = 16;

    interface Visited {
        /** Returns null unless a running search has reached an own account. */
        @Nullable
        Way wayOf(long search, int slot);
    }

    private final int partition;
    private final KeyedRows ranks;

    Meetings(LoopContext context) {
        partition = context.partition();
        ranks = context.keyedRows("ranks-of-cuts", 1);
    }

    /** Hashes a pair of accounts, either way round. */
    static long rankOf(long account, long other) {
        return Keys.mix(account) + Keys.mix(other);
    }

    static void announceCut(Superstep step, long near, long far) {
        LongStream.of(near, far).forEach(end -> step.outbox(ENDS).send(end, rankOf(near, far)));
    }

    static Way wayOf(Rows messages, int row) {
        return WAYS.get((int) messages.get(row, WAY));
    }

    static void probe(Superstep step, long search, long account, long neighbour, Way way) {
        step.outbox(PROBES).send(neighbour, account, search, WAYS.indexOf(way));
    }

    void learnCuts(Superstep step) {
        for (Rows ends : step.inbox(ENDS)) {
            IntStream.range(0, ends.size()).forEach(row -> ranks.insert(ends.get(row, 1)));
        }
    }

    /** Returns the way of a search of some rank to an own account, given that to a neighbour. */
    Way wayTo(long account, long from, Way before, long rank) {
        long crossed = rankOf(account, from);
        return ranks.find(crossed) == KeyedRows.ABSENT
                ? before
                : worse(before, crossed < rank ? Way.PAST_LOWER_CUT : Way.PAST_HIGHER_CUT);
    }

    /** Offers the links by which searches have met. Either owner may be the one that stores a link. */
    void answer(Superstep step, Cut to, Visited visited) {
        for (Rows probes : step.inbox(PROBES)) {
            for (int row = 0; row < probes.size(); row++) {
                boolean isReply = probes.get(row, IS_REPLY) != 0;
                Way own = isReply
                        ? Way.CLEAR
                        : visited.wayOf(probes.get(row, 2) ^ 1, Keys.addressIndex(probes.get(row, 0)));
                if (own != null) {
                    offerOrReply(step, to, probes, row, worse(own, wayOf(probes, row)));
                }
            }
        }
    }

    private void offerOrReply(Superstep step, Cut to, Rows probes, int probe, Way way) {
        long own = probes.get(probe, 0);
        long other = probes.get(probe, 1);
        Rows range = new Rows(SetsView.LIMIT + 1);
        range.add(LinkStore.keyOf(own, partition), LinkStore.valueOf(other), LinkStore.valueOf(other), KINDS_TRIED);
        Rows entries = LinksLeft.view(step, to).readEach(range);
        Rows message = new Rows(OFFERS.width(), 1);
        for (int row = 0; row < entries.size(); row++) {
            if (entries.get(row, SetsView.FIRST_TIME) != SetsView.REMOVED) {
                message.set(
                        message.add(probes.get(probe, 2), own, other, WAYS.indexOf(way)),
                        TIME,
                        entries.get(row, SetsView.FIRST_TIME));
                message.appendBytesOf(entries, row);
                step.outbox(OFFERS).sendCopy(message, 0);
                return;
            }
        }
        if (probes.get(probe, IS_REPLY) == 0) {
            message.set(message.add(other, own, probes.get(probe, 2), WAYS.indexOf(way)), IS_REPLY, 1);
            step.outbox(PROBES).sendCopy(message, 0);
        }
    }

    private static Way worse(Way one, Way other) {
        return one.compareTo(other) > 0 ? one : other;
    }
}
