package dev.windlass.engine.loop;

import dev.windlass.api.Rows;
import java.util.List;

/**
 * One window's part of a superstep's messages. In the shared {@link Mail}, a channel's number has this box's number in
 * its upper 16 bits.
 */
record Mailbox(Mail mail, int box) {
    private static final int CHANNEL_BITS = 16;
    private static final int CHANNEL_MASK = (1 << CHANNEL_BITS) - 1;

    static int boxOf(int wideChannel) {
        return wideChannel >>> CHANNEL_BITS;
    }

    /** Returns the same window's part of other mail. */
    Mailbox in(Mail other) {
        return new Mailbox(other, box);
    }

    void post(int partition, int channel, Rows messages) {
        mail.post(partition, box << CHANNEL_BITS | channel, messages);
    }

    List<Mail.Parcel> take(int partition) {
        return narrowed(mail.take(partition, box));
    }

    List<Mail.Parcel> peek(int partition) {
        return narrowed(mail.peek(partition, box));
    }

    private List<Mail.Parcel> narrowed(List<Mail.Parcel> parcels) {
        return box == 0
                ? parcels
                : parcels.stream()
                        .map(wide -> new Mail.Parcel(wide.partition(), wide.channel() & CHANNEL_MASK, wide.contents()))
                        .toList();
    }
}
