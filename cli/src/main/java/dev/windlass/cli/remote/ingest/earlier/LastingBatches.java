package dev.windlass.cli.remote.ingest.earlier;

import static dev.windlass.cli.remote.ingest.sending.Verdicts.isLate;
import static dev.windlass.cli.remote.ingest.sending.Verdicts.placesOf;
import static dev.windlass.cli.remote.ingest.sending.Verdicts.withReplaced;

import com.dynatrace.hash4j.hashing.HashStream64;
import com.dynatrace.hash4j.hashing.Hashing;
import dev.windlass.api.Rows;
import dev.windlass.cli.remote.ingest.sending.FileBatches;
import dev.windlass.cli.remote.ingest.sending.LateRows;
import dev.windlass.cli.remote.ingest.sending.Pipeline;
import dev.windlass.cli.remote.ingest.sending.Verdicts;
import dev.windlass.client.Batch;
import dev.windlass.client.DeniedLinks;
import dev.windlass.client.Turn;
import dev.windlass.client.Verdict;
import dev.windlass.client.WindlassClient;
import dev.windlass.client.WindlassException;
import dev.windlass.files.Tally;
import dev.windlass.text.CommandFailure;
import java.net.HttpURLConnection;
import java.util.ArrayList;
import java.util.Base64;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BiFunction;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Sends a file's batches under idempotency keys that never expire, so that a run at any later time learns what the
 * earlier ones have added. Any thread may use it.
 *
 * <p>An earlier run's reasons to refuse rows may have gone, so those rows are judged again. If a verdict added
 * nothing, the batch is sent again under the same key with the next turn, or sequence number. Any other verdict
 * stays, and its refused rows go under a new key that is derived from it, the same in every run. A job's records
 * that are to be restamped are sent again only once they have been found late, so a run with that option knows what
 * a run without it has added. A job's record that may have been sent in another file since is never sent again in
 * these ways, unless an earlier run has already done so.
 *
 * <p>A batch that gets a 413, as from a proxy, is sent in halves. First its own key is given an empty batch with
 * the memo {@link #HALVED}. So a key stands for the whole or for its halves, never both, whichever way a later run
 * takes. In the same way, the memo {@link #WITHOUT} lists rows that are left out since the cluster has them.
 */
public final class LastingBatches {
    private static final String FUTURE = "future";
    private static final String HALVED = "halved";
    private static final String WITHOUT = "without:";

    /**
     * A stored text that marks a key's batch as sent without some rows ({@link #WITHOUT}), but with an empty list
     * of them. So it just moves all rows to the next key, which is derived from this one.
     */
    static final String SEND_UNDER_NEXT_KEY = WITHOUT;

    /** The most rows for which the text stored with a key can hold one bit each. */
    private static final int ROWS_PER_MEMO = 24_000;

    private static final int KEY_REUSED = 422;
    private static final String ADVICE_ON_PLACEHOLDERS = "--allow-id";

    /** How a batch is sent. {@code from} and {@code until} are as for a {@link Pipeline.Sender}. */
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
    private final boolean areLinks;
    private final BiFunction<String, Rows, Batch> encoder;
    private final BiFunction<Batch, Turn, Verdict> sender;
    private final Predicate<Rows> mayBeInOtherFile;

    /**
     * A random id of this run. It is stored with each batch's key, to tell this run's verdicts from an earlier
     * run's.
     */
    private final String run = UUID.randomUUID().toString();

    /** The size of the smallest batch that was refused as too large (413). Larger ones are then not even tried. */
    private final AtomicLong tooManyBytes = new AtomicLong(Long.MAX_VALUE);

    public static LastingBatches ofLinks(WindlassClient client, SendLog log) {
        // Links need no check for other files, since a link that another file has added is already left out as a known
        // row.
        return new LastingBatches(
                client, FileBatches::encode, log::send, _ -> false, LateRows.rejected(), /* areLinks= */ true);
    }

    /** Returns a sender of a job's records. {@code encoder} makes a batch from a key and rows. */
    public static LastingBatches ofRecords(
            WindlassClient client,
            BiFunction<String, Rows, Batch> encoder,
            Predicate<Rows> mayBeInOtherFile,
            LateRows lateRows) {
        return new LastingBatches(
                client,
                encoder,
                (batch, turn) -> client.job().send(batch.inTurn(turn)),
                mayBeInOtherFile,
                lateRows,
                /* areLinks= */ false);
    }

    private LastingBatches(
            WindlassClient client,
            BiFunction<String, Rows, Batch> encoder,
            BiFunction<Batch, Turn, Verdict> sender,
            Predicate<Rows> mayBeInOtherFile,
            LateRows lateRows,
            boolean areLinks) {
        this.mayBeInOtherFile = mayBeInOtherFile;
        this.areLinks = areLinks;
        this.lateRows = lateRows;
        this.client = client;
        this.encoder = encoder;
        this.sender = sender;
    }

    /** Sends rows, and returns their verdict. {@code from} and {@code until} are as for a {@link Pipeline.Sender}. */
    public Verdict send(String key, Rows rows, @Nullable Long from, @Nullable Long until) {
        return send(key, rows, new BitSet(), from, until);
    }

    /**
     * Sends rows, except those at the {@code known} indices, which the cluster already has. Those count as
     * accepted, unless an earlier run has settled that otherwise.
     */
    public Verdict send(String key, Rows rows, BitSet known, @Nullable Long from, @Nullable Long until) {
        return send(key, rows, known, new Terms(from, until, /* restamps= */ false));
    }

    private Verdict send(String key, Rows rows, BitSet known, Terms terms) {
        if (!known.isEmpty()) {
            mark(key, rows, memoToLeaveOut(known, rows));
            Optional<Verdict> ofParts = sendAsMarked(key, rows, known, terms);
            if (ofParts.isPresent()) {
                return ofParts.orElseThrow();
            }
        }
        try {
            if (rows.size() == 1 || rows.encodedBytes() < tooManyBytes.get()) {
                return sendWhole(key, rows, known, terms);
            }
        } catch (WindlassException e) {
            if (e.status() == KEY_REUSED) {
                return sendAsMarked(key, rows, known, terms)
                        // The key may hold the same links in an earlier release's encoding. Then work out the verdict
                        // from what the cluster has stored.
                        .or(() -> recall(key, rows, known, terms))
                        .orElseThrow(() -> e);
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
        mark(key, rows, HALVED);
        return sendAsMarked(key, rows, known, terms)
                .or(() -> recall(key, rows, known, terms))
                .orElseThrow(() -> new CommandFailure(
                        "an earlier run has sent these rows in a request that is now too large, so their verdict cannot be"
                                + " learnt. Give a --url without the proxy, or raise its limit on a body to 16 MiB"));
    }

    /**
     * Works out the verdict that an earlier run got on the whole batch, and sends again the rows whose rejection
     * may no longer hold. It works only for links: different batches of a job's records can share a key.
     */
    private Optional<Verdict> recall(String key, Rows rows, BitSet known, Terms terms) {
        long turn = client.turnOf(key).number();
        return client.termsOf(key)
                .filter(stored -> areLinks && stored.allRead())
                .flatMap(stored -> {
                    Verdict verdict = Verdicts.under(stored, rows);
                    List<Integer> doubted = placesOf(verdict, LastingBatches::mayChange);
                    if (doubted.isEmpty() || !givesWay(verdict)) {
                        return Optional.of(withSentAgain(verdict, doubted, key, rows, known, terms));
                    }
                    mark(key, rows, new Turn(turn + 1, HALVED));
                    return sendAsMarked(key, rows, known, terms);
                });
    }

    /**
     * Tells whether the whole batch may be sent again in place of this verdict, which is so if it accepted nothing
     * and found no row late. Some run may have restamped its late rows, and a new verdict could find more rows
     * late.
     */
    private static boolean givesWay(Verdict verdict) {
        return verdict.accepted() == 0 && placesOf(verdict, Verdicts::isLate).isEmpty();
    }

    private static String memoToLeaveOut(BitSet known, Rows rows) {
        return rows.size() > ROWS_PER_MEMO
                ? HALVED
                : WITHOUT + Base64.getEncoder().encodeToString(known.toByteArray());
    }

    /** Marks a key by sending an empty batch with a stored text under it, unless the key is taken. */
    private void mark(String key, Rows rows, String memo) {
        mark(key, rows, new Turn(1, memo));
    }

    private void mark(String key, Rows rows, Turn turn) {
        try {
            var _ = sender.apply(encoder.apply(key, new Rows(rows.width())), turn);
        } catch (WindlassException e) {
            if (e.status() != KEY_REUSED && e.status() != HttpURLConnection.HTTP_CONFLICT) {
                throw e;
            }
        }
    }

    /**
     * Sends the rows as their key's stored text says: in halves, or without some. Returns nothing if the key holds
     * the verdict of the whole batch.
     */
    private Optional<Verdict> sendAsMarked(String key, Rows rows, BitSet known, Terms terms) {
        String memo = client.turnOf(key).memo();
        if (memo.equals(HALVED)) {
            return Optional.of(sendHalves(key, rows, known, terms));
        }
        if (!memo.startsWith(WITHOUT)) {
            return Optional.empty();
        }
        BitSet leftOut = BitSet.valueOf(Base64.getDecoder().decode(memo.substring(WITHOUT.length())));
        List<Integer> rest = IntStream.range(0, rows.size())
                .filter(row -> !leftOut.get(row))
                .boxed()
                .toList();
        return Optional.of(withSentAgain(Verdicts.rejecting(rest, "unsent", rows), rest, key, rows, known, terms));
    }

    private Verdict sendHalves(String key, Rows rows, BitSet known, Terms terms) {
        int accepted = 0;
        List<Verdict.Rejection> rejected = new ArrayList<>();
        List<DeniedLinks> denied = new ArrayList<>();
        int size = Math.ceilDiv(rows.size(), 2);
        for (int first = 0; first < rows.size(); first += size) {
            Rows half = new Rows(rows.width(), size);
            for (int row = first; row < Math.min(rows.size(), first + size); row++) {
                half.addCopy(rows, row);
            }
            Verdict verdict = send(key + (first == 0 ? ".0" : ".1"), half, known.get(first, first + size), terms);
            accepted += verdict.accepted();
            denied.addAll(verdict.denied());
            for (Verdict.Rejection link : verdict.rejected()) {
                rejected.add(new Verdict.Rejection(first + link.index(), link.reason(), link.detail()));
            }
        }
        return new Verdict(accepted, rejected, denied);
    }

    private Verdict sendWhole(String key, Rows rows, BitSet known, Terms terms) {
        Batch batch = terms.applyTo(encoder.apply(key, rows));
        long turn = 1;
        while (true) {
            Verdict verdict = sendUnlessPassed(batch, new Turn(turn, run));
            if (verdict == null) {
                turn = client.turnOf(key).number();
                continue;
            }
            List<Integer> doubted = placesOf(verdict, LastingBatches::mayChange);
            boolean judgesAgain = !doubted.isEmpty() && isOfEarlierRun(key) && maySendAgain(key, rows, doubted);
            if (judgesAgain && givesWay(verdict)) {
                turn++;
                if (!known.isEmpty()) {
                    // Mark the key as leaving out the known rows. The next send of the whole batch then finds the key
                    // used, and follows the mark.
                    mark(key, rows, new Turn(turn, memoToLeaveOut(known, rows)));
                }
                continue;
            }

            List<Integer> late = placesOf(verdict, link -> isLate(link) && lateRows.mayRestamp(rows, link.index()));
            if (!late.isEmpty() && isOfEarlierRun(key) && !maySendAgain(key + "~", rows, late)) {
                late = List.of();
            }
            Verdict restamped =
                    withSentAgain(lateRows.count(verdict), late, key + "~", rows, known, terms.restamping());
            return judgesAgain ? withSentAgain(restamped, doubted, key, rows, known, terms) : restamped;
        }
    }

    private @Nullable Verdict sendUnlessPassed(Batch batch, Turn turn) {
        try {
            return sender.apply(batch, turn);
        } catch (WindlassException e) {
            if (e.status() != HttpURLConnection.HTTP_CONFLICT) {
                throw e;
            }
            return null;
        }
    }

    /**
     * Tells whether a key's verdict was stored by an earlier run. A verdict that was stored without a turn (a
     * sequence number) does not count, since it expires and would leave no trace of a second judgement.
     */
    private boolean isOfEarlierRun(String key) {
        Turn stored = client.turnOf(key);
        return stored.number() > 0 && !stored.memo().equals(run);
    }

    /**
     * Sends some rows again, and replaces their verdicts. Their new key is derived from {@code key} and from their
     * indices.
     */
    private Verdict withSentAgain(
            Verdict verdict, List<Integer> places, String key, Rows rows, BitSet known, Terms terms) {
        String ownKey = keyFollowing(key, places);
        BitSet knownOfRest = new BitSet();
        IntStream.range(0, places.size())
                .filter(row -> known.get(places.get(row)))
                .forEach(knownOfRest::set);
        return withReplaced(verdict, places, rows, rest -> send(ownKey, rest, knownOfRest, terms));
    }

    /**
     * Tells whether refused rows may be sent again. They may unless another file could have added them since. If an earlier run has
     * already sent them again, a repeat only fetches that verdict, and is always safe.
     */
    private boolean maySendAgain(String key, Rows rows, List<Integer> places) {
        return client.turnOf(keyFollowing(key, places)).number() > 0
                || !mayBeInOtherFile.test(Verdicts.rowsAt(places, rows));
    }

    private static String keyFollowing(String key, List<Integer> places) {
        HashStream64 hash = Hashing.xxh3_64().hashStream().putString(key);
        places.forEach(hash::putInt);
        return key.split("\\+", 2)[0] + "+" + Long.toHexString(hash.getAsLong());
    }

    private static boolean mayChange(Verdict.Rejection rejection) {
        return rejection.reason().equals(Tally.DENIED)
                || rejection.reason().equals(FUTURE)
                || String.valueOf(rejection.detail()).contains(ADVICE_ON_PLACEHOLDERS);
    }
}
