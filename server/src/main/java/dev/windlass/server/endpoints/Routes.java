package dev.windlass.server.endpoints;

import dev.windlass.cluster.resize.RefusedStep;
import dev.windlass.engine.EngineException;
import dev.windlass.server.http.Access;
import dev.windlass.server.http.Lane;
import dev.windlass.server.http.Problem;
import dev.windlass.server.http.Route;
import dev.windlass.server.http.Route.Endpoint;
import dev.windlass.server.stored.ListFullException;
import java.util.List;
import java.util.stream.Stream;

/** Gathers the calls of the HTTP interface. Each says who may make it, what it takes, and which lane it gets. */
public final class Routes {
    private Routes() {}

    public static List<Route> of(Backend backend) {
        Lanes lanes = Lanes.of(backend);
        Windows windows = new Windows(backend, lanes.waits());
        Stream<List<Route>> routes = Stream.of(
                Pages.routes(lanes),
                new Health(backend).routes(lanes),
                new Liveness(backend).routes(lanes),
                new Replication(backend).routes(lanes),
                new Monitoring(backend).routes(lanes),
                new Clocks(backend).routes(lanes),
                new Ingest(backend).routes(lanes),
                new Turns(backend).routes(lanes),
                new Writing(backend).routes(lanes),
                new Holding(backend).routes(lanes),
                new Jobs(backend).routes(lanes),
                new Resizing(backend).routes(lanes),
                windows.routes(lanes),
                new Events(backend, windows).routes(lanes),
                new BackupParts(backend).routes(lanes));
        Stream<List<Route>> ofJobs = backend.services().stream().map(service -> service.routes(lanes));
        return guarded(
                backend, Stream.concat(routes, ofJobs).flatMap(List::stream).toList());
    }

    /**
     * Wraps routes so that they refuse a call that its client has given up, that comes before an awaited restore, or that was meant
     * for another cluster.
     */
    public static List<Route> guarded(Backend backend, List<Route> routes) {
        return routes.stream()
                .map(new Changes(backend)::guarding)
                .map(new AwaitedRestore(backend)::guarding)
                .map(new SameCluster(backend)::guarding)
                .toList();
    }

    public static Route get(String pattern, Access access, Lane lane, Endpoint endpoint) {
        return new Route("GET", pattern, access, lane, withProblems(endpoint));
    }

    public static Route post(String pattern, Access access, Lane lane, Endpoint endpoint) {
        return new Route("POST", pattern, access, lane, withProblems(endpoint));
    }

    public static Route delete(String pattern, Access access, Lane lane, Endpoint endpoint) {
        return new Route("DELETE", pattern, access, lane, withProblems(endpoint));
    }

    private static Endpoint withProblems(Endpoint endpoint) {
        return (call, reply) -> {
            try {
                endpoint.answer(call, reply);
            } catch (EngineException e) {
                throw call.problemOf(e);
            } catch (RefusedStep e) {
                throw new Problem(409, String.valueOf(e.getMessage()));
            } catch (ListFullException e) {
                throw new Problem(413, String.valueOf(e.getMessage()));
            }
        };
    }
}
