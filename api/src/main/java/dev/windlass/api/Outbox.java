package dev.windlass.api;

/**
 * Sends messages on one {@link Channel}, until the call that obtained it returns. Sending never blocks on a receiver.
 * Field 0 picks the receiver, and fields that are not given are zero.
 */
public interface Outbox {
    void send(long first);

    void send(long first, long second);

    void send(long first, long second, long third);

    void send(long first, long second, long third, long fourth);

    default void send(long first, long second, long third, long fourth, long fifth) {
        Rows message = new Rows(5);
        sendCopy(message, message.add(first, second, third, fourth, fifth));
    }

    /** Sends a message of any width, with its bytes. A message holds at most 256 KiB. */
    void sendCopy(RowView source, int row);

    /** Appends to the bytes of the message that was sent last. */
    void appendBytes(byte[] source, int offset, int length);
}
