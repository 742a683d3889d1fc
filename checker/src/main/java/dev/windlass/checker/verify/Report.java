package dev.windlass.checker.verify;

import dev.windlass.checker.history.ReadKind;
import java.util.Map;

/**
 * What a run checked and found.
 *
 * @param links by verdict
 * @param reads those that were compared with the right answer
 */
public record Report(
        Map<String, Long> faults,
        Map<String, Long> links,
        Map<ReadKind, Long> reads,
        long windows,
        long repeatedVerdicts,
        long reusedKeys,
        long resizes,
        long repeatedAcrossResize,
        long restoredReads,
        long overdueStatuses,
        int outages,
        long linksQueuedInOutages,
        double timelyRejectedShare,
        Spread publishLag,
        Spread timeToVerdict,
        Spread sinkLag,
        Violations violations) {

    public boolean passed() {
        return violations.broken().isEmpty();
    }

    @Override
    public String toString() {
        return """
                faults             %,d %s
                links              %,d %s
                reads compared     %,d %s
                windows            %,d
                keys               %,d verdicts repeated, %,d other bodies
                changes of nodes   %,d, with %,d verdicts repeated across them
                restored cluster   %,d reads
                overdue statuses   %,d
                outages of ingest  %,d; %,d links on time had to wait past their grace or out an outage
                timely links       %.3f%% rejected
                publish lag        %s
                time to a verdict  %s
                sink lag           %s
                %s%s""".formatted(
                        total(faults),
                        faults,
                        total(links),
                        links,
                        total(reads),
                        reads,
                        windows,
                        repeatedVerdicts,
                        reusedKeys,
                        resizes,
                        repeatedAcrossResize,
                        restoredReads,
                        overdueStatuses,
                        outages,
                        linksQueuedInOutages,
                        100 * timelyRejectedShare,
                        publishLag,
                        timeToVerdict,
                        sinkLag.worstBeganUs() == 0 ? "not measured" : sinkLag,
                        violations,
                        passed() ? "PASSED" : "FAILED");
    }

    static long total(Map<?, Long> counts) {
        return counts.values().stream().mapToLong(Long::longValue).sum();
    }
}
