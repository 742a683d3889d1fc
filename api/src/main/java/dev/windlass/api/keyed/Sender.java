package dev.windlass.api.keyed;

import dev.windlass.api.Combiner;
import dev.windlass.api.Keys;
import dev.windlass.api.Outbox;
import dev.windlass.api.Rows;
import org.jspecify.annotations.Nullable;

/**
 * Sends typed messages through an outbox, for as long as that is valid.
 *
 * <p>With a combiner, messages without bytes wait in a direct-mapped cache, where those for a busy key meet and are
 * folded. Unlike a hash table it never probes or grows, and it fits in the processor's cache.
 */
final class Sender<K, M> {
    private static final int CACHE_LINES = 1 << 14;

    /** A round with fewer messages would spend more on making the cache than the cache saves. */
    private static final int CACHE_FROM_MESSAGES = CACHE_LINES / 4;

    private final Pairs<K, M> pairs;
    private final Outbox outbox;
    private final @Nullable Combiner combiner;
    private final boolean hasBytes;
    private final Rows message;
    private final Rows cache;
    private boolean[] isHeld = {};
    private int sentUncached;

    Sender(Pairs<K, M> pairs, Outbox outbox, @Nullable Combiner combiner) {
        this.pairs = pairs;
        this.outbox = outbox;
        this.combiner = combiner;
        this.hasBytes = pairs.hasBytes();
        this.message = new Rows(pairs.width(), 1);
        this.cache = new Rows(pairs.width());
        message.add();
    }

    void send(K to, M value) {
        if (hasBytes) {
            message.truncate(0);
            pairs.add(to, value, message);
            outbox.sendCopy(message, 0);
            return;
        }
        pairs.keys().schema().write(to, message, 0, 0);
        pairs.values().write(value, message, 0, Pairs.VALUE);
        if (combiner != null && isHeld.length > 0) {
            hold(combiner);
            return;
        }
        post(message, 0);
        if (combiner != null && ++sentUncached == CACHE_FROM_MESSAGES) {
            isHeld = new boolean[CACHE_LINES];
            Slots.addRows(cache, CACHE_LINES);
        }
    }

    /** Sends what is still held. It is the last call. */
    void flush() {
        for (int line = 0; line < isHeld.length; line++) {
            if (isHeld[line]) {
                post(cache, line);
            }
        }
    }

    private void hold(Combiner fold) {
        long key = message.get(0, 0);
        int line = (int) Keys.mix(key) & (CACHE_LINES - 1);
        if (isHeld[line]) {
            if (cache.get(line, 0) == key) {
                fold.combine(cache, line, message, 0);
                return;
            }
            post(cache, line);
        }
        isHeld[line] = true;
        for (int field = 0; field < cache.width(); field++) {
            cache.set(line, field, message.get(0, field));
        }
    }

    private void post(Rows rows, int row) {
        if (rows.width() == 2) {
            outbox.send(rows.get(row, 0), rows.get(row, 1));
        } else {
            outbox.sendCopy(rows, row);
        }
    }
}
