package dev.windlass.components.contraction.removal;

import dev.windlass.api.Aggregate;
import dev.windlass.api.Dataflow;
import dev.windlass.api.Finish;
import dev.windlass.api.LoopPhase;
import dev.windlass.api.Rows;
import dev.windlass.api.Sets;
import dev.windlass.api.SetsSpec;
import dev.windlass.api.SetsView;
import dev.windlass.api.TableView;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.stream.IntStream;

/**
 * Partition 0's record of every retraction. It is kept in sets, so it takes no memory and has no limit on its rows.
 *
 * <pre>
 * key               value                          bytes
 * ENTRIES           less a number, then a piece    a piece of: window, serial, until, whether it failed, and the summary
 * COUNTS + lane     less an until                  the complement of how many the lane has had by then
 * APPLIED + lane    an until                       the window that applied the lane up to it
 * IDS + window      a serial                       the number
 * SERIALS           a serial                       the number and the fingerprint. It lacks expiries, and what release 0.5.0 has logged.
 * QUIET             the end of a time without input   its start
 * NAMES + number    a digest                       1 for an account, or 0 for a pair. It lacks what release 0.5.0 has logged.
 * </pre>
 *
 * @param time any of the running window
 */
record RetractionLog(LoopPhase phase, long time) {
    static final SetsSpec SETS = new SetsSpec("retractions-v1");

    // These totals are published only once there has been a retraction.
    static final Aggregate LAST_INPUT_WINDOW = Aggregate.max("retracted-in");
    static final Aggregate LAST_APPLIED_WINDOW = Aggregate.max("applied-in");
    static final Aggregate LAST_APPLIED = Aggregate.sum("applied-then");
    static final Aggregate ALL_APPLIED = Aggregate.sum("applied");

    private static final long ENTRIES = 0;
    private static final long COUNTS = 1;
    private static final long APPLIED = COUNTS + Sets.LANES;
    private static final long IDS = APPLIED + Sets.LANES;
    /** A number that is greater than every window's, and that stands for "any window" in a search. */
    static final long ANY_WINDOW = 1L << 62;

    private static final long SERIALS = IDS + ANY_WINDOW;
    private static final long QUIET = SERIALS + 1;
    private static final long NAMES = QUIET + (1L << 32);
    private static final int PIECE_BITS = 6;
    static final int IDS_PER_READ = 4_096;

    static void declareIn(Dataflow flow) {
        flow.declare(SETS, LAST_INPUT_WINDOW, LAST_APPLIED_WINDOW, LAST_APPLIED, ALL_APPLIED);
    }

    void add(RetractionId id, long until, long fingerprint, Summary summary, boolean failed) {
        long number = Progress.ENTRIES.get(phase, 0) + 1;
        Progress.ENTRIES.set(phase, 0, number);
        byte[] entry = new Entry(number, id, until, summary, failed).encode();
        for (int piece = 0, from = 0; from < entry.length; piece++, from += Sets.MAX_VALUE_BYTES) {
            phase.sets(SETS)
                    .add(
                            ENTRIES,
                            (-number << PIECE_BITS) + piece,
                            time,
                            time,
                            entry,
                            from,
                            Math.min(Sets.MAX_VALUE_BYTES, entry.length - from));
        }
        put(IDS + id.window(), id.serial(), number);
        if (Progress.SERIALS_LISTED.get(phase, 0) != number - 1) {
            Progress.SERIALS_LISTED.set(phase, 1, id.window() + 1);
        }
        Progress.SERIALS_LISTED.set(phase, 0, number);
        if (!summary.isExpiry()) {
            put(SERIALS, id.serial(), number, fingerprint);
        }
        if (!failed) {
            int lane = summary.lane().number;
            Progress.COUNTS.set(phase, lane, Progress.COUNTS.get(phase, lane) + 1);
            put(COUNTS + lane, -until, ~Progress.COUNTS.get(phase, lane));
        }
    }

    /**
     * Records the hash of an account or a pair that the latest logged retraction names. The request itself is deleted
     * in time, and a sender of old links must still be able to find out whether they were retracted.
     */
    void addName(RetractedNames.Name name) {
        byte[] isAccount = {(byte) (name.isAccount() ? 1 : 0)};
        phase.sets(SETS).add(NAMES + Progress.ENTRIES.get(phase, 0), name.digest(), time, time, isAccount, 0, 1);
    }

    /**
     * Returns a page of the digests of the accounts and pairs that some retractions name. It starts at {@code firstDigest} of
     * retraction {@code number}. Each row's key is its retraction's number.
     */
    static Rows namesOf(SetsView log, long number, long firstDigest, long lastNumber) {
        Rows page = log.read(
                new SetsView.Position(NAMES + number, firstDigest, new byte[0]), NAMES + lastNumber, IDS_PER_READ);
        for (int row = 0; row < page.size(); row++) {
            page.set(row, SetsView.KEY, page.get(row, SetsView.KEY) - NAMES);
        }
        return page;
    }

    void noteInput(long window) {
        Progress.ENTRIES.set(phase, 1, window + 1);
    }

    /** Records that the cluster has no links with times from {@code from} up to {@code to}. */
    void noteQuiet(long from, long to) {
        put(QUIET, to, from);
    }

    /** Returns the first time, from the given one on, that may have links. It skips a stretch that {@link #noteQuiet} has recorded. */
    long afterQuiet(long from) {
        Rows next = phase.sets(SETS).read(new SetsView.Position(QUIET, from, new byte[0]), QUIET, 1);
        boolean isQuiet = !next.isEmpty() && ByteBuffer.wrap(next.copyBytes(0)).getLong() <= from;
        return isQuiet ? next.get(0, SetsView.VALUE) : from;
    }

    /** Records which retractions this pass has applied, and publishes the totals. */
    void finish(Finish finish, long window) {
        if (Progress.ENTRIES.get(phase, 0) == 0) {
            return;
        }
        for (Lane lane : Lane.values()) {
            long until = Retractions.applied(phase).until(lane);
            if (until > Progress.LOGGED.get(phase, lane.number)) {
                noteApplied(lane.number, until, window);
            }
            finish.publish(ALL_APPLIED, Progress.APPLIED_COUNTS.get(phase, lane.number));
        }
        finish.publish(LAST_INPUT_WINDOW, Progress.ENTRIES.get(phase, 1) - 1);
        finish.publish(LAST_APPLIED_WINDOW, Progress.LAST_APPLIED.get(phase, 0));
        finish.publish(LAST_APPLIED, Progress.LAST_APPLIED.get(phase, 1));
    }

    private void noteApplied(int lane, long until, long window) {
        long count = ~firstFrom(phase.sets(SETS), COUNTS + lane, -until).orElse(-1);
        long earlier = Progress.LAST_APPLIED.get(phase, 0) == window ? Progress.LAST_APPLIED.get(phase, 1) : 0;
        Progress.LAST_APPLIED.set(phase, 0, window);
        Progress.LAST_APPLIED.set(phase, 1, earlier + count - Progress.APPLIED_COUNTS.get(phase, lane));
        Progress.APPLIED_COUNTS.set(phase, lane, count);
        Progress.LOGGED.set(phase, lane, until);
        put(APPLIED + lane, until, window);
    }

    private void put(long key, long value, long... content) {
        byte[] bytes = new byte[content.length * Long.BYTES];
        ByteBuffer.wrap(bytes).asLongBuffer().put(content);
        phase.sets(SETS).add(key, value, time, time, bytes, 0, bytes.length);
    }

    /** Returns the window in which a lane's retractions with a given {@code until} took effect, if they have. */
    static OptionalLong windowOf(SetsView log, Lane lane, long until) {
        return firstFrom(log, APPLIED + lane.number, until);
    }

    static Optional<Entry> find(SetsView log, RetractionId id) {
        return firstFrom(log, IDS + id.window(), id.serial()).stream()
                .mapToObj(number -> through(log, number, 1).getFirst())
                .filter(entry -> entry.id.equals(id))
                .findFirst();
    }

    /** Finds a retraction by the serial number that it got from its request, in any window. */
    static Optional<Entry> findBySerial(SetsView log, TableView progress, long serial) {
        boolean isListed = Progress.SERIALS_LISTED.get(progress, 0) == Progress.ENTRIES.get(progress, 0);
        long unlistedBefore = isListed ? Progress.SERIALS_LISTED.get(progress, 1) : ANY_WINDOW;
        return listed(log, serial)
                .or(() -> amongIds(log, serial, unlistedBefore))
                .map(found -> through(log, found.getLong(), 1).getFirst());
    }

    /** Returns the fingerprint (a hash of the content) of the request with a serial number, or 0 if it is not known. */
    static long fingerprintOf(SetsView log, long serial) {
        return listed(log, serial).map(found -> found.getLong(Long.BYTES)).orElse(0L);
    }

    private static Optional<ByteBuffer> listed(SetsView log, long serial) {
        return contentOf(serial, log.read(new SetsView.Position(SERIALS, serial, new byte[0]), SERIALS, 1));
    }

    private static Optional<ByteBuffer> amongIds(SetsView log, long serial, long beforeWindow) {
        var from = SetsView.Position.ofKey(IDS);
        while (from.key() < IDS + beforeWindow) {
            Rows ids = log.read(from, IDS + beforeWindow - 1, IDS_PER_READ);
            Optional<ByteBuffer> found = contentOf(serial, ids);
            if (found.isPresent() || ids.size() < IDS_PER_READ) {
                return found;
            }
            from = SetsView.Position.after(ids, ids.size() - 1);
        }
        return Optional.empty();
    }

    private static Optional<ByteBuffer> contentOf(long serial, Rows members) {
        return IntStream.range(0, members.size())
                .filter(row -> members.get(row, SetsView.VALUE) == serial)
                .mapToObj(row -> ByteBuffer.wrap(members.copyBytes(row)))
                .findFirst();
    }

    /** Returns up to {@code limit} entries, from the one with {@code number} backwards. It returns at least one if the log has any such. */
    static List<Entry> through(SetsView log, long number, int limit) {
        int most = limit + (1 << PIECE_BITS);
        Rows pieces = log.read(new SetsView.Position(ENTRIES, -number << PIECE_BITS, new byte[0]), ENTRIES, most);
        List<Entry> entries = new ArrayList<>();
        for (int from = 0, to = 1; to <= pieces.size() && to < most && entries.size() < limit; to++) {
            long current = -(pieces.get(from, SetsView.VALUE) >> PIECE_BITS);
            if (to == pieces.size() || -(pieces.get(to, SetsView.VALUE) >> PIECE_BITS) != current) {
                int start = pieces.bytesOffset(from);
                entries.add(
                        Entry.decode(current, ByteBuffer.wrap(pieces.bytes(), start, pieces.bytesOffset(to) - start)));
                from = to;
            }
        }
        return entries;
    }

    private static OptionalLong firstFrom(SetsView log, long key, long value) {
        Rows first = log.read(new SetsView.Position(key, value, new byte[0]), key, 1);
        return first.isEmpty()
                ? OptionalLong.empty()
                : OptionalLong.of(ByteBuffer.wrap(first.copyBytes(0)).getLong());
    }

    /** One logged retraction. Numbers count from 1, in the order in which retractions were accepted. */
    record Entry(long number, RetractionId id, long until, Summary summary, boolean failed) {
        byte[] encode() {
            byte[] rest = summary.encode();
            byte[] bytes = new byte[3 * Long.BYTES + 1 + rest.length];
            ByteBuffer.wrap(bytes)
                    .putLong(id.window())
                    .putLong(id.serial())
                    .putLong(until)
                    .put((byte) (failed ? 1 : 0))
                    .put(rest);
            return bytes;
        }

        static Entry decode(long number, ByteBuffer in) {
            RetractionId id = new RetractionId(in.getLong(), in.getLong());
            long until = in.getLong();
            boolean failed = in.get() != 0;
            return new Entry(number, id, until, Summary.decode(in), failed);
        }
    }
}
