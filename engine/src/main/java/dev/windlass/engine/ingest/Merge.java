package dev.windlass.engine.ingest;

import dev.windlass.engine.log.Attachment;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;

/**
 * {@link Run}s of verdicts that have been merged equally often, and are to become one. Every new key is looked for in
 * every run, so there must be few.
 */
record Merge(List<Run> runs) {
    private static final int RUNS = 8;

    /**
     * A run expires with its last verdict, so a merged one may span at most a quarter of the time for which keys are
     * kept.
     */
    private static final int SPAN_DIVISOR = 4;

    /**
     * Chooses runs to merge, preferring those that have been merged least. Runs that never expire, or that only wait
     * for their windows to be published, are merged whatever time they span.
     */
    static Optional<Merge> choose(Collection<Run> all, long retentionMillis, Expiry expiry) {
        List<Run> sorted = all.stream()
                .filter(Run::isLoaded)
                .sorted(Comparator.comparing(
                        Run::name,
                        Comparator.comparing(Merge::isLasting)
                                .thenComparingInt(Attachment.Verdicts::level)
                                .thenComparingLong(Attachment.Verdicts::newestAt)))
                .toList();
        for (int from = 0; from + RUNS <= sorted.size(); from++) {
            Merge merge = new Merge(sorted.subList(from, from + RUNS));
            Attachment.Verdicts first = merge.runs.getFirst().name();
            Attachment.Verdicts last = merge.runs.getLast().name();
            if (first.level() == last.level()
                    && isLasting(first) == isLasting(last)
                    && (isLasting(last)
                            || expiry.isOld(last.newestAt())
                            || last.newestAt() - first.oldestAt() <= retentionMillis / SPAN_DIVISOR)) {
                return Optional.of(merge);
            }
        }
        return Optional.empty();
    }

    private static boolean isLasting(Attachment.Verdicts run) {
        return run.lastWindow() == Decision.FOR_GOOD;
    }

    int level() {
        return runs.getFirst().name().level() + 1;
    }

    long keys() {
        return runs.stream().mapToLong(run -> run.name().keys()).sum();
    }

    boolean replaces(Attachment attachment) {
        return runs.stream().anyMatch(run -> run.name().equals(attachment));
    }

    /**
     * Hands over all verdicts, in ascending ranges of hashes. The ranges end where the runs' blocks do, so that uneven
     * hashes make none too large.
     */
    void forEachSlice(int sliceBytes, Consumer<List<Decision>> consumer) {
        long[] marks = runs.stream()
                .flatMapToLong(run -> Arrays.stream(run.index().firstHashes()))
                .sorted()
                .distinct()
                .toArray();
        int largestBlock =
                runs.stream().mapToInt(run -> run.index().largestBlockBytes()).reduce(1, Math::max);
        int step = Math.max(1, sliceBytes / largestBlock);
        for (int mark = 0; mark < marks.length; mark += step) {
            long last = mark + step < marks.length ? marks[mark + step] - 1 : Long.MAX_VALUE;
            List<Decision> slice = new ArrayList<>();
            for (Run run : runs) {
                slice.addAll(run.read(marks[mark], last));
            }
            consumer.accept(slice);
        }
    }
}
