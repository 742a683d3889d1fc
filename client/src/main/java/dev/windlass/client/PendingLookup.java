package dev.windlass.client;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.net.HttpURLConnection;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.ObjectReader;

/** One call of a {@link LookupPipeline}: its command, its deadline and the reading of its reply. */
final class PendingLookup {
    private static final int MAX_IDS = 1_000;
    private static final int MAX_ID_BYTES = 128;
    private static final ObjectReader ACCOUNTS = Json.MAPPER.readerFor(WindowReader.Account.class);
    private static final ObjectReader WINDOWS = Json.MAPPER.readerFor(Dated.class);

    private record Dated(long window) {}

    final CompletableFuture<LatestAccounts> answer = new CompletableFuture<>();
    final byte[] command;
    final long patienceNanos;
    final long deadlineNanos;
    private final List<String> ids;

    // The pipeline's lock guards these.
    int refusals;
    long retryAtNanos;

    PendingLookup(List<String> ids, Duration deadline) {
        if (ids.isEmpty() || ids.size() > MAX_IDS) {
            throw new IllegalArgumentException("A lookup takes 1 to " + MAX_IDS + " ids, not " + ids.size());
        }
        this.ids = List.copyOf(ids);
        List<byte[]> spelled = new ArrayList<>(ids.size());
        this.ids.forEach(id -> spelled.add(bytesOf(id)));
        this.command = RespLine.command("MGET", spelled);
        this.patienceNanos = deadline.toNanos();
        this.deadlineNanos = System.nanoTime() + patienceNanos;
    }

    /** Half a surrogate pair would be sent as a question mark, and so as another id. */
    private static byte[] bytesOf(String id) {
        byte[] bytes = id.getBytes(UTF_8);
        if (bytes.length > MAX_ID_BYTES || !new String(bytes, UTF_8).equals(id)) {
            throw new IllegalArgumentException("An id is valid Unicode of up to " + MAX_ID_BYTES + " bytes");
        }
        return bytes;
    }

    void take(List<byte @Nullable []> values) {
        if (values.size() != ids.size()) {
            throw new IllegalStateException("A node has answered " + ids.size() + " ids with " + values.size());
        }
        Long window = null;
        List<WindowReader.Account> accounts = new ArrayList<>(ids.size());
        for (int index = 0; index < ids.size(); index++) {
            byte[] json = values.get(index);
            if (json != null && window == null) {
                window = WINDOWS.<Dated>readValue(json).window();
            }
            accounts.add(json == null ? new WindowReader.Account(ids.get(index), null, 0) : ACCOUNTS.readValue(json));
        }
        answer.complete(new LatestAccounts(window, accounts));
    }

    /** Takes an error that no other node would answer differently. */
    void fail(String error) {
        int status = error.startsWith("NOAUTH")
                ? HttpURLConnection.HTTP_UNAUTHORIZED
                : error.startsWith("NOPERM") ? HttpURLConnection.HTTP_FORBIDDEN : HttpURLConnection.HTTP_BAD_REQUEST;
        fail(status, error.substring(error.indexOf(' ') + 1));
    }

    void fail(int status, String message) {
        answer.completeExceptionally(new WindlassException(status, message, null));
    }
}
