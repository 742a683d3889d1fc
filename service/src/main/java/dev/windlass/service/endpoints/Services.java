package dev.windlass.service.endpoints;

import dev.windlass.engine.EngineSettings;
import dev.windlass.engine.calls.Engine;
import dev.windlass.engine.host.Platform;
import dev.windlass.engine.platform.Scratch;
import dev.windlass.service.lists.DeniedCounts;
import dev.windlass.service.lists.DenyDates;
import dev.windlass.service.lists.DenyList;
import dev.windlass.service.lists.OwedRetractions;
import dev.windlass.service.lists.TagNames;
import dev.windlass.service.lists.Watchlists;
import java.util.function.Supplier;

/** What the calls on links and backups need besides the engine. */
public record Services(
        DenyList denyList,
        DeniedCounts deniedCounts,
        Watchlists watchlists,
        TagNames tagNames,
        OwedRetractions owedRetractions,
        Scratch scratch) {
    public static Services on(Platform platform, Supplier<Engine> engine, Supplier<EngineSettings> settings) {
        DenyDates dates = new DenyDates(platform.metadata(), engine, settings);
        DenyList denyList =
                new DenyList(platform.metadata(), dates, key -> engine.get().sharedVersion(key));
        return new Services(
                denyList,
                new DeniedCounts(platform.metadata(), denyList, () ->
                        (int) platform.lineup().get().nodes().count()),
                new Watchlists(platform.metadata(), platform.ledgers()),
                new TagNames(platform.metadata()),
                new OwedRetractions(platform.metadata()),
                platform.scratch());
    }
}
