package dev.windlass.bench.whole;

import dev.windlass.bench.load.Latencies;
import dev.windlass.bench.load.LookupLoad;
import dev.windlass.bench.run.Freshness;
import dev.windlass.bench.run.Machine;
import java.io.PrintWriter;
import java.util.List;
import java.util.Locale;
import java.util.NavigableMap;
import java.util.Objects;

/**
 * Prints what one process measured, phase by phase.
 *
 * @param shownNanosByStep when a lookup first answered from each window. A window from which none answered counts as shown with the
 *     next.
 * @param lookups the lookups' results, one for each phase
 * @param roundTrips the times of plain pings, one set for each phase, or none
 */
record Figures(
        Schedule schedule,
        List<Feed.Sent> sent,
        List<Integer> retriedSteps,
        NavigableMap<Long, Long> shownNanosByStep,
        List<LookupLoad.Outcome> lookups,
        List<Latencies> roundTrips,
        Corrector.Outcome retractions) {

    void print(PrintWriter out) {
        List<Phase> phases = schedule.load().phases();
        out.println("from a link's acknowledgement until a lookup shows it; " + Machine.load());
        out.println(Freshness.header("phase"));
        for (int phase = 0; phase < phases.size(); phase++) {
            out.println(freshness(phase));
        }
        out.println("lookups of four accounts, from when they were due");
        for (int phase = 0; phase < phases.size(); phase++) {
            LookupLoad.Outcome outcome = lookups.get(phase);
            out.printf(
                    Locale.ROOT,
                    "%-10s %s; %,d answered, %,d tries repeated, %,d never sent%n",
                    phases.get(phase),
                    outcome.latencies(),
                    outcome.latencies().count(),
                    outcome.refusals(),
                    outcome.unsent());
        }
        if (!roundTrips.isEmpty()) {
            out.println("bare round trips, by PING to each node");
        }
        for (int phase = 0; phase < roundTrips.size(); phase++) {
            out.printf("%-10s %s%n", phases.get(phase), roundTrips.get(phase));
        }
        out.println("retractions, from the request until their window was published");
        for (int phase = 0; phase < phases.size(); phase++) {
            out.printf("%-10s %s%n", phases.get(phase), pairs(phase));
        }
        retractions.applied().stream()
                .filter(retraction -> retraction.group() == Effects.HUB)
                .forEach(hub -> out.printf(
                        Locale.ROOT, "the hub of %,d: %.2f s%n", schedule.load().hubLinks(), hub.millis() / 1e3));
        retractions.applied().stream()
                .filter(retraction -> retraction.group() == Cuts.KEYSTONE)
                .forEach(keystone -> out.printf(
                        Locale.ROOT,
                        "the giant's %s: %.2f s%n",
                        String.valueOf(schedule.load().giant()).toLowerCase(Locale.ROOT),
                        keystone.millis() / 1e3));
        if (retractions.pending() > 0) {
            out.printf("NOT APPLIED: %d requests, which the rows above leave out%n", retractions.pending());
        }
    }

    private String freshness(int phase) {
        Freshness freshness = new Freshness();
        for (Feed.Sent batch : sent) {
            if (schedule.phaseNumber(batch.step()) == phase) {
                long shownNanos = Objects.requireNonNull(shownNanosByStep.ceilingEntry((long) batch.step()))
                        .getValue();
                freshness.add(batch.links(), batch.dueNanos(), batch.answeredNanos(), shownNanos);
            }
        }
        return freshness.row(
                schedule.load().phases().get(phase).toString(),
                retriedSteps.stream()
                        .filter(step -> schedule.phaseNumber(step) == phase)
                        .count());
    }

    private String pairs(int phase) {
        List<Long> millis = retractions.applied().stream()
                .filter(each -> each.group() >= 0 && schedule.phaseNumber(each.step()) == phase)
                .map(Corrector.Applied::millis)
                .sorted()
                .toList();
        return millis.isEmpty()
                ? "none"
                : String.format(
                        Locale.ROOT,
                        "p50 %.2f s, max %.2f s; %d requests of %,d links",
                        millis.get(millis.size() / 2) / 1e3,
                        millis.getLast() / 1e3,
                        millis.size(),
                        schedule.linksPerRetraction());
    }
}
