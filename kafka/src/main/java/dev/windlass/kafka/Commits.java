package dev.windlass.kafka;

import static java.util.stream.Collectors.joining;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.StringJoiner;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.KafkaException;

/**
 * Writes bookmarks as commits of one topic, and reads them. A commit's offset and leader epoch are the bookmark's
 * position, and its metadata is a line of words:
 *
 * <pre>
 * windlass 4 TOPIC_ID OFFSET LEADER_EPOCH [EPOCH:REACHED,]... TIME LAST_TIME [KEY END_OFFSET END_EPOCH]...
 *     [lost [KEY END_OFFSET END_EPOCH]...]
 * windlass 3 TOPIC_ID OFFSET TIME LAST_TIME [KEY END_OFFSET END_EPOCH]...
 * windlass 2 TIME LAST_TIME [KEY END_OFFSET]...
 * windlass 1 TIME LAST_TIME [KEY END_OFFSET]
 * </pre>
 *
 * @param topicId tells the topic from others that have had its name
 */
record Commits(String topic, String topicId, String group) {
    private static final String MARK = "windlass";
    private static final String VERSION = "4";
    private static final String LOST = "lost";

    OffsetAndMetadata write(Bookmark bookmark) {
        StringJoiner words = new StringJoiner(" ").add(MARK).add(VERSION).add(topicId);
        Progress progress = bookmark.progress();
        words.add(bookmark.offset() + " " + progress.leaderEpoch());
        words.add(progress.reached().stream()
                .map(end -> end.epoch() + ":" + end.offset() + ",")
                .collect(joining()));
        words.add(bookmark.time() + " " + bookmark.lastTime());
        addBatches(bookmark.intents(), words);
        if (!bookmark.lost().isEmpty()) {
            addBatches(bookmark.lost(), words.add(LOST));
        }
        return bookmark.position().with(words.toString());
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
        Position position = Position.of(commit);
        return switch (words.get(1)) {
            case "1", "2" ->
                Optional.of(bookmark(Progress.upTo(position), words.subList(2, words.size()), /* hasEpochs= */ false));
            case "3", VERSION -> {
                if (Long.parseLong(words.get(3)) != commit.offset()) {
                    yield Optional.empty();
                }
                if (!words.get(2).equals(topicId)) {
                    throw new KafkaException(
                            "The group's offsets are from another topic named '%s', so they do not tell what has been read of this one. To read it all: %s"
                                    .formatted(topic, resetCommand(topic, "--to-earliest")));
                }
                boolean isCurrent = words.get(1).equals(VERSION);
                Progress progress = isCurrent
                        ? new Progress(position, Integer.parseInt(words.get(4)), reached(words.get(5)))
                        : Progress.upTo(position);
                yield Optional.of(
                        bookmark(progress, words.subList(isCurrent ? 6 : 4, words.size()), /* hasEpochs= */ true));
            }
            default ->
                throw new KafkaException(
                        "The group's offsets are in format " + words.get(1) + ", which needs a newer Windlass");
        };
    }

    /** Tells an operator how to move the offsets of {@code TOPIC} or {@code TOPIC:PARTITION}. */
    String resetCommand(String scope, String target) {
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
                Long.parseLong(words.get(0)),
                Long.parseLong(words.get(1)),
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
