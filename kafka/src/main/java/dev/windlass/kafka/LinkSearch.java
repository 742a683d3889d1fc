package dev.windlass.kafka;

import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.apache.kafka.common.TopicPartition;

/**
 * Looks for links that a reset has passed over. That can take so long that Kafka takes the partition from this source, which then
 * begins it again. So a search that has found nothing is not repeated.
 */
final class LinkSearch {
    /** It has no start, which retention moves. */
    private record Question(TopicPartition partition, long time, long until) {}

    private final RecordParser parser;
    private final Set<Question> fruitless = new HashSet<>();

    LinkSearch(RecordParser parser) {
        this.parser = parser;
    }

    /** Returns the first offset between two whose links are not before a time, or else the second. */
    long firstFrom(long time, TopicPartition partition, Rereading records, long from, long until)
            throws InterruptedException {
        Question question = new Question(partition, time, until);
        if (fruitless.contains(question)) {
            return until;
        }
        for (long next = from; next < until; ) {
            List<Entry> entries = Entry.of(records.head(next, until), parser);
            for (Entry entry : entries) {
                if (entry.time() >= time) {
                    return entry.record().offset();
                }
            }
            next = entries.isEmpty() ? until : entries.getLast().record().offset() + 1;
        }
        fruitless.add(question);
        return until;
    }
}
