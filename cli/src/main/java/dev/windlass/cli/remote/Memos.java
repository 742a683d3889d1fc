package dev.windlass.cli.remote;

import dev.windlass.api.Rows;
import dev.windlass.client.Turn;
import dev.windlass.client.WindlassClient;
import dev.windlass.client.WindlassException;
import dev.windlass.files.FileLinks;
import java.net.HttpURLConnection;
import java.util.function.UnaryOperator;

/** Keeps a text in the cluster, as the memo of a lasting key. */
final class Memos {
    private Memos() {}

    /** Returns the memo from before the change, which is empty at first. A change that is made twice must change nothing more. */
    static String update(WindlassClient client, String key, UnaryOperator<String> change) {
        Turn turn = client.turnOf(key);
        while (true) {
            String earlier = turn.memo();
            Turn next = new Turn(turn.number() + 1, change.apply(earlier));
            if (next.memo().equals(earlier)) {
                return earlier;
            }
            try {
                var _ = client.send(
                        FileBatches.encode(key, new Rows(FileLinks.WIDTH)).inTurn(next));
            } catch (WindlassException e) {
                if (e.status() != HttpURLConnection.HTTP_CONFLICT) {
                    throw e;
                }
            }
            // Another run may have taken the turn first.
            turn = client.turnOf(key);
            if (turn.equals(next)) {
                return earlier;
            }
        }
    }
}
