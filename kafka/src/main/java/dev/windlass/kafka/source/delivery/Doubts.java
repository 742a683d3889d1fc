package dev.windlass.kafka.source.delivery;

import dev.windlass.client.Link;
import dev.windlass.client.Matches;
import dev.windlass.client.Retractions.Match;
import dev.windlass.client.Status;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.function.LongPredicate;
import java.util.function.Supplier;

/**
 * Finds the replayed links that may count otherwise than in the {@link FirstCluster}. It works out the range of times that a link can
 * have had there, and doubts the link if a retraction or a cap can tell any of those from its time here.
 *
 * <p>For a record that was read after the backup, nothing bounds that range: any other writer may have held windows open, and the group
 * may have been down while they closed. So every such link that a retraction from the backup may match is doubted. For caps, and for
 * retractions that were made later, that would be nearly all links. So there only a link that shows signs of being late is
 * doubted by itself, and the others {@linkplain #isDoubtedIfLate together}.
 */
final class Doubts {
    /** Why a record is doubted, and those of its links that no retraction removes here. */
    record Doubt(String detail, List<Link> counting) {
        /** Returns the doubt about the punctual records in the rest of a batch. The first bears it, and names all its links, so that a retry adds none. */
        static Doubt ofBatch(List<ParsedRecord> rest, List<Link> own) {
            return new Doubt(
                    "this stands for the punctual records from offset %d to %d, whose links keep their times here. If windows had stopped waiting for this group, the cluster that was backed up restamped them, and a cap or a retraction may have treated them otherwise"
                            .formatted(
                                    rest.getFirst().record().offset(),
                                    rest.getLast().record().offset()),
                    own);
        }
    }

    /** The times from one up to, but not including, another. */
    private record Range(long from, long to) {
        static Range of(long time) {
            return new Range(time, time + 1);
        }

        boolean meets(Match match) {
            return from < match.to() && match.from() < to;
        }

        boolean isWithin(Match match) {
            return match.from() <= from && to <= match.to();
        }
    }

    private final FirstCluster first;
    private final Matches matches;
    private final long lastUntil;
    private final long graceMillis;

    Doubts(FirstCluster first, List<Match> matches, Duration grace) {
        this.first = first;
        this.matches = new Matches(matches);
        lastUntil = matches.stream().mapToLong(Match::until).max().orElse(Long.MIN_VALUE);
        graceMillis = grace.toMillis();
    }

    /**
     * Returns the doubt about a record of a batch that is restamped, if there is one.
     *
     * @param time the time that its links have in this cluster
     * @param reached the time that the partition's earlier links had shown
     * @param accepted gives those of its links that this cluster has accepted
     */
    Optional<Doubt> about(ParsedRecord entry, long time, long reached, Supplier<List<Link>> accepted, Status cluster) {
        return about(entry, time, earliest -> seemsLate(entry, earliest, reached, cluster), accepted, cluster);
    }

    /** Tells whether a record would be in doubt if it had been late, as even a punctual one is once windows have stopped waiting. */
    boolean isDoubtedIfLate(ParsedRecord entry, long time, Supplier<List<Link>> accepted, Status cluster) {
        return first.mayHaveRead(entry.record())
                && about(entry, time, _ -> true, accepted, cluster).isPresent();
    }

    private Optional<Doubt> about(
            ParsedRecord entry, long time, LongPredicate isLate, Supplier<List<Link>> accepted, Status cluster) {
        if (!first.exists() || (entry.time() >= lastUntil && cluster.caps().isEmpty())) {
            return Optional.empty();
        }
        Range possible = possibleTimes(entry, time, cluster);
        Range likely = time > entry.time() || isLate.test(possible.from()) ? possible : Range.of(possible.from());
        boolean mayHaveMoved = first.mayHaveRead(entry.record())
                && (cluster.windowOf(likely.from()) != cluster.windowOf(time)
                        || cluster.windowOf(likely.to() - 1) != cluster.windowOf(time));
        if (possible.from() >= lastUntil && !mayHaveMoved) {
            return Optional.empty();
        }
        List<Link> counting = new ArrayList<>();
        Match removing = null;
        Match sparing = null;
        for (Link link : accepted.get()) {
            boolean counts = true;
            for (Match match : matches.concerning(link).toList()) {
                Range range = mayBeOfBackup(match, entry, cluster) ? possible : likely;
                if (Range.of(time).isWithin(match) && !range.isWithin(match)) {
                    removing = match;
                    counts = false;
                } else if (!Range.of(time).isWithin(match) && range.meets(match) && first.mayHaveRead(entry.record())) {
                    sparing = match;
                }
            }
            if (counts) {
                counting.add(link);
            }
        }
        if (removing != null) {
            return Optional.of(new Doubt(
                    "retraction %s removes a link of it here. If that was restamped past it, it counted in the cluster that was backed up: try it again once the retraction is applied"
                            .formatted(removing.retraction()),
                    counting));
        }
        if (sparing != null) {
            return Optional.of(new Doubt(
                    "it counts here. The cluster that was backed up may have given it another time, at which retraction %s removed it"
                            .formatted(sparing.retraction()),
                    counting));
        }
        return mayHaveMoved && counting.stream().anyMatch(link -> isCapped(link, cluster))
                ? Optional.of(new Doubt(
                        "it counts here. The cluster that was backed up may have given it another window, and so a cap may have let other links bind",
                        counting))
                : Optional.empty();
    }

    private Range possibleTimes(ParsedRecord entry, long time, Status cluster) {
        BackedUpReading reading = first.readingOf(entry.record().partition());
        long earliest = Math.max(entry.time(), first.backupEnd());
        OptionalLong stamp = reading.stampOf(entry.record().offset(), entry.epoch());
        if (stamp.isPresent()) {
            return Range.of(Math.max(earliest, stamp.getAsLong()));
        }
        if (!first.mayHaveRead(entry.record())) {
            // It is new, and so came after every retraction that was made before its time here.
            return new Range(time, Long.MAX_VALUE);
        }
        long from = Math.max(earliest, reading.lastStamp());
        // Stamps are starts of windows, so the last one before the bound is a window earlier.
        long bound = reading.stampBoundOf(entry);
        return new Range(from, bound == Long.MAX_VALUE ? bound : Math.max(from, bound - cluster.windowMs()) + 1);
    }

    /** Tells whether a link's window had probably been due when its record came, by its partition's earlier links or by the clock. */
    private boolean seemsLate(ParsedRecord entry, long earliest, long reached, Status cluster) {
        long dueAt = cluster.startOf(cluster.windowOf(entry.time()) + 1) + graceMillis;
        return earliest > entry.time() || reached >= dueAt || (first.wasLive() && entry.timestamp() >= dueAt);
    }

    /** Tells whether a retraction's {@code until} was within reach when the backup was taken. */
    private boolean mayBeOfBackup(Match match, ParsedRecord entry, Status cluster) {
        OptionalLong takenAt = first.readingOf(entry.record().partition()).takenAt();
        return takenAt.isEmpty()
                || match.until() <= takenAt.getAsLong() + (cluster.futureWindows() + 1) * cluster.windowMs();
    }

    private static boolean isCapped(Link link, Status cluster) {
        List<String> kinds = cluster.bindKinds();
        return (kinds == null || kinds.contains(Objects.requireNonNullElse(link.kind(), "")))
                && cluster.caps().keySet().stream()
                        .anyMatch(prefix -> prefix.equals("*")
                                || link.src().startsWith(prefix)
                                || link.dst().startsWith(prefix));
    }
}
