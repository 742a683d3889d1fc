package dev.windlass.service.endpoints;

import static org.assertj.core.api.Assertions.assertThat;

import dev.windlass.components.ComponentsJob;
import dev.windlass.fixtures.Caller;
import dev.windlass.server.endpoints.Backend;
import dev.windlass.server.endpoints.Routes;
import dev.windlass.server.examples.NearestCentre;
import dev.windlass.server.http.Capacity;
import dev.windlass.server.http.Guard;
import dev.windlass.server.http.HttpServer;
import dev.windlass.server.http.Route;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.http.HttpRequest.BodyPublishers;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;

/** A node serves HTTP before it has read its cluster's settings. */
class BeforeTheSettingsTest extends ServedInMemory {
    @Test
    void noCallIsAnInternalError() throws IOException {
        Backend usual = serve(ComponentsJob.DEFAULT);
        Backend starting = new Backend(usual.node(), usual.settings(), usual.jobName());
        starting.attach(new Components(starting));
        List<Route> routes = Routes.of(starting);
        try (HttpServer server = HttpServer.start(
                new InetSocketAddress(InetAddress.getLoopbackAddress(), 0),
                List.of(),
                routes,
                Optional.empty(),
                Guard.OPEN,
                new Capacity(memory, Integer.MAX_VALUE),
                (_, _, _) -> {})) {
            Caller caller = new Caller(server.port());

            assertThat(routes).allSatisfy(route -> {
                String path = route.pattern().replaceAll("\\{[^/]*", "1");
                Caller.Answer answer =
                        caller.send(caller.request(path).method(route.method(), BodyPublishers.noBody()));
                assertThat(answer.status()).as(path).isNotEqualTo(500);
            });
        }
    }

    @Test
    void aJobsOwnCallIsRoutedWhileTheJobIsUnknown() throws IOException {
        Backend backend = serve(ComponentsJob.DEFAULT);
        backend.noteSettingsGuessed();
        backend.attach(new NearestCentre(backend));

        assertThat(Routes.of(backend)).extracting(Route::pattern).contains("/v1/nearest-centre");
    }

    @Test
    void aGuessAtTheWindowIsMarkedAndKeptFromPrograms() throws IOException {
        Backend backend = serve(ComponentsJob.DEFAULT);
        backend.noteSettingsGuessed();

        node.get("/v1/status?recent=true").problem(503, "starting");
        assertThat(node.get("/v1/status").text()).contains("has not read its cluster's settings");

        backend.attach(backend.settings());
        assertThat(node.get("/v1/status?recent=true").text())
                .contains("window_ms")
                .doesNotContain("setting_warnings");
    }
}
