package dev.windlass.client;

import java.util.List;
import java.util.Objects;

/**
 * What an idempotency key holds: the parts of its {@link Turn}, and what its batch left out.
 *
 * @param rejected the indexes of the invalid and denied links, if the batch had a turn and was {@linkplain Batch#restamping restamping}
 */
public record KeyState(long number, String memo, List<Integer> rejected) {
    /** The cluster leaves out an empty list. */
    public KeyState {
        rejected = List.copyOf(Objects.requireNonNullElse(rejected, List.of()));
    }
}
