package dev.windlass.kafka;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.windlass.client.Batch;
import dev.windlass.client.Link;
import dev.windlass.client.Turn;
import dev.windlass.client.WindlassClient;
import dev.windlass.client.WindlassException;
import dev.windlass.kafka.Bookmark.Intent;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.IntStream;

/**
 * What the cluster keeps for one partition, under keys that last. Its batches take turns at a few keys, and each brings the bookmark
 * along. So the cluster knows which records it has got, whatever becomes of the group's offsets. For any thread.
 */
final class Memos implements OwedLetters.Shelf {
    private static final String EARLIER_RELEASE = "earlier";

    private final WindlassClient client;
    private final Commits commits;
    private final String prefix;

    Memos(WindlassClient client, Commits commits, int partition) {
        this.client = client;
        this.commits = commits;
        UUID reader = UUID.nameUUIDFromBytes((commits.topicId() + " " + commits.group()).getBytes(UTF_8));
        prefix = "kafka-" + reader + "-" + partition + "-";
    }

    /** The bookmark must have the intent. */
    Batch encode(Intent intent, List<Link> links, Marks marks, Bookmark bookmark) {
        return intent.hasTurn()
                ? Batch.compact(prefix + Intent.slotOf(intent.turn()), links)
                        .inTurn(new Turn(intent.turn(), commits.writeMemo(bookmark, marks)))
                : intent.encodeAsReleased(links);
    }

    /** Returns the turn that each of the partition's keys holds. */
    List<Turn> turns() throws InterruptedException {
        List<Callable<Turn>> questions = IntStream.range(0, Intent.SLOTS)
                .<Callable<Turn>>mapToObj(slot -> () -> client.turnOf(prefix + slot))
                .toList();
        try (ExecutorService askers = Executors.newVirtualThreadPerTaskExecutor()) {
            return askers.invokeAll(questions).stream().map(Memos::resultOf).toList();
        }
    }

    /** Keeps the offset up to which an earlier release has read, in case the commit is lost before any batch brings a memo. */
    void noteEarlierRelease(long offset) {
        try {
            putTurn(prefix + EARLIER_RELEASE, new Turn(offset, EARLIER_RELEASE));
        } catch (WindlassException _) {
            // A later offset is there, or the cluster is full. Then it may be waiting for this very partition.
        }
    }

    /** Returns that offset, or else 0. */
    long earlierRelease() {
        return client.turnOf(prefix + EARLIER_RELEASE).number();
    }

    private void putTurn(String key, Turn turn) {
        var _ = client.send(Batch.ofIntegers(key, new long[0]).inTurn(turn));
    }

    @Override
    public void put(String series, Debt page) {
        putTurn(keyOf(series, page.from()), new Turn(1, Commits.wordOf(page)));
    }

    @Override
    public Optional<Debt> get(String series, long from) {
        Turn stored = client.turnOf(keyOf(series, from));
        return stored.number() == 0
                ? Optional.empty()
                : Optional.of(Commits.debt(from, stored.memo(), Debt.Pages.NONE));
    }

    private String keyOf(String series, long from) {
        return prefix + series + "-" + from;
    }

    private static Turn resultOf(Future<Turn> answer) {
        if (answer.state() != Future.State.SUCCESS) {
            throw Parcel.failureOf(answer);
        }
        return answer.resultNow();
    }
}
