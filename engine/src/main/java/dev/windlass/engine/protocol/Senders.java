package dev.windlass.engine.protocol;

/**
 * Tells for any writer when a batch of another sender was last accepted, by the cluster's clock.
 *
 * @param latest the writer that the last accepted batch named, or {@link #PLAIN}
 * @param otherAt when the last one was accepted that did not name it
 */
public record Senders(String latest, long latestAt, long otherAt) {
    public static final String PLAIN = "";
    public static final Senders NONE = new Senders(PLAIN, 0, 0);

    public long lastOtherThan(String writer) {
        return latest.equals(writer) ? otherAt : latestAt;
    }

    public Senders and(Senders others) {
        return others.latestAt > latestAt
                ? others.and(this)
                : new Senders(latest, latestAt, Math.max(otherAt, others.lastOtherThan(latest)));
    }
}
