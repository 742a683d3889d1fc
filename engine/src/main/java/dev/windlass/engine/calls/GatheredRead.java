package dev.windlass.engine.calls;

import dev.windlass.api.PublishedWindow;
import java.util.concurrent.CompletableFuture;

/** One read of the latest window for many callers, who may join it until it is closed. See {@link Engine#readGathered}. */
public interface GatheredRead<T> {
    /** Lets nobody else join, and returns how many lookups it serves. It returns quickly, and may be repeated. */
    int close();

    /** Comes after {@link #close}, and is like the read of {@link Engine#readAsync}. */
    CompletableFuture<T> read(PublishedWindow window);
}
