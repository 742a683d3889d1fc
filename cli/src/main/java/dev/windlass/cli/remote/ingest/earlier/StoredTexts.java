package dev.windlass.cli.remote.ingest.earlier;

import dev.windlass.api.Rows;
import dev.windlass.cli.remote.ingest.sending.FileBatches;
import dev.windlass.client.Turn;
import dev.windlass.client.WindlassClient;
import dev.windlass.client.WindlassException;
import dev.windlass.files.FileLinks;
import java.net.HttpURLConnection;
import java.util.function.BiConsumer;
import java.util.function.UnaryOperator;

/**
 * Stores a short text in the cluster, as the <em>memo</em> of an idempotency key that never expires.
 *
 * @param sendEmpty sends a batch without rows under a key, which is how a memo is written
 */
public record StoredTexts(WindlassClient client, BiConsumer<String, Turn> sendEmpty) {
    private static final int KEY_REUSED = 422;

    static StoredTexts ofLinks(WindlassClient client) {
        return new StoredTexts(client, (key, turn) -> {
            var _ = client.send(
                    FileBatches.encode(key, new Rows(FileLinks.WIDTH)).inTurn(turn));
        });
    }

    public String read(String key) {
        return client.turnOf(key).memo();
    }

    /**
     * Applies {@code change} to the text stored under a key, and returns the text from before, which is empty at first. Applying
     * {@code change} twice must give the same as applying it once.
     */
    public String update(String key, UnaryOperator<String> change) {
        Turn turn = client.turnOf(key);
        while (true) {
            String earlier = turn.memo();
            Turn next = new Turn(turn.number() + 1, change.apply(earlier));
            if (next.memo().equals(earlier)) {
                return earlier;
            }
            try {
                sendEmpty.accept(key, next);
            } catch (WindlassException e) {
                // Both statuses mean that another command wrote first. Its empty batch may differ from ours by its
                // file's name, and so count as a reused key.
                if (e.status() != HttpURLConnection.HTTP_CONFLICT && e.status() != KEY_REUSED) {
                    throw e;
                }
            }
            // Read the key again, since another run may have written to it first.
            turn = client.turnOf(key);
            if (turn.equals(next)) {
                return earlier;
            }
        }
    }
}
