package dev.windlass.kafka.source.delivery;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.windlass.client.Batch;
import dev.windlass.client.CompactLinks;
import dev.windlass.client.Status;
import dev.windlass.client.Tag;
import dev.windlass.client.Turn;
import dev.windlass.client.Verdict;
import dev.windlass.client.Verdict.Rejection;
import dev.windlass.client.WindlassClient;
import dev.windlass.client.WindlassException;
import dev.windlass.kafka.source.parsing.RecordParser.TagChange;
import java.util.Comparator;
import java.util.List;
import java.util.UUID;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * Reads and writes the keys in which the cluster keeps one group's progress in one topic. Such a key lasts until a
 * write with a higher sequence number (a {@link Turn}) replaces it. Sources of tags and of links have separate
 * keys. Any thread may use it.
 */
public final class LastingKeys {
    /**
     * The cluster's reply to a batch.
     *
     * @param rejected the rejected links, in order
     * @param changedWindow the window of its changes of a tag, or 0
     * @param restampedTo the time that its late links got, or 0
     */
    record Reply(List<Rejection> rejected, long changedWindow, long restampedTo) {
        /** Returns the window that the cluster has chosen for some of its records, or 0. */
        long chosenWindow(Status cluster) {
            return Math.max(changedWindow, cluster.windowOf(restampedTo));
        }
    }

    private final WindlassClient client;
    private final String prefix;
    private final String writer;

    /**
     * The tag that the records change, or null if they have links. With a tag, progress is stored through the tag's
     * calls instead of with batches of links.
     */
    private final @Nullable Tag tag;

    public LastingKeys(WindlassClient client, Commits commits, @Nullable String tag) {
        this.tag = tag == null ? null : client.tag(tag);
        this.client = client;
        prefix = prefixOf(commits.topicId(), commits.group());
        writer = commits.writerName();
    }

    public static String prefixOf(String... names) {
        return "kafka-" + UUID.nameUUIDFromBytes(String.join(" ", names).getBytes(UTF_8)) + "-";
    }

    /** Returns the prefix of the keys that belong to this group and topic. */
    public String prefix() {
        return prefix;
    }

    String writer() {
        return writer;
    }

    public Turn get(String key) {
        return tag == null ? client.turnOf(key) : tag.turnOf(key);
    }

    /** Returns what a restored cluster's backup holds under a name. */
    public Turn backedUp(String name) {
        return client.backups().savedTurn(tag == null ? name : name + "-tags");
    }

    /** Stores a text under a key, unless the key already has this sequence number or a higher one. */
    public void offer(String key, Turn turn) {
        try {
            var _ = send(key, turn, List.of(), List.of(), batch -> batch);
        } catch (WindlassException e) {
            if (!Delivery.isLostTurn(e)) {
                throw e;
            }
        }
    }

    /**
     * Sends a numbered batch under a key. It has links, or changes of a tag, which must be all additions or all
     * removals.
     */
    Reply send(String key, Turn turn, List<CompactLinks> links, List<TagChange> changes, UnaryOperator<Batch> placing) {
        if (tag != null) {
            List<String> accounts = changes.stream().map(TagChange::account).toList();
            long window = tag.changeInTurn(key, turn, changes.stream().anyMatch(TagChange::isAdded), accounts);
            return new Reply(List.of(), changes.isEmpty() ? 0 : window, 0);
        }
        Verdict verdict =
                client.send(placing.apply(Batch.joining(key, links).inTurn(turn).fromWriter(writer)));
        return new Reply(
                verdict.rejected().stream()
                        .sorted(Comparator.comparingInt(Rejection::index))
                        .toList(),
                0,
                verdict.restamped().isEmpty()
                        ? 0
                        : verdict.restamped().getFirst().time());
    }
}
