package dev.windlass.cli.remote.ingest.earlier;

import dev.windlass.api.Rows;
import dev.windlass.cli.remote.ingest.sending.FileBatches;
import dev.windlass.client.Batch;
import dev.windlass.client.Turn;
import dev.windlass.client.Verdict;
import dev.windlass.client.WindlassClient;
import dev.windlass.client.WindlassException;
import dev.windlass.files.FileLinks;
import dev.windlass.text.CommandFailure;
import java.net.HttpURLConnection;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.LongSupplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Lets a command that sends another version of some files reliably stop this command, before it compares its rows with the open
 * windows. Otherwise a batch that is under way, or stuck in a paused process, could add a row after that comparison. Any thread may
 * use it.
 *
 * <p>Before each batch is sent, it is listed in a <em>memo</em>, a small text that the cluster stores. To stop a command, another
 * marks the memo as stopped, so that no further batch can be listed. It then sends an empty batch under each listed key, which
 * either finds the key used or keeps the real batch out for good. Commands that send the very same rows share one memo and all their
 * keys, and so need not stop each other.
 */
public final class SendLog {
    /**
     * The most batches that are listed at once. A memo has room for about 50. A command that was killed may leave batches listed
     * that have their verdicts.
     */
    private static final int MOST_LISTED = 40;

    private static final int KEY_REUSED = 422;

    private record Entry(long turn, String key) implements Comparable<Entry> {
        static Entry parse(String text) {
            String[] parts = text.split(":", 2);
            return new Entry(Long.parseLong(parts[0]), parts[1]);
        }

        String text() {
            return turn + ":" + key;
        }

        @Override
        public int compareTo(Entry other) {
            return text().compareTo(other.text());
        }
    }

    /**
     * The contents of the stored memo.
     *
     * @param opening counts how often the log was opened, so that a stopped command stays stopped when a later one opens it again
     * @param comparedUntil the last window to compare rows with, as the first command found it with {@link OpenSamples}
     */
    private record State(long opening, boolean isOpen, long comparedUntil, Set<Entry> listed) {
        static State parse(String memo) {
            String[] fields = memo.split(",", -1);
            return new State(
                    Long.parseLong(fields[0]),
                    fields[1].equals("open"),
                    Long.parseLong(fields[2]),
                    Arrays.stream(fields).skip(3).map(Entry::parse).collect(Collectors.toCollection(TreeSet::new)));
        }

        String memo() {
            return Stream.concat(
                            Stream.of(
                                    Long.toString(opening), isOpen ? "open" : "stopped", Long.toString(comparedUntil)),
                            listed.stream().map(Entry::text))
                    .collect(Collectors.joining(","));
        }

        State opened() {
            return isOpen ? this : new State(opening + 1, true, comparedUntil, listed);
        }

        State stopped() {
            return new State(opening, false, comparedUntil, listed);
        }

        State listing(Set<Entry> added, Set<Entry> removed) {
            Set<Entry> now = new TreeSet<>(listed);
            now.addAll(added);
            now.removeAll(removed);
            return new State(opening, isOpen, comparedUntil, now);
        }
    }

    private final WindlassClient client;
    private final String key;
    private final State atStart;
    private final Set<Entry> unlisted = ConcurrentHashMap.newKeySet();
    private final Set<Entry> answered = ConcurrentHashMap.newKeySet();

    /** Opens the log of a command. The first time, it stores the answer of {@code comparedUntil}. */
    SendLog(WindlassClient client, long command, LongSupplier comparedUntil) {
        this.client = client;
        this.key = keyOf(command);
        String stored = client.turnOf(key).memo();
        String first = stored.isEmpty() ? new State(1, true, comparedUntil.getAsLong(), Set.of()).memo() : stored;
        String before = StoredTexts.ofLinks(client)
                .update(
                        key,
                        memo -> State.parse(memo.isEmpty() ? first : memo)
                                .opened()
                                .memo());
        atStart = State.parse(before.isEmpty() ? first : before).opened();
    }

    /**
     * Stops another command, and returns once none of its batches, sent or unsent, can be accepted any more. That command may be run
     * again later.
     */
    static void stop(WindlassClient client, long command) {
        StoredTexts memos = StoredTexts.ofLinks(client);
        String key = keyOf(command);
        String before = memos.update(
                key, memo -> memo.isEmpty() ? memo : State.parse(memo).stopped().memo());
        Set<Entry> listed = before.isEmpty() ? Set.of() : State.parse(before).listed();
        if (!listed.isEmpty()) {
            listed.forEach(entry -> keepOut(client, entry));
            var _ = memos.update(
                    key, memo -> State.parse(memo).listing(Set.of(), listed).memo());
        }
    }

    long comparedUntil() {
        return atStart.comparedUntil();
    }

    /** Sends a batch, unless another command has stopped this one. */
    Verdict send(Batch batch, Turn turn) {
        Entry entry = new Entry(turn.number(), batch.key());
        answered.remove(entry);
        unlisted.add(entry);
        list(entry);
        try {
            Verdict verdict = client.send(batch.inTurn(turn));
            answered.add(entry);
            return verdict;
        } catch (WindlassException e) {
            if (isTaken(e)) {
                answered.add(entry);
            }
            throw e;
        }
    }

    /**
     * Lists a batch in the stored memo, unless that has been done. One write lists all batches that have come while the previous
     * write was under way.
     */
    private synchronized void list(Entry entry) {
        if (!unlisted.contains(entry)) {
            return;
        }
        Set<Entry> removed = Set.copyOf(answered);
        Set<Entry> added = Set.copyOf(unlisted);
        String before = StoredTexts.ofLinks(client).update(key, memo -> {
            State state = State.parse(memo);
            return isOwn(state) ? withRoom(state.listing(added, removed)).memo() : memo;
        });
        if (!isOwn(State.parse(before))) {
            throw new CommandFailure(
                    "another command has begun to send another form of these files. Run this one again when that has finished,"
                            + " and it adds only the rows that are still missing");
        }
        unlisted.removeAll(added);
        answered.removeAll(removed);
    }

    private boolean isOwn(State state) {
        return state.isOpen() && state.opening() == atStart.opening();
    }

    private State withRoom(State state) {
        return state.listed().size() <= MOST_LISTED
                ? state
                : state.listing(
                        Set.of(),
                        state.listed().stream()
                                .filter(entry -> client.turnOf(entry.key()).number() >= entry.turn())
                                .collect(Collectors.toSet()));
    }

    private static void keepOut(WindlassClient client, Entry entry) {
        try {
            var _ = client.send(FileBatches.encode(entry.key(), new Rows(FileLinks.WIDTH))
                    .inTurn(new Turn(entry.turn(), LastingBatches.SEND_UNDER_NEXT_KEY)));
        } catch (WindlassException e) {
            if (!isTaken(e)) {
                throw e;
            }
        }
    }

    private static boolean isTaken(WindlassException refusal) {
        return refusal.status() == KEY_REUSED || refusal.status() == HttpURLConnection.HTTP_CONFLICT;
    }

    /** Returns the key under which a command's memo is stored. The 1 in it is the version of the memo's format. */
    private static String keyOf(long command) {
        return "file-sending-1-" + HexFormat.of().toHexDigits(command);
    }
}
