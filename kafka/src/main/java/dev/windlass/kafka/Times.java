package dev.windlass.kafka;

import java.util.stream.Stream;

/**
 * How far a partition's links have come in time.
 *
 * @param firm a time that so many of its latest links have reached that the unread ones need not be waited for
 * @param tip where its very last links stand. They may come from a fast clock, so unread links can still prove it wrong.
 * @param last the time of the last link
 * @param links how many of its records have been links that a window may wait for
 * @param recoveredAt until when its producers may keep records back after a broker's failure
 * @param cleared how far it may go although some of those records are not delivered
 */
record Times(long firm, long tip, long last, long links, long recoveredAt, long cleared) {
    static final long UNKNOWN = Long.MIN_VALUE;
    static final Times NONE = new Times(UNKNOWN, UNKNOWN, UNKNOWN, 0, UNKNOWN, UNKNOWN);

    /** It takes two links in a row to move the tip, either way. */
    Times after(long... linkTimes) {
        long nextTip = tip;
        long previous = last;
        for (long time : linkTimes) {
            nextTip = Math.clamp(nextTip, Math.min(previous, time), Math.max(previous, time));
            previous = time;
        }
        return new Times(firm, nextTip, previous, links, recoveredAt, cleared);
    }

    String word() {
        return firm + "," + tip + "," + last + "," + links + "," + recoveredAt + "," + cleared;
    }

    static Times parse(String word) {
        long[] times = Stream.of(word.split(",", -1)).mapToLong(Long::parseLong).toArray();
        return new Times(times[0], times[1], times[2], times[3], times[4], times[5]);
    }

    Times withFirm(long time) {
        return new Times(time, tip, last, links, recoveredAt, cleared);
    }

    Times counting(long more) {
        return new Times(firm, tip, last, links + more, recoveredAt, cleared);
    }

    Times recoveringUntil(long time) {
        return new Times(firm, tip, last, links, time, cleared);
    }

    Times clearedUntil(long time) {
        return new Times(firm, tip, last, links, recoveredAt, time);
    }
}
