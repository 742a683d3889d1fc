package dev.windlass.server.node;

import dev.windlass.text.Durations;
import dev.windlass.text.Numbers;
import java.time.Duration;

/** How long something is kept. */
@FunctionalInterface
public interface Retention {
    /** Returns how many windows of the given length that is. */
    long windows(Duration window);

    /** Reads a count of windows, such as {@code 1440}, or a duration, such as {@code 7d}. */
    static Retention parse(String text) {
        if (text.chars().noneMatch(Character::isLetter)) {
            long count = Numbers.parse(text);
            return _ -> count;
        }
        long millis = Durations.parse(text).toMillis();
        return window -> Math.ceilDiv(millis, window.toMillis());
    }
}
