package dev.windlass.kafka.source.letters;

import dev.windlass.kafka.LogText;
import dev.windlass.kafka.SourceStats;
import dev.windlass.kafka.source.delivery.Letter;
import dev.windlass.kafka.source.delivery.Rejections;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.slf4j.Logger;

/** Counts records by their verdict, and logs the first dead letter of each kind. */
public final class VerdictCounts {
    /** A kind of dead letter that keeps occurring is logged again after this long. */
    static final Duration REMINDER = Duration.ofHours(1);

    /** Details quote records, so a broken producer can make any number of different ones. */
    public static final int MAX_KINDS_PER_REASON = 5;

    private final Logger log;
    private final String deadLetterTopic;
    private final Map<String, Long> records = new ConcurrentHashMap<>();
    private final Map<String, Set<String>> loggedKinds = new HashMap<>();
    private long loggedSinceNanos;

    public VerdictCounts(Logger log, String deadLetterTopic) {
        this.log = log;
        this.deadLetterTopic = deadLetterTopic;
        // A count that starts at zero lets an alert see its first increase.
        records.put(SourceStats.ACCEPTED, 0L);
        Rejections.REASONS.forEach(cause -> records.put(Letter.reasonOf(cause), 0L));
    }

    public void count(long accepted, List<Letter> letters, long nowNanos) {
        records.merge(SourceStats.ACCEPTED, accepted, Long::sum);
        if (loggedKinds.isEmpty() || nowNanos - loggedSinceNanos >= REMINDER.toNanos()) {
            loggedKinds.clear();
            loggedSinceNanos = nowNanos;
        }
        for (Letter letter : letters) {
            records.merge(letter.reason(), 1L, Long::sum);
            // Denied links are not logged, since an administrator has asked for them to be denied.
            if (!letter.reason().equals("denied") && isFirstOfItsKind(letter)) {
                log.warn(
                        "Record {} is {}, and goes to topic '{}' with any others like it: {}",
                        letter.origin(),
                        letter.reason(),
                        deadLetterTopic,
                        LogText.oneLine(letter.detail()));
            }
        }
    }

    private boolean isFirstOfItsKind(Letter letter) {
        Set<String> kinds = loggedKinds.computeIfAbsent(letter.reason(), _ -> new HashSet<>());
        return kinds.size() < MAX_KINDS_PER_REASON && kinds.add(LogText.withoutNumbers(letter.detail()));
    }

    /** Returns the count of records for each verdict. Any thread may call this. */
    public Map<String, Long> records() {
        return Map.copyOf(records);
    }
}
