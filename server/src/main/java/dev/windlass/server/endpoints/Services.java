package dev.windlass.server.endpoints;

import dev.windlass.engine.platform.Platform;
import dev.windlass.engine.platform.Scratch;
import dev.windlass.server.lists.ColumnHistory;
import dev.windlass.server.lists.DeniedCounts;
import dev.windlass.server.lists.DenyList;
import dev.windlass.server.lists.Watchlists;
import dev.windlass.server.security.Revocations;

/** What the calls on links and backups need besides the engine. */
public record Services(
        DenyList denyList,
        DeniedCounts deniedCounts,
        Watchlists watchlists,
        Revocations revocations,
        ColumnHistory columns,
        Scratch scratch) {
    public static Services on(Platform platform) {
        DenyList denyList = new DenyList(platform.metadata(), DenyList.LEASE);
        return new Services(
                denyList,
                new DeniedCounts(platform.metadata(), denyList, () ->
                        (int) platform.lineup().get().nodes().count()),
                new Watchlists(platform.metadata(), platform.ledgers()),
                new Revocations(platform.metadata()),
                new ColumnHistory(platform.metadata()),
                platform.scratch());
    }
}
