package dev.windlass.components.contraction.export;

import dev.windlass.api.Keys;
import dev.windlass.api.PartitionView;
import dev.windlass.api.PublishedWindow;
import dev.windlass.api.Query;
import dev.windlass.api.Routing;
import dev.windlass.api.Rows;
import dev.windlass.api.SetsView.Position;
import dev.windlass.api.TableView;
import dev.windlass.components.contraction.removal.Lane;
import dev.windlass.components.contraction.removal.RetractedIds;
import dev.windlass.components.contraction.split.Removed;
import dev.windlass.components.contraction.store.Forest;
import dev.windlass.components.link.AccountId;
import dev.windlass.components.link.IdDigest;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;

/** Lists the ids whose retractions have taken effect. A partition keeps them in several places, so an id may come more than once. */
final class OnceRetracted {
    /** Reads a page of one {@link Source}, as {@link Pages} describes. Each row of the answer has an {@link IdDigest}. */
    static final Query PAGE = new Query("export-retracted-ids", Routing.BY_ADDRESS, OnceRetracted::page);

    private enum Source {
        WITH_A_SLOT,
        QUICK_LANE,
        SLOW_LANE,
        EARLIER_RELEASES
    }

    /** A request's address has its source's index here. */
    private static final List<Source> SOURCES = List.of(Source.values());

    private OnceRetracted() {}

    static void read(PublishedWindow window, int partition, Consumer<List<IdDigest>> pages) {
        for (Source source : SOURCES) {
            Pages.forEach(
                    window,
                    PAGE,
                    Keys.address(partition, SOURCES.indexOf(source)),
                    page -> pages.accept(Pages.digestsIn(page)));
        }
    }

    private static Rows page(Rows request, PartitionView state) {
        Rows page = new Rows(Pages.WIDTH);
        Consumer<IdDigest> found = id -> page.add(id.key(), id.secondHash());
        Position from = Pages.startOf(request);
        Optional<Position> next = switch (SOURCES.get(Keys.addressIndex(request.get(0, 0)))) {
            case QUICK_LANE -> RetractedIds.list(state, Lane.QUICK, from, Pages.ROWS, found);
            case SLOW_LANE -> RetractedIds.list(state, Lane.SLOW, from, Pages.ROWS, found);
            case WITH_A_SLOT -> {
                TableView flagged = Removed.flagged(state);
                yield Pages.forRows(flagged, from, row -> {
                    int slot = (int) flagged.get(row, 0);
                    if (Removed.isRetracted(state, slot)) {
                        found.accept(RetractedIds.digestOf(AccountId.read(state.table(Forest.ACCOUNTS), slot, 0)));
                    }
                });
            }
            case EARLIER_RELEASES -> {
                TableView ids = RetractedIds.ofEarlierReleases(state);
                yield Pages.forRows(ids, from, row -> found.accept(RetractedIds.digestOf(AccountId.read(ids, row, 0))));
            }
        };
        return Pages.end(page, next);
    }
}
