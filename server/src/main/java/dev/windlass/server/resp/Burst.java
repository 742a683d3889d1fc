package dev.windlass.server.resp;

import dev.windlass.engine.memory.Reservation;
import dev.windlass.server.http.Problem;
import dev.windlass.server.http.RequestObserver;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The commands that have arrived together on one connection, until their replies are written. Their lookups are authorised, read and
 * audited as one. Only the connection's thread may use it.
 */
final class Burst {
    /**
     * A burst (the commands that arrived together) is full, and takes no further command, once it reaches any of
     * these limits.
     */
    private static final int FULL_KEYS = 512;

    private static final int FULL_COMMANDS = 512;
    private static final int FULL_REPLY_BYTES = 16 << 10;

    private static final int BYTES_PER_COMMAND = 40;
    private static final String ROUTE = "RESP GET and MGET";

    private sealed interface Command {}

    private record Answered(byte[] reply) implements Command {}

    /** Commands in a row that were dropped unread for one reason. However many they are, they take the memory of one. */
    private static final class Dropped implements Command {
        final Refusal reason;
        final byte[] reply;
        long count;

        Dropped(Refusal reason) {
            this.reason = reason;
            this.reply = Replies.of(reason.problem());
        }
    }

    /**
     * A {@code GET}, or an {@code MGET} if {@code isArray}, of the burst's keys from {@code from} up to {@code to}. {@code nil} is
     * the reply for a missing value.
     */
    private record Lookup(int from, int to, boolean isArray, byte[] nil) implements Command {}

    final Keyspace.Keys keys;
    final Reservation room;

    /** The connection's token, in the form of an HTTP {@code Authorization} header, or null if it has none. */
    final @Nullable String authorization;

    private final long beganNanos = System.nanoTime();
    private final List<Command> commands = new ArrayList<>();
    private int lookups;
    private long replyBytes;
    private Keyspace.@Nullable Values values;
    private @Nullable Problem refusal;

    // The next command, and the next key within it, whose reply has to be written.
    private int nextCommand;
    private int nextKey;

    Burst(Keyspace.Keys keys, Reservation room, @Nullable String authorization) {
        this.keys = keys;
        this.room = room;
        this.authorization = authorization;
    }

    void addReply(byte[] reply) {
        commands.add(new Answered(reply));
        replyBytes += reply.length;
    }

    /** Adds a refusal of a command that was not read. This is allowed even if the burst is full. */
    void addDropped(Refusal reason) {
        if (commands.isEmpty() || !(commands.getLast() instanceof Dropped last && last.reason == reason)) {
            commands.add(new Dropped(reason));
        }
        ((Dropped) commands.getLast()).count++;
    }

    /** Adds a lookup command. The caller has already added its keys, the first of them with the number {@code from}. */
    void addLookup(int from, boolean isArray, byte[] nil) {
        commands.add(new Lookup(from, keys.size(), isArray, nil));
        lookups++;
    }

    boolean isFull() {
        return keys.size() >= FULL_KEYS || commands.size() >= FULL_COMMANDS || replyBytes >= FULL_REPLY_BYTES;
    }

    int lookups() {
        return lookups;
    }

    /** Returns the bytes of heap that this burst holds, or the most that it may hold while its keys are still being read. */
    long bytes() {
        long ofKeys = refusal != null ? 0 : values != null ? values.bytes() : keys.mostBytes();
        return ofKeys + replyBytes + (long) commands.size() * BYTES_PER_COMMAND;
    }

    /** Sets the values that were read. Passing null makes the burst wait for another read. */
    void setValues(Keyspace.@Nullable Values found) {
        values = found;
    }

    void refuse(Problem problem) {
        refusal = problem;
        values = null;
    }

    boolean isReady() {
        return lookups == 0 || values != null || refusal != null;
    }

    /** Returns the window that the values were read from, or {@link Long#MAX_VALUE} if there are none. */
    long window() {
        return values == null ? Long.MAX_VALUE : values.window();
    }

    /** Writes further replies until the buffer is full, and tells whether all of this burst's replies are now written. */
    boolean writeTo(ReplyBuffer out, RequestObserver observer) {
        long nanos = System.nanoTime() - beganNanos;
        while (nextCommand < commands.size() && !out.isFull()) {
            switch (commands.get(nextCommand)) {
                case Answered(byte[] reply) -> {
                    out.add(reply);
                    nextCommand++;
                }
                case Dropped dropped -> {
                    observer.answered(ROUTE, dropped.reason.status, nanos);
                    out.add(dropped.reply);
                    nextCommand += --dropped.count == 0 ? 1 : 0;
                }
                case Lookup lookup -> write(lookup, out, observer, nanos);
            }
        }
        return nextCommand == commands.size();
    }

    private void write(Lookup lookup, ReplyBuffer out, RequestObserver observer, long nanos) {
        if (nextKey == lookup.from) {
            Problem problem = problemOf(lookup);
            observer.answered(ROUTE, problem == null ? 200 : problem.status(), nanos);
            if (problem != null) {
                out.add(Replies.of(problem));
                nextKey = lookup.to;
            } else if (lookup.isArray) {
                out.addArrayHead(lookup.to - lookup.from);
            }
        }
        while (values != null && nextKey < lookup.to) {
            if (values.has(nextKey)) {
                out.addValue(values, nextKey);
            } else {
                out.add(lookup.nil);
            }
            if (++nextKey < lookup.to && out.isFull()) {
                return;
            }
        }
        nextCommand++;
    }

    private @Nullable Problem problemOf(Lookup lookup) {
        RuntimeException failure = values == null ? refusal : values.failureIn(lookup.from, lookup.to);
        return failure == null ? null : Replies.problemOf(failure);
    }
}
