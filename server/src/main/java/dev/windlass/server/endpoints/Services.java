package dev.windlass.server.endpoints;

import dev.windlass.engine.platform.Platform;
import dev.windlass.engine.platform.Scratch;
import dev.windlass.server.lists.DenyList;
import dev.windlass.server.lists.Watchlists;

/** What the calls on links need besides the engine. */
public record Services(DenyList denyList, Watchlists watchlists, Scratch scratch) {
    public static Services on(Platform platform) {
        return new Services(
                new DenyList(platform.metadata(), DenyList.LEASE),
                new Watchlists(platform.metadata()),
                platform.scratch());
    }
}
