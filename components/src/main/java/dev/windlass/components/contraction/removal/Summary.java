package dev.windlass.components.contraction.removal;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.windlass.components.link.LinkRows;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * All of a retraction but the ids that it names. This is what a cluster keeps of it for good.
 */
public record Summary(int accounts, int links, @Nullable Seen seen, String reason, Origin origin) {
    public static final int MAX_REASON_BYTES = 2_000;

    private static final int HAS_SEEN = 1;
    private static final int OTHER_KINDS = 2;
    private static final int EXPIRY = 4;
    private static final int FORGETS = 8;
    private static final int FIXED_BYTES = 32;

    public enum Origin {
        REQUEST(0),
        EXPIRY(Summary.EXPIRY),
        /** An expiry that also deletes the accounts which it leaves without a link. */
        FORGETTING_EXPIRY(Summary.EXPIRY | FORGETS);

        private final int flags;

        Origin(int flags) {
            this.flags = flags;
        }

        private static Origin of(int flags) {
            return (flags & FORGETS) != 0 ? FORGETTING_EXPIRY : (flags & Summary.EXPIRY) != 0 ? EXPIRY : REQUEST;
        }
    }

    /** Tells whether the cluster made this retraction by itself, as an expiry, and not at a user's request. */
    public boolean isExpiry() {
        return origin != Origin.REQUEST;
    }

    public boolean forgets() {
        return origin == Origin.FORGETTING_EXPIRY;
    }

    Lane lane() {
        return seen == null ? Lane.QUICK : Lane.SLOW;
    }

    Summary withoutReason() {
        return new Summary(accounts, links, seen, "", origin);
    }

    /** Returns how many {@link RetractionRows} the retraction has: one, and one more for each account and pair. */
    int rows() {
        return 1 + accounts + links;
    }

    /** Encodes the summary. The layout is part of the stored formats. */
    public byte[] encode() {
        byte[] text = reason.getBytes(UTF_8);
        int kinds = seen == null ? 0 : seen.kinds().size();
        byte[] bytes = new byte[FIXED_BYTES + kinds * (1 + LinkRows.MAX_KIND_BYTES) + text.length];
        ByteBuffer out = ByteBuffer.wrap(bytes).putInt(accounts).putInt(links);
        out.put((byte) ((seen == null ? 0 : HAS_SEEN | (seen.others() ? OTHER_KINDS : 0)) | origin.flags));
        if (seen != null) {
            out.putLong(seen.from()).putLong(seen.to()).put((byte) kinds);
            seen.kinds().stream()
                    .map(LinkRows::kindOf)
                    .forEach(kind -> out.put((byte) kind.length).put(kind));
        }
        return Arrays.copyOf(bytes, out.put(text).position());
    }

    /** Decodes a summary from all the remaining bytes of a buffer. */
    public static Summary decode(ByteBuffer in) {
        int accounts = in.getInt();
        int links = in.getInt();
        int flags = in.get();
        Seen seen = null;
        if ((flags & HAS_SEEN) != 0) {
            long from = in.getLong();
            long to = in.getLong();
            List<String> kinds = IntStream.range(0, in.get())
                    .mapToObj(_ -> text(in, in.get()))
                    .toList();
            seen = new Seen(from, to, kinds, (flags & OTHER_KINDS) != 0);
        }
        return new Summary(accounts, links, seen, text(in, in.remaining()), Origin.of(flags));
    }

    private static String text(ByteBuffer in, int length) {
        byte[] bytes = new byte[length];
        in.get(bytes);
        return new String(bytes, UTF_8);
    }
}
