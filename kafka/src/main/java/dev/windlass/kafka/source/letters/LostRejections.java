package dev.windlass.kafka.source.letters;

import dev.windlass.client.Turn;
import dev.windlass.kafka.Futures;
import dev.windlass.kafka.source.delivery.BookmarkStore;
import dev.windlass.kafka.source.delivery.Rejections;
import dev.windlass.kafka.source.delivery.Rejections.Span;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Future;
import org.apache.kafka.common.TopicPartition;
import org.jspecify.annotations.Nullable;

/**
 * Stores a partition's rejected records that Kafka lost before their dead letters were written. Other records take
 * their offsets, so a bookmark cannot list them. Each page of them gets the next of the keys {@code lost-0} and on,
 * and a second write to that key says that its letters are written.
 */
public final class LostRejections {
    private static final long OWED = 1;
    private static final long PAID = 2;

    private final BookmarkStore bookmarkStore;
    private final Map<String, List<Span>> owed = new LinkedHashMap<>();
    private int keys;
    private @Nullable Future<String> payment;

    public LostRejections(BookmarkStore bookmarkStore) {
        this.bookmarkStore = bookmarkStore;
        readOn();
    }

    /** Stores the rejections from an offset on. */
    public void add(Rejections rejections, long offset) {
        if (offset >= rejections.until()) {
            return;
        }
        for (long page = bookmarkStore.firstPageAfter(rejections, offset); page <= rejections.pages(); page++) {
            List<Span> spans = bookmarkStore.page(rejections, page).stream()
                    .filter(span -> span.until() > offset)
                    .map(span -> new Span(span.epoch(), Math.max(offset, span.from()), span.until(), span.reason()))
                    .toList();
            while (!spans.isEmpty() && !owed.containsValue(spans)) {
                bookmarkStore.offer(nextKey(), new Turn(OWED, Rejections.wordOf(spans)));
                readOn();
            }
        }
    }

    /** Goes on writing the dead letters of the lost records, or throws the failure of an attempt. */
    public void pay(TopicPartition partition, OwedLetterWriter letterWriter) {
        Future<String> last = payment;
        if (last != null && last.isDone()) {
            payment = null;
            owed.remove(Futures.resultOf(last));
        } else if (last == null && !owed.isEmpty()) {
            var page = Map.Entry.copyOf(owed.entrySet().iterator().next());
            payment = letterWriter.deadLetters().inBackground(() -> {
                letterWriter.writeEmpty(partition, page.getValue());
                bookmarkStore.offer(page.getKey(), new Turn(PAID, ""));
                return page.getKey();
            });
        }
    }

    private void readOn() {
        for (Turn turn = bookmarkStore.get(nextKey()); turn.number() > 0; turn = bookmarkStore.get(nextKey())) {
            if (turn.number() == OWED) {
                owed.put(nextKey(), Rejections.spansOf(turn.memo()));
            }
            keys++;
        }
    }

    private String nextKey() {
        return "lost-" + keys;
    }
}
