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

        /** Throws {@link IllegalArgumentException} if the bytes are no key. */
        void add(byte[] bytes, int offset, int length);

        void truncate(int size);

        /** Returns the most heap that reading them can take. */
        long mostBytes();

        /** Returns them as the audit log shows them. */
        byte[] toJson();

        /** Reads them from one window, for so many commands. It never waits, and the future may complete on any thread. */
        CompletableFuture<Values> read(int lookups);
    }

    /** The answer, by the keys' numbers. */
    interface Values {
        long window();

        /** Returns the heap that it holds. */
        long bytes();

        /** Returns why any key from one number up to another could not be read, or null if all could. */
        @Nullable
        RuntimeException failureIn(int from, int to);

        boolean has(int key);

        void write(int key, JsonGenerator json);
    }
}
