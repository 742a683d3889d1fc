package dev.windlass.server.security;

import static java.nio.charset.StandardCharsets.US_ASCII;

import dev.windlass.cluster.RareLog;
import dev.windlass.text.Sizes;
import java.io.ByteArrayOutputStream;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;
import java.time.LocalDate;
import java.time.ZoneOffset;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BiConsumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One of a node's audit logs: what it writes, what it keeps, and how it tells of a line that is lost. */
final class AuditLog {
    private static final Logger LOG = LoggerFactory.getLogger(AuditLog.class);
    private static final long MAX_FILE_BYTES = 16 << 20;
    private static final int MIN_FILES = 8;

    /** A token may write this fraction of the log's size in a day, even when others have filled the log. */
    private static final int DAILY_PARTS = 1_000;

    private static final double NEARLY_FULL = 0.8;

    /** The kinds of call. Each has a log of its own, so that a flood of one kind cannot push out the records of another. */
    enum Kind {
        /**
         * Lines about reads are safe from deletion for a day, which gives an operator the time to ship them. Keeping all would soon
         * stop a busy service for good.
         */
        READ(Duration.ofDays(1)),
        INGEST(Duration.ZERO),
        /**
         * Every change other than input. Only these lines are synced, and they are kept for their full time however much room they
         * take.
         */
        ADMIN(ChronoUnit.MILLENNIA.getDuration()),
        REFUSED(Duration.ZERO);

        /** No line younger than this is deleted to make room. */
        private final Duration safeAge;

        Kind(Duration safeAge) {
            this.safeAge = safeAge;
        }

        String word() {
            return name().toLowerCase(Locale.ROOT);
        }
    }

    /** Lines that share one write. */
    static final class Group {
        private final ByteArrayOutputStream lines = new ByteArrayOutputStream();
        private long lostBefore;
        private boolean isWritten;
    }

    private final RareLog failures = new RareLog(LOG);
    private final RareLog crowding = new RareLog(LOG);
    private final Kind kind;
    private final AuditOptions options;
    private final InstantSource clock;
    private final BiConsumer<String, String> onLoss;
    private final AuditFiles files;
    private final long fileBytes;
    private final AtomicLong unwritten = new AtomicLong();
    private final Map<String, Long> bytesTodayByToken = new ConcurrentHashMap<>();
    private final ReadCounts counts = new ReadCounts();
    private volatile boolean lacksCounts;
    private volatile boolean isEnding;
    private Group gathering = new Group();
    private LocalDate today;
    private volatile double fill;

    /** {@code onLoss} is called with the log's name and the cause when a line is lost. */
    AuditLog(Path directory, Kind kind, AuditOptions options, InstantSource clock, BiConsumer<String, String> onLoss) {
        this.kind = kind;
        this.options = options;
        this.clock = clock;
        this.onLoss = onLoss;
        today = LocalDate.ofInstant(clock.instant(), ZoneOffset.UTC);
        fileBytes = Math.min(MAX_FILE_BYTES, options.bytes / MIN_FILES);
        files = new AuditFiles(directory, kind.word(), fileBytes, clock);
    }

    /** Tells whether this log keeps only each token's number of calls in each minute, instead of a line for each call. */
    boolean countsOnly() {
        return kind == Kind.READ && options.reads == AuditOptions.Reads.COUNTS;
    }

    /**
     * Writes all pending counts, including those of the present minute. Call it when the process is about to end. A read that comes
     * later is written before it is answered.
     */
    void finish() {
        isEnding = true;
        writeCountsUpTo(clock.instant().plus(Duration.ofMinutes(1)));
    }

    /**
     * Writes the counts of the minutes that have ended by a time. If that fails, further reads are refused until it works, as they
     * are when an ordinary line cannot be written.
     */
    private void writeCountsUpTo(Instant time) {
        try {
            counts.writeUpTo(time, this::appendCounts);
            lacksCounts = false;
        } catch (IOException e) {
            lacksCounts = true;
            failures.warn("Cannot write the audit log '%s': %s".formatted(kind.word(), e));
        }
    }

    private synchronized void appendCounts(byte[] lines) throws IOException {
        files.append(lines, false);
    }

    /** Tells whether the line was written. If not, the caller must refuse the call. */
    boolean tryRecord(AuditLine line) {
        return write(add(line));
    }

    /** Queues a line for the next {@link #write}, which the caller must make sure happens. */
    Group add(AuditLine line) {
        if (countsOnly() && line.token() != null) {
            Group counted = new Group();
            if (!lacksCounts) {
                counts.add(clock.instant(), line.token().name(), line.calls());
                if (isEnding) {
                    finish();
                }
                counted.isWritten = !lacksCounts;
            }
            return counted;
        }
        long lostBefore = unwritten.get() == 0 ? 0 : unwritten.getAndSet(0);
        byte[] json = line.toJson(clock.instant(), lostBefore);
        if (!kind.safeAge.isZero() && line.token() != null) {
            bytesTodayByToken.merge(line.token().name(), (long) json.length, Long::sum);
        }
        synchronized (this) {
            gathering.lines.writeBytes(json);
            gathering.lostBefore += lostBefore;
            return gathering;
        }
    }

    /** Writes a group unless that has been tried, and tells whether it is written. If not, the caller must refuse its call. */
    synchronized boolean write(Group group) {
        if (group.equals(gathering)) {
            gathering = new Group();
            try {
                files.append(group.lines.toByteArray(), kind == Kind.ADMIN);
                group.isWritten = true;
            } catch (IOException e) {
                unwritten.addAndGet(group.lostBefore);
                failures.warn("Cannot write the audit log '%s': %s".formatted(kind.word(), e));
            }
        }
        return group.isWritten;
    }

    /** Records a call that goes on in any case. A change that cannot be written goes to the node's own log. */
    void record(AuditLine line) {
        if (!tryRecord(line)) {
            unwritten.incrementAndGet();
            onLoss.accept(kind.word(), "unwritten");
            if (kind == Kind.ADMIN) {
                LOG.warn(
                        "The audit log lacks this change: {}",
                        new String(line.toJson(clock.instant(), 0), US_ASCII).strip());
            }
        }
    }

    /** Tells whether the log has used up its space, and may delete nothing. */
    boolean isFull() {
        return fill > 1;
    }

    /** Returns the part of the log's size that is taken by lines which may not be deleted. */
    double fill() {
        return fill;
    }

    /** Tells whether the log is full and a token has used up its daily allowance of it. */
    boolean isFullFor(Token token) {
        return isFull() && bytesTodayByToken.getOrDefault(token.name(), 0L) > options.bytes / DAILY_PARTS;
    }

    /** Writes the counts that are due, and deletes and compresses older files. For one thread, which calls it every few seconds. */
    void tidy() {
        writeCountsUpTo(clock.instant());
        LocalDate day = LocalDate.ofInstant(clock.instant(), ZoneOffset.UTC);
        if (!day.equals(today)) {
            today = day;
            bytesTodayByToken.clear();
        }
        try {
            files.look();
            for (List<File> plain = trim(); !plain.isEmpty(); plain = trim()) {
                files.compress(plain.getLast());
            }
        } catch (IOException e) {
            failures.warn("Cannot tidy the audit log '%s': %s".formatted(kind.word(), e));
        }
    }

    /**
     * Deletes the older files that are over the limits of age and size, and returns those that are left to
     * compress.
     */
    private List<File> trim() throws IOException {
        List<File> older = files.older();
        long excess = fileBytes + older.stream().mapToLong(File::length).sum() - options.bytes;
        Instant oldestKept = clock.instant().minus(options.age);
        int deleted = 0;
        for (File file : older) {
            Instant lastLine = Instant.ofEpochMilli(file.lastModified());
            if (lastLine.isBefore(oldestKept)) {
                LOG.info("The audit log's file {} is older than --audit-keep, and is deleted", file.getName());
            } else if (excess > 0 && !isSafe(file)) {
                onLoss.accept(kind.word(), "size");
                crowding.warn("The audit log '%s' has reached --audit-size %s, so its lines up to %s are deleted early"
                        .formatted(kind.word(), Sizes.format(options.bytes), lastLine));
            } else {
                break;
            }
            excess -= file.length();
            Files.deleteIfExists(file.toPath());
            deleted++;
        }
        List<File> left = older.subList(deleted, older.size());
        setFill(fileBytes
                + left.stream().filter(this::isSafe).mapToLong(File::length).sum());
        return left.stream().filter(file -> !AuditFiles.isCompressed(file)).toList();
    }

    private boolean isSafe(File file) {
        return !kind.safeAge.isZero()
                && !Instant.ofEpochMilli(file.lastModified())
                        .isBefore(clock.instant().minus(kind.safeAge));
    }

    private void setFill(long safeBytes) {
        double before = fill;
        long limitBytes = kind == Kind.READ ? options.dayOfReadsBytes() : options.bytes;
        fill = (double) safeBytes / limitBytes;
        if ((before <= NEARLY_FULL && fill > NEARLY_FULL) || (before <= 1 && isFull())) {
            LOG.warn(
                    "The audit log '{}' takes {}% of --audit-size {} for lines that it may not delete. From 100% on, busy"
                            + " tokens get a 503. Move its older files away, or raise the size",
                    kind.word(), Math.round(100 * fill), Sizes.format(limitBytes));
        }
    }
}
