package dev.windlass.kafka.source.delivery;

import static java.util.stream.Collectors.joining;

import dev.windlass.kafka.source.log.Position;
import dev.windlass.kafka.source.time.LinkTimes;
import java.util.List;
import java.util.stream.Stream;

/**
 * The times before which, or from which on, a partition's links are not sent, because they may already have had their verdicts.
 *
 * @param beginning the start of the first open window when the group began, or {@link LinkTimes#UNKNOWN}. Other senders may have
 *     sent earlier links.
 * @param ceilings the backed-up cluster had rejected all links from these times on, although they may be valid by now
 */
public record TimeBounds(long beginning, List<BackedUp> backups, List<BackedUp> ceilings) {
    public static final TimeBounds UNKNOWN = new TimeBounds(LinkTimes.UNKNOWN, List.of());

    /** A bookmark has room for as many as one backup brings. */
    private static final int MAX_CEILINGS = 8;

    public TimeBounds(long beginning, List<BackedUp> backups) {
        this(beginning, backups, List.of());
    }

    /** Says that a backup has every accepted link that is before both a position in the partition and a time. */
    public record BackedUp(Position until, long time) {
        /**
         * Tells whether a record is one of those before the position. One of a later epoch is not: it has taken the place of a
         * record that was lost.
         */
        boolean covers(ParsedRecord entry) {
            return covers(entry.record().offset(), entry.epoch());
        }

        boolean covers(long offset, int epoch) {
            return offset < until.offset() && epoch <= until.epoch();
        }
    }

    long of(ParsedRecord entry) {
        return of(entry.record().offset(), entry.epoch(), entry.time());
    }

    /** Returns the earliest time that a record's links must have in order to be sent. */
    long of(long offset, int epoch, long time) {
        for (BackedUp ceiling : ceilings) {
            if (ceiling.covers(offset, epoch) && time >= ceiling.time()) {
                return Long.MAX_VALUE;
            }
        }
        long floor = beginning;
        for (BackedUp backup : backups) {
            floor = backup.covers(offset, epoch) ? Math.max(floor, backup.time()) : floor;
        }
        return floor;
    }

    /**
     * Returns these bounds without the lower one, the time at which the group began. The cluster itself rejects a
     * link from before that, unless it is asked to restamp.
     */
    TimeBounds withoutBeginning() {
        return new TimeBounds(LinkTimes.UNKNOWN, backups, ceilings);
    }

    public TimeBounds and(BackedUp backup) {
        return new TimeBounds(
                beginning, Stream.concat(backups.stream(), Stream.of(backup)).toList(), ceilings);
    }

    /**
     * Returns these bounds with the ceilings of a later backup. Its cluster may not have read as far as the earlier ceilings reach, so
     * those stay beyond that. A ceiling also covers the records of earlier ones, only less tightly, so the first are dropped if need be.
     */
    public TimeBounds under(List<BackedUp> newer) {
        long covered = newer.isEmpty() ? 0 : newer.getLast().until().offset();
        List<BackedUp> all =
                Stream.concat(newer.stream(), past(covered, ceilings).stream()).toList();
        return new TimeBounds(beginning, backups, all.subList(Math.max(0, all.size() - MAX_CEILINGS), all.size()));
    }

    /** Returns these bounds without those that concern only records before an offset. */
    public TimeBounds from(long offset) {
        return new TimeBounds(beginning, past(offset, backups), past(offset, ceilings));
    }

    private static List<BackedUp> past(long offset, List<BackedUp> bounds) {
        return bounds.stream().filter(bound -> bound.until().offset() > offset).toList();
    }

    String word() {
        return beginning + wordOf(backups, "@") + wordOf(ceilings, "!");
    }

    private static String wordOf(List<BackedUp> bounds, String sign) {
        return bounds.stream()
                .map(bound -> "," + bound.time() + sign + bound.until().word())
                .collect(joining());
    }

    static TimeBounds parse(String word) {
        List<String> parts = List.of(word.split(",", -1));
        return new TimeBounds(Long.parseLong(parts.getFirst()), boundsIn(parts, "@"), boundsIn(parts, "!"));
    }

    private static List<BackedUp> boundsIn(List<String> parts, String sign) {
        return parts.stream()
                .filter(part -> part.contains(sign))
                .map(part -> part.split(sign, -1))
                .map(fields -> new BackedUp(Position.parse(fields[1]), Long.parseLong(fields[0])))
                .toList();
    }
}
