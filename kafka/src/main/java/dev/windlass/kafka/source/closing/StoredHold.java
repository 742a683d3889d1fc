package dev.windlass.kafka.source.closing;

import dev.windlass.client.Turn;
import dev.windlass.kafka.source.delivery.LastingKeys;
import dev.windlass.kafka.source.time.Hold;
import dev.windlass.kafka.source.time.Watermark;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * Stores in the cluster how long a group has waited for lagging partitions (its {@link Hold}), so that a source
 * goes on counting where the others have left off.
 */
final class StoredHold {
    private static final Duration INTERVAL = Duration.ofMillis(500);

    private final LastingKeys keys;
    private final String key;
    private final Watermark watermark;

    /** What the key held when this source last read or wrote it. */
    private @Nullable Hold known;

    private long dueNanos = System.nanoTime();

    StoredHold(LastingKeys keys, Watermark watermark) {
        this.keys = keys;
        this.watermark = watermark;
        key = keys.prefix() + "hold";
    }

    /** Gives the watermark the waiting time that earlier sources have stored, unless that has been done already. */
    void recall() {
        if (known == null) {
            Hold earlier = Hold.parse(keys.get(key).memo());
            watermark.takeOver(earlier);
            known = earlier;
        }
    }

    /**
     * Stores the time waited for lagging partitions if it has changed. Call it often: it asks the cluster only
     * during such a wait, or just after one.
     */
    void store() {
        Hold own = Hold.parse(watermark.hold().word());
        if (own.equals(known) || System.nanoTime() - dueNanos < 0) {
            return;
        }
        Turn stored = keys.get(key);
        watermark.countAtLeast(Hold.parse(stored.memo()));
        String word = watermark.hold().word();
        keys.offer(key, new Turn(stored.number() + 1, word));
        known = Hold.parse(word);
        dueNanos = System.nanoTime() + INTERVAL.toNanos();
    }
}
