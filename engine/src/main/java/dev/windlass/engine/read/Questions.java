package dev.windlass.engine.read;

import dev.windlass.engine.protocol.Followers;
import dev.windlass.engine.protocol.NodeContext;
import dev.windlass.engine.read.Laggards.Prospect;
import dev.windlass.engine.read.WalkNotices.Route;
import dev.windlass.engine.read.WalkNotices.Walk;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Collects the questions that {@link Walks} sends in one tick. It chooses the node to ask about each row, and puts each node's rows
 * into one message.
 */
final class Questions {
    private final NodeContext node;
    private final Holders holders;
    private final Laggards laggards;
    private final Walker walker;
    private final long now;
    private final Map<Route, OfRoute> byRoute = new LinkedHashMap<>();
    private @Nullable OfRoute last;

    Questions(NodeContext node, Holders holders, Laggards laggards, Walker walker, long now) {
        this.node = node;
        this.holders = holders;
        this.laggards = laggards;
        this.walker = walker;
        this.now = now;
    }

    /**
     * Asks about a row: this node's own copy of its partition if there is one, and otherwise the owner, unless another holder is
     * likely to answer sooner.
     */
    void askBestHolder(WalkGroup group, int index) {
        OfRoute questions = of(group.route);
        int holder = questions.bestHolderOf(group.partition(index));
        if (holder != Followers.NOBODY) {
            questions.add(holder, group, index);
        }
        group.noteAsked(index, holder, now);
    }

    /** Sends the question that {@link #askBestHolder} has just sent to the partition's other holder too. The first answer counts. */
    void askOtherHolderToo(WalkGroup group, int index) {
        int first = group.askedNode(index);
        if (first == node.id()) {
            return;
        }
        OfRoute questions = of(group.route);
        for (int holder : questions.holdersOf(group.partition(index))) {
            if (holder != first && laggards.of(holder, now) != Prospect.UNWELL) {
                questions.add(holder, group, index);
            }
        }
    }

    /** Asks about a row again, at all holders of its partition except {@code leftOut}, which may be {@link Followers#NOBODY}. */
    void askAgain(WalkGroup group, int index, int leftOut, boolean evenSilentOnes) {
        OfRoute questions = of(group.route);
        int asked = 0;
        int lastAsked = Followers.NOBODY;
        for (int holder : questions.holdersOf(group.partition(index))) {
            if (holder != leftOut && (evenSilentOnes || laggards.of(holder, now).compareTo(Prospect.SILENT) < 0)) {
                questions.add(holder, group, index);
                asked++;
                lastAsked = holder;
            }
        }
        group.noteAsked(index, asked == 1 ? lastAsked : Followers.NOBODY, now);
    }

    /** Sends the questions, and returns how many other nodes it has asked. */
    int send() {
        BitSet asked = new BitSet();
        byRoute.values().forEach(questions -> questions.send(asked));
        return asked.cardinality();
    }

    @SuppressWarnings("ReferenceEquality") // Rows of one group come one after the other.
    private OfRoute of(Route route) {
        if (last == null || last.route != route) {
            last = byRoute.computeIfAbsent(route, OfRoute::new);
            last.route = route;
        }
        return last;
    }

    private final class OfRoute {
        private static final int NOT_CHOSEN = Integer.MIN_VALUE;

        Route route;
        private final int[] bestHolders = new int[node.settings().partitions()];
        private final Map<Integer, List<Integer>> allHolders = new HashMap<>();
        private @Nullable Party[] byHolder = {};

        OfRoute(Route route) {
            this.route = route;
            Arrays.fill(bestHolders, NOT_CHOSEN);
        }

        int bestHolderOf(int partition) {
            if (bestHolders[partition] == NOT_CHOSEN) {
                bestHolders[partition] = holders.best(partition, route.window(), route.epoch(), this::prospectOf);
            }
            return bestHolders[partition];
        }

        /**
         * Returns the nodes that hold a partition. They are cached for the tick, since one late node makes hundreds of rows ask for
         * them.
         */
        List<Integer> holdersOf(int partition) {
            return allHolders.computeIfAbsent(partition, _ -> holders.of(partition, route.window(), route.epoch()));
        }

        private Prospect prospectOf(int holder) {
            return laggards.of(holder, now);
        }

        void add(int holder, WalkGroup group, int index) {
            if (holder == node.id()) {
                group.addTo(walker.waitingOn(route), index, holder);
                return;
            }
            if (holder >= byHolder.length) {
                byHolder = Arrays.copyOf(
                        byHolder, Math.max(holder + 1, node.lineup().size()));
            }
            Party party = byHolder[holder];
            if (party == null) {
                party = new Party();
                byHolder[holder] = party;
            }
            group.addTo(party, index, node.id());
        }

        void send(BitSet asked) {
            for (int holder = 0; holder < byHolder.length; holder++) {
                Party party = byHolder[holder];
                int to = holder;
                if (party != null) {
                    asked.set(holder);
                    party.sendIn((tickets, steps, rows) -> node.rpc().tell(to, new Walk(route, tickets, steps, rows)));
                }
            }
        }
    }
}
