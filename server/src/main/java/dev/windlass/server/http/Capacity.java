package dev.windlass.server.http;

import dev.windlass.engine.memory.MemoryAccount;

/**
 * What a server may spend on connections and calls.
 *
 * @param threads how many calls may have a platform thread at a time
 */
public record Capacity(MemoryAccount memory, int threads) {
    public static Capacity unlimited() {
        return new Capacity(MemoryAccount.unlimited(), Integer.MAX_VALUE);
    }
}
