package dev.windlass.server.remote;

import dev.windlass.client.Batch;
import dev.windlass.client.DenyList;
import dev.windlass.client.Status;
import dev.windlass.client.Verdict;
import dev.windlass.client.WindlassClient;
import dev.windlass.client.WindlassException;
import dev.windlass.components.link.LinkRows;
import dev.windlass.server.files.Tally;
import dev.windlass.server.remote.FileBatches.Cut;
import dev.windlass.server.text.DateRange;
import java.net.HttpURLConnection;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;

/**
 * Sends a file's batch. Its verdict may be an earlier run's, whose reasons to refuse links have since gone. Those links are then
 * sent again under a key that follows from the verdict, so every later run sends the same, and none counts twice. For any thread.
 */
final class Rejudging {
    private static final String FUTURE = "future";

    /** A change of the deny-list can be read some seconds before it holds on every node. */
    private static final Duration CHANGE_POLL = Duration.ofSeconds(2);

    private static final int MOST_ROUNDS = 100;

    private final WindlassClient client;
    private final Status cluster;
    private Set<String> deniedAccounts = Set.of();
    private Set<String> deniedPrefixes = Set.of();
    private volatile boolean listIsHidden;

    Rejudging(WindlassClient client, Status cluster) {
        this.client = client;
        this.cluster = cluster;
    }

    /** Tells whether links were denied by entries that this token could not look up. */
    boolean listIsHidden() {
        return listIsHidden;
    }

    Verdict send(Cut cut, @Nullable Long from, @Nullable Long until) {
        return send(cut, from, until, 0);
    }

    private Verdict send(Cut cut, @Nullable Long from, @Nullable Long until, int round) {
        Batch batch = cut.encode().countingDenied();
        Verdict verdict = client.send(
                from == null || until == null ? batch : batch.holding(from).acceptedUntil(until));
        if (round == MOST_ROUNDS || (areAllListed(verdict) && !hasBecomeTimely(cut, verdict, until))) {
            return verdict;
        }
        if (round > 0 && verdict.accepted() == 0) {
            LockSupport.parkNanos(CHANGE_POLL.toNanos());
        }
        List<Verdict.Rejection> rejected = new ArrayList<>(verdict.rejected());
        List<Integer> doubted = rejected.stream()
                .filter(Rejudging::mayChange)
                .map(Verdict.Rejection::index)
                .toList();
        Verdict again = send(cut.only(doubted), from, until, round + 1);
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

    private boolean hasBecomeTimely(Cut cut, Verdict verdict, @Nullable Long until) {
        long earliest = verdict.rejected().stream()
                .filter(rejection -> rejection.reason().equals(FUTURE))
                .mapToLong(rejection -> LinkRows.time(cut.links(), rejection.index()))
                .min()
                .orElse(Long.MAX_VALUE);
        if (earliest >= DateRange.END_MILLIS) {
            return false;
        }
        if (until != null) {
            return earliest < until;
        }
        Long firstOpen = client.status().firstOpenWindow();
        return firstOpen != null && cluster.windowOf(earliest) <= firstOpen + cluster.futureWindows();
    }

    private synchronized boolean areAllListed(Verdict verdict) {
        if (listIsHidden || areAllKnown(verdict)) {
            return true;
        }
        try {
            DenyList list = client.denyList();
            deniedAccounts = Set.copyOf(list.accounts());
            deniedPrefixes = Set.copyOf(list.prefixes());
        } catch (WindlassException e) {
            if (e.status() != HttpURLConnection.HTTP_FORBIDDEN) {
                throw e;
            }
            listIsHidden = true;
        }
        return listIsHidden || areAllKnown(verdict);
    }

    private boolean areAllKnown(Verdict verdict) {
        return verdict.denied().stream()
                .allMatch(entry -> entry.account() != null
                        ? deniedAccounts.contains(entry.account())
                        : deniedPrefixes.contains(entry.prefix()));
    }
}
