package dev.windlass.components.contraction.removal;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.windlass.api.RowView;
import dev.windlass.components.link.RowType;
import java.nio.ByteBuffer;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import org.jspecify.annotations.Nullable;

/**
 * Hashes of the accounts and pairs that a retraction names. With them a sender can check whether its own links were
 * retracted, but nobody can list the ids. Clients compute them too and they are stored, so they must not change.
 */
public final class RetractedNames {
    /** The hash of an account's id if {@code isAccount}, and otherwise that of a pair. */
    public record Name(boolean isAccount, long digest) {}

    private RetractedNames() {}

    /**
     * Returns the hash of the account or pair in one of a retraction's {@link RetractionRows}. It must not be the first
     * row, which is the summary.
     */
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

    /** Returns the hash of a pair, which is the same either way round. A null {@code kind} stands for all kinds. */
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
