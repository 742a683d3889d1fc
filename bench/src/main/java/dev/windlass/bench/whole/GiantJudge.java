package dev.windlass.bench.whole;

import dev.windlass.bench.check.WrongAnswer;
import dev.windlass.bench.http.Lookup;
import dev.windlass.traffic.Giant;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Checks the answers about a {@link Giant}, by a union-find over its links. It keeps them until the end of the run, when the cluster has
 * said in which window each retraction took effect. Thread-safe.
 *
 * <p>The links that stay throughout are joined once. For each window the others are joined on top, and then taken back.
 */
final class GiantJudge {
    private final Cuts cuts;
    private final Giant giant;
    private final Graph graph;
    private final long firstWindow;
    private final Map<Long, List<Answer>> answersByWindow = new HashMap<>();
    private @Nullable Rings lasting;

    /** What a lookup said of one account of the giant. An account that does not exist has the size 0. */
    private record Answer(int account, long label, long size) {}

    record Counts(long accounts, long components) {}

    GiantJudge(Cuts cuts, Graph graph, long firstWindow) {
        this.cuts = cuts;
        this.giant = cuts.giant();
        this.graph = graph;
        this.firstWindow = firstWindow;
    }

    synchronized void hear(int account, Lookup answer) {
        if (!answer.tags().isEmpty() || (answer.label() == null) != (answer.size() == 0)) {
            throw new WrongAnswer(answer + " fits no state of account " + account + " of the giant");
        }
        long label = answer.label() == null ? 0 : graph.spelling().parse(answer.label());
        answersByWindow
                .computeIfAbsent(answer.window(), _ -> new ArrayList<>())
                .add(new Answer(account, label, answer.size()));
    }

    synchronized void conclude(Effects effects) {
        List.copyOf(answersByWindow.keySet()).forEach(window -> {
            var _ = check(window, effects);
        });
    }

    /** Checks the answers that have been recorded so far for one window, and returns what the giant adds to that window's counts. */
    synchronized Counts check(long window, Effects effects) {
        Rings rings = lasting();
        int mark = rings.mark();
        cuts.groups()
                .filter(group -> !effects.isRemoved(group, window))
                .flatMap(cuts::linksOf)
                .forEach(rings::join);
        BitSet seen = (BitSet) rings.preloaded.clone();
        for (int link = giant.loaded(); link < cuts.sent(window - firstWindow); link++) {
            rings.join(link);
            see(seen, link);
        }
        if (giant.kind() == Giant.Kind.HUB && effects.isRemoved(Cuts.KEYSTONE, window)) {
            seen.clear(Giant.HUB);
        }
        for (Answer answer : answersByWindow.getOrDefault(window, List.of())) {
            Answer right = seen.get(answer.account) ? rings.answer(answer.account) : new Answer(answer.account, 0, 0);
            if (!answer.equals(right)) {
                throw new WrongAnswer("in window %d, the giant's %s should be %s".formatted(window, answer, right));
            }
        }
        answersByWindow.remove(window);
        Counts counts = new Counts(seen.cardinality(), seen.cardinality() - rings.mark());
        rings.takeBackTo(mark);
        return counts;
    }

    private Rings lasting() {
        if (lasting == null) {
            Rings rings = new Rings();
            BitSet removed = new BitSet();
            cuts.groups().flatMap(cuts::linksOf).forEach(removed::set);
            for (int link = 0; link < giant.loaded(); link++) {
                see(rings.preloaded, link);
                if (!removed.get(link)) {
                    rings.join(link);
                }
            }
            lasting = rings;
        }
        return lasting;
    }

    private void see(BitSet seen, int link) {
        seen.set(Giant.low(giant.link(link)));
        seen.set(Giant.high(giant.link(link)));
    }

    /** A union-find by size without path compression, so that joins can be undone. */
    private final class Rings {
        final BitSet preloaded = new BitSet();
        private final int[] parents = IntStream.range(0, giant.accounts()).toArray();
        private final int[] sizes = IntStream.of(parents).map(_ -> 1).toArray();
        private final int[] labels = parents.clone();
        // The undo log. For each join: the root that was attached, and the label that the surviving root had before.
        private final int[] attached = new int[giant.accounts()];
        private final int[] formerLabels = new int[giant.accounts()];
        private int joins;

        /** Returns the number of joins so far, as a point to which later joins can be undone. */
        int mark() {
            return joins;
        }

        void join(int link) {
            int one = rootOf(Giant.low(giant.link(link)));
            int other = rootOf(Giant.high(giant.link(link)));
            if (one == other) {
                return;
            }
            int large = sizes[one] >= sizes[other] ? one : other;
            int small = one + other - large;
            attached[joins] = small;
            formerLabels[joins++] = labels[large];
            parents[small] = large;
            sizes[large] += sizes[small];
            if (graph.idInGiant(labels[small]) < graph.idInGiant(labels[large])) {
                labels[large] = labels[small];
            }
        }

        void takeBackTo(int mark) {
            while (joins > mark) {
                int small = attached[--joins];
                sizes[parents[small]] -= sizes[small];
                labels[parents[small]] = formerLabels[joins];
                parents[small] = small;
            }
        }

        Answer answer(int account) {
            int root = rootOf(account);
            return new Answer(account, graph.idInGiant(labels[root]), sizes[root]);
        }

        private int rootOf(int account) {
            int root = account;
            while (parents[root] != root) {
                root = parents[root];
            }
            return root;
        }
    }
}
