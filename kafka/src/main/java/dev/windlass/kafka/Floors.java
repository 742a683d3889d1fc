package dev.windlass.kafka;

import static java.util.stream.Collectors.joining;

import java.util.List;
import java.util.stream.Stream;

/**
 * The times before which a partition's links are not sent, because they may have had their verdicts.
 *
 * @param beginning the start of the first open window when the group began, or {@link Times#UNKNOWN}. Others may have sent earlier links.
 */
record Floors(long beginning, List<BackedUp> backups) {
    static final Floors UNKNOWN = new Floors(Times.UNKNOWN, List.of());

    /** A backup has those links of the records before a position that are before a time, unless they were rejected. */
    record BackedUp(Position until, long time) {
        /** A later leader's record has taken the place of one that was lost. */
        boolean covers(Entry entry) {
            return entry.record().offset() < until.offset() && entry.epoch() <= until.epoch();
        }
    }

    long of(Entry entry) {
        long floor = beginning;
        for (BackedUp backup : backups) {
            floor = backup.covers(entry) ? Math.max(floor, backup.time()) : floor;
        }
        return floor;
    }

    /** The cluster itself rejects a link from before the beginning, unless it is to restamp that. */
    Floors withoutBeginning() {
        return new Floors(Times.UNKNOWN, backups);
    }

    Floors and(BackedUp backup) {
        return new Floors(
                beginning, Stream.concat(backups.stream(), Stream.of(backup)).toList());
    }

    /** Leaves out what concerns only records before an offset. */
    Floors from(long offset) {
        return new Floors(
                beginning,
                backups.stream()
                        .filter(backup -> backup.until().offset() > offset)
                        .toList());
    }

    String word() {
        return beginning
                + backups.stream()
                        .map(backup ->
                                "," + backup.time() + "@" + backup.until().word())
                        .collect(joining());
    }

    static Floors parse(String word) {
        List<String> parts = List.of(word.split(",", -1));
        return new Floors(
                Long.parseLong(parts.getFirst()),
                parts.stream()
                        .skip(1)
                        .map(part -> part.split("@", -1))
                        .map(fields -> new BackedUp(Position.parse(fields[1]), Long.parseLong(fields[0])))
                        .toList());
    }
}
