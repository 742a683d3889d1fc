package dev.windlass.kafka.source.closing;

import dev.windlass.client.Turn;
import dev.windlass.kafka.source.delivery.LastingKeys;
import dev.windlass.kafka.source.time.Hold;
import dev.windlass.kafka.source.time.Watermark;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/** Keeps a group's {@link Hold} in the cluster, so that a source goes on counting where the others have left off. */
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

    /** Tells the watermark what earlier sources have stored, unless it has heard that. */
    void recall() {
        if (known == null) {
            Hold earlier = Hold.parse(keys.get(key).memo());
            watermark.takeOver(earlier);
            known = earlier;
        }
    }

    /** Stores the hold if it has changed. Call it often: it asks the cluster only while there is a hold, or has just been one. */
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
