package dev.windlass.engine.protocol;

import dev.windlass.engine.EngineSettings;
import dev.windlass.engine.WriterTerms;
import dev.windlass.engine.memory.MemoryAccount;

/**
 * The time limits that several parts rely on, and how they must relate. {@link Retries} has a client's. A limit that concerns
 * one class stays there. No answer rests on any of these: a wrong one costs time, or makes plain senders late.
 */
public final class TimeLimits {
    /** The time between two heartbeats, in all but very large clusters. */
    public static final long MIN_ROUND_MILLIS = 250;

    /** How often the coordinator renews its lease, by writing the control record. */
    public static final long RENEW_MILLIS = 400;

    /**
     * For this long from the start of its last write of the control record, a coordinator that answers is not replaced.
     */
    public static final long LEASE_MILLIS = 1_500;

    /** A voter that has seen no write of the control record for this long tries to become the coordinator. */
    public static final long TAKEOVER_MILLIS = 1_800;

    /** A coordinator that cannot write for this long falls silent, since it has probably been replaced. */
    public static final long SILENT_AFTER_MILLIS = 3_000;

    /** How long a node serves clients after its coordinator last renewed its lease. */
    public static final long CONTACT_MILLIS = 4_500;

    /** How long one try of a call to another node waits before it is taken to be lost. */
    public static final long RESEND_MILLIS = 3_000;

    /** How long a node tries to get a client's request to whoever can answer it. */
    public static final long ROUTING_MILLIS = 6_000;

    /** Clients may still be calling a node for this long after its last sign of life. */
    public static final long RECENTLY_LEFT_MILLIS = 10_000;

    /** A lost node's copies and standbys are made again only after this long, so that a restart moves no data. */
    public static final long WAIT_FOR_RETURN_MILLIS = 60_000;

    /** How long after its end a window stops waiting for plain senders. That leaves 5 s of the promised 90 for publishing. */
    public static final long BOUND_MILLIS = 85_000;

    /** Nodes keep what a backup needs for this long after its last call: the ten minutes that it waits for a page, and one for the page before. */
    public static final long BACKUP_HOLD_MILLIS = 660_000;

    static {
        require(3 * RENEW_MILLIS < LEASE_MILLIS, "two failed writes do not end a lease");
        require(LEASE_MILLIS < TAKEOVER_MILLIS, "a lease ends before another voter claims the office");
        require(TAKEOVER_MILLIS < SILENT_AFTER_MILLIS, "a coordinator speaks until it can have a successor");
        require(
                2 * TAKEOVER_MILLIS + MIN_ROUND_MILLIS < CONTACT_MILLIS,
                "ingest outlasts a takeover that needs two tries");
        require(2 * RESEND_MILLIS <= ROUTING_MILLIS, "a lost call gets a second try");
        require(CONTACT_MILLIS < ROUTING_MILLIS, "a request outlasts a change of coordinator");
        require(MemoryAccount.WAIT_MILLIS < RESEND_MILLIS, "a call that lacks room is refused before it seems lost");
        require(Retries.DETOUR_MILLIS < RECENTLY_LEFT_MILLIS, "windows wait for a client that met a node as it failed");
        require(Retries.DETOUR_MILLIS < WriterTerms.DEFAULT_TIMEOUT.toMillis(), "one silent node lapses no writer");
        require(
                BOUND_MILLIS < EngineSettings.DEFAULT_KEY_RETENTION.toMillis(),
                "a retry that is waited for finds its key");
    }

    private TimeLimits() {}

    private static void require(boolean holds, String purpose) {
        if (!holds) {
            throw new IllegalStateException("The time limits must see to it that " + purpose);
        }
    }
}
