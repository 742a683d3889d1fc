package dev.windlass.kafka.source.closing;

import dev.windlass.client.Turn;
import dev.windlass.kafka.source.delivery.LastingKeys;
import dev.windlass.kafka.source.time.Watermark;

/**
 * Stores in the cluster that all of Kafka was down, until a source has waited for the producers after that. So the next source waits
 * too if this one ends first. A commit cannot tell it, since Kafka takes none meanwhile. Any thread may use it.
 */
final class StoredOutage {
    private static final String DOWN = "down";
    private static final String OVER = "over";

    private final LastingKeys keys;
    private final String key;
    private final Watermark watermark;
    private boolean hasRecalled;

    /** Whether this source has stored or found an outage, and has yet to end it. */
    private boolean isOpen;

    StoredOutage(LastingKeys keys, Watermark watermark) {
        this.keys = keys;
        this.watermark = watermark;
        key = keys.prefix() + "outage";
    }

    /** Tells the watermark of an outage that an earlier source has stored, unless that has been done already. */
    synchronized void recall() {
        if (!hasRecalled && keys.get(key).memo().equals(DOWN)) {
            watermark.noteKafkaOutage();
            isOpen = true;
        }
        hasRecalled = true;
    }

    /** Notes that no broker answers. */
    synchronized void begin() {
        store(DOWN);
        isOpen = true;
    }

    /** Ends the outage if the watermark, which has just seen Kafka, no longer waits for any producer. */
    synchronized void endIfRecovered() {
        if (isOpen && !watermark.isRecovering()) {
            store(OVER);
            isOpen = false;
        }
    }

    private void store(String state) {
        Turn stored = keys.get(key);
        if (!stored.memo().equals(state)) {
            keys.offer(key, new Turn(stored.number() + 1, state));
        }
    }
}
