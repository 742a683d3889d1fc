package dev.windlass.components.contraction.split;

import dev.windlass.api.Keys;
import dev.windlass.api.Rows;
import dev.windlass.api.Superstep;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.BiFunction;
import org.jspecify.annotations.Nullable;

/**
 * Finds a small side of a cut in a spanning tree. A <em>search</em> spreads from each end along the links that joined, cut or not, and the first
 * to run out wins (Even and Shiloach, 1981). Once both are large, a link between the sides will do too. So they pause now and
 * then, and <em>probe</em> a few of the links that lead out of them: the {@link TreePath} from the other end tells on which side that is.
 *
 * <p>It is run over one partition's {@link Facts}, from the start in each superstep, and so asks for all that it lacks at once. The two searches
 * stay about level in cost. The near one, whose side was the smaller when the link joined, has a head start. So a hub is not even asked about
 * the small rings that it loses. An instance is valid for one superstep.
 */
final class Race {
    /** A fact that is on its way counts as so many entries, since it will lead to more. */
    private static final int COST_OF_MISSING = 4;

    /** Only a busy account has sets in other partitions, and each may bring this many. After a pruning, those of a hub are empty. */
    private static final int COST_OF_FOREIGN_SET = Informant.LEAST_LIMIT;

    /** So many entries of races cost as much as keeping one fact. */
    private static final int ENTRIES_PER_FACT = 64;

    /** A gap of a path takes about as long as a fact. But one long way round is looked at in each of many supersteps, and must not cost a rebuild. */
    private static final int GAPS_PER_WORK = 16;

    private static final int ENTRIES_PER_REMOVED_IN_CROWD = 8;

    /** A wider search that looked ahead would gather thirty times what it needs. */
    private static final int MOST_COST_FOR_GUESSES = 600;

    private static final int MOST_SCOUTED = 32;

    // To how many accounts a question is passed on, for each degree of looking ahead. A scout divides its number.
    private static final int GUESSES_OF_SCOUT = 64;
    private static final int GUESSES_OF_SEARCH = 4;

    /** For each side, in each pause. */
    private static final int PROBES = 3;

    /** What lies on the way from a cut to an account, or round a cycle, from best to worst. */
    enum Way {
        CLEAR,
        PAST_LOWER_CUT,
        PAST_HIGHER_CUT,
        NOT_KNOWN;

        Way and(Way other) {
            return compareTo(other) > 0 ? this : other;
        }
    }

    sealed interface Outcome {}

    /** {@code side} has an account in each row, and starts at the cut. */
    record Won(Rows side) implements Outcome {}

    /** A link that is left closes a cycle, on which no cut has a higher rank. */
    record Met(int link, boolean isClear) implements Outcome {}

    /** {@code blocked} counts the links between two large searches whose cycles have a higher cut. */
    record Open(int blocked) implements Outcome {}

    /** Both searches have paused, and no probe has led to the other side. */
    record GoesOn() implements Outcome {}

    /** One search has met many removed links at one account, as at a retracted hub, and the other has gone far alone. */
    record Crowded() implements Outcome {}

    private final Superstep step;
    private final Repair repair;
    private final Facts facts;
    private final int ahead;

    // By account: the last search that reached it, and how.
    private @Nullable Search[] reachedBy = {};
    private Way[] ways = {};

    private long rank;
    private int meeting;
    private Way wayOfMeeting = Way.NOT_KNOWN;
    private int blocked;
    private boolean awaitsFates;
    private long effortSpent;

    /** {@code ahead} says, from 0 to 3, how boldly to ask for facts before they are known to be needed. */
    Race(Superstep step, Repair repair, Facts facts, int ahead) {
        this.step = step;
        this.repair = repair;
        this.facts = facts;
        this.ahead = ahead;
    }

    /** Hashes a pair of addresses, either way round. */
    static long rankOf(long account, long other) {
        return Keys.mix(account) + Keys.mix(other);
    }

    /** Returns how long all its runs have taken, in the time of keeping one fact. */
    long effortSpent() {
        return effortSpent;
    }

    /** The searches pause once both have cost {@code pause}. */
    Outcome run(int nearAccount, int farAccount, long pause) {
        return between(nearAccount, farAccount, (near, far) -> together(near, far, pause));
    }

    /** Runs only the near search, which {@link GoesOn} once it has cost more than {@code limit}. */
    Outcome runAlone(int nearAccount, int farAccount, long limit) {
        return between(nearAccount, farAccount, (near, far) -> alone(near, far, limit));
    }

    /**
     * Asks for the facts around a link without waiting for tests, each of which may take a dozen supersteps. It stops at busy accounts, which
     * are probably in the giant.
     */
    void scout(int first, int second) {
        List<Integer> near = new ArrayList<>(List.of(first, second));
        for (int index = 0; ahead > 0 && index < near.size(); index++) {
            int account = near.get(index);
            if (!facts.lookAhead(step, account, index < 2 ? ahead - 1 : GUESSES_OF_SCOUT * ahead / near.size())
                    || !facts.hasFewLinks(account)) {
                continue;
            }
            for (int entry = facts.newestEntry(account);
                    entry != Facts.NONE && near.size() < MOST_SCOUTED;
                    entry = facts.entryBefore(entry)) {
                int neighbour = facts.neighbourIn(entry);
                if (neighbour >= 0
                        && !near.contains(neighbour)
                        && facts.test(step, account, neighbour) != Facts.Verdict.NOT_JOINED) {
                    near.add(neighbour);
                }
            }
        }
    }

    private Outcome between(int nearAccount, int farAccount, BiFunction<Search, Search, Outcome> rules) {
        if (ways.length < facts.accounts()) {
            reachedBy = new Search[2 * facts.accounts()];
            ways = new Way[reachedBy.length];
        }
        rank = rankOf(facts.addressOf(nearAccount), facts.addressOf(farAccount));
        wayOfMeeting = Way.PAST_HIGHER_CUT;
        blocked = 0;
        awaitsFates = false;
        Search near = new Search(nearAccount);
        Search far = new Search(farAccount);
        Outcome outcome = rules.apply(near, far);
        long searching = (near.cost + far.cost) / ENTRIES_PER_FACT;
        effortSpent += searching + near.gaps + far.gaps;
        repair.work(searching + (near.gaps + far.gaps) / GAPS_PER_WORK);
        return outcome;
    }

    private static Outcome alone(Search search, Search rival, long limit) {
        while (search.hasNext() && search.cost <= limit) {
            search.advance(rival);
        }
        return search.hasRunOut() ? new Won(search.reached) : search.hasNext() ? new GoesOn() : new Open(0);
    }

    /** Each pruning lets it go four times as far. */
    private Outcome besideCrowd(Search search, Search crowded) {
        Outcome outcome = alone(search, crowded, (repair.effort.headStart() + 1L) << (2 * (repair.prunings() + 1)));
        return outcome instanceof GoesOn ? new Crowded() : outcome;
    }

    private Outcome together(Search near, Search far, long pause) {
        long headStart = repair.effort.headStart();
        while (true) {
            boolean areLarge = Math.min(near.cost, far.cost) >= headStart;
            if (near.hasRunOut() || far.hasRunOut()) {
                return new Won(near.hasRunOut() ? near.reached : far.reached);
            } else if (near.isCrowded() || far.isCrowded()) {
                return near.crowd <= far.crowd ? besideCrowd(near, far) : besideCrowd(far, near);
            } else if (areLarge && wayOfMeeting != Way.PAST_HIGHER_CUT) {
                return new Met(meeting, wayOfMeeting == Way.CLEAR);
            } else if (Math.min(near.cost, far.cost) >= pause) {
                return probe(near, far);
            } else if (near.hasNext() && near.cost <= 2 * far.cost + headStart) {
                near.advance(far);
            } else if (far.hasNext() && far.cost + (ahead > 0 ? 0 : headStart) <= 2 * near.cost) {
                far.advance(near);
            } else {
                return new Open(areLarge ? blocked : 0);
            }
        }
    }

    private Outcome probe(Search near, Search far) {
        boolean hasEnded = near.probe(far);
        hasEnded &= far.probe(near);
        if (wayOfMeeting != Way.PAST_HIGHER_CUT) {
            return new Met(meeting, wayOfMeeting == Way.CLEAR);
        }
        return hasEnded && !awaitsFates && blocked <= repair.toleratedBlocks() ? new GoesOn() : new Open(blocked);
    }

    /** A pruned side has to win ever after, so no bypass may hang a giant on it. */
    private boolean sparesPrunedSides(int link) {
        if (repair.prunings() == 0) {
            return true;
        }
        Boolean one = facts.leaves(step, facts.accountOf(link));
        Boolean other = facts.leaves(step, facts.neighbourIn(link));
        awaitsFates |= one == null || other == null;
        return Objects.equals(one, false) && Objects.equals(other, false);
    }

    private Way wayOver(int link) {
        Boolean isRemoved = facts.isRemoved(link);
        if (isRemoved == null) {
            return Way.NOT_KNOWN;
        }
        int account = facts.accountOf(link);
        int neighbour = facts.neighbourIn(link);
        if (!isRemoved || repair.bypasses.hasAdded(facts.nodeOf(account), facts.nodeOf(neighbour))) {
            return Way.CLEAR;
        }
        return rankOf(facts.addressOf(account), facts.addressOf(neighbour)) < rank
                ? Way.PAST_LOWER_CUT
                : Way.PAST_HIGHER_CUT;
    }

    private final class Search {
        final Rows reached = new Rows(1);
        long cost;

        /** Those that the paths of its probes have had. */
        long gaps;

        /** The highest {@link Facts#crowdAt} of the accounts that it has opened. */
        long crowd;

        /** The few with the lowest hashes, so that the choice hardly changes from one superstep to the next. */
        private final TreeMap<Long, Integer> linksOut = new TreeMap<>();

        private int opened;
        private int entry = Facts.NONE;
        private boolean lacksFacts;

        Search(int start) {
            reach(start, Way.CLEAR);
        }

        boolean hasNext() {
            return entry != Facts.NONE || opened < reached.size();
        }

        boolean isCrowded() {
            return cost >= repair.effort.headStart() && hasMetCrowd() && repair.mayPrune();
        }

        private boolean hasMetCrowd() {
            return crowd > repair.effort.headStart() / ENTRIES_PER_REMOVED_IN_CROWD;
        }

        boolean hasRunOut() {
            return !hasNext() && !lacksFacts;
        }

        /** Looks at one more entry. */
        void advance(Search rival) {

            int current = entry != Facts.NONE ? entry : facts.newestEntry((int) reached.get(opened++, 0));
            entry = facts.entryBefore(current);
            crowd = Math.max(crowd, facts.crowdAt(facts.accountOf(current)));
            boolean isKnown = facts.neighbourIn(current) < 0
                    ? facts.hasWhole(step, current, GUESSES_OF_SEARCH * ahead)
                    : follow(current, rival);
            lacksFacts |= !isKnown;
            cost += isKnown
                    ? 1
                    : facts.isForeignSet(current) && !(repair.prunings() > 0 && hasMetCrowd())
                            ? COST_OF_FOREIGN_SET
                            : COST_OF_MISSING;
        }

        /** Tells whether it is known if the link joined. */
        private boolean follow(int link, Search rival) {
            int account = facts.accountOf(link);
            int neighbour = facts.neighbourIn(link);

            if (rival.equals(reachedBy[neighbour])) {
                meet(link, ways[account].and(ways[neighbour]));
                return true;
            }
            if (equals(reachedBy[neighbour])) {
                return true;
            }
            Facts.Verdict verdict = facts.test(step, account, neighbour);
            switch (verdict) {
                case FIRST_IS_NEAR, SECOND_IS_NEAR -> reach(neighbour, ways[account].and(wayOver(link)));
                case OPEN -> {
                    if (ahead > 0 && cost <= MOST_COST_FOR_GUESSES) {
                        facts.lookAhead(step, neighbour, GUESSES_OF_SEARCH * (ahead - 1));
                    }
                }
                case NOT_JOINED -> {
                    if (facts.binds(link) && linksOut.put(Keys.mix(link), link) == null && linksOut.size() > PROBES) {
                        linksOut.pollLastEntry();
                    }
                }
            }
            return verdict != Facts.Verdict.OPEN;
        }

        /** Tells whether all of its probes have ended. */
        boolean probe(Search rival) {
            boolean hasEnded = !linksOut.isEmpty() || !lacksFacts;
            for (int link : linksOut.values()) {
                TreePath.Found found =
                        TreePath.between(step, repair, facts, facts.neighbourIn(link), (int) reached.get(0, 0));
                gaps += found.gaps();
                List<Integer> path = found.accounts();
                if (path == null) {
                    hasEnded = false;
                } else if (path.size() > 1 && path.get(path.size() - 2) == rival.reached.get(0, 0)) {
                    hasEnded &= meetAlong(link, path.subList(0, path.size() - 1));
                }
            }
            return hasEnded;
        }

        /** The path leads from the link to the cut. Tells whether no facts are missing. */
        private boolean meetAlong(int link, List<Integer> path) {
            Way way = ways[facts.accountOf(link)];
            boolean isKnown = true;
            for (int index = 1; index < path.size(); index++) {
                Way next = wayOver(facts.linkBetween(path.get(index - 1), path.get(index)));
                for (int end = index - 1; next == Way.NOT_KNOWN && end <= index; end++) {
                    isKnown &= facts.hasFirstLinks(step, path.get(end));
                }
                way = way.and(next);
            }
            meet(link, way);
            return isKnown;
        }

        /** A link of the running window may be stored at only one of its ends so far. */
        private void meet(int link, Way way) {
            if (facts.binds(link) && facts.timeOf(link) < repair.startOfWindow()) {
                blocked += way == Way.PAST_HIGHER_CUT ? 1 : 0;
                if (way.compareTo(wayOfMeeting) < 0 && (way == Way.CLEAR || sparesPrunedSides(link))) {
                    meeting = link;
                    wayOfMeeting = way;
                }
            }
        }

        private void reach(int account, Way way) {
            reached.add(account);
            reachedBy[account] = this;
            ways[account] = way;
        }
    }
}
