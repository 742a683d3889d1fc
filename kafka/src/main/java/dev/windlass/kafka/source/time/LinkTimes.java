package dev.windlass.kafka.source.time;

import java.util.stream.Stream;

/**
 * How far a Kafka partition's links have come in time.
 *
 * @param firm a time that so many of its latest links have reached that unread links before it need not be waited
 *     for
 * @param tip the time of its very last links. They may come from a fast clock, so unread links can still prove it
 *     wrong.
 * @param last the time of the last link
 * @param links how many of its records have been links that a window may wait for
 * @param recoveredAt until when its producers may still be buffering records after a broker's failure
 * @param cleared the time that the partition may reach although some of those buffered records are not delivered
 *     yet
 */
public record LinkTimes(long firm, long tip, long last, long links, long recoveredAt, long cleared) {
    public static final long UNKNOWN = Long.MIN_VALUE;
    public static final LinkTimes NONE = new LinkTimes(UNKNOWN, UNKNOWN, UNKNOWN, 0, UNKNOWN, UNKNOWN);

    /**
     * Returns these times after further links. The tip, the time of the very last links, moves forward or back only
     * as far as two links in a row agree.
     */
    public LinkTimes after(long... linkTimes) {
        long nextTip = tip;
        long previous = last;
        for (long time : linkTimes) {
            nextTip = Math.clamp(nextTip, Math.min(previous, time), Math.max(previous, time));
            previous = time;
        }
        return new LinkTimes(firm, nextTip, previous, links, recoveredAt, cleared);
    }

    public String word() {
        return firm + "," + tip + "," + last + "," + links + "," + recoveredAt + "," + cleared;
    }

    public static LinkTimes parse(String word) {
        long[] times = Stream.of(word.split(",", -1)).mapToLong(Long::parseLong).toArray();
        return new LinkTimes(times[0], times[1], times[2], times[3], times[4], times[5]);
    }

    public LinkTimes withFirm(long time) {
        return new LinkTimes(time, tip, last, links, recoveredAt, cleared);
    }

    public LinkTimes counting(long more) {
        return new LinkTimes(firm, tip, last, links + more, recoveredAt, cleared);
    }

    public LinkTimes recoveringUntil(long time) {
        return new LinkTimes(firm, tip, last, links, time, cleared);
    }

    public LinkTimes clearedUntil(long time) {
        return new LinkTimes(firm, tip, last, links, recoveredAt, time);
    }
}
