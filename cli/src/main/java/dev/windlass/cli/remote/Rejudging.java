package dev.windlass.cli.remote;

import com.dynatrace.hash4j.hashing.HashStream64;
import com.dynatrace.hash4j.hashing.Hashing;
import dev.windlass.api.Rows;
import dev.windlass.cli.remote.RetractedRows.Sighting;
import dev.windlass.client.Batch;
import dev.windlass.client.DeniedLinks;
import dev.windlass.client.Retractions.Match;
import dev.windlass.client.Turn;
import dev.windlass.client.Verdict;
import dev.windlass.client.WindlassClient;
import dev.windlass.client.WindlassException;
import dev.windlass.files.Tally;
import dev.windlass.text.CommandFailure;
import java.net.HttpURLConnection;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Sends a file's batches under keys that last, so that a run at any later time learns what the earlier ones have added. For any thread.
 *
 * <p>An earlier run's reasons to refuse rows may have gone, so those rows are judged again. A verdict that added nothing gives way to
 * the key's next turn. Any other stays, and its refused rows go under a key that follows from it, the same in every run. Rows
 * that are to be restamped go again once they have been found late, so a run with that option knows what one without it has added.
 *
 * <p>A batch that gets a 413, as from a proxy, goes in halves. First its own key is given an empty batch with the memo {@link #HALVED}.
 * So a key stands for the whole or for its halves, never both, whichever way a later run takes.
 */
final class Rejudging {
    private static final String FUTURE = "future";
    private static final String HALVED = "halved";
    private static final int KEY_REUSED = 422;
    private static final String ADVICE_ON_PLACEHOLDERS = "--allow-id";

    /** The times are those of a {@link Pipeline.Sender}. */
    private record Terms(@Nullable Long from, @Nullable Long until, boolean restamps) {
        Terms restamping() {
            return new Terms(from, until, /* restamps= */ true);
        }

        Batch applyTo(Batch plain) {
            Batch timed =
                    from == null || until == null ? plain : plain.holding(from).acceptedUntil(until);
            return restamps ? timed.restamping() : timed;
        }
    }

    private final WindlassClient client;
    private final LateRows lateRows;
    private final Optional<RetractedRows> retracted;
    private final BiFunction<String, Rows, Batch> encoder;
    private final Function<Batch, Verdict> sender;

    /** The memo of this run's verdicts. */
    private final String run = UUID.randomUUID().toString();

    /** The size of the smallest rows that have got a 413. Larger ones are not sent in vain. */
    private final AtomicLong tooManyBytes = new AtomicLong(Long.MAX_VALUE);

    /** The {@code encoder} gets a key and rows. A job's records cannot be retracted. */
    Rejudging(
            WindlassClient client,
            BiFunction<String, Rows, Batch> encoder,
            Function<Batch, Verdict> sender,
            LateRows lateRows,
            Optional<RetractedRows> retracted) {
        this.retracted = retracted;
        this.lateRows = lateRows;
        this.client = client;
        this.encoder = encoder;
        this.sender = sender;
    }

    /** The times are those of a {@link Pipeline.Sender}. */
    Verdict send(String key, Rows rows, @Nullable Long from, @Nullable Long until) {
        return send(key, rows, new Terms(from, until, /* restamps= */ false));
    }

    private Verdict send(String key, Rows rows, Terms terms) {
        try {
            if (rows.size() == 1 || rows.encodedBytes() < tooManyBytes.get()) {
                return sendWhole(key, rows, terms);
            }
        } catch (WindlassException e) {
            if (e.status() == KEY_REUSED && isHalved(key)) {
                return sendHalves(key, rows, terms);
            }
            if (e.status() != HttpURLConnection.HTTP_ENTITY_TOO_LARGE) {
                throw e;
            }
            if (rows.size() == 1) {
                throw new CommandFailure(
                        "a request of one row is too large for the node or a proxy: " + e.getMessage(), e);
            }
            tooManyBytes.accumulateAndGet(rows.encodedBytes(), Math::min);
        }
        markAsHalved(key, rows);
        return sendHalves(key, rows, terms);
    }

    private void markAsHalved(String key, Rows rows) {
        try {
            var _ = sender.apply(encoder.apply(key, new Rows(rows.width())).inTurn(new Turn(1, HALVED)));
        } catch (WindlassException e) {
            if (e.status() != KEY_REUSED && e.status() != HttpURLConnection.HTTP_CONFLICT) {
                throw e;
            }
            if (!isHalved(key)) {
                throw new CommandFailure(
                        "an earlier run has sent these rows in a request that is now too large, so their verdict cannot be"
                                + " learnt. Give a --url without the proxy, or raise its limit on a body to 16 MiB",
                        e);
            }
        }
    }

    private boolean isHalved(String key) {
        return client.turnOf(key).memo().equals(HALVED);
    }

    private Verdict sendHalves(String key, Rows rows, Terms terms) {
        int accepted = 0;
        List<Verdict.Rejection> rejected = new ArrayList<>();
        List<DeniedLinks> denied = new ArrayList<>();
        int size = Math.ceilDiv(rows.size(), 2);
        for (int first = 0; first < rows.size(); first += size) {
            Rows half = new Rows(rows.width(), size);
            for (int row = first; row < Math.min(rows.size(), first + size); row++) {
                half.addCopy(rows, row);
            }
            Verdict verdict = send(key + (first == 0 ? ".0" : ".1"), half, terms);
            accepted += verdict.accepted();
            denied.addAll(verdict.denied());
            for (Verdict.Rejection link : verdict.rejected()) {
                rejected.add(new Verdict.Rejection(first + link.index(), link.reason(), link.detail()));
            }
        }
        return new Verdict(accepted, rejected, denied);
    }

    private Verdict sendWhole(String key, Rows rows, Terms terms) {
        Batch batch = terms.applyTo(encoder.apply(key, rows));
        long turn = 1;
        while (true) {
            Verdict verdict = sendUnlessPassed(batch.inTurn(new Turn(turn, run)));
            if (verdict == null) {
                turn = client.turnOf(key).number();
                continue;
            }
            List<Integer> doubted = placesOf(verdict, Rejudging::mayChange);
            boolean judgesAgain = !doubted.isEmpty() && isOfEarlierRun(key);
            // Some run may have restamped its late rows, and the next turn would find others late with them.
            if (judgesAgain
                    && verdict.accepted() == 0
                    && placesOf(verdict, Rejudging::isLate).isEmpty()) {
                turn++;
                continue;
            }

            List<Integer> late = placesOf(verdict, link -> isLate(link) && lateRows.mayRestamp(rows, link.index()));
            Verdict left = retracted
                    .map(known -> withoutRetracted(verdict, rows, known))
                    .orElse(verdict);
            Verdict restamped = lateRows.links()
                    .map(links -> withReplaced(
                            left, late, rows, rest -> counted(links.restamp(rest, /* wereRemoved= */ false))))
                    .orElseGet(() -> withSentAgain(counted(left), late, key + "~", rows, terms.restamping()));
            return judgesAgain ? withSentAgain(restamped, doubted, key, rows, terms) : restamped;
        }
    }

    /** An accepted row that a retraction removes is restamped if it may be, and else rejected. */
    private Verdict withoutRetracted(Verdict verdict, Rows rows, RetractedRows known) {
        BitSet accepted = new BitSet();
        accepted.set(0, rows.size());
        verdict.rejected().forEach(link -> accepted.clear(link.index()));
        Map<Integer, Match> removed =
                known.among(rows, accepted.stream(), row -> Sighting.at(rows.get(row, LateRows.TIME)));
        List<Verdict.Rejection> rejected = new ArrayList<>(verdict.rejected());
        List<Integer> returning = new ArrayList<>();
        removed.forEach((row, match) -> {
            rejected.add(RetractedRows.rejection(row, match));
            if (RetractedRows.mayReturnAfter(match)) {
                returning.add(row);
            }
        });
        rejected.sort(Comparator.comparingInt(Verdict.Rejection::index));
        Verdict left = new Verdict(verdict.accepted() - removed.size(), rejected, verdict.denied());
        return lateRows.links()
                .map(links -> withReplaced(
                        left, returning, rows, rest -> counted(links.restamp(rest, /* wereRemoved= */ true))))
                .orElse(left);
    }

    private Verdict counted(Verdict verdict) {
        lateRows.count(verdict);
        return verdict;
    }

    private @Nullable Verdict sendUnlessPassed(Batch batch) {
        try {
            return sender.apply(batch);
        } catch (WindlassException e) {
            if (e.status() != HttpURLConnection.HTTP_CONFLICT) {
                throw e;
            }
            return null;
        }
    }

    /** A verdict without a turn stands, since it expires and would leave no trace of a second judgement. */
    private boolean isOfEarlierRun(String key) {
        Turn stored = client.turnOf(key);
        return stored.number() > 0 && !stored.memo().equals(run);
    }

    /** Replaces the verdicts of some rows. Their key follows from {@code key} and from their places. */
    private Verdict withSentAgain(Verdict verdict, List<Integer> places, String key, Rows rows, Terms terms) {
        HashStream64 hash = Hashing.xxh3_64().hashStream().putString(key);
        places.forEach(hash::putInt);
        String ownKey = key.split("\\+", 2)[0] + "+" + Long.toHexString(hash.getAsLong());
        return withReplaced(verdict, places, rows, rest -> send(ownKey, rest, terms));
    }

    private static Verdict withReplaced(
            Verdict verdict, List<Integer> places, Rows rows, Function<Rows, Verdict> judge) {
        if (places.isEmpty()) {
            return verdict;
        }
        Rows rest = new Rows(rows.width(), places.size());
        places.forEach(row -> rest.addCopy(rows, row));
        Verdict again = judge.apply(rest);
        Set<Integer> replaced = Set.copyOf(places);
        List<Verdict.Rejection> rejected = new ArrayList<>(verdict.rejected());
        boolean replacesDenied = rejected.stream()
                .anyMatch(
                        link -> replaced.contains(link.index()) && link.reason().equals(Tally.DENIED));
        rejected.removeIf(link -> replaced.contains(link.index()));
        again.rejected()
                .forEach(link ->
                        rejected.add(new Verdict.Rejection(places.get(link.index()), link.reason(), link.detail())));
        rejected.sort(Comparator.comparingInt(Verdict.Rejection::index));
        List<DeniedLinks> denied = new ArrayList<>(replacesDenied ? List.of() : verdict.denied());
        denied.addAll(again.denied());
        return new Verdict(verdict.accepted() + again.accepted(), rejected, denied);
    }

    private static List<Integer> placesOf(Verdict verdict, Predicate<Verdict.Rejection> test) {
        return verdict.rejected().stream()
                .filter(test)
                .map(Verdict.Rejection::index)
                .toList();
    }

    private static boolean isLate(Verdict.Rejection rejection) {
        return rejection.reason().equals("late");
    }

    private static boolean mayChange(Verdict.Rejection rejection) {
        return rejection.reason().equals(Tally.DENIED)
                || rejection.reason().equals(FUTURE)
                || String.valueOf(rejection.detail()).endsWith(ADVICE_ON_PLACEHOLDERS);
    }
}
