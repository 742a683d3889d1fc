package dev.windlass.server.endpoints;

import static dev.windlass.server.endpoints.Routes.get;
import static dev.windlass.server.http.Access.PUBLIC;

import dev.windlass.server.http.Call;
import dev.windlass.server.http.Problem;
import dev.windlass.server.http.Reply;
import dev.windlass.server.http.Route;
import dev.windlass.text.Excerpts;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Serves the files in the jar. They hold no data, and are there while the node is still starting. */
final class Pages {
    /** A page may use only this node, may not be framed, and has no way to turn a string into markup or code. */
    private static final String POLICY = "default-src 'none'; script-src 'self'; style-src 'self'; img-src 'self';"
            + " connect-src 'self'; base-uri 'none'; form-action 'none'; frame-ancestors 'none';"
            + " require-trusted-types-for 'script'; trusted-types 'none'";

    private static final Pattern FILE_NAME = Pattern.compile("[a-z-]+\\.([a-z]+)");
    private static final Map<String, String> MEDIA_TYPES = Map.of(
            "html", "text/html; charset=utf-8",
            "css", "text/css; charset=utf-8",
            "js", "text/javascript; charset=utf-8",
            "json", "application/json",
            "svg", "image/svg+xml");

    private static final Map<String, byte[]> FILES = new ConcurrentHashMap<>();

    private Pages() {}

    static List<Route> routes(Lanes lanes) {
        return List.of(
                get("/", PUBLIC, lanes.pages(), Pages::console),
                get("/console/{file}", PUBLIC, lanes.pages(), Pages::consoleFile),
                get("/openapi.json", PUBLIC, lanes.pages(), Pages::openApi));
    }

    static void console(Call call, Reply reply) {
        send("/console/", "index.html", reply);
    }

    static void consoleFile(Call call, Reply reply) {
        send("/console/", call.argument(name -> name), reply);
    }

    static void openApi(Call call, Reply reply) {
        send("/", "openapi.json", reply);
    }

    private static void send(String directory, String name, Reply reply) {
        Matcher parts = FILE_NAME.matcher(name);
        String mediaType = parts.matches() ? MEDIA_TYPES.get(parts.group(1)) : null;
        byte[] content = mediaType == null ? null : FILES.computeIfAbsent(directory + name, Pages::read);
        if (mediaType == null || content == null) {
            throw new Problem(404, "There is no file " + Excerpts.quote(name));
        }
        reply.header("Content-Security-Policy", POLICY);
        reply.constant(mediaType, content);
    }

    private static byte @Nullable [] read(String resource) {
        try (InputStream file = Pages.class.getResourceAsStream(resource)) {
            return file == null ? null : file.readAllBytes();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
