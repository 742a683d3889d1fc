package dev.windlass.server.resp;

import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JsonGenerator;

/** What a job lets {@code GET} and {@code MGET} read from its latest window. */
public interface Keyspace {
    Keys newKeys();

    /** The keys of some commands, numbered from 0. */
    interface Keys {
        int size();

        /** Adds a key, or throws {@link IllegalArgumentException} if the bytes are not a valid one. */
        void add(byte[] bytes, int offset, int length);

        void truncate(int size);

        /** Returns the most bytes of heap that reading these keys can take. */
        long mostBytes();

        /** Returns the keys as JSON, for the audit log. */
        byte[] toJson();

        /**
         * Reads all keys from one window. {@code lookups} is how many commands they belong to. It never blocks, and the future may
         * complete on any thread.
         */
        CompletableFuture<Values> read(int lookups);
    }

    /** The values of some {@link Keys}, by the keys' numbers. */
    interface Values {
        long window();

        /** Returns the bytes of heap that these values hold. */
        long bytes();

        /** Returns why a key with a number from {@code from} up to {@code to} could not be read, or null if all could. */
        @Nullable
        RuntimeException failureIn(int from, int to);

        boolean has(int key);

        void write(int key, JsonGenerator json);
    }
}
