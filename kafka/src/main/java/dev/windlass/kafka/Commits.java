package dev.windlass.kafka;

import static java.util.stream.Collectors.joining;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.StringJoiner;
import java.util.function.Supplier;
import java.util.stream.LongStream;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.TopicPartition;

/**
 * Writes bookmarks as commits of one topic and one cluster, and reads them. A commit's offset is the start of the bookmark's
 * debt, or its position if it has none. Its metadata is a line of words:
 *
 * <pre>
 * windlass 5 TOPIC_ID COMMITTED_OFFSET CLUSTER_ID OFFSET EPOCH DEBT_LENGTH,[GAP:LENGTH:REASON,]...
 *     PAGE_SERIES:FROM:UNTIL FIRM_TIME LINKS RECOVERED_AT CLEARED TURN[,UNKNOWN_UNTIL,EARLIER_FROM,EARLIER_RANGE] READ_RANGES REJECTED_RANGES
 *     and then as in format 4, from LEADER_EPOCH on
 * windlass 4 TOPIC_ID OFFSET LEADER_EPOCH [EPOCH:REACHED,]... TIME LAST_TIME [KEY END_OFFSET END_EPOCH]...
 *     [lost [KEY END_OFFSET END_EPOCH]...]
 * windlass 3 TOPIC_ID OFFSET TIME LAST_TIME [KEY END_OFFSET END_EPOCH]...
 * windlass 2 TIME LAST_TIME [KEY END_OFFSET]...
 * windlass 1 TIME LAST_TIME [KEY END_OFFSET]
 * </pre>
 *
 * <p>Ranges are {@code [EPOCH:FROM:LENGTH[:MARKS],]...} in base 36. A memo is the same line with slashes for spaces, and then {@code |}
 * and the marks of its own batch.
 *
 * @param topicId tells the topic from others that have had its name
 * @param isRestored whether the cluster was restored by a release whose commits name their cluster
 */
record Commits(String topic, String topicId, String group, String clusterId, boolean isRestored) {
    private static final String MARK = "windlass";
    private static final String VERSION = "5";
    private static final String LOST = "lost";

    Commits(String topic, String topicId, String group, String clusterId) {
        this(topic, topicId, group, clusterId, /* isRestored= */ false);
    }

    Commits withRestored(boolean restored) {
        return new Commits(topic, topicId, group, clusterId, restored);
    }

    OffsetAndMetadata write(Bookmark bookmark) {
        Debt debt = bookmark.debt();
        Position committed = debt.isEmpty() ? bookmark.position() : Position.at(debt.from());
        StringJoiner words = new StringJoiner(" ").add(MARK).add(VERSION).add(topicId);
        words.add(committed.offset() + " " + clusterId);
        words.add(bookmark.offset() + " " + bookmark.position().epoch());
        words.add(wordOf(debt));
        words.add(debt.pages().series() + ":" + debt.pages().from() + ":"
                + debt.pages().until());
        Times times = bookmark.times();
        words.add(times.firm() + " " + times.links() + " " + times.recoveredAt() + " " + times.cleared());
        Judged judged = bookmark.judged();
        words.add(judged.turn() + wordOf(judged.earlier()) + " " + wordOf(judged.read()) + " "
                + wordOf(judged.rejected()));
        Progress progress = bookmark.progress();
        words.add(Integer.toString(progress.leaderEpoch()));
        words.add(progress.reached().stream()
                .map(end -> end.epoch() + ":" + end.offset() + ",")
                .collect(joining()));
        words.add(times.tip() + " " + times.last());
        addBatches(bookmark.intents(), words);
        if (!bookmark.lost().isEmpty()) {
            addBatches(bookmark.lost(), words.add(LOST));
        }
        return committed.with(words.toString());
    }

    String writeMemo(Bookmark bookmark, Marks batch) {
        return write(bookmark).metadata().replace(' ', '/') + "|" + Long.toString(batch.packed(), Character.MAX_RADIX);
    }

    static Marks marksOf(String memo) {
        String[] parts = memo.split("\\|", -1);
        return parts.length == 1 ? Marks.NONE : Marks.unpack(Long.parseLong(parts[1], Character.MAX_RADIX));
    }

    Bookmark readMemo(String memo) {
        List<String> words = List.of(memo.split("\\|", -1)[0].split("/", -1));
        return read(new OffsetAndMetadata(Long.parseLong(words.get(3)), String.join(" ", words)))
                .orElseThrow();
    }

    private static String wordOf(Earlier earlier) {
        return earlier.equals(Earlier.NONE)
                ? ""
                : "," + earlier.unknownUntil() + "," + earlier.from() + "," + wordOf(List.of(earlier.last()));
    }

    private static Judged judged(String turnAndEarlier, String read, String rejected) {
        String[] parts = turnAndEarlier.split(",", 4);
        Earlier earlier = parts.length == 1
                ? Earlier.NONE
                : new Earlier(
                        Long.parseLong(parts[1]),
                        Long.parseLong(parts[2]),
                        ranges(parts[3]).getFirst());
        return new Judged(Long.parseLong(parts[0]), ranges(read), ranges(rejected), earlier);
    }

    private static String wordOf(List<Judged.Range> ranges) {
        return ranges.stream()
                .map(range -> LongStream.of(
                                range.epoch(),
                                range.from(),
                                range.length(),
                                range.marks().packed())
                        .limit(range.marks().isEmpty() ? 3 : 4)
                        .mapToObj(number -> Long.toString(number, Character.MAX_RADIX))
                        .collect(joining(":", "", ",")))
                .collect(joining());
    }

    private static List<Judged.Range> ranges(String word) {
        return Arrays.stream(word.split(",", -1))
                .filter(range -> !range.isEmpty())
                .map(range -> Arrays.stream(range.split(":", -1))
                        .mapToLong(number -> Long.parseLong(number, Character.MAX_RADIX))
                        .toArray())
                .map(range -> new Judged.Range(
                        (int) range[0],
                        range[1],
                        range[1] + range[2],
                        range.length > 3 ? Marks.unpack(range[3]) : Marks.NONE))
                .toList();
    }

    /** Leaves out the debt's start and its pages. */
    static String wordOf(Debt debt) {
        StringBuilder word = new StringBuilder((debt.until() - debt.from()) + ",");
        long offset = debt.from();
        for (Debt.Span span : debt.rejected()) {
            word.append(span.from() - offset).append(':').append(span.until() - span.from());
            word.append(':').append(span.reason()).append(',');
            offset = span.until();
        }
        return word.toString();
    }

    private static void addBatches(List<Bookmark.Intent> batches, StringJoiner words) {
        batches.forEach(batch -> words.add(
                batch.key() + " " + batch.end().offset() + " " + batch.end().epoch()));
    }

    /** Returns the bookmark, or nothing if another program set the offset, with or without the old metadata. */
    Optional<Bookmark> read(OffsetAndMetadata commit) {
        List<String> words = List.of(commit.metadata().split(" ", -1));
        if (!words.getFirst().equals(MARK) || words.size() == 1) {
            return Optional.empty();
        }
        Progress upToCommit = Progress.upTo(Position.of(commit));
        Optional<Bookmark> bookmark = switch (words.get(1)) {
            case "1", "2" -> Optional.of(bookmark(upToCommit, from(2, words), /* hasEpochs= */ false));
            case "3" -> ifUnmoved(commit, words, () -> bookmark(upToCommit, from(4, words), /* hasEpochs= */ true));
            case "4" -> ifUnmoved(commit, words, () -> bookmarkWithEpochs(Position.of(commit), from(4, words)));
            case VERSION -> ifUnmoved(commit, words, () -> currentBookmark(commit.offset(), from(4, words)));
            default ->
                throw new KafkaException(
                        "The group's offsets are in format " + words.get(1) + ", which needs a newer Windlass");
        };
        return words.get(1).equals(VERSION) ? bookmark : bookmark.map(this::ofEarlierRelease);
    }

    /** Such a commit names no cluster. It is taken for this one's, unless a restore has made this one since that release. */
    private Bookmark ofEarlierRelease(Bookmark bookmark) {
        if (isRestored) {
            throw new KafkaException(
                    ("The group's offsets are from an earlier release and this cluster is restored from a backup, so they may tell what another cluster has got. "
                                    + "Finish the restore and read again from shortly before the end of the backup's window: %s. "
                                    + "Only if you have done that since the restore, and a source of the earlier release has then fed this cluster, use --to-current there")
                            .formatted(resetCommand(topic, "--to-datetime TIME")));
        }
        return bookmark.ofEarlierRelease();
    }

    /** Returns the failure of a source whose cluster is not the one that got the records before the group's offsets. */
    KafkaException otherCluster() {
        return new KafkaException(
                ("The group's offsets tell what another cluster has got, so this one may lack the links before them. If it is restored from a backup, "
                                + "finish the restore and read again from shortly before the end of the backup's window: %s. If it is new, use --to-earliest there, or another --group")
                        .formatted(resetCommand(topic, "--to-datetime TIME")));
    }

    /** Returns the failure of a source whose group is back at records of which nobody knows whether they have counted. */
    KafkaException unknownVerdicts(TopicPartition partition, long offset, long knownFrom) {
        return new KafkaException(
                ("The group's offset of %s was reset or lost, and offsets %d to %d would be read again. The cluster cannot tell which of them have counted, "
                                + "since an earlier release sent them or their log has changed. To go on behind them: %s. To have records judged anew, "
                                + "even if they count twice or get letters as late, use another --group")
                        .formatted(
                                partition, offset, knownFrom - 1, resetCommand(partition, "--to-offset " + knownFrom)));
    }

    private Optional<Bookmark> ifUnmoved(OffsetAndMetadata commit, List<String> words, Supplier<Bookmark> bookmark) {
        if (Long.parseLong(words.get(3)) != commit.offset()) {
            return Optional.empty();
        }
        if (!words.get(2).equals(topicId)) {
            throw new KafkaException(
                    "The group's offsets are from another topic named '%s', so they do not tell what has been read of this one. To read it all: %s"
                            .formatted(topic, resetCommand(topic, "--to-earliest")));
        }
        return Optional.of(bookmark.get());
    }

    private Bookmark currentBookmark(long committedOffset, List<String> words) {
        if (!words.get(0).equals(clusterId)) {
            throw otherCluster();
        }
        Position position = new Position(Long.parseLong(words.get(1)), Integer.parseInt(words.get(2)));
        String[] pages = words.get(4).split(":", -1);
        long[] numbers = words.subList(5, 9).stream().mapToLong(Long::parseLong).toArray();
        Bookmark rest = bookmarkWithEpochs(position, from(12, words));
        return new Bookmark(
                rest.progress(),
                debt(
                        committedOffset,
                        words.get(3),
                        new Debt.Pages(pages[0], Long.parseLong(pages[1]), Long.parseLong(pages[2]))),
                new Times(numbers[0], rest.times().tip(), rest.times().last(), numbers[1], numbers[2], numbers[3]),
                rest.intents(),
                rest.lost(),
                judged(words.get(9), words.get(10), words.get(11)));
    }

    static Debt debt(long from, String word, Debt.Pages pages) {
        List<String> parts = List.of(word.split(",", -1));
        List<Debt.Span> spans = new ArrayList<>();
        long offset = from;
        for (String span : parts.subList(1, parts.size() - 1)) {
            String[] fields = span.split(":", -1);
            long start = offset + Long.parseLong(fields[0]);
            offset = start + Long.parseLong(fields[1]);
            spans.add(new Debt.Span(start, offset, fields[2]));
        }
        Debt debt = new Debt(from, from + Long.parseLong(parts.getFirst()), pages, spans);
        return debt.isEmpty() ? Debt.NONE : debt;
    }

    private static Bookmark bookmarkWithEpochs(Position position, List<String> words) {
        Progress progress = new Progress(position, Integer.parseInt(words.get(0)), reached(words.get(1)));
        return bookmark(progress, from(2, words), /* hasEpochs= */ true);
    }

    private static List<String> from(int index, List<String> words) {
        return words.subList(index, words.size());
    }

    /** Tells an operator how to move a partition's offset. */
    String resetCommand(TopicPartition partition, String target) {
        return resetCommand(partition.topic() + ":" + partition.partition(), target);
    }

    private String resetCommand(String scope, String target) {
        return "stop the group's sources, and run kafka-consumer-groups.sh with --group %s --topic %s --reset-offsets %s --execute"
                .formatted(group, scope, target);
    }

    private static List<Position> reached(String word) {
        return Arrays.stream(word.split(",", -1))
                .filter(pair -> !pair.isEmpty())
                .map(pair -> pair.split(":", -1))
                .map(pair -> new Position(Long.parseLong(pair[1]), Integer.parseInt(pair[0])))
                .toList();
    }

    private static Bookmark bookmark(Progress progress, List<String> words, boolean hasEpochs) {
        int lostAt = words.contains(LOST) ? words.indexOf(LOST) : words.size();
        return new Bookmark(
                progress,
                Debt.NONE,
                new Times(Times.UNKNOWN, Long.parseLong(words.get(0)), Long.parseLong(words.get(1))),
                batches(words.subList(2, lostAt), hasEpochs),
                batches(words.stream().skip(lostAt + 1L).toList(), hasEpochs));
    }

    private static List<Bookmark.Intent> batches(List<String> words, boolean hasEpochs) {
        List<Bookmark.Intent> intents = new ArrayList<>();
        for (int word = 0; word < words.size(); word += hasEpochs ? 3 : 2) {
            int epoch = hasEpochs ? Integer.parseInt(words.get(word + 2)) : Position.NO_EPOCH;
            intents.add(new Bookmark.Intent(words.get(word), new Position(Long.parseLong(words.get(word + 1)), epoch)));
        }
        return intents;
    }
}
