package dev.windlass.cli.remote;

import com.dynatrace.hash4j.hashing.Hashing;
import dev.windlass.api.Rows;
import dev.windlass.client.KeyState;
import dev.windlass.client.Turn;
import dev.windlass.client.WindlassClient;
import dev.windlass.client.WindlassException;
import dev.windlass.client.WindowReader;
import dev.windlass.components.link.Link;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.net.HttpURLConnection;
import java.nio.ByteBuffer;
import java.nio.LongBuffer;
import java.time.Duration;
import java.util.Base64;
import java.util.List;
import java.util.Objects;

/**
 * Hashes of the links that the cluster has with times in one closed window: those in the window, and those that files have had restamped.
 *
 * <p>The latter have lost their times. So they go under a numbered series of keys for the window, and each key's memo lists its
 * links. The key also tells which of those were rejected, so one write adds the links and makes them known.
 */
final class KnownLinks {
    /** So many hashes fit into a memo. */
    static final int PER_KEY = 380;

    private final WindlassClient client;
    private final long window;
    private final LongSet hashes = new LongOpenHashSet();
    private final boolean hasReadWindow;
    private long keysRead;

    /** Waits for the window to be published. */
    KnownLinks(WindlassClient client, long window, Duration patience) {
        this.client = client;
        this.window = window;
        this.hasReadWindow = readWindow(patience);
        catchUp();
    }

    static long hashOf(Rows links, int row) {
        Link link = Link.FORMAT.read(links, row);
        return hashOf(link.src().toString(), link.dst().toString(), link.time(), link.kind());
    }

    static Turn listing(long[] links) {
        ByteBuffer listed = ByteBuffer.allocate(links.length * Long.BYTES);
        listed.asLongBuffer().put(links);
        return new Turn(1, Base64.getEncoder().encodeToString(listed.array()));
    }

    /** It has not if the window's links have expired, or the token may not read them. */
    boolean hasReadWindow() {
        return hasReadWindow;
    }

    boolean has(long link) {
        return hashes.contains(link);
    }

    String nextKey() {
        return "restamped-" + window + "-" + keysRead;
    }

    /** Reads the keys that this run, or any other, has used since the last call. */
    void catchUp() {
        for (KeyState key = client.stateOf(nextKey()); key.number() > 0; key = client.stateOf(nextKey())) {
            noteNextKey(key.memo(), key.rejected());
        }
    }

    void noteNextKey(String memo, List<Integer> rejected) {
        LongBuffer listed = ByteBuffer.wrap(Base64.getDecoder().decode(memo)).asLongBuffer();
        for (int index = 0; index < listed.limit(); index++) {
            if (!rejected.contains(index)) {
                hashes.add(listed.get(index));
            }
        }
        keysRead++;
    }

    private boolean readWindow(Duration patience) {
        if (window < 0) {
            return true;
        }
        try {
            WindowReader reader = client.window(window, patience);
            if (reader.summary().links() > 0) {
                try (var links = reader.links()) {
                    links.forEach(link -> hashes.add(
                            hashOf(link.src(), link.dst(), link.time(), Objects.requireNonNullElse(link.kind(), ""))));
                }
            }
            return true;
        } catch (WindlassException e) {
            if (e.status() != HttpURLConnection.HTTP_GONE && e.status() != HttpURLConnection.HTTP_FORBIDDEN) {
                throw e;
            }
            return false;
        }
    }

    /** Memos hold it, so it must never change. */
    static long hashOf(String src, String dst, long time, String kind) {
        return src.compareTo(dst) > 0
                ? hashOf(dst, src, time, kind)
                : Hashing.xxh3_64()
                        .hashStream()
                        .putString(src)
                        .putString(dst)
                        .putLong(time)
                        .putString(kind)
                        .getAsLong();
    }
}
