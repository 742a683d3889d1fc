package dev.windlass.kafka;

import static java.util.stream.Collectors.joining;

import java.util.List;
import java.util.stream.Stream;

/**
 * The times before which, or from which on, a partition's links are not sent, because they may have had their verdicts.
 *
 * @param beginning the start of the first open window when the group began, or {@link Times#UNKNOWN}. Others may have sent earlier links.
 * @param ceilings a backup's cluster had rejected all links from these times on, although they may be valid by now
 */
record Floors(long beginning, List<BackedUp> backups, List<BackedUp> ceilings) {
    static final Floors UNKNOWN = new Floors(Times.UNKNOWN, List.of());

    Floors(long beginning, List<BackedUp> backups) {
        this(beginning, backups, List.of());
    }

    /** A backup has those links of the records before a position that are before a time, unless they were rejected. */
    record BackedUp(Position until, long time) {
        /** A later leader's record has taken the place of one that was lost. */
        boolean covers(Entry entry) {
            return entry.record().offset() < until.offset() && entry.epoch() <= until.epoch();
        }
    }

    long of(Entry entry) {
        for (BackedUp ceiling : ceilings) {
            if (ceiling.covers(entry) && entry.time() >= ceiling.time()) {
                return Long.MAX_VALUE;
            }
        }
        long floor = beginning;
        for (BackedUp backup : backups) {
            floor = backup.covers(entry) ? Math.max(floor, backup.time()) : floor;
        }
        return floor;
    }

    /** The cluster itself rejects a link from before the beginning, unless it is to restamp that. */
    Floors withoutBeginning() {
        return new Floors(Times.UNKNOWN, backups, ceilings);
    }

    Floors and(BackedUp backup) {
        return new Floors(
                beginning, Stream.concat(backups.stream(), Stream.of(backup)).toList(), ceilings);
    }

    Floors under(List<BackedUp> otherCeilings) {
        return new Floors(beginning, backups, otherCeilings);
    }

    /** Leaves out what concerns only records before an offset. */
    Floors from(long offset) {
        return new Floors(beginning, past(offset, backups), past(offset, ceilings));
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

    static Floors parse(String word) {
        List<String> parts = List.of(word.split(",", -1));
        return new Floors(Long.parseLong(parts.getFirst()), boundsIn(parts, "@"), boundsIn(parts, "!"));
    }

    private static List<BackedUp> boundsIn(List<String> parts, String sign) {
        return parts.stream()
                .filter(part -> part.contains(sign))
                .map(part -> part.split(sign, -1))
                .map(fields -> new BackedUp(Position.parse(fields[1]), Long.parseLong(fields[0])))
                .toList();
    }
}
