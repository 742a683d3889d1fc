package dev.windlass.cli.remote.ingest.records;

import com.dynatrace.hash4j.hashing.Hashing;
import dev.windlass.client.WindlassClient;
import dev.windlass.files.SortedRows;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;

/**
 * Where a job's records come from. A record that counts twice, or not at all, changes a job's result, and the
 * content alone cannot tell a second run from a file that has grown or from another with equal records. So files
 * that start alike share their keys, and each batch carries a mark, or fingerprint, of all the content and its
 * paths. The cluster then refuses any of them but the very same.
 *
 * @param keys how the batches' keys start
 * @param mark the name of an empty column in each batch
 * @param fileKeys one for the start of each file, whose memo is the mark. It finds a file that comes again beside
 *     others.
 */
record RecordSource(String keys, String mark, List<String> fileKeys) {
    /** The source to use for a cluster that has no other input. */
    static final RecordSource THE_ONLY = new RecordSource("records", "source", List.of());

    /**
     * Returns the source of some files' records.
     *
     * @param isNew whether the user has said that these are other records than any sent before
     */
    static RecordSource of(SortedRows records, List<String> files, boolean isNew) {
        List<String> paths = files.stream().map(RecordSource::realPath).sorted().toList();
        String all = records.fingerprint() + Long.toHexString(Hashing.xxh3_64().hashCharsToLong(paths.toString()));
        return new RecordSource(
                "records-" + (isNew ? all : records.fingerprintOfStart()),
                "source-" + all,
                records.fingerprintsOfStarts().stream()
                        .map(start -> "record-file-" + start)
                        .toList());
    }

    String keyOf(long batch) {
        return keys + "-" + batch;
    }

    boolean sharesAFileWithAnother(WindlassClient client) {
        return fileKeys.stream()
                .map(client::turnOf)
                .anyMatch(turn -> turn.number() > 0 && !turn.memo().equals(mark));
    }

    /** Returns a file's real path, or nothing for a pipe, which has no lasting name. */
    private static String realPath(String file) {
        try {
            return Files.isRegularFile(Path.of(file))
                    ? Path.of(file).toRealPath().toString()
                    : "";
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
