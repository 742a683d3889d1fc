package dev.windlass.checker.verify;

import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;

import dev.windlass.checker.history.Event;
import dev.windlass.checker.history.History;
import dev.windlass.checker.history.ReadKind;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/** Runs every check over a history, and then checks that they had enough to look at. */
public final class Verifier {
    private final History history;
    private final Limits limits;
    private final Timeline timeline;
    private final Violations violations = new Violations();

    private Verifier(History history, Limits limits) {
        this.history = history;
        this.limits = limits;
        this.timeline = new Timeline(history, limits.clockError());
    }

    public static Report verify(History history, Limits limits) {
        return new Verifier(history, limits).run();
    }

    private Report run() {
        var ledger = new Ledger(history.run().traffic());
        var outages = new Outages(history, limits.clockError());
        var writers = new WriterChecks(history);
        var dating = new DatingChecks(history, timeline, violations);
        VerdictChecks.Tally verdicts =
                new VerdictChecks(history, timeline, outages, writers, violations).check(ledger, dating);
        dating.check();
        long overdueStatuses = new OrderChecks(timeline, violations).check(history);
        var retractions = new Retractions(history, /* restored= */ false);
        Retractions.checkLists(history, violations);
        retractions.checkOrder(history, timeline, violations);
        Map<ReadKind, List<Long>> compared = new ContentChecks(
                        history, retractions, violations, /* isRestored= */ false)
                .check(history.all(Event.Read.class), ledger);
        ContentChecks.checkRestored(history, ledger, violations);
        new SinkChecks(violations).check(history);
        history.all(Event.Malformed.class).forEach(reply -> violations.add(Promise.PROTOCOL, reply.toString()));
        for (Event.Stalled stall : history.all(Event.Stalled.class)) {
            violations.add(Promise.PROGRESS, Instant.ofEpochMilli(stall.atUs() / 1000) + " " + stall.problem());
        }

        long[] windows = windowsUnderLoad();
        writers.check(timeline, windows, violations);
        var reads = new EnumMap<ReadKind, Long>(ReadKind.class);
        compared.forEach((kind, read) -> reads.put(kind, (long) read.size()));
        var report = new Report(
                history.all(Event.Fault.class).stream()
                        .collect(groupingBy(Event.Fault::kind, TreeMap::new, counting())),
                verdicts.links,
                reads,
                windows.length,
                verdicts.repeatedVerdicts,
                history.all(Event.KeyReused.class).size(),
                history.all(Event.Resized.class).size(),
                verdicts.repeatedAcrossResize,
                history.all(Event.RestoredRead.class).size(),
                overdueStatuses,
                outages.count(),
                verdicts.queuedInOutage,
                verdicts.timelyRejected / (double) Math.max(1, verdicts.timely),
                publishLag(windows),
                Spread.of(history.all(Event.Answered.class).stream()
                        .map(answer -> new Spread.Wait(
                                answer.call().startUs(), answer.call().endUs()))),
                SinkChecks.lag(history, timeline.shown()),
                violations);
        checkLimits(report);
        checkCoverage(report, windows, compared);
        return report;
    }

    private long[] windowsUnderLoad() {
        List<Event.Began> began = history.all(Event.Began.class);
        List<Event.Ended> ended = history.all(Event.Ended.class);
        if (began.isEmpty() || ended.isEmpty()) {
            violations.add(Promise.COVERAGE, "the recorder did not run to its end");
            return new long[0];
        }
        return LongStream.rangeClosed(
                        began.getFirst().window() + 1, ended.getFirst().window())
                .toArray();
    }

    private Spread publishLag(long[] windows) {
        var lags = new ArrayList<Spread.Wait>();
        for (long window : windows) {
            timeline.shown()
                    .reachedUs(window)
                    .ifPresentOrElse(
                            shownUs -> lags.add(
                                    new Spread.Wait(timeline.dueUs(window).orElse(shownUs), shownUs)),
                            () -> violations.add(Promise.PROGRESS, "window " + window + " was never published"));
        }
        // A window that fell due before the load began waited for the cluster's first start.
        long beganUs = history.all(Event.Began.class).stream()
                .mapToLong(Event.Began::atUs)
                .min()
                .orElse(0);
        return Spread.of(lags.stream().filter(lag -> lag.startUs() >= beganUs));
    }

    private void checkLimits(Report report) {
        checkWorst("publish lag", report.publishLag(), limits.maxLag());
        checkWorst("time to a verdict", report.timeToVerdict(), limits.maxVerdict());
        checkWorst("lag of the sink", report.sinkLag(), limits.maxSinkLag());
        if (report.timelyRejectedShare() > limits.maxLateShare()) {
            violations.add(Promise.PROGRESS, "the share of timely links rejected is over " + limits.maxLateShare());
        }
    }

    private void checkWorst(String what, Spread spread, @Nullable Duration limit) {
        if (limit != null && spread.worstUs() > limit.toMillis() * 1000) {
            violations.add(Promise.PROGRESS, "the worst " + what + " is over " + limit.toMillis() + " ms");
        }
    }

    private void checkCoverage(Report report, long[] windows, Map<ReadKind, List<Long>> compared) {
        atLeast("accepted links", report.links().getOrDefault(VerdictChecks.ACCEPTED, 0L), limits.minLinks());
        atLeast("windows", report.windows(), limits.minWindows());
        atLeast("faults", Report.total(report.faults()), limits.minFaults());
        atLeast("changes of nodes", report.resizes(), limits.minResizes());
        if (!history.run().clock().usesKafka()) {
            atLeast("repeated verdicts", report.repeatedVerdicts(), 1);
            atLeast("keys with another body", report.reusedKeys(), 1);
            atLeast("verdicts repeated across a change of nodes", report.repeatedAcrossResize(), report.resizes());
        }
        for (String reason : List.of("late", "future", "invalid")) {
            atLeast(reason + " links", report.links().getOrDefault(reason, 0L), 1);
        }
        if (!history.all(Event.Denial.class).isEmpty()) {
            atLeast("denied links", report.links().getOrDefault(VerdictChecks.DENIED, 0L), 1);
        }
        for (ReadKind kind : history.run().reads()) {
            var windowsRead = Set.copyOf(compared.getOrDefault(kind, List.of()));
            atLeast("windows read as " + kind, windowsRead.size(), 1);
            if (kind.coversEveryWindow()) {
                long read = LongStream.of(windows).filter(windowsRead::contains).count();
                atLeast("windows under load read as " + kind, read, windows.length);
            }
        }
        var members = new HashSet<Integer>();
        IntStream.range(0, history.run().urls().size()).forEach(members::add);
        history.all(Event.Resized.class).forEach(resize -> members.addAll(resize.members()));
        long nodesRead = history.all(Event.Read.class).stream()
                .filter(read -> read.named() != null)
                .map(read -> read.call().node())
                .filter(members::contains)
                .distinct()
                .count();
        atLeast("nodes that answered a read", nodesRead, members.size());
    }

    private void atLeast(String what, long count, long least) {
        if (count < least) {
            violations.add(Promise.COVERAGE, "%s: %,d, but a pass needs %,d".formatted(what, count, least));
        }
    }
}
