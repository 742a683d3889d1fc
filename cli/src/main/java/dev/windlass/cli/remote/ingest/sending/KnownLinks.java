package dev.windlass.cli.remote.ingest.sending;

import com.dynatrace.hash4j.hashing.Hashing;
import com.google.common.base.Suppliers;
import dev.windlass.api.Rows;
import dev.windlass.client.KeyState;
import dev.windlass.client.Turn;
import dev.windlass.client.VerdictTerms;
import dev.windlass.client.WindlassClient;
import dev.windlass.client.WindlassException;
import dev.windlass.client.WindowReader;
import dev.windlass.components.link.Link;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.io.UncheckedIOException;
import java.net.HttpURLConnection;
import java.nio.ByteBuffer;
import java.nio.LongBuffer;
import java.time.Duration;
import java.util.Base64;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Stream;

/**
 * Hashes of the links that the cluster has with times in one window: those in the window, and those that files have
 * had restamped.
 *
 * <p>The latter have lost their times. So they go under a numbered series of keys for the window, and the text
 * stored with each key (its memo) lists its links, and the earliest time that they can have got. The key also tells
 * which of those were rejected, so one write adds the links and makes them known.
 */
public final class KnownLinks {
    /** The most link hashes for one key, which is as many as fit into the text stored with it. */
    public static final int PER_KEY = 380;

    /**
     * In a key's stored text, this value ends the list of hashes, and the earliest time follows. Release 0.5.0
     * wrote neither.
     */
    private static final long END_OF_HASHES = 0;

    private static final int MOST_ATTEMPTS = 20;

    private final WindlassClient client;
    private final long window;
    private final long windowEnd;
    private final Long2IntOpenHashMap timesInWindow = new Long2IntOpenHashMap();
    private final Long2IntOpenHashMap timesRestamped = new Long2IntOpenHashMap();
    private final Long2ObjectMap<Sighting> lastRestamped = new Long2ObjectOpenHashMap<>();
    private final Supplier<Boolean> isWindowRead;
    private long keysRead;

    public KnownLinks(WindlassClient client, long window, long windowEnd, Duration patience) {
        this.client = client;
        this.window = window;
        this.windowEnd = windowEnd;
        this.isWindowRead = Suppliers.memoize(() -> download(patience));
        catchUp();
    }

    public static long hashOf(Rows links, int row) {
        Link link = Link.FORMAT.read(links, row);
        return hashOf(link.src().toString(), link.dst().toString(), link.time(), link.kind());
    }

    public static long hashOf(dev.windlass.client.Link link) {
        return hashOf(link.src(), link.dst(), link.time(), Objects.requireNonNullElse(link.kind(), ""));
    }

    public static Turn listing(long[] links, long earliestTime) {
        ByteBuffer listed = ByteBuffer.allocate((links.length + 2) * Long.BYTES);
        listed.asLongBuffer().put(links).put(END_OF_HASHES).put(earliestTime);
        return new Turn(1, Base64.getEncoder().encodeToString(listed.array()));
    }

    /** Waits for the window to be published. Returns false if its links have expired, or the token may not read them. */
    public boolean readWindow() {
        return isWindowRead.get();
    }

    public int timesInWindow(long link) {
        return timesInWindow.get(link);
    }

    public int timesRestamped(long link) {
        return timesRestamped.get(link);
    }

    /** Returns when a link that files have had restamped was last added. */
    public Optional<Sighting> restamped(long link) {
        return Optional.ofNullable(lastRestamped.get(link));
    }

    public String nextKey() {
        return "restamped-" + window + "-" + keysRead;
    }

    /** Reads the keys that this run, or any other, has used since the last call. */
    public void catchUp() {
        for (KeyState key = client.stateOf(nextKey()); key.number() > 0; key = client.stateOf(nextKey())) {
            noteNextKey(key.memo(), key.rejected(), client.termsOf(nextKey()).map(VerdictTerms::from));
        }
    }

    /**
     * Adds the restamped links that the next key's stored text lists, except the rejected ones. {@code openFrom} is
     * the time that the cluster gave them, if that is known.
     */
    public void noteNextKey(String memo, List<Integer> rejected, Optional<Long> openFrom) {
        LongBuffer listed = ByteBuffer.wrap(Base64.getDecoder().decode(memo)).asLongBuffer();
        boolean hasTime = listed.limit() > 2 && listed.get(listed.limit() - 2) == END_OF_HASHES;
        long earliest = hasTime ? listed.get(listed.limit() - 1) : windowEnd;
        Sighting sighting =
                openFrom.map(time -> Sighting.at(Math.max(earliest, time))).orElse(Sighting.from(earliest));
        for (int index = 0; index < listed.limit() - (hasTime ? 2 : 0); index++) {
            if (!rejected.contains(index)) {
                lastRestamped.put(listed.get(index), sighting);
                timesRestamped.addTo(listed.get(index), 1);
            }
        }
        keysRead++;
    }

    private boolean download(Duration patience) {
        if (window < 0) {
            return true;
        }
        return tryToRead(() -> {
            timesInWindow.clear();
            WindowReader reader = client.window(window, patience);
            if (reader.summary().links() > 0) {
                try (var links = reader.links()) {
                    links.forEach(link -> timesInWindow.addTo(hashOf(link), 1));
                }
            }
        });
    }

    /**
     * Passes the links that a window has accepted so far to {@code consumer}, from the start again after a broken export. Returns
     * false if they cannot be read.
     */
    public static boolean readAccepted(
            WindlassClient client, long window, Consumer<Stream<dev.windlass.client.Link>> consumer) {
        return tryToRead(() -> {
            try (var links = client.acceptedLinks(window)) {
                consumer.accept(links);
            }
        });
    }

    /** Returns false if what is to be read has expired, or the token may not read it. A read that breaks off is run again. */
    public static boolean tryToRead(Runnable read) {
        try {
            runUntilWhole(read);
            return true;
        } catch (WindlassException e) {
            if (e.status() != HttpURLConnection.HTTP_GONE && e.status() != HttpURLConnection.HTTP_FORBIDDEN) {
                throw e;
            }
            return false;
        }
    }

    /** Repeats a read until its export is complete. It needs no pause, since the client waits for a node at the start of each export. */
    private static void runUntilWhole(Runnable read) {
        for (int attempt = 1; ; attempt++) {
            try {
                read.run();
                return;
            } catch (UncheckedIOException e) {
                if (attempt == MOST_ATTEMPTS) {
                    throw e;
                }
            }
        }
    }

    /** Returns a link's hash. It is stored in the cluster, so it must never change. */
    public static long hashOf(String src, String dst, long time, String kind) {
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
