package dev.windlass.server.backup;

import static dev.windlass.server.backup.SavedTurns.READERS;

import dev.windlass.engine.KeyState;
import dev.windlass.engine.Submission;
import dev.windlass.engine.Turn;
import dev.windlass.engine.Verdict;
import dev.windlass.server.backup.SavedTurns.Saved;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.function.IntPredicate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/**
 * Finds how far Kafka sources had read each partition when a window closed, so that a backup can save it. Sources store their
 * progress in the cluster, under idempotency keys that never expire. Each key holds a number, its <em>turn</em>, and a text, its
 * <em>memo</em>. A <em>place</em> is a position in a partition, which only a source can interpret. The keys with a number N are
 * reused in rotation.
 *
 * <ul>
 *   <li>{@code kafka-readers-N} lists a group as {@code PREFIX/WRITER}. Its turn is one more than the number of partitions.
 *   <li>{@code PREFIX PARTITION-N} is a batch. Its memo ends with {@code #} and the place after that batch.
 *   <li>{@code PREFIX PARTITION-milestone-N} is a place. Its turn is the window that the cluster chose for the next records.
 *   <li>{@code PREFIX PARTITION-reach-N} is a place too. Its turn is the latest window in which the next batch had a link.
 *   <li>{@code PREFIX PARTITION-page-N} lists {@link RejectedOffsets}.
 *   <li>{@code PREFIX fields} tells which fields the group has seen in any record.
 *   <li>{@link LinkFields} describes the keys that tell with which fields each partition was read.
 * </ul>
 *
 * @param keys returns what a key holds
 * @param window a published window
 */
public record TopicPlaces(Function<String, KeyState> keys, long window, long windowMillis) {
    private static final String LATER_REACH = "-later-reach";
    private static final String LATER_STAMPS = "-later-stamps";
    private static final String STAMPS = "-stamps";
    private static final String REJECTED = "-rejected";

    /**
     * This prefix plus a topic's id is the entry that names the writer of the newest group that has read that
     * topic. Groups that read tags have separate entries.
     */
    private static final String TOPIC = "kafka-topic-";

    private static final Pattern WRITER_OF_A_GROUP = Pattern.compile("kafka-[\\w-]+\\.[\\w-]{22}");
    private static final Pattern LAST_STAMP = Pattern.compile("(\\d+)=[^;]*;$");
    private static final Pattern POSITION = Pattern.compile("[^/]*/(-?\\d+:(\\d+))/");
    private static final int BATCH_KEYS = 32;
    static final int MILESTONE_KEYS = 1 << 17;
    private static final int REACH_KEYS = 1 << 12;

    /**
     * How many of a partition's oldest milestones (stored positions at which its window changed) a running source
     * may overwrite during a search.
     */
    private static final int OLDEST_MILESTONES = 1_000;

    // The most Kafka partitions whose progress is saved, so that all fits one value of the metadata store. The groups
    // that came first are left out first.
    private static final int MAX_PARTITIONS = 3_000;
    private static final int MAX_ENTRIES = 7_000;
    private static final int MAX_CHARS = 800_000;

    private static final int PARTITIONS_AT_ONCE = 32;

    /**
     * The most positions after the backup's window that are saved for a partition. A source keeps them in the text
     * stored with each batch, which has no room for more.
     */
    private static final int MAX_LATER_REACHES = 8;

    /** The most milestones after the backup's window that are saved, for all partitions together and for each. */
    private static final int MAX_STAMPS = 24_000;

    private static final int MAX_STAMPS_OF_PARTITION = 6_000;

    /** The most characters that the lists of rejected records take, for all partitions together. */
    private static final int MAX_REJECTED_CHARS = 200_000;

    private static final int PAGE_KEYS = 4_096;

    private record Reader(String entry, long partitions, boolean readsTags) {
        String prefix() {
            return entry.split("/", -1)[0];
        }

        String writer() {
            return SavedTurns.writerIn(entry);
        }

        String topicId() {
            return entry.substring(entry.lastIndexOf('.') + 1);
        }
    }

    private record Partition(String name, boolean readsTags) {}

    /** Tells whether any Kafka source has run against the cluster. Listing its group is the first thing that a source stores. */
    public static boolean hasAnyReader(Function<String, KeyState> keys) {
        return Stream.of(READERS + 0, Submission.orderedKey(READERS + 0))
                .anyMatch(key -> keys.apply(key).turn().number() > 0);
    }

    /**
     * Returns what a backup of the window keeps: how far each Kafka partition had been read, and a group of each
     * topic.
     *
     * @param inherited what the backup from which this cluster was restored had kept, if any
     * @param writers the names of the registered writers
     */
    public SavedTurns save(SavedTurns inherited, Set<String> writers) {
        List<Reader> readers = Stream.concat(readers(/* ofTags= */ false), readers(/* ofTags= */ true))
                .toList();
        List<Partition> partitions = readers.reversed().stream()
                .flatMap(TopicPlaces::partitionsOf)
                .limit(MAX_PARTITIONS)
                .toList();
        Map<String, Saved> all = new LinkedHashMap<>();
        partitions.stream()
                .gather(Gatherers.mapConcurrent(
                        PARTITIONS_AT_ONCE, partition -> savedOf(partition, partitions.size(), inherited)))
                .flatMap(List::stream)
                .forEach(saved -> all.put(saved.name(), saved));
        for (Reader reader : readers.reversed()) {
            String kind = reader.readsTags() ? SavedTurns.OF_TAGS : "";
            if (all.containsKey(reader.prefix() + 0 + kind)) {
                String name = TOPIC + reader.topicId() + kind;
                all.putIfAbsent(name, new Saved(name, window + 1, reader.writer()));
            }
        }
        for (Reader reader : readers) {
            String name = reader.prefix() + "fields";
            Turn fields = stateOf(name, reader.readsTags()).turn();
            if (fields.number() > 0) {
                all.put(name, new Saved(name, window + 1, fields.memo()));
            }
            if (!reader.readsTags()) {
                Saved parts = new LinkFields(keys, reader.prefix())
                        .save((int) Math.min(MAX_PARTITIONS, reader.partitions()), inherited, window + 1);
                all.put(parts.name(), parts);
            }
        }
        inherited.turns().stream()
                .filter(saved -> !saved.name().startsWith(READERS))
                .forEach(saved -> all.putIfAbsent(saved.name(), saved));
        List<Saved> fitting = new ArrayList<>();
        long chars = 0;
        // If not all entries fit, drop those about later windows first, since no record is lost without
        // them.
        Map<Boolean, List<Saved>> byNeed = all.values().stream()
                .collect(Collectors.partitioningBy(
                        saved -> Stream.of(LATER_REACH, STAMPS, REJECTED).noneMatch(saved.name()::endsWith)));
        List<Saved> needed = byNeed.getOrDefault(true, List.of());
        for (Saved saved : Stream.concat(needed.stream(), byNeed.getOrDefault(false, List.of()).stream())
                .toList()) {
            chars += saved.name().length() + saved.memo().length();
            if (chars <= MAX_CHARS && fitting.size() < MAX_ENTRIES) {
                fitting.add(saved);
            }
        }
        boolean isAll = fitting.size() >= needed.size() && Math.max(readers.size(), partitions.size()) < MAX_PARTITIONS;
        SavedTurns saved = new SavedTurns(inherited.complete() && isAll && listsAll(readers, writers), fitting);
        return keys.apply(SavedTurns.LIVE).turn().number() > 0 ? saved.ofLiveCluster() : saved;
    }

    /**
     * Tells whether all Kafka groups are listed. A source of release 0.5.0 lists nothing, but its named writer
     * shows that it is there.
     */
    private static boolean listsAll(List<Reader> readers, Set<String> writers) {
        Set<String> listed = readers.stream().map(Reader::writer).collect(Collectors.toSet());
        return writers.stream().filter(WRITER_OF_A_GROUP.asMatchPredicate()).allMatch(listed::contains);
    }

    private Stream<Reader> readers(boolean ofTags) {
        return LongStream.range(0, MAX_PARTITIONS)
                .mapToObj(slot -> stateOf(READERS + slot, ofTags).turn())
                .takeWhile(entry -> entry.number() > 0)
                .map(entry -> new Reader(entry.memo(), entry.number() - 1, ofTags));
    }

    private static Stream<Partition> partitionsOf(Reader reader) {

        return LongStream.range(0, Math.min(MAX_PARTITIONS, reader.partitions()))
                .mapToObj(number -> new Partition(reader.prefix() + number, reader.readsTags()));
    }

    /**
     * Returns the reading positions to save for one Kafka partition. It reads the batches' keys before the
     * milestones, which record where the window changed, since a batch's milestone is stored before the next batch.
     */
    private List<Saved> savedOf(Partition partition, int partitions, SavedTurns inherited) {
        Ring batches = new Ring(partition, "-", BATCH_KEYS);
        int last = batches.last();
        KeyState latest = batches.at(last);
        if (latest.turn().number() == 0) {
            return List.of();
        }
        Turn before = batches.at(last - 1).turn();
        // Take the position after the batch before the latest, since the latest may still lack its milestones. Its
        // verdict tells which window was chosen for it, but not the latest window that its links reach.
        String settled =
                placeOf(before.number() > 0 && before.number() < latest.turn().number() ? before : latest.turn());
        Verdict verdict = latest.verdict();
        long lastOpen = verdict == null ? window : verdict.fromTime() / windowMillis;
        Later stamps = new Later(new Ring(partition, "-milestone-", MILESTONE_KEYS));
        String place = stamps.firstPlace().orElse(lastOpen > window ? settled : placeOf(latest.turn()));
        if (partition.readsTags()) {
            return List.of(new Saved(partition.name() + SavedTurns.OF_TAGS, window + 1, place));
        }
        Later reach = new Later(new Ring(partition, "-reach-", REACH_KEYS));
        String reached = reach.firstPlace().orElse(settled);
        SavedTurns ahead = isStillAhead(partition, inherited) ? inherited : SavedTurns.NONE;
        String rejected = RejectedOffsets.after(
                Math.min(offsetOf(place), offsetOf(reached)),
                latest.turn().memo(),
                page -> keys.apply(partition.name() + "-page-" + page % PAGE_KEYS)
                        .turn()
                        .memo(),
                MAX_REJECTED_CHARS / partitions);
        return List.of(
                new Saved(partition.name(), window + 1, place),
                new Saved(partition.name() + "-reach", window + 1, reached),
                new Saved(
                        partition.name() + REJECTED,
                        window + 1,
                        ahead.turnOf(partition.name() + REJECTED).memo() + rejected),
                new Saved(partition.name() + LATER_REACH, window + 1, reach.windowsBefore(settled)),
                new Saved(
                        partition.name() + LATER_STAMPS,
                        window + 1,
                        stamps.windowsBefore(settled) + stamps.lastWindow(lastOpen) + "=" + placeOf(latest.turn())
                                + ";"),
                new Saved(
                        partition.name() + STAMPS,
                        window + 1,
                        stamps.exactly(
                                Math.min(MAX_STAMPS_OF_PARTITION, MAX_STAMPS / partitions),
                                settled,
                                stamps.lastWindow(lastOpen),
                                placeOf(latest.turn()),
                                ahead.turnOf(partition.name() + STAMPS).memo())));
    }

    /** Tells whether the backup that this cluster was restored from knows of records that were read after this backup's window. */
    private boolean isStillAhead(Partition partition, SavedTurns inherited) {
        Matcher last =
                LAST_STAMP.matcher(inherited.turnOf(partition.name() + STAMPS).memo());
        return last.find() && Long.parseLong(last.group(1)) > window;
    }

    /** Returns the offset in a place, or 0 if that is unknown. */
    private static long offsetOf(String place) {
        Matcher position = POSITION.matcher(place);
        return position.lookingAt() ? Long.parseLong(position.group(2)) : 0;
    }

    private static String placeOf(Turn batch) {
        int sign = batch.memo().indexOf('#');
        return sign < 0 ? SavedTurns.UNKNOWN_PLACE : batch.memo().substring(sign + 1);
    }

    /**
     * The milestones in a {@link Ring} of keys that are for windows after the backup's. A milestone is the position
     * at which a partition's records moved to a later window.
     */
    private final class Later {
        private final Ring milestones;
        private final int last;
        private final int count;

        Later(Ring milestones) {
            this.milestones = milestones;
            boolean isEmpty = milestones.numberAt(0) == 0;
            int latest = isEmpty ? 0 : milestones.last();
            last = latest;
            count = isEmpty
                    ? 0
                    : countWhile(
                            back -> milestones.numberAt(latest - back) > window, milestones.size - OLDEST_MILESTONES);
        }

        Optional<String> firstPlace() {
            if (mayLackSome()) {
                return Optional.of(SavedTurns.UNKNOWN_PLACE);
            }
            return count == 0 ? Optional.empty() : Optional.of(at(0).memo());
        }

        /**
         * Returns {@code WINDOW=PLACE;} for a few positions in the partition. No link before such a position counts
         * in a later window than the one beside it.
         */
        String windowsBefore(String settled) {
            if (count == 0 || mayLackSome()) {
                return "";
            }
            StringBuilder words = new StringBuilder();
            for (int step = Math.ceilDiv(count, MAX_LATER_REACHES), next = step; next < count; next += step) {
                words.append(at(next - 1).number())
                        .append('=')
                        .append(at(next).memo())
                        .append(';');
            }
            return words.append(at(count - 1).number())
                    .append('=')
                    .append(settled)
                    .append(';')
                    .toString();
        }

        /**
         * Returns {@code WINDOW=POSITION;} for each stretch of the partition, as far as it can tell. Each link of that stretch which was
         * earlier than that window was restamped to it, and no other link was.
         *
         * @param latestWindow that of the latest batch, which lies between the places {@code settled} and {@code latest}
         * @param further what is known of the records after that batch
         */
        String exactly(int most, String settled, long latestWindow, String latest, String further) {
            StringBuilder words = new StringBuilder();
            long stamp = window;
            for (int index = 0; index < count; index++) {
                Turn milestone = at(index);
                if (index == most || mayLackSome() || !append(words, stamp, milestone.memo())) {
                    return words.toString();
                }
                stamp = milestone.number();
            }
            return append(words, stamp, settled) && append(words, latestWindow, latest)
                    ? words + further
                    : words.toString();
        }

        /** Tells whether the place is known. */
        private static boolean append(StringBuilder words, long stamp, String place) {
            Matcher position = POSITION.matcher(place);
            if (!position.lookingAt()) {
                return false;
            }
            words.append(stamp).append('=').append(position.group(1)).append(';');
            return true;
        }

        /** Returns the latest window among these entries, or {@code other} if that is later or there are no entries. */
        long lastWindow(long other) {
            return count == 0 ? other : Math.max(other, at(count - 1).number());
        }

        private boolean mayLackSome() {
            return count == milestones.size - OLDEST_MILESTONES;
        }

        private Turn at(int index) {
            return milestones.at(last + 1 - count + index).turn();
        }
    }

    private KeyState stateOf(String key, boolean isOfTags) {
        return keys.apply(isOfTags ? Submission.orderedKey(key) : key);
    }

    /**
     * Returns for how many numbers from 0 on a condition holds, up to a limit. It tests few numbers if the count is
     * small.
     */
    private static int countWhile(IntPredicate holds, int limit) {
        int low = 0;
        for (int high = limit; low < high; ) {
            int middle = Math.min(2 * low, (low + high) >>> 1);
            if (holds.test(middle)) {
                low = middle + 1;
            } else {
                high = middle;
            }
        }
        return low;
    }

    /**
     * A set of keys that a source writes in rotation, with rising sequence numbers. It may go on writing while they
     * are read.
     */
    private final class Ring {
        private final Partition partition;
        private final String infix;
        private final int size;

        Ring(Partition partition, String infix, int size) {
            this.partition = partition;
            this.infix = infix;
            this.size = size;
        }

        KeyState at(int index) {
            return stateOf(partition.name() + infix + Math.floorMod(index, size), partition.readsTags());
        }

        long numberAt(int index) {
            return at(index).turn().number();
        }

        /** Returns the index of a key that was the most recently written one at some moment during this call. */
        int last() {
            long first = numberAt(0);
            return countWhile(index -> numberAt(index + 1) > first, size - 1);
        }
    }
}
