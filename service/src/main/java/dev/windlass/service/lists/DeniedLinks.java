package dev.windlass.service.lists;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.dynatrace.hash4j.hashing.Hashing;
import com.fasterxml.jackson.annotation.JsonInclude;
import org.jspecify.annotations.Nullable;

/** How many links one entry of the deny-list has denied. The entry is either an account or a prefix. */
@JsonInclude(JsonInclude.Include.NON_NULL)
public record DeniedLinks(
        @Nullable String account, @Nullable String prefix, long links) {
    /** Returns a number that stands for the entry. It is stored, so it must never change. */
    long entryHash() {
        return Hashing.xxh3_64().hashBytesToLong((account != null ? "a" + account : "p" + prefix).getBytes(UTF_8));
    }
}
