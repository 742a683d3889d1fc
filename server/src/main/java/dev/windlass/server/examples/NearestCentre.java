package dev.windlass.server.examples;

import static dev.windlass.server.endpoints.Routes.get;
import static dev.windlass.server.http.Access.READ;

import dev.windlass.examples.KMeans;
import dev.windlass.examples.KMeans.Point;
import dev.windlass.server.endpoints.Backend;
import dev.windlass.server.endpoints.JobService;
import dev.windlass.server.endpoints.Lanes;
import dev.windlass.server.http.Call;
import dev.windlass.server.http.Problem;
import dev.windlass.server.http.Reply;
import dev.windlass.server.http.Route;
import java.util.List;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;

/** The smallest {@link JobService}: a cluster that runs {@code kmeans} tells which centre a point belongs to. */
public record NearestCentre(Backend backend) implements JobService {
    /** Is named in {@code META-INF/services}. */
    public static final class Installer implements JobService.Provider {
        @Override
        public JobService serve(Backend backend) {
            return new NearestCentre(backend);
        }
    }

    record Nearest(long window, int centre, Point place) {}

    @Override
    public List<Route> routes(Lanes lanes) {
        return backend.areSettingsGuessed() || runsKMeans()
                ? List.of(get("/v1/nearest-centre", READ, lanes.reads(), this::nearest)
                        .takingWindow("x", "y"))
                : List.of();
    }

    private boolean runsKMeans() {
        return backend.jobName().equals("kmeans");
    }

    private void nearest(Call call, Reply reply) {
        if (!backend.areSettingsGuessed() && !runsKMeans()) {
            throw new Problem(404, "This call is for the job kmeans, and the cluster runs " + backend.jobName());
        }
        double x = call.requiredParameter("x", Double::parseDouble);
        double y = call.requiredParameter("y", Double::parseDouble);
        Point point = Problem.onBadInput(() -> new Point(x, y));
        long window = backend.windowFor(call);
        NavigableMap<Integer, Point> centres = new TreeMap<>();
        KMeans.CENTRES.in(backend.engine().open(window)).forEach(centres::put);
        if (centres.isEmpty()) {
            throw new Problem(404, "No point has arrived by window " + window).with("window", window);
        }
        int centre = KMeans.nearest(centres, point);
        reply.json(new Nearest(window, centre, Objects.requireNonNull(centres.get(centre))));
    }
}
