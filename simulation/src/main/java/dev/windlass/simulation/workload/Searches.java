package dev.windlass.simulation.workload;

import dev.windlass.api.JobPlan;
import dev.windlass.api.PublishedWindow;
import dev.windlass.api.Rows;
import dev.windlass.components.contraction.Contraction;
import dev.windlass.components.contraction.near.Follow;
import dev.windlass.components.contraction.near.NearSearch;
import dev.windlass.components.contraction.near.PieceSearch;
import dev.windlass.components.contraction.near.RetractionPreview;
import dev.windlass.components.contraction.near.ShortestPath;
import dev.windlass.components.contraction.near.Surroundings;
import dev.windlass.components.link.AccountId;
import dev.windlass.components.link.Link;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Contraction on a graph with a hub, in which more and more accounts become busy. Its results are what is near some accounts, shortest paths, and what the retraction of the hub and of some pairs would leave. */
public record Searches(int accounts) implements Workload {
    private static final Follow FOLLOW = new Follow(List.of("card"), 6);
    private static final int HOPS = 3;
    private static final AccountId HUB = AccountId.of(0);
    private static final List<AccountId> STARTS =
            IntStream.range(0, 4).mapToObj(AccountId::of).toList();

    /** Besides the hub, the previewed retraction names the card links between any two accounts with numbers below this. */
    private static final int PAIRED_BELOW = 40;

    private static final List<RetractionPreview.Pair> PAIRS = IntStream.range(1, PAIRED_BELOW)
            .boxed()
            .flatMap(one -> IntStream.range(one, PAIRED_BELOW)
                    .mapToObj(other -> new RetractionPreview.Pair(AccountId.of(one), AccountId.of(other), "card")))
            .toList();

    @Override
    public JobPlan plan() {
        return JobPlan.of(new Contraction(), Map.of());
    }

    @Override
    public void addRecord(Rows batch, long time, RandomGenerator random) {
        AccountId src = random.nextInt(3) == 0 ? HUB : AccountId.of(random.nextInt(accounts));
        AccountId dst = AccountId.of(random.nextInt(accounts));
        Link.FORMAT.write(new Link(src, dst, time, random.nextInt(3) == 0 ? "card" : ""), batch);
    }

    @Override
    public List<String> read(PublishedWindow window) {
        List<String> facts = new ArrayList<>();
        NearSearch.Bounds bounds = new NearSearch.Bounds(FOLLOW, HOPS, NearSearch.MAX_LIMIT);
        List<Surroundings> counted = NearSearch.count(
                window,
                STARTS.stream()
                        .map(start -> new NearSearch.Start(start, window.window()))
                        .toList(),
                bounds);
        for (int i = 0; i < STARTS.size(); i++) {
            AccountId start = STARTS.get(i);
            facts.add(reaches(start, counted.get(i).reached()));
            NearSearch.list(window, start, bounds)
                    .accounts()
                    .forEach(near -> facts.add(isNear(start, near.id(), near.hops(), near.busy())));
            ShortestPath.Path path = ShortestPath.between(window, HUB, start, FOLLOW, ShortestPath.Reach.DEFAULT);
            if (Objects.requireNonNull(path.connected())) {
                facts.add(isFromHub(start, Objects.requireNonNull(path.links()).size()));
            }
        }
        RetractionPreview.Outcome preview = RetractionPreview.of(
                window, Contraction.reader(window), List.of(HUB), PAIRS, PieceSearch.Bounds.DEFAULT);
        facts.add(wouldTake(Objects.requireNonNull(preview.links()), preview.rest()));
        preview.pieces().forEach(piece -> facts.add(wouldLeave(piece.label(), piece.size())));
        return facts;
    }

    @Override
    public Model newModel() {
        return new Graph();
    }

    private static String reaches(AccountId start, int count) {
        return start + " reaches " + count + " accounts";
    }

    private static String isNear(AccountId start, AccountId other, int hops, boolean busy) {
        return other + " is " + hops + " hops from " + start + (busy ? ", and busy" : "");
    }

    private static String isFromHub(AccountId account, int links) {
        return "the shortest path from the hub to " + account + " has " + links + " links";
    }

    private static String wouldTake(int links, long rest) {
        return "the retraction would take " + links + " links, and " + rest + " accounts are in no listed piece";
    }

    private static String wouldLeave(AccountId label, long size) {
        return "the retraction would leave ring " + label + " of " + size + " accounts";
    }

    /** The graph without the links that the preview names. */
    private static final class Remainder {
        private final Set<Link> taken = new LinkedHashSet<>();
        private final Map<AccountId, Set<AccountId>> neighbours = new LinkedHashMap<>();

        void add(Link link) {
            List<AccountId> ends = Stream.of(link.src(), link.dst()).sorted().toList();
            if (ends.contains(HUB)
                    || PAIRS.contains(new RetractionPreview.Pair(link.src(), link.dst(), link.kind()))
                    || PAIRS.contains(new RetractionPreview.Pair(link.dst(), link.src(), link.kind()))) {
                taken.add(new Link(ends.getFirst(), ends.getLast(), 0, link.kind()));
            } else {
                neighbours
                        .computeIfAbsent(link.src(), _ -> new LinkedHashSet<>())
                        .add(link.dst());
                neighbours
                        .computeIfAbsent(link.dst(), _ -> new LinkedHashSet<>())
                        .add(link.src());
            }
        }

        List<String> facts() {
            List<String> facts = new ArrayList<>(List.of(wouldTake(taken.size(), 0)));
            Set<AccountId> placed = new LinkedHashSet<>(List.of(HUB));
            for (AccountId end : taken.stream()
                    .flatMap(link -> Stream.of(link.src(), link.dst()))
                    .toList()) {
                if (placed.add(end)) {
                    List<AccountId> piece = new ArrayList<>(List.of(end));
                    for (int next = 0; next < piece.size(); next++) {
                        neighbours.getOrDefault(piece.get(next), Set.of()).stream()
                                .filter(placed::add)
                                .forEach(piece::add);
                    }
                    facts.add(wouldLeave(Collections.min(piece), piece.size()));
                }
            }
            return facts;
        }
    }

    private static final class Graph implements Model {
        private final Remainder remainder = new Remainder();
        private final Map<AccountId, Set<AccountId>> neighbours = new LinkedHashMap<>();

        @Override
        public void apply(long window, Rows records) {
            for (int row = 0; row < records.size(); row++) {
                Link link = Link.FORMAT.read(records, row);
                remainder.add(link);
                Set<AccountId> ofSrc = neighbours.computeIfAbsent(link.src(), _ -> new LinkedHashSet<>());
                Set<AccountId> ofDst = neighbours.computeIfAbsent(link.dst(), _ -> new LinkedHashSet<>());
                if (FOLLOW.kinds().contains(link.kind()) && !link.src().equals(link.dst())) {
                    ofSrc.add(link.dst());
                    ofDst.add(link.src());
                }
            }
        }

        @Override
        public List<String> facts() {
            List<String> facts = remainder.facts();
            Map<AccountId, Integer> fromHub = distances(HUB, Integer.MAX_VALUE, /* leavesBusyStart= */ true);
            for (AccountId start : STARTS) {
                Map<AccountId, Integer> near = distances(start, HOPS, /* leavesBusyStart= */ false);
                facts.add(reaches(start, near.size()));
                near.forEach((other, hops) -> facts.add(isNear(start, other, hops, hops < HOPS && isBusy(other))));
                if (fromHub.containsKey(start)) {
                    facts.add(isFromHub(start, fromHub.get(start)));
                }
            }
            return facts;
        }

        private Map<AccountId, Integer> distances(AccountId start, int hops, boolean leavesBusyStart) {
            Map<AccountId, Integer> distances = new LinkedHashMap<>();
            if (!neighbours.containsKey(start)) {
                return distances;
            }
            distances.put(start, 0);
            for (Deque<AccountId> open = new ArrayDeque<>(List.of(start)); !open.isEmpty(); ) {
                AccountId account = open.remove();
                int distance = Objects.requireNonNull(distances.get(account));
                if (distance < hops && (!isBusy(account) || (distance == 0 && leavesBusyStart))) {
                    neighbours.getOrDefault(account, Set.of()).stream()
                            .filter(next -> distances.putIfAbsent(next, distance + 1) == null)
                            .forEach(open::add);
                }
            }
            return distances;
        }

        private boolean isBusy(AccountId account) {
            return neighbours.getOrDefault(account, Set.of()).size() > FOLLOW.maxDegree();
        }
    }
}
