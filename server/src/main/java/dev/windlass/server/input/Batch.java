package dev.windlass.server.input;

import dev.windlass.api.Rows;
import dev.windlass.engine.Verdict;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import java.util.Queue;
import java.util.function.LongConsumer;
import java.util.stream.IntStream;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/** The links of one request, in order: the valid ones as rows, and what is wrong with each of the others. */
public final class Batch {
    public static final int MAX_INVALID = 100_000;

    /** The {@link #reading} of a batch without an invalid link. */
    public static final int ALL_VALID = 1;

    /** Later invalid links share one detail, so that a small body of rubbish cannot take much memory. */
    private static final int MAX_DETAILS = 10_000;

    private static final String NO_DETAIL = "Only the first " + MAX_DETAILS + " invalid links get a detail";

    private static final String REFUSED_EARLIER = "The job that first judged this batch refused it";

    /**
     * A link that is not valid. Its index counts all links of the request, from 0. It has a time only if it is a
     * well-formed record that its job refuses.
     */
    public record Invalid(
            int index, String detail, @Nullable Long time) {}

    /** A body decodes to more than the limit. */
    public static final class TooLarge extends RuntimeException {
        private TooLarge(long maxBytes, int links) {
            super("The body holds too many links for one batch: its first %d take more than the limit of %d bytes"
                    .formatted(links, maxBytes));
        }
    }

    /**
     * The heap for each byte of rows while they grow. A growing array exists twice for a moment, and the new one is
     * a quarter larger.
     */
    private static final double GROWING_PER_BYTE = 2.5;

    private static final int FIRST_COVERED_BYTES = 4 << 10;
    private static final int SAMPLED_LINKS = 256;
    private static final double ROOM_PER_FORECAST_ROW = 1.03;

    /**
     * A forecast of a batch's size is used only up to its limit divided by this, so that a wrong guess never asks
     * for more memory than the largest batch may have.
     */
    private static final int LIMIT_PER_FORECAST_BYTE = 2;

    private static final int INVALID_BYTES = 48;
    private static final int DETAIL_BYTES = 200;

    private final Rows rows;
    private final long maxBytes;
    private final List<Invalid> invalid = new ArrayList<>();

    private final LongConsumer makeRoom;
    private long coveredBytes;
    private boolean plain = true;
    private boolean isJudgedByJob;

    /** Creates an empty batch. Before it grows, {@code makeRoom} is told how much memory it may need in all. */
    public Batch(int width, long maxBytes, LongConsumer makeRoom) {
        this.makeRoom = makeRoom;
        this.maxBytes = maxBytes;
        this.rows = new Rows(width);
    }

    /** Returns the valid links, as rows of the job's source. */
    public Rows rows() {
        return rows;
    }

    public List<Invalid> invalid() {
        return invalid;
    }

    /** Returns the indexes of the invalid links and of some rows. */
    public BitSet invalidAnd(BitSet someRows) {
        BitSet indexes = new BitSet();
        invalid.forEach(link -> indexes.set(link.index()));
        int index = -1;
        for (int row = 0; row < someRows.length(); row++) {
            index = indexes.nextClearBit(index + 1);
            indexes.set(index, someRows.get(row));
        }
        return indexes;
    }

    /** Returns the number of links, valid or not. */
    public int size() {
        return rows.size() + invalid.size();
    }

    /** Returns a hash of which links are invalid. It is stored with each verdict, so it must never change. */
    public int reading() {
        int hash = 0;
        for (Invalid link : invalid) {
            hash = 31 * hash + link.index() + 1;
        }
        return invalid.isEmpty() ? ALL_VALID : 2 + Math.floorMod(hash, Integer.MAX_VALUE - 1);
    }

    /**
     * Returns a list of the records that the job found invalid, to store with the verdict. Another jar may find
     * other records invalid, and the hash in {@link #reading} is the same for many small sets.
     */
    public Optional<byte[]> note() {
        return isJudgedByJob && !invalid.isEmpty()
                ? Optional.of(VerdictNote.FORMAT.encode(new VerdictNote(
                        new Rows(1),
                        List.of(),
                        hashOfInvalid(),
                        new byte[0],
                        invalidAnd(new BitSet()).toByteArray())))
                : Optional.empty();
    }

    private long hashOfInvalid() {
        CRC32C hash = new CRC32C();
        ByteBuffer index = ByteBuffer.allocate(Integer.BYTES);
        invalid.forEach(link -> hash.update(index.putInt(0, link.index()).array()));
        return hash.getValue() + 1;
    }

    /** Tells whether a verdict, which may be from an earlier request with the same body, is on the very links that are valid now. */
    public boolean isCoveredBy(Verdict verdict) {
        return switch (verdict.reading()) {
            case Verdict.NO_READING -> true;
            case Verdict.READING_OF_FIRST_RELEASES -> plain && invalid.isEmpty();
            default -> verdict.reading() == reading() && agreesWith(verdict.note());
        };
    }

    /**
     * Returns the batch that a verdict is on, which may have only the times of its rows. That cannot be told if the verdict lists no
     * invalid records though it had some, or if this release cannot read the time of one that was valid.
     */
    public Optional<Batch> asJudgedIn(Verdict verdict) {
        if (isCoveredBy(verdict)) {
            return Optional.of(this);
        }
        BitSet wereInvalid = BitSet.valueOf(VerdictNote.of(verdict.note()).rejected());
        if (!isJudgedByJob || wereInvalid.length() > size()) {
            return Optional.empty();
        }
        Batch then = new Batch(1, maxBytes, _ -> {});
        for (int index = 0, seen = 0; index < size(); index++) {
            Invalid flaw = seen < invalid.size() && invalid.get(seen).index() == index ? invalid.get(seen++) : null;
            Long time = flaw == null ? Long.valueOf(rows.get(index - seen, 0)) : flaw.time();
            if (wereInvalid.get(index)) {
                then.addInvalid(flaw == null ? REFUSED_EARLIER : flaw.detail(), null);
            } else if (time == null) {
                return Optional.empty();
            } else {
                then.rows.add(time);
            }
        }
        return Optional.of(then).filter(_ -> then.reading() == verdict.reading());
    }

    private boolean agreesWith(byte[] note) {
        return !isJudgedByJob
                || note.length == 0
                || VerdictNote.FORMAT.decode(note).invalidRecords() == hashOfInvalid();
    }

    /** Notes that a link has a time in words, or a field that is not read. Release 0.2.0 had other rules for both. */
    public void noteNotPlain() {
        plain = false;
    }

    /** Notes that a user's job has a say in which records are valid. */
    void noteJudgedByJob() {
        isJudgedByJob = true;
    }

    /** Returns the memory that the invalid links take. */
    public long invalidBytes() {
        return (long) invalid.size() * INVALID_BYTES + (long) Math.min(invalid.size(), MAX_DETAILS) * DETAIL_BYTES;
    }

    /** Allocates exactly this many rows without text, which then need no room to grow. */
    public void reserve(int count) {
        coveredBytes = rows.encodedBytes() + (long) count * rows.width() * Long.BYTES;
        makeRoom.accept(coveredBytes);
        rows.reserve(count);
    }

    /** Like {@link #requireWithinLimit}. It also sizes the rows by the first ones, which saves copying them again and again as they grow. */
    public void noteReadTo(int position, int bodyBytes) {
        requireWithinLimit();
        if (size() == SAMPLED_LINKS) {
            double more = ROOM_PER_FORECAST_ROW * (bodyBytes - position) / position;
            long bytes = (long) ((1 + more) * rows.encodedBytes());

            if (bytes <= maxBytes / LIMIT_PER_FORECAST_BYTE) {
                cover(bytes);
                rows.reserve((int) (more * rows.size()));
                rows.reserveBytes((int) (more * rows.bytesOffset(rows.size())));
            }
        }
    }

    /**
     * Throws if the batch has outgrown its limit. Call it after each link, since a text can decode to several times
     * its size.
     */
    public void requireWithinLimit() {
        if (rows.encodedBytes() > maxBytes) {
            throw new TooLarge(maxBytes, size());
        }
        cover(rows.encodedBytes() + invalidBytes());
    }

    private void cover(long bytes) {
        if (bytes > coveredBytes) {
            coveredBytes = FIRST_COVERED_BYTES + bytes + bytes / 8;
            makeRoom.accept((long) (GROWING_PER_BYTE * coveredBytes));
        }
    }

    /** Makes the rows with negative times invalid. Such a time stands for a missing one, so its link is not merely late. */
    public void refuseTimesBefore1970() {
        if (IntStream.range(0, rows.size()).allMatch(row -> rows.get(row, 0) >= 0)) {
            return;
        }
        cover(2 * rows.encodedBytes() + invalidBytes());
        Rows all = new Rows(rows.width(), rows.size());
        all.addRange(rows, 0, rows.size());
        Queue<Invalid> others = new ArrayDeque<>(invalid);
        rows.truncate(0);
        invalid.clear();
        for (int row = 0; row < all.size() || !others.isEmpty(); ) {
            if (!others.isEmpty() && others.element().index() == size()) {
                Invalid next = others.remove();
                addInvalid(next.detail(), next.time());
            } else if (all.get(row++, 0) < 0) {
                addInvalid("time is before 1970", null);
            } else {
                rows.addCopy(all, row - 1);
            }
        }
    }

    public void addInvalid(IllegalArgumentException cause) {
        addInvalid(String.valueOf(cause.getMessage()), null);
    }

    void addInvalid(String detail, @Nullable Long time) {
        if (invalid.size() == MAX_INVALID) {
            Invalid first = invalid.getFirst();
            throw new IllegalArgumentException("More than %d links are invalid. The first is link %d: %s"
                    .formatted(MAX_INVALID, first.index(), first.detail()));
        }
        invalid.add(new Invalid(size(), invalid.size() < MAX_DETAILS ? detail : NO_DETAIL, time));
    }
}
