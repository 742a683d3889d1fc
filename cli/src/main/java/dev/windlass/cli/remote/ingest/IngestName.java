package dev.windlass.cli.remote.ingest;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.hash.HashCode;
import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.InvalidPathException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * Names the writer of an {@code ingest}, such as {@code ingest-monday.csv.3f1c9a0b7d2e4c68}. The same files, read in the same way, give
 * the same name on any machine, so a run that was killed is resumed by the next. Two runs that send different links must not share a
 * name, since the mark of one would let the other's windows close.
 */
public final class IngestName {
    private static final Pattern ANY = Pattern.compile("ingest-.*\\.\\p{XDigit}{16}");
    private static final int MAX_LABEL_CHARS = 60;

    /** The name depends on only this many bytes at each end of a file, since the writer must register before the files are read. */
    private static final int SAMPLE_BYTES = 64 << 10;

    private IngestName() {}

    public static boolean isOne(String writer) {
        return ANY.matcher(writer).matches();
    }

    /** Returns the name for some files, in any order. {@code reading} has the options that say how rows become links, in a fixed order. */
    static String of(List<String> files, List<String> reading) {
        Hasher all = Hashing.sha256().newHasher();
        Stream.concat(files.stream().map(IngestName::fingerprintOf).sorted(), reading.stream())
                .forEach(word -> all.putString(word, UTF_8).putByte((byte) 0));
        String label =
                files.stream().map(IngestName::labelOf).sorted().findFirst().orElseThrow();
        return "ingest-%s.%016x".formatted(label, all.hash().asLong());
    }

    private static String labelOf(String file) {
        String last = file.replaceAll("/+$", "").replaceAll(".*/", "").replaceAll("[^A-Za-z0-9_.-]", "_");
        return last.substring(0, Math.min(last.length(), MAX_LABEL_CHARS));
    }

    /**
     * Returns a fingerprint of a file or a folder. A pipe gets a random one, since it cannot be read ahead to show that a later run
     * has the same rows.
     */
    private static String fingerprintOf(String file) {
        try (Stream<Path> found = Files.walk(Path.of(file).toRealPath())) {
            List<String> samples = new ArrayList<>();
            for (Path part : found.filter(Files::isRegularFile).sorted().toList()) {
                samples.add(sampleOf(part).toString());
            }
            return samples.isEmpty() ? UUID.randomUUID().toString() : String.join(",", samples);
        } catch (IOException | InvalidPathException _) {
            // This is standard input, or else a bad path, which the later reading will report.
            return UUID.randomUUID().toString();
        }
    }

    private static HashCode sampleOf(Path file) throws IOException {
        try (RandomAccessFile bytes = new RandomAccessFile(file.toFile(), "r")) {
            byte[] head = new byte[(int) Math.min(SAMPLE_BYTES, bytes.length())];
            byte[] tail = new byte[head.length];
            bytes.readFully(head);
            bytes.seek(bytes.length() - tail.length);
            bytes.readFully(tail);
            return Hashing.sha256()
                    .newHasher()
                    .putLong(bytes.length())
                    .putBytes(head)
                    .putBytes(tail)
                    .hash();
        }
    }
}
