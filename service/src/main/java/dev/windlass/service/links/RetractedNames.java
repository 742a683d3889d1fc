package dev.windlass.service.links;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.hash.Hashing;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/** Digests of what a retraction names. A sender can find its own links among them, but cannot list the ids. They are part of the interface. */
public final class RetractedNames {
    private RetractedNames() {}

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
        return ByteBuffer.wrap(Hashing.sha256().hashString(text, UTF_8).asBytes())
                .getLong();
    }
}
