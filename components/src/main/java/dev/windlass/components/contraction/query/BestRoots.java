package dev.windlass.components.contraction.query;

import dev.windlass.api.PublishedWindow;
import dev.windlass.api.Rows;
import dev.windlass.components.read.RingReader.Ring;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.stream.IntStream;

/** Keeps the roots with the highest scores. */
final class BestRoots {
    private final PriorityQueue<Candidate> kept = new PriorityQueue<>(Comparator.comparingLong(Candidate::score));
    private final long limit;
    private long scoreToBeat;

    private record Candidate(long root, long score) {}

    BestRoots(long limit, long scoreToBeat) {
        this.limit = limit;
        this.scoreToBeat = scoreToBeat;
    }

    long limit() {
        return limit;
    }

    long scoreToBeat() {
        return scoreToBeat;
    }

    void offer(long root, long score) {
        if (score > scoreToBeat) {
            kept.add(new Candidate(root, score));
            if (kept.size() > limit) {
                kept.remove();
            }
            scoreToBeat = kept.size() == limit ? kept.element().score() : scoreToBeat;
        }
    }

    /** Adds a row with the address and the score of each root that is kept. */
    void addTo(Rows rows) {
        kept.forEach(candidate -> rows.add(candidate.root(), candidate.score()));
    }

    /** Returns the rings of the roots that are kept, in any order. */
    List<Ring> describe(PublishedWindow window) {
        Rows roots = new Rows(2);
        addTo(roots);
        List<Ring> rings = new ArrayList<>();
        for (Rows answer : window.ask(TopRings.OF_ROOTS, roots)) {
            IntStream.range(0, answer.size()).forEach(row -> rings.add(TopRings.ringIn(answer, row)));
        }
        return rings;
    }
}
