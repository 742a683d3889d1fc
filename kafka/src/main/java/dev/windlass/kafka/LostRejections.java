package dev.windlass.kafka;

import dev.windlass.client.Turn;
import dev.windlass.kafka.Rejections.Span;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Future;
import org.apache.kafka.common.TopicPartition;
import org.jspecify.annotations.Nullable;

/**
 * A partition's rejected records that Kafka lost while their letters were owed. Other records take their offsets, so a bookmark cannot
 * list them. Each page of them gets the next of the keys {@code lost-0} and on, whose second turn says that the letters are written.
 */
final class LostRejections {
    private static final long OWED = 1;
    private static final long PAID = 2;

    private final Memos memos;
    private final Map<String, List<Span>> owed = new LinkedHashMap<>();
    private int keys;
    private @Nullable Future<String> payment;

    LostRejections(Memos memos) {
        this.memos = memos;
        readOn();
    }

    /** Stores the rejections from an offset on. */
    void add(Rejections rejections, long offset) {
        if (offset >= rejections.until()) {
            return;
        }
        for (long page = memos.firstPageAfter(rejections, offset); page <= rejections.pages(); page++) {
            List<Span> spans = memos.page(rejections, page).stream()
                    .filter(span -> span.until() > offset)
                    .map(span -> new Span(span.epoch(), Math.max(offset, span.from()), span.until(), span.reason()))
                    .toList();
            while (!spans.isEmpty() && !owed.containsValue(spans)) {
                memos.offer(nextKey(), new Turn(OWED, Rejections.wordOf(spans)));
                readOn();
            }
        }
    }

    /** Goes on writing their letters, or throws why an attempt has failed. */
    void pay(TopicPartition partition, Repayment repayment) {
        Future<String> last = payment;
        if (last != null && last.isDone()) {
            payment = null;
            owed.remove(Futures.resultOf(last));
        } else if (last == null && !owed.isEmpty()) {
            var page = Map.Entry.copyOf(owed.entrySet().iterator().next());
            payment = repayment.deadLetters().inBackground(() -> {
                repayment.writeEmpty(partition, page.getValue());
                memos.offer(page.getKey(), new Turn(PAID, ""));
                return page.getKey();
            });
        }
    }

    private void readOn() {
        for (Turn turn = memos.get(nextKey()); turn.number() > 0; turn = memos.get(nextKey())) {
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
