package dev.windlass.cli.remote;

import com.dynatrace.hash4j.hashing.HashStream64;
import com.dynatrace.hash4j.hashing.Hashing;
import dev.windlass.api.Rows;
import dev.windlass.client.Batch;
import dev.windlass.client.Turn;
import dev.windlass.client.Verdict;
import dev.windlass.client.WindlassClient;
import dev.windlass.client.WindlassException;
import dev.windlass.files.Tally;
import java.net.HttpURLConnection;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.UUID;
import java.util.function.BiFunction;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Sends a file's batches under keys that last, so that a run at any later time learns what the earlier ones have added. For any thread.
 *
 * <p>An earlier run's reasons to refuse rows may have gone, so those rows are judged again. A verdict that added nothing gives way to
 * the key's next turn. Any other stays, and its refused rows go under a key that follows from it, the same in every run.
 */
final class Rejudging {
    private static final String FUTURE = "future";

    private final WindlassClient client;
    private final BiFunction<String, Rows, Batch> encoder;
    private final Function<Batch, Verdict> sender;

    /** The memo of this run's verdicts. */
    private final String run = UUID.randomUUID().toString();

    /** The {@code encoder} gets a key and rows. */
    Rejudging(WindlassClient client, BiFunction<String, Rows, Batch> encoder, Function<Batch, Verdict> sender) {
        this.client = client;
        this.encoder = encoder;
        this.sender = sender;
    }

    /** The times are those of a {@link Pipeline.Sender}. */
    Verdict send(String key, Rows rows, @Nullable Long from, @Nullable Long until) {
        Batch plain = encoder.apply(key, rows);
        Batch batch =
                from == null || until == null ? plain : plain.holding(from).acceptedUntil(until);
        long turn = 1;
        while (true) {
            Verdict verdict = sendUnlessPassed(batch.inTurn(new Turn(turn, run)));
            if (verdict == null) {
                turn = client.turnOf(key).number();
            } else if (verdict.rejected().stream().noneMatch(Rejudging::mayChange) || !isOfEarlierRun(key)) {
                return verdict;
            } else if (verdict.accepted() == 0) {
                turn++;
            } else {
                return withRestJudged(verdict, key, rows, from, until);
            }
        }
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

    /** Release 0.3.0 has no turns. Its verdicts stand, since they expire and would leave no trace of a second judgement. */
    private boolean isOfEarlierRun(String key) {
        try {
            Turn stored = client.turnOf(key);
            return stored.number() > 0 && !stored.memo().equals(run);
        } catch (WindlassException e) {
            if (e.status() != HttpURLConnection.HTTP_NOT_FOUND) {
                throw e;
            }
            return false;
        }
    }

    private Verdict withRestJudged(Verdict verdict, String key, Rows rows, @Nullable Long from, @Nullable Long until) {
        List<Verdict.Rejection> rejected = new ArrayList<>(verdict.rejected());
        List<Integer> doubted = rejected.stream()
                .filter(Rejudging::mayChange)
                .map(Verdict.Rejection::index)
                .toList();
        Rows rest = new Rows(rows.width(), doubted.size());
        HashStream64 hash = Hashing.xxh3_64().hashStream().putString(key);
        for (int row : doubted) {
            rest.addCopy(rows, row);
            hash.putInt(row);
        }
        Verdict again = send(key.split("\\+", 2)[0] + "+" + Long.toHexString(hash.getAsLong()), rest, from, until);
        rejected.removeIf(Rejudging::mayChange);
        again.rejected()
                .forEach(link ->
                        rejected.add(new Verdict.Rejection(doubted.get(link.index()), link.reason(), link.detail())));
        rejected.sort(Comparator.comparingInt(Verdict.Rejection::index));
        return new Verdict(verdict.accepted() + again.accepted(), rejected, again.denied());
    }

    private static boolean mayChange(Verdict.Rejection rejection) {
        return rejection.reason().equals(Tally.DENIED) || rejection.reason().equals(FUTURE);
    }
}
