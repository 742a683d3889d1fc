package dev.windlass.kafka.source.delivery;

import dev.windlass.kafka.source.log.Position;
import dev.windlass.kafka.source.time.LinkTimes;
import java.util.HexFormat;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.TopicPartition;

/**
 * Writes and reads the group's commits for one topic and one cluster. They never decide whether a record counts: see {@link BookmarkStore}.
 * The offset serves lag tools, and says from where dead letters may be missing. The metadata tells the group's other sources how far
 * the partition has come, and a tool that sets the offset removes it or leaves it behind.
 *
 * <pre>
 * windlass 8 TOPIC_ID COMMITTED_OFFSET CLUSTER_ID LEADER_EPOCH:READ_OFFSET IS_SENDING TIMES
 * </pre>
 *
 * @param topicId tells the topic from others that have had its name
 */
public record Commits(String topic, String topicId, String group, String clusterId) {
    static final String OURS = "windlass";

    /** The most characters of the group's name that go into the writer's name. More would exceed the cluster's limit on that. */
    private static final int MAX_GROUP_CHARS = 90;

    /**
     * What a commit says.
     *
     * @param offset every rejected record before it has its dead letter
     * @param read the offset up to which records have their verdicts, with the epoch of the leader whose log that was
     * @param isByTool whether another program has set the offset, which is then all that it tells
     */
    public record Commit(long offset, Position read, boolean isSending, LinkTimes times, boolean isByTool) {
        /** Returns a commit that has only an offset, and none of the progress that a source adds. */
        public static Commit at(long offset) {
            return new Commit(offset, Position.at(offset), false, LinkTimes.NONE, false);
        }
    }

    /** Returns the name of the writer under which the group's sources of this topic register in the cluster. */
    public String writerName() {
        return nameInCluster(MAX_GROUP_CHARS);
    }

    /** Returns a name for this group and topic, with only characters that the cluster takes. */
    public String nameInCluster(int maxGroupChars) {
        String plain =
                group.substring(0, Math.min(group.length(), maxGroupChars)).replaceAll("[^A-Za-z0-9_-]", "_");
        String suffix = plain.equals(group) ? "" : "-" + HexFormat.of().toHexDigits(group.hashCode());
        return "kafka-" + plain + suffix + "." + topicId;
    }

    public OffsetAndMetadata write(Commit commit) {
        return new OffsetAndMetadata(
                commit.offset(),
                String.join(
                        " ",
                        OURS,
                        Bookmark.FORMAT,
                        topicId,
                        Long.toString(commit.offset()),
                        clusterId,
                        commit.read().word(),
                        Boolean.toString(commit.isSending()),
                        commit.times().word()));
    }

    /** Parses a commit of the group. Throws if it does not tell what this cluster has received of this topic. */
    public Commit read(TopicPartition partition, OffsetAndMetadata commit) {
        long offset = commit.offset();
        String[] words = commit.metadata().split(" ", -1);
        Commit byTool = new Commit(offset, Position.at(offset), false, LinkTimes.NONE, /* isByTool= */ true);
        if (!words[0].equals(OURS) || words.length < 2) {
            return byTool;
        }
        switch (words[1]) {
            case "1", "2" -> throw withoutAccount(partition, offset);
            case "3",
                    "4",
                    EarlierBookmark.FORMAT,
                    Bookmark.FORMAT_WITHOUT_PLACE,
                    Bookmark.FORMAT_WITH_PLACE,
                    Bookmark.FORMAT -> {}
            default ->
                throw new KafkaException(
                        "The group's offsets are in format " + words[1] + ", which needs a newer Windlass");
        }
        if (Long.parseLong(words[3]) != offset) {
            return byTool;
        }
        if (!words[2].equals(topicId)) {
            throw new KafkaException(
                    "The group's offsets are from another topic named '%s', so they do not tell what has been read of this one. To read it all: %s"
                            .formatted(topic, resetCommand(topic, "--to-earliest")));
        }
        if (words[1].equals("3") || words[1].equals("4")) {
            throw withoutAccount(partition, offset);
        }
        if (!words[4].equals(clusterId)) {
            throw otherCluster();
        }
        return words[1].equals(EarlierBookmark.FORMAT)
                ? new EarlierBookmark(commit.metadata()).asCommit()
                : new Commit(
                        offset,
                        Position.parse(words[5]),
                        Boolean.parseBoolean(words[6]),
                        LinkTimes.parse(words[7]),
                        false);
    }

    private KafkaException withoutAccount(TopicPartition partition, long offset) {
        return new KafkaException(
                ("The group's offset %d of %s is from release 0.3.0 or an earlier one, which does not say which cluster got the records before it. "
                                + "If this cluster did, and that source was stopped with SIGTERM while the cluster was up: %s, and start with --from offsets. "
                                + "If it crashed, let it run once more first. If this cluster is new, use --to-earliest there, and if it is restored, --to-datetime")
                        .formatted(offset, partition, resetCommand(topic, "--to-current")));
    }

    /** Returns the failure of a source whose cluster is not the one that got the records before the group's offsets. */
    public KafkaException otherCluster() {
        return new KafkaException(
                ("The group's offsets tell what another cluster has got, so this one may lack the links before them. If it is restored from a backup, "
                                + "finish the restore and read again from any time before the end of the backup's window: %s. If it is new, use --to-earliest there, or another --group")
                        .formatted(resetCommand(topic, "--to-datetime TIME")));
    }

    /** Tells an operator how to move a partition's offset. */
    public String resetCommand(TopicPartition partition, Object offset) {
        return resetCommand(partition.topic() + ":" + partition.partition(), "--to-offset " + offset);
    }

    private String resetCommand(String scope, String target) {
        return "stop the group's sources, and run kafka-consumer-groups.sh with --group %s --topic %s --reset-offsets %s --execute"
                .formatted(group, scope, target);
    }
}
