package dev.windlass.service.endpoints;

import static dev.windlass.server.endpoints.Routes.get;
import static dev.windlass.server.endpoints.Routes.post;
import static dev.windlass.server.http.Access.ADMIN;

import dev.windlass.server.backup.SavedLists;
import dev.windlass.server.endpoints.BackedUpLists;
import dev.windlass.server.endpoints.Backend;
import dev.windlass.server.endpoints.BackupParts;
import dev.windlass.server.endpoints.Lanes;
import dev.windlass.server.http.Call;
import dev.windlass.server.http.Problem;
import dev.windlass.server.http.Reply;
import dev.windlass.server.http.Route;
import dev.windlass.service.lists.DenyList;
import dev.windlass.service.lists.WatchlistIndex;
import dev.windlass.service.lists.Watchlists;
import dev.windlass.text.Excerpts;
import java.io.IOException;
import java.util.List;
import java.util.Map;

/** Takes the deny-list and the watchlists into a backup, and out of it. */
record ListBackups(Backend backend, Components components) implements BackedUpLists {
    List<Route> routes(Lanes lanes) {
        return List.of(
                get("/v1/backup/watchlists/{name}", ADMIN, lanes.backups(), this::watchlist),
                post("/v1/restore/watchlists", ADMIN, lanes.backups(), this::loadWatchlist)
                        .taking("backup")
                        .withBody());
    }

    @Override
    public SavedLists save(long window, Call call) {
        if (components.job().isEmpty()) {
            return SavedLists.NONE;
        }
        WatchlistIndex index = components.services().watchlists().withListsInside(call.room()::expect);
        DenyList.Entries denied = components.services().denyList().entries();
        return new SavedLists(
                denied.accounts(),
                denied.prefixes(),
                components.services().denyList().datesAfter(backend.settings().startOf(window + 1), denied),
                index.lists().stream().map(ListBackups::toSaved).toList(),
                index.owners().stream()
                        .map(owner -> new SavedLists.Owner(owner.list(), owner.token()))
                        .toList(),
                index.inLedgers().stream()
                        .map(WatchlistIndex.InLedger::name)
                        .sorted()
                        .toList());
    }

    @Override
    public Step prepareRestore(SavedLists lists, Call call) {
        var watchlists = new WatchlistIndex(
                lists.watchlists().stream().map(ListBackups::fromSaved).toList(),
                lists.owners().stream()
                        .map(owner -> new WatchlistIndex.Owner(owner.list(), owner.token()))
                        .toList(),
                List.of(),
                0);
        DenyList.Entries denied = Problem.onBadInput(() -> {
            watchlists.check();
            return new DenyList.Entries(lists.denyList(), lists.denyPrefixes()).checked();
        });
        return () -> {
            if (!lists.watchlists().isEmpty()) {
                components.services().watchlists().restore(watchlists, () -> restoredWindow(call));
            }
            if (!denied.equals(DenyList.Entries.NONE)) {
                var _ = components.services().denyList().addDated(denied, lists.denyDates());
            }
        };
    }

    @Override
    public void requireRestored(SavedLists lists) {
        if (!lists.inFiles().isEmpty()) {
            WatchlistIndex stored = components.services().watchlists().index();
            for (String name : lists.inFiles()) {
                if (stored.find(name).isEmpty()) {
                    throw new Problem(
                            409,
                            "The watchlist " + Excerpts.quote(name)
                                    + " is not restored yet. Send it to /v1/restore/watchlists, or leave it out of the description");
                }
            }
        }
    }

    void watchlist(Call call, Reply reply) throws IOException {
        String name = call.argument(Watchlists::checkName);
        byte[] saved = components
                .services()
                .watchlists()
                .save(name, call.room()::expect)
                .orElseThrow(() -> new Problem(
                        404, "No watchlist is named " + name + ". Leave it out of the backup's description"));
        reply.stream("application/octet-stream").write(saved);
    }

    void loadWatchlist(Call call, Reply reply) {
        byte[] body = call.body();
        reply.json(Map.of(
                "name",
                Problem.onBadInput(() -> components
                        .services()
                        .watchlists()
                        .restore(body, () -> restoredWindow(call), call.room()::expect))));
    }

    private long restoredWindow(Call call) {
        return backend.backups().windowBeingRestored(BackupParts.backupId(call));
    }

    private static SavedLists.Watchlist toSaved(WatchlistIndex.Inline list) {
        return new SavedLists.Watchlist(
                list.name(),
                list.accounts().stream()
                        .map(each -> new SavedLists.Watched(each.account(), each.fromWindow()))
                        .toList());
    }

    private static WatchlistIndex.Inline fromSaved(SavedLists.Watchlist list) {
        return new WatchlistIndex.Inline(
                list.name(),
                list.accounts().stream()
                        .map(each -> new WatchlistIndex.Watched(each.account(), each.fromWindow()))
                        .toList());
    }
}
