package dev.windlass.bench.load;

import dev.windlass.bench.http.Batch;
import dev.windlass.traffic.Ids;
import dev.windlass.traffic.Link;

/** Cuts windows into batches. A batch is the same, key and body, whichever process makes it. If {@code isShuffled}, each has links from all over its window. */
public record Batches(Plan plan, Encoding encoding, int linksPerBatch, boolean isShuffled) {
    /** A prime above any number of links, so that its multiples visit each once. */
    private static final long STRIDE = 2_654_435_761L;

    public Batches(Plan plan, Encoding encoding, int linksPerBatch) {
        this(plan, encoding, linksPerBatch, /* isShuffled= */ false);
    }

    public int count(Plan.Window window) {
        return Math.ceilDiv(window.traffic().links(), linksPerBatch);
    }

    public Batch make(Plan.Window window, int number) {
        long[] triples = triples(window, number);
        return new Batch(
                key(window, number),
                encoding.contentType(),
                encoding.encode(triples, plan.spelling()),
                triples.length / 3);
    }

    private String key(Plan.Window window, int number) {
        return "bench-" + plan.traffic().ids().seed() + "-" + window.number() + "-" + number;
    }

    private long[] triples(Plan.Window window, int number) {
        Ids ids = plan.traffic().ids();
        int first = number * linksPerBatch;
        int links = end(window, number) - first;
        long[] triples = new long[3 * links];
        for (int i = 0; i < links; i++) {
            int position =
                    isShuffled ? (int) ((first + i) * STRIDE % window.traffic().links()) : first + i;
            long link = window.traffic().link(position);
            triples[3 * i] = ids.id(Link.src(link));
            triples[3 * i + 1] = ids.id(Link.dst(link));
            triples[3 * i + 2] = plan.timeMs(window, position);
        }
        return triples;
    }

    /** Returns the moment at which a live producer would send a batch: the time of its last link. */
    long dueMs(Plan.Window window, int number) {
        return plan.timeMs(window, end(window, number) - 1);
    }

    private int end(Plan.Window window, int number) {
        return (int) Math.min((number + 1L) * linksPerBatch, window.traffic().links());
    }
}
