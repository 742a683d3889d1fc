package dev.windlass.server.security;

import dev.windlass.cluster.disk.DiskCalls;
import dev.windlass.cluster.disk.DurableFiles;
import java.io.File;
import java.io.FileOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Instant;
import java.time.InstantSource;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.time.temporal.ChronoUnit;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.stream.Stream;
import java.util.zip.Deflater;
import java.util.zip.GZIPOutputStream;
import org.apache.commons.io.IOUtils;
import org.jspecify.annotations.Nullable;

/**
 * The files of one audit log: the current one, and older ones with a time in their names. Any thread may append, and one at a
 * time may work on the older files.
 */
final class AuditFiles {
    private static final String PLAIN = ".jsonl";
    private static final String COMPRESSED = ".jsonl.gz";
    private static final DateTimeFormatter FILE_TIME =
            DateTimeFormatter.ofPattern("uuuuMMdd'T'HHmmss.SSS'Z'", Locale.ROOT).withZone(ZoneOffset.UTC);
    private static final int BUFFER_BYTES = 64 << 10;

    private final Path current;
    private final Path directory;
    private final String name;
    private final long fileBytes;
    private final InstantSource clock;

    /** The current file. It is a stream and not a channel, which an interrupt of any one caller would close. */
    private @Nullable FileOutputStream out;

    private long bytes;
    private Instant day = Instant.EPOCH;

    AuditFiles(Path directory, String name, long fileBytes, InstantSource clock) {
        this.current = directory.resolve(name + PLAIN);
        this.directory = directory;
        this.name = name;
        this.fileBytes = fileBytes;
        this.clock = clock;
    }

    /** Returns once the line would survive a crash of the node or, if it is {@code synced}, a power cut. */
    synchronized void append(byte[] line, boolean synced) throws IOException {
        try (var _ = DiskCalls.OF_PROCESS.begin()) {
            // Check first that the file has not been moved. One that was moved to another disk is deleted here, with
            // all that is still written to it.
            look();
            if (bytes > 0 && bytes + line.length > fileBytes) {
                rotate();
            }
            FileOutputStream file = out == null ? open() : out;
            file.write(line);
            bytes += line.length;
            if (synced) {
                file.getFD().sync();
            }
        } catch (IOException e) {
            close();
            throw e;
        }
    }

    /** Lets go of a current file that has been moved, and sets aside one of an earlier day, so that it can expire. */
    synchronized void look() throws IOException {
        File file = current.toFile();
        if (out == null || file.length() != bytes) {
            close();
            bytes = file.length();
            day = dayOf(Instant.ofEpochMilli(file.lastModified()));
        }
        if (bytes > 0 && day.isBefore(dayOf(clock.instant()))) {
            rotate();
        }
    }

    /** Returns the older files, in the order of their last lines. Those of earlier releases have a number for a time. */
    List<File> older() {
        File[] found = directory
                .toFile()
                .listFiles((_, file) -> file.startsWith(name + ".")
                        && !file.equals(name + PLAIN)
                        && (file.endsWith(PLAIN) || file.endsWith(COMPRESSED)));
        record Dated(File file, long millis) {}
        return Stream.of(Objects.requireNonNullElse(found, new File[0]))
                .map(file -> new Dated(file, file.lastModified()))
                .sorted(Comparator.comparingLong(Dated::millis).thenComparing(Dated::file))
                .map(Dated::file)
                .toList();
    }

    static boolean isCompressed(File file) {
        return file.getName().endsWith(COMPRESSED);
    }

    /** Replaces an older file. After a crash the original is still there, and is compressed again. */
    void compress(File file) throws IOException {
        Path partial = directory.resolve(name + ".partial");
        try (OutputStream zipped = new GZIPOutputStream(Files.newOutputStream(partial), BUFFER_BYTES) {
            {
                def.setLevel(Deflater.BEST_SPEED);
            }
        }) {
            Files.copy(file.toPath(), zipped);
        }
        Files.setLastModifiedTime(partial, Files.getLastModifiedTime(file.toPath()));
        DurableFiles.sync(partial);
        Files.move(partial, directory.resolve(file.getName() + ".gz"), StandardCopyOption.ATOMIC_MOVE);
        DurableFiles.sync(directory);
        Files.delete(file.toPath());
    }

    private FileOutputStream open() throws IOException {
        Files.createDirectories(directory, Credentials.OWNER_ONLY);
        FileOutputStream file = new FileOutputStream(current.toFile(), true);
        out = file;
        day = dayOf(clock.instant());
        if (bytes == 0) {
            DurableFiles.sync(directory);
        } else if (endsInsideALine()) {
            file.write('\n');
            bytes++;
        }
        return file;
    }

    /**
     * Tells whether the file ends in half a line, as after a full disk or a power cut. That must not spoil the next
     * line.
     */
    private boolean endsInsideALine() throws IOException {
        try (RandomAccessFile file = new RandomAccessFile(current.toFile(), "r")) {
            file.seek(bytes - 1);
            return file.read() != '\n';
        }
    }

    private void rotate() throws IOException {
        close();
        Instant time = clock.instant().truncatedTo(ChronoUnit.MILLIS);
        while (Files.exists(olderFile(time, PLAIN)) || Files.exists(olderFile(time, COMPRESSED))) {
            time = time.plusMillis(1);
        }
        if (Files.exists(current)) {
            Files.move(current, olderFile(time, PLAIN), StandardCopyOption.ATOMIC_MOVE);
        }
        bytes = 0;
    }

    private Path olderFile(Instant time, String ending) {
        return directory.resolve(name + "." + FILE_TIME.format(time) + ending);
    }

    private void close() {
        // Every line has been handed to the system already.
        IOUtils.closeQuietly(out);
        out = null;
    }

    private static Instant dayOf(Instant time) {
        return time.truncatedTo(ChronoUnit.DAYS);
    }
}
