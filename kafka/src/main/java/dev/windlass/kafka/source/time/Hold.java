package dev.windlass.kafka.source.time;

import java.time.Duration;
import java.util.Base64;
import java.util.BitSet;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * How long lagging Kafka partitions have kept a window open, which counts towards the most that a group waits.
 *
 * @param held for how long they have kept the window open
 * @param leftBehind the partitions that lagged too long, and that no window waits for any more
 */
public record Hold(long window, Duration held, Set<Integer> leftBehind) {
    static final Hold NONE = new Hold(0, Duration.ZERO, Set.of());

    /**
     * The most partitions whose bits fit the stored text. For one with a higher number it is not stored that it was
     * given up, so the next source waits for it again.
     */
    private static final int MAX_PARTITIONS = 20_000;

    /**
     * Returns the stored form. It is empty for a wait of under a second, which nearly every window has and which is
     * not worth a write.
     */
    public String word() {
        BitSet partitions = new BitSet();
        leftBehind.stream().filter(partition -> partition < MAX_PARTITIONS).forEach(partitions::set);
        return held.toSeconds() == 0 && leftBehind.isEmpty()
                ? ""
                : window + "/" + held.toMillis() + "/"
                        + Base64.getUrlEncoder().encodeToString(partitions.toByteArray());
    }

    public static Hold parse(String word) {
        if (word.isEmpty()) {
            return NONE;
        }
        String[] words = word.split("/", -1);
        return new Hold(
                Long.parseLong(words[0]),
                Duration.ofMillis(Long.parseLong(words[1])),
                BitSet.valueOf(Base64.getUrlDecoder().decode(words[2])).stream()
                        .boxed()
                        .collect(Collectors.toSet()));
    }
}
