package dev.windlass.cli.remote.ingest.counting;

import dev.windlass.api.Rows;
import dev.windlass.cli.remote.ingest.sending.FileBatches;
import dev.windlass.cli.remote.ingest.sending.FileBatches.Cut;
import dev.windlass.cli.remote.ingest.sending.Sighting;
import dev.windlass.cli.remote.ingest.sending.Verdicts;
import dev.windlass.client.Status;
import dev.windlass.client.Verdict;
import dev.windlass.client.WindlassClient;
import dev.windlass.components.link.LinkRows;
import dev.windlass.files.SortedRows;
import dev.windlass.files.Tally;
import java.time.Duration;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.LongConsumer;
import java.util.function.LongFunction;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/**
 * Judges a file's accepted links again once all have been sent, where a retraction was pending at the start or has
 * been made since. It keeps only two bits for each link, and reads the links again from the file.
 */
public final class RetractionRecheck {
    /** Of one batch: the rows that counted, and those that the cluster had called late. */
    private record Sent(BitSet counting, BitSet late) {}

    /** The rows of a batch that a recent retraction may remove, with the cluster's verdict on them. */
    private record Reached(Rows rows, Verdict verdict, long firstWindow) {}

    private final WindlassClient client;
    private final SortedRows links;
    private final Supplier<Status> status;
    private final Duration patience;
    private final List<Sent> batches = new ArrayList<>();

    public RetractionRecheck(WindlassClient client, SortedRows links, Supplier<Status> status, Duration patience) {
        this.client = client;
        this.links = links;
        this.status = status;
        this.patience = patience;
    }

    /** Records which rows of the next batch counted, and which were late. */
    public void note(BitSet counting, BitSet late) {
        batches.add(new Sent(counting, late));
    }

    /**
     * Checks the rows that had counted against the recent retractions, and passes them to {@code results} with
     * their new verdict.
     */
    public void run(
            RetractedRows atStart, Function<RetractedRows, CountingLinks> judges, BiConsumer<Rows, Verdict> results) {
        OpenSightings open = new OpenSightings(client, patience);
        RetractedRows retracted = atStart.atEnd(open::timesOf);
        if (retracted.endOfRecent() == Long.MIN_VALUE) {
            return;
        }
        CountingLinks judge = judges.apply(retracted);
        forEachReached(
                judge,
                open::noteWindow,
                reached -> IntStream.range(0, reached.rows().size())
                        .filter(row -> judge.lateRows().areRestamped() || !retracted.isNamed(reached.rows(), row))
                        .forEach(row -> open.seek(StoredLinks.Pair.of(reached.rows(), row))));
        open.read(status.get(), retracted.endOfRecent(), judge.lateRows().latestTime());
        forEachReached(judge, _ -> {}, reached -> {
            results.accept(reached.rows(), judge.judge(reached.rows(), reached.verdict()));
            judge.forgetBefore(reached.firstWindow());
        });
    }

    private void forEachReached(CountingLinks judge, LongConsumer windows, Consumer<Reached> consumer) {
        links.rewind();
        FileBatches cuts = new FileBatches(links, (window, _) -> windows.accept(window));
        // A restamped row may count at any time from its own on, and any other row only at its own.
        LongFunction<Sighting> sighting = judge.lateRows().areRestamped() ? Sighting::from : Sighting::at;
        for (int number = 0; cuts.hasNext(); number++) {
            Cut cut = cuts.next();
            Sent sent = batches.get(number);
            List<Integer> places = sent.counting().stream()
                    .filter(row -> judge.retracted()
                            .isReachedByRecent(cut.links(), row, sighting.apply(LinkRows.time(cut.links(), row))))
                    .boxed()
                    .toList();
            Rows rows = Verdicts.rowsAt(places, cut.links());
            List<Integer> late = IntStream.range(0, places.size())
                    .filter(row -> sent.late().get(places.get(row)))
                    .boxed()
                    .toList();
            consumer.accept(new Reached(rows, Verdicts.rejecting(late, Tally.LATE, rows), cut.firstWindow()));
        }
    }
}
