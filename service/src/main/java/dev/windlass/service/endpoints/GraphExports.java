package dev.windlass.service.endpoints;

import static dev.windlass.server.endpoints.Routes.get;
import static dev.windlass.server.http.Access.ADMIN;

import dev.windlass.components.contraction.export.GraphExport;
import dev.windlass.engine.calls.Engine;
import dev.windlass.files.export.ExportTable;
import dev.windlass.files.export.LabelsFormat;
import dev.windlass.files.export.LabelsParquet;
import dev.windlass.files.export.TableWriter;
import dev.windlass.server.endpoints.Backend;
import dev.windlass.server.endpoints.Exporting;
import dev.windlass.server.endpoints.Lanes;
import dev.windlass.server.http.Call;
import dev.windlass.server.http.Problem;
import dev.windlass.server.http.Reply;
import dev.windlass.server.http.Route;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Streams the tables with which {@code windlass export} moves a cluster's links and tags into another. */
record GraphExports(Backend backend, Components components) {
    Route route(Lanes lanes) {
        return get("/v1/export", ADMIN, lanes.exports(), this::table).takingWindow("table", "part", "of");
    }

    private void table(Call call, Reply reply) throws IOException {
        components.requireLinkStore();
        ExportTable table = call.requiredParameter("table", ExportTable::parse);
        Exports.Share share = Exports.Share.of(call);
        long window = backend.windowFor(call);
        GraphExport export = new GraphExport(backend.engine().open(window));
        if (!export.hasAllLinks()) {
            throw new Problem(
                    409, "This cluster took links before it began to keep them, so it cannot export them all");
        }
        try (Engine.Seat _ = Exporting.begin(backend, call, Exporting.PAGE_BYTES + LabelsParquet.HELD_BYTES)) {
            holdLastSightings(window);
            TableWriter out = TableWriter.of(
                    LabelsFormat.PARQUET, table.columns(), Exporting.streamOf(window, LabelsParquet.MEDIA_TYPE, reply));
            for (int partition = share.part(); partition < export.window().partitions(); partition += share.parts()) {
                switch (table) {
                    case LINKS ->
                        export.readLinks(
                                partition,
                                writing(
                                        out,
                                        window,
                                        link -> Arrays.asList(
                                                link.src().toString(),
                                                link.dst().toString(),
                                                link.kind(),
                                                link.time(),
                                                link.lastTime())));
                    case ACCOUNTS ->
                        export.readUnlinked(partition, writing(out, window, id -> Arrays.asList(id.toString())));
                    case FULL ->
                        export.readFull(
                                partition,
                                writing(
                                        out,
                                        window,
                                        full -> Arrays.asList(
                                                full.account().toString(),
                                                backend.settings().startOf(full.window()))));
                    case RETRACTED ->
                        export.readRetracted(
                                partition, writing(out, window, id -> Arrays.asList(id.key(), id.secondHash())));
                    case STAMPS ->
                        export.readStamps(
                                partition, writing(out, window, id -> Arrays.asList(id.key(), id.secondHash())));
                    case TAGS ->
                        export.readTags(
                                partition,
                                writing(
                                        out,
                                        window,
                                        mark -> Arrays.asList(mark.account().toString(), mark.tag(), mark.added())));
                }
            }
            out.finish();
        } catch (UncheckedIOException e) {
            throw e.getCause();
        }
    }

    private <T> Consumer<List<T>> writing(TableWriter out, long window, Function<T, List<@Nullable Object>> cells) {
        return page -> {
            holdLastSightings(window);
            try {
                for (T row : page) {
                    out.row(cells.apply(row));
                }
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
        };
    }

    /**
     * Makes the nodes keep each link's last sighting as of this window, which merges would otherwise overwrite. They do that while a
     * backup keeps asking for the window, so this asks like one.
     */
    private void holdLastSightings(long window) {
        var _ = backend.backups().head(window);
    }
}
