package dev.windlass.server.resp;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.nio.charset.StandardCharsets.UTF_8;

import io.netty.buffer.ByteBuf;
import java.util.Arrays;

/**
 * Parses one connection's bytes into commands, each an array of strings. It does not copy the strings, and looks at each byte only
 * once, however a command is split into packets.
 */
final class CommandReader {
    static final int MAX_COMMAND_BYTES = 1 << 20;

    /** The most strings of one command whose positions are recorded. No valid command has more. */
    static final int MAX_STRINGS = 1_002;

    /** A buffer of up to this size is kept between commands. A larger one is freed. */
    static final int KEPT_BYTES = 8 << 10;

    /** The only command that is accepted as a plain line and not as an array, since health checks send it that way. */
    private static final byte[] PING_LINE = "PING\r\n".getBytes(US_ASCII);

    private static final String NO_STRING = "a command's parts must be strings";
    private static final int MAX_DIGITS = 9;
    private static final int INCOMPLETE = -1;
    private static final int FIRST_STRINGS = 8;

    /** The input is not a valid command. The connection must end, since there is no telling where the next command begins. */
    static final class Malformed extends Exception {
        Malformed(String message) {
            super(message, null, /* enableSuppression= */ false, /* writableStackTrace= */ false);
        }
    }

    private byte[] bytes = {};
    private int commandStart;
    private int position;
    private int end;

    /** How many strings the command that is being read has, or {@link #INCOMPLETE} until its first line has said so. */
    private int wanted = INCOMPLETE;

    private int count;

    /** For each string, its offset from the command's start and its length. */
    private int[] places = new int[2 * FIRST_STRINGS];

    private int afterNumber;

    /** Whether the command that is being read is {@linkplain #dropUnfinished dropped}. */
    private boolean isDropped;

    /** How many bytes of a dropped command have been passed over, and how many its present string still has. */
    private int droppedBytes;

    private int bytesToDrop;

    void append(ByteBuf more) {
        int length = more.readableBytes();
        if (length > bytes.length - end) {
            int needed = end - commandStart + length;
            // Reuse the buffer only if half of it will be free. Otherwise grow it, or the unread bytes would soon have
            // to be moved again.
            moveTo(needed <= bytes.length / 2 ? bytes : new byte[Math.max(needed, needed + (end - commandStart) / 2)]);
        }
        more.readBytes(bytes, end, length);
        end += length;
    }

    /** Returns how many bytes have come after the last whole command. */
    int unreadBytes() {
        return wanted == count ? end - position : end - commandStart;
    }

    int capacity() {
        return bytes.length;
    }

    /** Forgets the last command, and shrinks the buffer if many commands at once have made it grow. */
    void trim() {
        forgetWholeCommand();
        if (bytes.length > KEPT_BYTES && end - commandStart <= KEPT_BYTES) {
            moveTo(new byte[KEPT_BYTES]);
        } else if (commandStart == end) {
            moveTo(bytes);
        }
    }

    /** Moves on to the next command, and tells whether all of it has arrived. */
    boolean next() throws Malformed {
        forgetWholeCommand();
        while (wanted == INCOMPLETE) {
            if (!readHead()) {
                return false;
            }
        }
        while (count < wanted) {
            if (!(isDropped ? dropString() : readString())) {
                return false;
            }
        }
        return true;
    }

    /**
     * Keeps no byte of the command that {@link #next} has just found unfinished, neither those that have come nor those that will.
     * Its end is still found, so the connection can go on.
     */
    void dropUnfinished() throws Malformed {
        if (wanted != INCOMPLETE) {
            isDropped = true;
            var _ = dropString();
        }
    }

    /** Tells whether the command has been dropped, and so has no strings to read. */
    boolean isDropped() {
        return isDropped;
    }

    /** Returns how many strings the command has, counting its name. */
    int count() {
        return count;
    }

    byte[] bytes() {
        return bytes;
    }

    int offset(int string) {
        return commandStart + places[2 * string];
    }

    int length(int string) {
        return places[2 * string + 1];
    }

    String text(int string) {
        return new String(bytes, offset(string), length(string), UTF_8);
    }

    /** Tells whether the command's string with a given index equals a word, ignoring case. The word must be in capital letters. */
    boolean is(int string, String word) {
        if (string >= count || length(string) != word.length()) {
            return false;
        }
        for (int index = 0; index < word.length(); index++) {
            if ((bytes[offset(string) + index] & ~('a' - 'A')) != word.charAt(index)) {
                return false;
            }
        }
        return true;
    }

    private void forgetWholeCommand() {
        if (wanted == count) {
            commandStart = position;
            wanted = INCOMPLETE;
            count = 0;
            isDropped = false;
            droppedBytes = 0;
        }
    }

    /**
     * Reads a command's first line, and returns false if more bytes are needed. Empty lines and empty arrays are skipped, as Redis
     * does.
     */
    private boolean readHead() throws Malformed {
        if (position == end) {
            return false;
        }
        if (bytes[position] == '\r' || bytes[position] == '\n') {
            commandStart = ++position;
            return true;
        }
        if (bytes[position] == PING_LINE[0]) {
            return readPingLine();
        }
        int strings = readNumber('*', "a command must be an array of strings");
        if (strings == INCOMPLETE) {
            return false;
        }
        position = afterNumber;
        requireRoom(strings);
        if (strings == 0) {
            commandStart = position;
        } else {
            wanted = strings;
        }
        return true;
    }

    private boolean readPingLine() throws Malformed {
        int length = Math.min(end - position, PING_LINE.length);
        if (!Arrays.equals(bytes, position, position + length, PING_LINE, 0, length)) {
            throw new Malformed("a command must be an array of strings");
        }
        if (length < PING_LINE.length) {
            return false;
        }
        wanted = 1;
        addString(position, length - 2);
        return true;
    }

    private boolean readString() throws Malformed {
        int length = readNumber('$', NO_STRING);
        if (length == INCOMPLETE) {
            return false;
        }
        requireRoom(afterNumber - position + length + 2);
        if (end - afterNumber < length + 2) {
            return false;
        }
        if (bytes[afterNumber + length] != '\r' || bytes[afterNumber + length + 1] != '\n') {
            throw new Malformed("a string is longer than it says");
        }
        addString(afterNumber, length);
        return true;
    }

    private boolean dropString() throws Malformed {
        int length = bytesToDrop > 0 ? INCOMPLETE : readNumber('$', NO_STRING);
        if (length != INCOMPLETE) {
            requireRoom(afterNumber - position + length + 2);
            position = afterNumber;
            bytesToDrop = length + 2;
        }
        int present = Math.min(bytesToDrop, end - position);
        position += present;
        bytesToDrop -= present;
        droppedBytes += position - commandStart;
        commandStart = position;
        boolean hasEnded = present > 0 && bytesToDrop == 0;
        count += hasEnded ? 1 : 0;
        return hasEnded;
    }

    private void addString(int offset, int length) {
        if (count < MAX_STRINGS) {
            if (2 * count == places.length) {
                places = Arrays.copyOf(places, 2 * Math.min(2 * count, MAX_STRINGS));
            }
            places[2 * count] = offset - commandStart;
            places[2 * count + 1] = length;
        }
        count++;
        position = offset + length + 2;
    }

    /**
     * Parses a line such as {@code *3} or {@code $5}, whose first character must be {@code sign}. It notes where the line ends, but
     * does not move past it.
     */
    private int readNumber(char sign, String otherwise) throws Malformed {
        if (position == end) {
            return INCOMPLETE;
        }
        if (bytes[position] != sign) {
            throw new Malformed(otherwise);
        }
        int number = 0;
        int at = position + 1;
        for (; at < end && bytes[at] >= '0' && bytes[at] <= '9'; at++) {
            if (at - position > MAX_DIGITS) {
                throw tooLarge();
            }
            number = 10 * number + (bytes[at] - '0');
        }
        if (at == end || (at + 1 == end && bytes[at] == '\r')) {
            return INCOMPLETE;
        }
        if (at == position + 1 || bytes[at] != '\r' || bytes[at + 1] != '\n') {
            throw new Malformed("a length must be a number");
        }
        afterNumber = at + 2;
        return number;
    }

    private void requireRoom(int moreBytes) throws Malformed {
        if (droppedBytes + position - commandStart + moreBytes > MAX_COMMAND_BYTES) {
            throw tooLarge();
        }
    }

    private static Malformed tooLarge() {
        return new Malformed("a command may have up to 1 MiB");
    }

    private void moveTo(byte[] target) {
        System.arraycopy(bytes, commandStart, target, 0, end - commandStart);
        bytes = target;
        position -= commandStart;
        end -= commandStart;
        commandStart = 0;
    }
}
