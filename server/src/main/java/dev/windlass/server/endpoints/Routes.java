package dev.windlass.server.endpoints;

import static dev.windlass.server.http.Access.ADMIN;
import static dev.windlass.server.http.Access.ANY_ROLE;
import static dev.windlass.server.http.Access.INGEST;
import static dev.windlass.server.http.Access.OWN_LISTS;
import static dev.windlass.server.http.Access.PUBLIC;
import static dev.windlass.server.http.Access.READ;

import dev.windlass.cluster.resize.RefusedStep;
import dev.windlass.engine.EngineException;
import dev.windlass.engine.memory.Use;
import dev.windlass.server.http.Access;
import dev.windlass.server.http.Lane;
import dev.windlass.server.http.Problem;
import dev.windlass.server.http.Route;
import dev.windlass.server.http.Route.Endpoint;
import dev.windlass.server.lists.ListFullException;
import dev.windlass.server.lists.NotOwnerException;
import java.util.List;
import java.util.stream.Stream;

/** Every call of the HTTP interface, with who may make it, what it takes, and the share of the node that it gets. */
public final class Routes {
    private static final int MAX_WRITES = 512;
    private static final int MAX_READS = 512;
    private static final int MAX_LOOKUPS = 4_096;
    private static final int MAX_CONTROLS = 256;
    private static final int MAX_PAGES = 64;
    private static final int MAX_PROBES = 64;
    private static final int MAX_DESCRIPTIONS = 1_024;
    private static final int MAX_WAITS = 1_024;
    private static final int MAX_COUNTS = 16;
    private static final int MAX_LIST_CALLS = 32;
    private static final int MAX_WATCHERS = 256;
    private static final int MAX_BACKUP_CALLS = 16;

    private static final int MAX_EXPORTS = 64;

    private Routes() {}

    public static List<Route> of(Backend backend) {

        Lane writes = new Lane("batches of links", MAX_WRITES, Use.BATCHES, backend::notePushBack);
        Lane reads = new Lane("reads", MAX_READS, Use.READS);
        Lane lookups = new Lane("lookups of one account", MAX_LOOKUPS, Use.READS);
        Lane controls = new Lane("status and clock calls", MAX_CONTROLS, Use.CONTROL);
        Lane pages = new Lane("files of the console", MAX_PAGES, Use.CONTROL);
        Lane probes = new Lane("health checks", MAX_PROBES, Use.CONTROL);
        Lane descriptions = new Lane("descriptions of windows", MAX_DESCRIPTIONS, Use.WINDOWS);
        Lane waits = new Lane("calls that wait for windows", MAX_WAITS, Use.WAITS);
        Lane exports = new Lane("exports", MAX_EXPORTS, Use.EXPORTS);
        Lane counts = new Lane("counts of busiest accounts", MAX_COUNTS, Use.EXPORTS);
        Lane lists = new Lane("calls on lists of accounts", MAX_LIST_CALLS, Use.LISTS);
        Lane watchers = new Lane("streams of watchlists", MAX_WATCHERS, Use.WAITS);

        Lane backups = new Lane("calls of backups and restores", MAX_BACKUP_CALLS, Use.EXPORTS);

        Ingest ingest = new Ingest(backend);
        Control control = new Control(backend);
        Holding holding = new Holding(backend);
        Windows windows = new Windows(backend, waits);
        Accounts accounts = new Accounts(backend);
        Rings rings = new Rings(backend);
        Jobs jobs = new Jobs(backend);
        Exports export = new Exports(backend);
        Hubs hubs = new Hubs(backend);
        Denying denying = new Denying(backend);
        Resizing resizing = new Resizing(backend);
        Watching watching = new Watching(backend);
        BackupParts backup = new BackupParts(backend);
        Stream<Route> routes = Stream.of(
                get("/", PUBLIC, pages, Pages::console),
                get("/console/{file}", PUBLIC, pages, Pages::consoleFile),
                get("/openapi.json", PUBLIC, pages, Pages::openApi),
                get("/health", PUBLIC, probes, new Health(backend)::answer),
                get("/metrics", ANY_ROLE, controls, control::metrics),
                post("/v1/links", INGEST, writes, ingest::links)
                        .taking("until", "denied")
                        .withBody(),
                post("/v1/records", INGEST, writes, ingest::records)
                        .taking("until")
                        .withBody(),
                get("/v1/keys/{key}", INGEST, lookups, new Turns(backend)::describe),
                get("/v1/job", ANY_ROLE, controls, jobs::describe),
                post("/v1/job/cancel", ADMIN, controls, jobs::cancel),
                post("/v1/job/resume", ADMIN, controls, jobs::resume),
                get("/v1/stores/{store}", READ, exports, jobs::export).taking("window", "at"),
                get("/v1/stores/{store}/entry", READ, reads, jobs::entry).taking(jobs::entryParameters),
                post("/v1/watermark", INGEST, controls, control::watermark).withBody(),
                post("/v1/holds/{name}", INGEST, controls, holding::hold).taking("time", "ttl"),
                delete("/v1/holds/{name}", INGEST, controls, holding::release),
                post("/v1/clock", ADMIN, controls, control::clock).withBody(),
                get("/v1/status", ANY_ROLE, controls, control::status),
                get("/v1/nodes", ANY_ROLE, controls, resizing::list),
                post("/v1/nodes/add", ADMIN, controls, resizing::add).withBody(),
                post("/v1/nodes/retire", ADMIN, controls, resizing::retire).withBody(),
                post("/v1/nodes/replace", ADMIN, controls, resizing::replace).withBody(),
                post("/v1/nodes/cancel", ADMIN, controls, resizing::cancel),
                post("/v1/nodes/restart", ADMIN, controls, resizing::restart).withBody(),
                get("/v1/windows/latest", ANY_ROLE, descriptions, windows::latest)
                        .taking("window", "at", "wait"),
                get("/v1/windows/{window}", ANY_ROLE, descriptions, windows::numbered)
                        .taking("window", "at", "wait"),
                get("/v1/events", ANY_ROLE, waits, new Events(backend, windows)::stream)
                        .taking("window", "at"),
                get("/v1/accounts/{account}", READ, lookups, accounts::one)
                        .taking("window", "at")
                        .startedBy(accounts::startOne),
                post("/v1/lookup", READ, reads, accounts::lookup)
                        .taking("window", "at")
                        .withBody(),
                get("/v1/components", READ, reads, rings::top).taking("window", "at", "by", "limit", "max_size"),
                get("/v1/components/{account}/members", READ, reads, rings::members)
                        .taking("window", "at", "limit", "cursor"),
                get("/v1/components/{account}/history", READ, reads, rings::history)
                        .taking("window", "at", "limit"),
                get("/v1/components/members", READ, reads, rings::membersByQuery)
                        .taking("account", "window", "at", "limit", "cursor"),
                get("/v1/components/history", READ, reads, rings::historyByQuery)
                        .taking("account", "window", "at", "limit"),
                get("/v1/path", READ, reads, rings::path).taking("window", "at", "from", "to"),
                get("/v1/windows/{window}/busiest", READ, counts, hubs::busiest).taking("window", "at", "limit"),
                get("/v1/deny-list", READ, lists, denying::list),
                post("/v1/deny-list/add", ADMIN, lists, denying::add).withBody(),
                post("/v1/deny-list/remove", ADMIN, lists, denying::remove).withBody(),
                get("/v1/watchlists", READ, lists, watching::all),
                get("/v1/watchlists/{name}", READ, lists, watching::one),
                post("/v1/watchlists/{name}/add", OWN_LISTS, lists, watching::add)
                        .withBody(),
                post("/v1/watchlists/{name}/remove", OWN_LISTS, lists, watching::remove)
                        .withBody(),
                post("/v1/watchlists/{name}/owner", ADMIN, lists, watching::handOver)
                        .withBody(),
                delete("/v1/watchlists/{name}", OWN_LISTS, lists, watching::delete),
                get("/v1/watchlists/{name}/events", READ, watchers, watching::events)
                        .taking("window", "at"),
                get("/v1/backup", ADMIN, backups, backup::describe).taking("window", "at"),
                get("/v1/backup/partitions/{partition}", ADMIN, backups, backup::page)
                        .taking("window", "position"),
                get("/v1/backup/watchlists/{name}", ADMIN, backups, backup::watchlist),
                post("/v1/restore", ADMIN, backups, backup::beginRestore)
                        .taking("backup")
                        .withBody(),
                get("/v1/restore/partitions/{partition}", ADMIN, backups, backup::wanted)
                        .taking("backup"),
                post("/v1/restore/pages", ADMIN, backups, backup::load)
                        .taking("backup")
                        .withBody(),
                post("/v1/restore/watchlists", ADMIN, backups, backup::loadWatchlist)
                        .taking("backup")
                        .withBody(),
                post("/v1/restore/finish", ADMIN, backups, backup::finishRestore)
                        .taking("backup")
                        .withBody(),
                get("/v1/labels", READ, exports, export::labels).taking("window", "at", "part", "of", "format"),
                get("/v1/windows/{window}/links", READ, exports, export::links).taking("window", "at"),
                get("/v1/windows/{window}/merges", READ, exports, export::merges)
                        .taking("window", "at"));
        return guarded(backend, routes.toList());
    }

    /** Returns routes that take no call which was given up, or was meant for another cluster. */
    public static List<Route> guarded(Backend backend, List<Route> routes) {
        return routes.stream()
                .map(new Changes(backend)::guarding)
                .map(new SameCluster(backend)::guarding)
                .toList();
    }

    private static Route get(String pattern, Access access, Lane lane, Endpoint endpoint) {
        return new Route("GET", pattern, access, lane, withProblems(endpoint));
    }

    private static Route post(String pattern, Access access, Lane lane, Endpoint endpoint) {
        return new Route("POST", pattern, access, lane, withProblems(endpoint));
    }

    private static Route delete(String pattern, Access access, Lane lane, Endpoint endpoint) {
        return new Route("DELETE", pattern, access, lane, withProblems(endpoint));
    }

    private static Endpoint withProblems(Endpoint endpoint) {
        return (call, reply) -> {
            try {
                endpoint.answer(call, reply);
            } catch (EngineException e) {
                throw Problem.of(e);
            } catch (RefusedStep e) {
                throw new Problem(409, String.valueOf(e.getMessage()));
            } catch (NotOwnerException e) {
                throw new Problem(403, String.valueOf(e.getMessage()));
            } catch (ListFullException e) {
                throw new Problem(413, String.valueOf(e.getMessage()));
            }
        };
    }
}
