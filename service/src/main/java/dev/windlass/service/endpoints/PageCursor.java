package dev.windlass.service.endpoints;

import dev.windlass.server.endpoints.Backend;
import dev.windlass.server.http.Call;
import dev.windlass.server.http.Problem;
import dev.windlass.text.Numbers;
import org.jspecify.annotations.Nullable;

/**
 * Where a page starts. It carries the window, so that all pages read the same one even if the client does not name it.
 *
 * @param position what the job's reader takes, which is null for the first page
 */
record PageCursor(long window, @Nullable String position) {
    /** Returns the cursor that a call gives, or else that of the first page in the window that it reads. */
    static PageCursor of(Call call, Backend backend) {
        PageCursor cursor = call.parameter("cursor", PageCursor::parse).orElse(null);
        if (cursor == null) {
            return new PageCursor(backend.windowFor(call), null);
        }
        if (backend.windowInQuery(call).orElse(cursor.window) != cursor.window) {
            throw Problem.badRequest("The cursor belongs to window " + cursor.window);
        }
        return cursor;
    }

    /** Returns a reply's {@code next}, given the reader's. */
    @Nullable
    String followedBy(@Nullable String next) {
        return next == null ? null : window + "_" + next;
    }

    private static PageCursor parse(String text) {
        String[] parts = text.split("_", 2);
        if (parts.length < 2) {
            throw new IllegalArgumentException("it must be the 'next' of an earlier page");
        }
        return new PageCursor(Numbers.parse(parts[0]), parts[1]);
    }
}
