package dev.windlass.server.security;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.StandardOpenOption.APPEND;
import static java.nio.file.StandardOpenOption.CREATE;

import dev.windlass.cluster.RareLog;
import dev.windlass.server.http.Guard.Arrival;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Instant;
import java.util.Locale;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;
import tools.jackson.core.json.JsonWriteFeature;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.node.ObjectNode;

/** Records who asked this node for what, as lines of JSON in a bounded number of files. */
final class AuditLog {
    /** Each has files of its own, so that a flood of one kind cannot push out the records of another. */
    enum Trail {
        READ,
        INGEST,
        ADMIN,
        REFUSED
    }

    static final long FILE_BYTES = 8 << 20;
    static final int FILES = 8;

    private static final int FORMAT = 1;
    private static final int MAX_TEXT_CHARS = 4_096;

    /** In plain ASCII, a client's text can neither start a line nor steer a terminal. */
    private static final JsonMapper JSON =
            JsonMapper.builder().enable(JsonWriteFeature.ESCAPE_NON_ASCII).build();

    private final RareLog failures = new RareLog(LoggerFactory.getLogger(AuditLog.class));
    private final Path directory;
    private final long fileBytes;

    AuditLog(Path directory, long fileBytes) {
        this.directory = directory;
        this.fileBytes = fileBytes;
    }

    /** Tells whether the line was written. The status is null for a call that has no reply, or none yet. */
    boolean record(
            Trail trail, Arrival call, @Nullable Token token, byte @Nullable [] jsonBody, @Nullable Integer status) {
        ObjectNode line = JSON.createObjectNode()
                .put("format", FORMAT)
                .put("time", Instant.now().toString())
                .put("token", token == null ? null : token.name())
                .put("address", call.address())
                .put("method", call.method())
                .put("target", excerpt(call.target()))
                .put("status", status);
        if (call.idempotencyKey() != null) {
            line.put("key", excerpt(call.idempotencyKey()));
        }
        if (jsonBody != null) {
            line.put("body", excerpt(new String(jsonBody, 0, Math.min(jsonBody.length, 2 * MAX_TEXT_CHARS), UTF_8)))
                    .put("body_bytes", jsonBody.length);
        }
        try {
            append(trail, (JSON.writeValueAsString(line) + "\n").getBytes(UTF_8));
            return true;
        } catch (IOException e) {
            failures.warn("Cannot write the audit log: " + e);
            return false;
        }
    }

    /** Opens the file for each line, so that an operator may move or delete it at any time. */
    private synchronized void append(Trail trail, byte[] line) throws IOException {
        Path current = file(trail, 0);
        long bytes = current.toFile().length();
        if (bytes == 0) {
            Files.createDirectories(directory, Credentials.OWNER_ONLY);
        } else if (bytes + line.length > fileBytes) {
            for (int age = FILES - 1; age > 0; age--) {
                if (Files.exists(file(trail, age - 1))) {
                    Files.move(file(trail, age - 1), file(trail, age), StandardCopyOption.ATOMIC_MOVE);
                }
            }
        }
        Files.write(current, line, CREATE, APPEND);
    }

    private Path file(Trail trail, int age) {
        return directory.resolve(trail.name().toLowerCase(Locale.ROOT) + (age == 0 ? "" : "." + age) + ".jsonl");
    }

    private static String excerpt(String text) {
        String safe = Secrets.redact(text);
        return safe.substring(0, Math.min(safe.length(), MAX_TEXT_CHARS));
    }
}
