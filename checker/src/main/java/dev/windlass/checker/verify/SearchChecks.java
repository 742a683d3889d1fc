package dev.windlass.checker.verify;

import dev.windlass.checker.history.Event;
import dev.windlass.checker.history.Result;
import dev.windlass.checker.traffic.Accounts;
import it.unimi.dsi.fastutil.ints.Int2IntLinkedOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;

/** Compares what is said to be near an account, and shortest paths, with a breadth-first search over the links that are left. */
final class SearchChecks {
    /** To check that a path is the shortest, the checker searches from each of its ends, up to this many accounts. */
    private static final int ACCOUNTS_AROUND_AN_END = 5_000;

    private static final int HOPS_BEFORE_GIVING_UP = 1_000;

    private final LinkLists links;
    private final IntPredicate isSeen;
    private final Violations violations;

    /**
     * The distances of all accounts that are at most {@code radius} hops from a start.
     *
     * @param isAll whether no further account is in reach, however far
     */
    private record Ball(Int2IntLinkedOpenHashMap distances, int radius, boolean isAll) {}

    SearchChecks(LinkLists links, IntPredicate isSeen, Violations violations) {
        this.links = links;
        this.isSeen = isSeen;
        this.violations = violations;
    }

    void check(Event.Read read, Result.Near near, IntPredicate isTagged) {
        Result.Search search = near.search();
        for (Result.Surroundings found : near.found()) {
            Ball ball = around(found.start(), search, search.maxDegree(), search.hops(), search.limit());
            int inReach = ball.distances.size();
            String of = " near " + Accounts.describe(found.start());
            require(read, found.complete() == inReach <= search.limit(), "'complete' is wrong" + of);
            require(read, found.reached() == Math.min(inReach, search.limit()), inReach + " accounts are" + of);
            int[] tagged = new int[search.hops() + 1];
            List<Result.Nearby> listed = found.accounts();
            if (listed == null) {
                ball.distances.forEach((account, hops) -> tagged[hops] += isTagged.test(account) ? 1 : 0);
                // A search that hits its limit may take any accounts of the last distance, so accept any count of tags
                // there that is not too high.
                if (inReach > search.limit()) {
                    int said =
                            found.tagged().size() > ball.radius ? found.tagged().get(ball.radius) : 0;
                    tagged[ball.radius] = Math.min(tagged[ball.radius], said);
                }
            } else {
                checkListed(read, search, ball, listed, isTagged);
                listed.stream()
                        .filter(each -> each.tagged() && each.hops() >= 0 && each.hops() < tagged.length)
                        .forEach(each -> tagged[each.hops()]++);
            }
            List<Integer> counts = Arrays.stream(tagged).sum() == 0
                    ? List.of()
                    : Arrays.stream(tagged).boxed().toList();
            require(read, found.tagged().equals(counts), "the counts of tags" + of + " are not " + counts);
        }
    }

    private void checkListed(
            Event.Read read, Result.Search search, Ball ball, List<Result.Nearby> listed, IntPredicate isTagged) {
        require(
                read,
                Arrays.equals(
                                listed.stream().mapToInt(Result.Nearby::hops).toArray(),
                                ball.distances
                                        .values()
                                        .intStream()
                                        .limit(search.limit())
                                        .toArray())
                        && listed.stream()
                                        .map(Result.Nearby::account)
                                        .distinct()
                                        .count()
                                == listed.size(),
                "the accounts are not the nearest, each once and in order");
        for (Result.Nearby each : listed) {
            boolean busy = each.hops() < search.hops() && isBusy(each.account(), search);
            boolean mayLackBusy = ball.distances.size() > search.limit()
                    && each.hops() == listed.getLast().hops();
            require(read, each.hops() == ball.distances.get(each.account()), each + " is not at that distance");
            require(read, each.busy() == busy || (busy && mayLackBusy), each + " has the wrong 'busy'");
            require(read, each.tagged() == isTagged.test(each.account()), each + " has the wrong tags");
            Result.Hop via = each.via();
            int nearer = via == null ? Accounts.NONE : otherEnd(via, each.account());
            require(
                    read,
                    via == null
                            ? each.hops() == 0
                            : each.hops() > 0
                                    && ball.distances.get(nearer) == each.hops() - 1
                                    && !isBusy(nearer, search)
                                    && isFollowed(via, nearer, search),
                    each + " has the wrong 'via'");
        }
    }

    void check(Event.Read read, Result.ShortestPath path) {
        List<Integer> unseen = IntStream.of(path.from(), path.to())
                .filter(isSeen.negate())
                .distinct()
                .boxed()
                .toList();
        require(read, path.unseen().equals(unseen), "the unseen ends are " + unseen);
        List<Result.Hop> hops = path.links();
        Ball first =
                around(path.from(), path.search(), Integer.MAX_VALUE - 1, Integer.MAX_VALUE, ACCOUNTS_AROUND_AN_END);
        Ball second =
                around(path.to(), path.search(), Integer.MAX_VALUE - 1, Integer.MAX_VALUE, ACCOUNTS_AROUND_AN_END);
        if (hops == null) {
            require(
                    read,
                    path.connected() == null
                            && (!first.isAll || !second.isAll || first.radius + second.radius >= HOPS_BEFORE_GIVING_UP),
                    "the search gave up with little in reach");
            return;
        }
        boolean connected = Objects.equals(path.connected(), true);
        int at = path.from();
        for (Result.Hop hop : hops) {
            require(read, at == path.from() || !isBusy(at, path.search()), "the path leads through a busy account");
            at = otherEnd(hop, at);
            require(read, isFollowed(hop, at, path.search()), hop + " is not the next link, with its first sighting");
        }
        require(read, connected ? at == path.to() && unseen.isEmpty() : hops.isEmpty(), "the path has the wrong end");
        int fewest = first.distances
                .keySet()
                .intStream()
                .filter(second.distances::containsKey)
                .filter(account -> account == path.from() || account == path.to() || !isBusy(account, path.search()))
                .map(account -> first.distances.get(account) + second.distances.get(account))
                .min()
                .orElse(Integer.MAX_VALUE);
        require(read, (connected ? hops.size() : Integer.MAX_VALUE) <= fewest, "a path of " + fewest + " links exists");
    }

    /**
     * Searches outwards one whole distance at a time, until it has more than {@code limit} accounts. For the start,
     * {@code startDegree} replaces the search's maximum degree.
     */
    private Ball around(int start, Result.Search search, int startDegree, int hops, int limit) {
        var distances = new Int2IntLinkedOpenHashMap();
        distances.defaultReturnValue(-1);
        if (!isSeen.test(start)) {
            return new Ball(distances, 0, /* isAll= */ true);
        }
        distances.put(start, 0);
        IntArrayList frontier = IntArrayList.of(start);
        int radius = 0;
        for (; radius < hops && distances.size() <= limit; radius++) {
            IntArrayList next = new IntArrayList();
            for (int account : frontier) {
                int most = radius == 0 ? startDegree : search.maxDegree();
                IntSet neighbours = links.neighbours(account, search.kinds(), most);
                for (int neighbour : neighbours.size() > most ? IntSet.of() : neighbours) {
                    if (!distances.containsKey(neighbour)) {
                        distances.put(neighbour, radius + 1);
                        next.add(neighbour);
                    }
                }
            }
            if (next.isEmpty()) {
                return new Ball(distances, radius, /* isAll= */ true);
            }
            frontier = next;
        }
        return new Ball(distances, radius, /* isAll= */ false);
    }

    private boolean isBusy(int account, Result.Search search) {
        return links.neighbours(account, search.kinds(), search.maxDegree()).size() > search.maxDegree();
    }

    private boolean isFollowed(Result.Hop link, int end, Result.Search search) {
        return (search.kinds().isEmpty() || search.kinds().contains(link.kind())) && links.isFirstSighting(link, end);
    }

    private static int otherEnd(Result.Hop link, int account) {
        return link.src() == account ? link.dst() : link.dst() == account ? link.src() : Accounts.NONE;
    }

    private void require(Event.Read read, boolean holds, String otherwise) {
        if (!holds) {
            violations.add(Promise.EXACT_LINKS, otherwise + ": " + OrderChecks.describe(read));
        }
    }
}
