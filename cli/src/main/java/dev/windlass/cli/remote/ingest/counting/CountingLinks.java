package dev.windlass.cli.remote.ingest.counting;

import static dev.windlass.cli.remote.ingest.sending.Verdicts.isLate;
import static dev.windlass.cli.remote.ingest.sending.Verdicts.placesOf;
import static dev.windlass.cli.remote.ingest.sending.Verdicts.withReplaced;

import dev.windlass.api.Rows;
import dev.windlass.cli.remote.ingest.sending.LateRows;
import dev.windlass.cli.remote.ingest.sending.Sighting;
import dev.windlass.cli.remote.ingest.sending.Verdicts;
import dev.windlass.client.Retractions.Match;
import dev.windlass.client.Verdict;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * Adjusts the cluster's verdict on a batch so that it accepts just the links that count: it rejects those that a
 * retraction removes, and restamps late ones where that is allowed. Any thread may use it.
 */
public record CountingLinks(RetractedRows retracted, LateRows lateRows, Optional<LateLinks> lateLinks) {
    public Verdict judge(Rows rows, Verdict verdict) {
        Map<Integer, Match> removed = retracted.among(
                rows, Verdicts.accepted(verdict, rows).stream(), row -> Sighting.at(rows.get(row, LateRows.TIME)));
        List<Verdict.Rejection> rejected = new ArrayList<>(verdict.rejected());
        List<Integer> returning = new ArrayList<>();
        removed.forEach((row, match) -> {
            rejected.add(RetractedRows.rejection(row, match));
            if (retracted.mayReturnAfter(match)) {
                returning.add(row);
            }
        });
        rejected.sort(Comparator.comparingInt(Verdict.Rejection::index));
        Verdict left = new Verdict(verdict.accepted() - removed.size(), rejected, verdict.denied());
        List<Integer> late = placesOf(verdict, link -> isLate(link) && lateRows.mayRestamp(rows, link.index()));
        return restamp(restamp(left, returning, rows, /* wereRemoved= */ true), late, rows, /* wereRemoved= */ false);
    }

    /** Frees what is kept for the windows before this one, of which no more rows will come. */
    public void forgetBefore(long window) {
        lateLinks.ifPresent(links -> links.forgetBefore(window));
    }

    private Verdict restamp(Verdict verdict, List<Integer> places, Rows rows, boolean wereRemoved) {
        return lateLinks
                .map(links ->
                        withReplaced(verdict, places, rows, rest -> lateRows.count(links.restamp(rest, wereRemoved))))
                .orElse(verdict);
    }
}
