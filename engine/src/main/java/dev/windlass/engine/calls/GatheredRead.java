package dev.windlass.engine.calls;

import dev.windlass.api.PublishedWindow;
import java.util.concurrent.CompletableFuture;

/** One read of the latest window for many callers, who may join it until it is closed. See {@link Engine#readGathered}. */
public interface GatheredRead<T> {
    /** Stops further callers from joining, and returns how many lookups this read serves. It returns quickly, and may be called again. */
    int close();

    /** Performs the lookups in a window, like the function given to {@link Engine#readAsync}. It is called after {@link #close}. */
    CompletableFuture<T> read(PublishedWindow window);
}
