package dev.windlass.api.keyed;

import dev.windlass.api.Outbox;
import dev.windlass.api.Rows;

/** Sends typed messages through an outbox, for as long as that is valid. */
final class Sender<K, M> {
    private final Pairs<K, M> pairs;
    private final Outbox outbox;
    private final Rows message;

    Sender(Pairs<K, M> pairs, Outbox outbox) {
        this.pairs = pairs;
        this.outbox = outbox;
        this.message = new Rows(pairs.width(), 1);
    }

    void send(K to, M value) {
        message.truncate(0);
        pairs.add(to, value, message);
        if (message.width() == 2 && !message.hasBytes()) {
            outbox.send(message.get(0, 0), message.get(0, 1));
        } else {
            outbox.sendCopy(message, 0);
        }
    }
}
