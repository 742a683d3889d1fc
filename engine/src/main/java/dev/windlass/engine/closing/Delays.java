package dev.windlass.engine.closing;

import static dev.windlass.engine.protocol.Retries.DETOUR_MILLIS;
import static dev.windlass.engine.protocol.Retries.RETRY_MILLIS;

import dev.windlass.engine.protocol.TimeLimits;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;

/**
 * What has lately kept clients' requests from being logged. It is saved with the coordinator's lease, so a successor
 * goes on from it. All times are on one monotonic clock, which each coordinator continues from the last.
 */
public final class Delays {
    /** Before any window, and far from overflowing. */
    private static final long LONG_AGO = Long.MIN_VALUE / 4;

    private static final int MAX_OUTAGES = 64;
    private static final int MAX_SIGHTINGS = 256;

    /**
     * The most ended absences that are remembered. A window may stay open for any time, and the absences are stored
     * with every renewal of the lease.
     */
    private static final int MAX_PAST_ABSENCES = 256;

    /**
     * However many nodes have long been silent, a request is assumed to try only this many of them before a working
     * one.
     */
    private static final int LONG_SILENT_NODES = 1;

    /**
     * However many nodes have long been dead, a request is assumed to pause after only this many of them. Otherwise a
     * large cluster that has lost a zone would keep every window open until the bound.
     */
    private static final int LONG_DEAD_NODES = 20;

    /**
     * For this long after a node falls silent or dies, it adds to the wait by itself. That lets a request try it and one
     * long-silent node. Later it counts among {@link #LONG_SILENT_NODES} or {@link #LONG_DEAD_NODES}.
     */
    private static final long COUNTS_ALONE_MILLIS = TimeLimits.RECENTLY_LEFT_MILLIS + 2 * DETOUR_MILLIS;

    /** A stretch of time in which ingest was down. */
    record Outage(long from, long to) {}

    /**
     * Evidence that a delayed request may have been sent as late as {@code until}, with records for {@code window} or a
     * later one.
     */
    record Sighting(long window, long until) {}

    /**
     * The stored form of the delays, as of a moment that is given both in their monotonic time and by the cluster's
     * clock.
     *
     * @param lastedTime the same moment without any gap or jump of the clock that has not lasted, or 0 from an
     *     earlier release
     */
    public record Saved(
            long now,
            long clusterTime,
            long lastedTime,
            List<Outage> outages,
            List<Absence> absences,
            List<Sighting> sightings,
            Queues.Saved queues,
            List<RetryWaits.Wait> retryWaits) {
        /**
         * Returns the delays of a cluster with no history. All earlier time counts as an outage, so it uses up no
         * grace.
         */
        public static Saved beginningAt(long clusterTime) {
            return beginningAt(clusterTime, Queues.Saved.NONE);
        }

        static Saved beginningAt(long clusterTime, Queues.Saved queues) {
            return new Saved(
                    0,
                    clusterTime,
                    clusterTime,
                    List.of(new Outage(LONG_AGO, 0)),
                    List.of(),
                    List.of(),
                    queues,
                    List.of());
        }
    }

    private final List<Outage> outages;
    private final List<Absence> absences;
    private final List<Sighting> sightings;
    private final Queues queues;
    private final RetryWaits retryWaits = new RetryWaits();

    Delays(Saved saved) {
        this.outages = new ArrayList<>(saved.outages());
        this.absences = new ArrayList<>(saved.absences());
        this.sightings = new ArrayList<>(saved.sightings());
        this.queues = new Queues(saved.queues());
        saved.retryWaits().forEach(wait -> retryWaits.add(wait.dueBelow(), wait.millis()));
    }

    Saved save(long now, long clusterTime, long lastedTime) {
        return new Saved(
                now,
                clusterTime,
                lastedTime,
                List.copyOf(outages),
                List.copyOf(absences),
                List.copyOf(sightings),
                queues.save(),
                retryWaits.save());
    }

    RetryWaits retryWaits() {
        return retryWaits;
    }

    Queues queues() {
        return queues;
    }

    /** Adds an outage that ends now. */
    void noteOutage(long from, long now) {
        long start = from;
        while (!outages.isEmpty() && outages.getLast().to() >= start) {
            start = Math.min(start, outages.removeLast().from());
        }
        outages.add(new Outage(start, now));
        if (outages.size() > MAX_OUTAGES) {
            // Forget the shortest outage, since a forgotten one counts as time in which windows could take input.
            outages.remove(Collections.min(
                    outages.subList(0, MAX_OUTAGES), Comparator.comparingLong(outage -> outage.to() - outage.from())));
        }
    }

    /** Takes back the part of the last outage in which ingest turns out to have been up. */
    void endOutageAt(long time) {
        if (!outages.isEmpty() && outages.getLast().to() > time) {
            long from = outages.removeLast().from();
            outages.add(new Outage(from, Math.max(from, time)));
        }
    }

    /** Returns the latest moment since which ingest has been up for {@code upMillis} in all. */
    long upSince(long now, long upMillis) {
        return upSince(now, upMillis, 0);
    }

    /** Like {@link #upSince(long, long)}, but takes ingest to have been up in outages that were shorter than given. */
    long upSince(long now, long upMillis, long leastOutageMillis) {
        long moment = now - upMillis;
        for (Outage outage : outages.reversed()) {
            if (outage.to() > moment && outage.to() - outage.from() >= leastOutageMillis) {
                moment -= outage.to() - outage.from();
            }
        }
        return moment;
    }

    /** Returns for how long ingest has been down since a moment. */
    long outageMillisSince(long moment) {
        return outages.stream()
                .mapToLong(outage -> Math.max(0, outage.to() - Math.max(moment, outage.from())))
                .sum();
    }

    void noteSighting(long window, long until) {
        if (lastSighting(window) < until) {
            sightings.removeIf(known -> known.window() >= window && known.until() <= until);
            sightings.add(new Sighting(window, until));
        }
        if (sightings.size() > MAX_SIGHTINGS) {
            Sighting oldest = sightings.removeFirst();
            Sighting next = sightings.getFirst();
            sightings.set(
                    0, new Sighting(Math.min(oldest.window(), next.window()), Math.max(oldest.until(), next.until())));
        }
    }

    /** Adds an absence, or replaces what was known of it. */
    void noteAbsence(Absence absence) {
        absences.removeIf(absence::isSameAs);
        absences.add(absence);
        absences.sort(Comparator.comparingLong(Absence::lastSign));
    }

    /** Returns the absences of the nodes that are away now. */
    Stream<Absence> away() {
        return absences.stream().filter(absence -> !absence.isOver() && !absence.isOfPort());
    }

    /** Returns the absences of the client ports that take no connection now. */
    Stream<Absence> closedPorts() {
        return absences.stream().filter(absence -> !absence.isOver() && absence.isOfPort());
    }

    /** Tells whether any node is still away, or any client port still closed. */
    boolean hasLastingAbsence() {
        return absences.stream().anyMatch(absence -> !absence.isOver());
    }

    Optional<Absence> absenceOf(int node) {
        return away().filter(absence -> absence.node() == node).findAny();
    }

    /** Tells whether a node has just gone or come back, and was away for long enough to stop its clients. */
    boolean hasRecentFailure(long now) {
        long recentFrom = now - TimeLimits.RECENTLY_LEFT_MILLIS;
        return absences.stream()
                .filter(absence -> absence.stopsClients(now))
                .anyMatch(absence -> (absence.isOver() ? absence.settledAt() : absence.lastSign()) >= recentFrom);
    }

    /** Returns how far clients may have fallen behind since a moment, through outages and absences. */
    long stoppedMillis(long from, long now) {
        long stopped = absences.stream()
                .filter(absence -> absence.stopsClients(now))
                .mapToLong(absence -> Math.min(absence.settledAt(), absence.lastSign() + absence.detourMillis()))
                .reduce(
                        outages.isEmpty()
                                ? from
                                : Math.max(from, outages.getLast().to()),
                        Math::max);
        return Math.min(stopped, now) - from;
    }

    /**
     * Returns the outage time since a moment, less the first seconds of each outage, which any failover takes. Clients'
     * backlogs get that long to drain.
     */
    long longOutageMillis(long since) {
        return outages.stream()
                .mapToLong(outage -> Math.max(0, outage.to() - Math.max(since, outage.from() + DETOUR_MILLIS)))
                .sum();
    }

    /**
     * Returns by when the last request that a window must wait for has reached a working node. That is never earlier
     * for a later window. A request may try every absent node, one after another, but the nodes that have long been
     * dead count as twenty, and the long silent ones as one. So do the client ports that have long been silent. Ports that have long refused connections
     * add about one time-out and retry in all, since a firewall may block the nodes from all of them and let clients
     * through.
     */
    long lastArrival(long window, long end, long due) {
        return lastArrival(window, end, due, /* pausesEndChains= */ false);
    }

    /**
     * Like the method above. If {@code pausesEndChains}, a request is assumed not to move on from a node that was only
     * paused, since that node finds it on waking.
     */
    long lastArrival(long window, long end, long due, boolean pausesEndChains) {
        long queuedBy = Math.max(
                queues.lastSent(window, due + longOutageMillis(end)),
                queues.arrears().lastSent(due));
        long sentBy = Math.max(Math.max(due, lastSighting(window)), queuedBy);
        // A request can have tried a node that is back only before its return, so also work out the order in which
        // those nodes come first.
        List<Absence> overFirst = absences.stream()
                .sorted(Comparator.comparing(absence -> !absence.isOver()))
                .toList();
        return Math.max(
                lastArrivalPast(absences, sentBy, end, pausesEndChains),
                lastArrivalPast(overFirst, sentBy, end, pausesEndChains));
    }

    /**
     * Returns by when a request has arrived if it tries every absent node, one after another, however long each has
     * been away.
     */
    long lastArrivalPastAll(long sentBy) {
        long movedOnBy = sentBy;
        for (Absence absence : absences) {
            movedOnBy = absence.lastReturn(movedOnBy, LONG_AGO);
        }
        return movedOnBy;
    }

    private long lastArrivalPast(List<Absence> inTurn, long sentBy, long end, boolean pausesEndChains) {
        long last = sentBy;
        long movedOnBy = sentBy;
        int silent = 0;
        int dead = 0;
        int silentPorts = 0;
        long refusalsMillis = 0;
        for (Absence absence : inTurn) {
            if (!absence.sendsClientsOn()) {
                last = Math.max(last, absence.lastReturn(sentBy, end));
                continue;
            }
            if (pausesEndChains && absence.hasKeptRequests()) {
                last = Math.max(last, absence.lastReturn(movedOnBy, end));
                continue;
            }
            boolean countsForEver;
            if (absence.isOver()) {
                countsForEver = true;
            } else if (absence.isOfPort() && absence.refusesConnections()) {
                countsForEver = refusalsMillis < DETOUR_MILLIS;
                refusalsMillis += absence.detourMillis();
            } else if (absence.isOfPort()) {
                countsForEver = silentPorts++ < LONG_SILENT_NODES;
            } else {
                countsForEver = absence.refusesConnections() ? dead++ < LONG_DEAD_NODES : silent++ < LONG_SILENT_NODES;
            }
            long limit = countsForEver ? Absence.NEVER : lastChanceToReport(absence) + COUNTS_ALONE_MILLIS;
            movedOnBy = Math.clamp(limit, movedOnBy, absence.lastReturn(movedOnBy, end));
        }
        return Math.max(last, movedOnBy);
    }

    /**
     * Drops what can no longer delay the first open window, which ends at the given time. However long ago a delay
     * ended, the request that it held may have tried one absent node after another since.
     */
    void forget(long firstOpen, long end, long now) {
        outages.removeIf(outage -> outage.to() < Math.min(end, now) - COUNTS_ALONE_MILLIS);
        sightings.removeIf(sighting ->
                sighting.window() < firstOpen && sighting.until() < Math.min(end, now - COUNTS_ALONE_MILLIS));
        long recentFrom = now - TimeLimits.RECENTLY_LEFT_MILLIS;
        queues.forgetBefore(firstOpen, Math.min(end, recentFrom));
        List<Absence> needed = absences.stream()
                .filter(absence -> absence.settledAt() < recentFrom && absence.settledAt() >= end && mayChain(absence))
                .toList();
        // Forget the earliest first, since the windows that need them are the nearest to their limit on waiting.
        Set<Absence> kept = Set.copyOf(needed.subList(Math.max(0, needed.size() - MAX_PAST_ABSENCES), needed.size()));
        absences.removeIf(absence -> absence.settledAt() < recentFrom && !kept.contains(absence));
    }

    /** Tells whether a request that gave up on this absent node may have gone on to another absent one. */
    private boolean mayChain(Absence absence) {
        return absence.sendsClientsOn() && absences.stream().anyMatch(absence::overlapsAtAnotherNode);
    }

    /**
     * Returns the last moment at which an absent node may still have been well. If it went missing in an outage, that
     * is the outage's end, since nobody may have asked it for reports.
     */
    private long lastChanceToReport(Absence absence) {
        return outages.stream()
                .filter(outage -> outage.from() <= absence.lastSign() + RETRY_MILLIS)
                .mapToLong(Outage::to)
                .reduce(absence.lastSign(), Math::max);
    }

    private long lastSighting(long window) {
        return sightings.stream()
                .filter(sighting -> sighting.window() <= window)
                .mapToLong(Sighting::until)
                .reduce(LONG_AGO, Math::max);
    }
}
