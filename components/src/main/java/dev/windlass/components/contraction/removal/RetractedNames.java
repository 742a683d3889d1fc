package dev.windlass.components.contraction.removal;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.windlass.api.RowView;
import dev.windlass.components.link.RowType;
import java.nio.ByteBuffer;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import org.jspecify.annotations.Nullable;

/** Digests of what a retraction names. A sender can find its own links among them, but cannot list the ids. They are part of the interface, and are stored. */
public final class RetractedNames {
    /** The digest of an account, or else of a pair. */
    public record Name(boolean isAccount, long digest) {}

    private RetractedNames() {}

    /** Takes any of {@link RetractionRows} but the first. */
    public static Name in(RowView rows, int row) {
        RowType type = RowType.of(rows, row);
        String src = RetractionRows.account(rows, row, RetractionRows.SRC).toString();
        if (type == RowType.RETRACTED_ACCOUNT) {
            return new Name(/* isAccount= */ true, ofAccount(src));
        }
        String dst = RetractionRows.account(rows, row, RetractionRows.DST).toString();
        String kind = type == RowType.RETRACTED_LINK ? new String(RetractionRows.kind(rows, row), UTF_8) : null;
        return new Name(/* isAccount= */ false, ofPair(src, dst, kind));
    }

    public static long ofAccount(String id) {
        return digest(id);
    }

    public static long ofKind(String kind) {
        return digest(kind);
    }

    /** A null kind stands for all. */
    public static long ofPair(String one, String other, @Nullable String kind) {
        long first = digest(one);
        long second = digest(other);
        return digest(Math.min(first, second) + "," + Math.max(first, second) + (kind == null ? "" : "," + kind));
    }

    private static long digest(String text) {
        try {
            return ByteBuffer.wrap(MessageDigest.getInstance("SHA-256").digest(text.getBytes(UTF_8)))
                    .getLong();
        } catch (NoSuchAlgorithmException e) {
            throw new IllegalStateException("Every Java platform has SHA-256", e);
        }
    }
}
