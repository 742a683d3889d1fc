package dev.windlass.service.endpoints;

import static dev.windlass.server.endpoints.Routes.get;
import static dev.windlass.server.http.Access.READ;

import dev.windlass.api.PublishedWindow;
import dev.windlass.api.Rows;
import dev.windlass.components.contraction.Contraction;
import dev.windlass.components.read.ComponentsReader;
import dev.windlass.components.read.Labels;
import dev.windlass.components.read.LinkReader;
import dev.windlass.components.read.RingReader;
import dev.windlass.components.read.TaggedLabels;
import dev.windlass.engine.EngineException;
import dev.windlass.engine.calls.Engine;
import dev.windlass.engine.memory.Use;
import dev.windlass.engine.read.InputReader;
import dev.windlass.files.export.LabelsCsv;
import dev.windlass.files.export.LabelsFormat;
import dev.windlass.files.export.LabelsParquet;
import dev.windlass.files.export.LinksCsv;
import dev.windlass.server.endpoints.Backend;
import dev.windlass.server.endpoints.Exporting;
import dev.windlass.server.endpoints.Lanes;
import dev.windlass.server.http.Call;
import dev.windlass.server.http.Problem;
import dev.windlass.server.http.Reply;
import dev.windlass.server.http.Route;
import dev.windlass.text.CsvWriter;
import dev.windlass.text.Numbers;
import java.io.IOException;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Function;

/** Streams exports, fetching pages only as fast as the client takes them. */
record Exports(Backend backend, Components components) {
    private static final int MAX_PARTS = 65_536;

    /** The heap for one row's questions and answers, in all the copies that one round makes of them. */
    private static final int BYTES_PER_ROW_AT_ONCE = 200;

    /** An export reads on several threads only if memory would hold so many such exports. */
    private static final int EXPORTS_SIDE_BY_SIDE = 4;

    /** Which of several disjoint shares a call asks for, counted from 0. */
    record Share(int part, int parts) {
        static Share of(Call call) {
            Optional<Integer> parts = call.parameter("of", Numbers.between(1, MAX_PARTS));
            Optional<Integer> part = call.parameter("part", Numbers.between(0, parts.orElse(MAX_PARTS) - 1));
            if (part.isPresent() != parts.isPresent()) {
                throw Problem.badRequest("The parameters 'part' and 'of' go together");
            }
            return new Share(part.orElse(0), parts.orElse(1));
        }
    }

    List<Route> routes(Lanes lanes) {
        return List.of(
                get("/v1/labels", READ, lanes.exports(), this::labels).takingWindow("part", "of", "format"),
                new GraphExports(backend, components).route(lanes),
                get("/v1/full-accounts", READ, lanes.exports(), this::fullAccounts)
                        .takingWindow("in_doubt"),
                get("/v1/windows/{window}/links", READ, lanes.exports(), this::links)
                        .takingWindow(),
                get("/v1/accepted-links", READ, lanes.exports(), this::linksSoFar)
                        .taking("window"),
                get("/v1/windows/{window}/merges", READ, lanes.exports(), this::merges)
                        .takingWindow("splits"),
                get("/v1/windows/{window}/splits", READ, lanes.exports(), this::splits)
                        .takingWindow());
    }

    void labels(Call call, Reply reply) throws IOException {
        Share share = Share.of(call);
        LabelsFormat format = call.parameter("format", LabelsFormat::parse).orElse(LabelsFormat.CSV);
        long window = backend.windowFor(call);
        long limitBytes = call.room().account().limitBytes(Use.EXPORTS);
        ComponentsReader reader = components.reader(window);
        List<String> tags =
                format == LabelsFormat.PARQUET && reader instanceof RingReader rings ? rings.tagNames() : List.of();
        ComponentsReader.Export export =
                reader.export(share.part, share.parts, (int) (limitBytes / 2 / BYTES_PER_ROW_AT_ONCE));
        long streamBytes = (long) export.rowsAtOnce()
                * BYTES_PER_ROW_AT_ONCE
                / export.streams().size();

        int atOnce = Math.clamp(
                limitBytes / EXPORTS_SIDE_BY_SIDE / streamBytes,
                1,
                export.streams().size());
        long writerBytes = format == LabelsFormat.PARQUET ? LabelsParquet.HELD_BYTES : 0;
        try (Engine.Seat _ = Exporting.begin(backend, call, atOnce * streamBytes + writerBytes)) {
            switch (format) {
                case CSV -> {
                    try (ReadAhead<List<byte[]>> pages =
                            readAhead(export, atOnce, stream -> LabelsCsv.spell(stream.next()))) {
                        LabelsCsv.write(pages, Exporting.csvOf(window, reply));
                    }
                }
                case PARQUET -> {
                    try (ReadAhead<TaggedLabels> pages = readAhead(
                            export,
                            atOnce,
                            stream -> tags.isEmpty()
                                    ? new TaggedLabels(stream.next(), List.of())
                                    : stream.nextWithTags())) {
                        LabelsParquet.writeWindow(
                                pages, window, tags, Exporting.streamOf(window, LabelsParquet.MEDIA_TYPE, reply));
                    }
                }
            }
        }
    }

    private static <T> ReadAhead<T> readAhead(
            ComponentsReader.Export export, int atOnce, Function<ComponentsReader.Pages, T> finish) {
        return new ReadAhead<>(
                export.streams().stream()
                        .map(stream -> finished(stream, finish))
                        .toList(),
                atOnce);
    }

    void merges(Call call, Reply reply) {
        long window = backend.windowInPath(call);
        Iterator<Labels> pages = components.ringReader(window).merges();
        boolean knowsOfSplits = call.parameter("splits", Exports::parseKnown).isPresent();
        if (!knowsOfSplits && components.retractionsIn(window) > 0) {
            throw new Problem(
                    409,
                    "Retractions take effect in window " + window
                            + ", so its merges alone do not give its labels. Call this with ?splits=known, and then apply /v1/windows/"
                            + window + "/splits");
        }
        try (Engine.Seat _ = Exporting.begin(backend, call, Exporting.PAGE_BYTES)) {
            LabelsCsv.writeMerges(pages, Exporting.csvOf(window, reply));
        }
    }

    private static String parseKnown(String text) {
        if (!text.equals("known")) {
            throw new IllegalArgumentException("it must be known");
        }
        return text;
    }

    void splits(Call call, Reply reply) {
        long window = backend.windowInPath(call);
        Iterator<Labels> pages = components.ringReader(window).splits();
        try (Engine.Seat _ = Exporting.begin(backend, call, Exporting.PAGE_BYTES)) {
            LabelsCsv.writeSplits(pages, Exporting.csvOf(window, reply));
        }
    }

    /** Streams the accounts that have exceeded their caps. A cluster without a link store cannot have caps, so its export has no rows. */
    private void fullAccounts(Call call, Reply reply) {
        components.requireJob();
        Function<LinkReader, Iterator<List<LinkReader.FullAccount>>> listing =
                call.parameter("in_doubt", Rings::parseBoolean).orElse(false)
                        ? LinkReader::doubtfulAccounts
                        : LinkReader::fullAccounts;
        long window = backend.windowFor(call);
        PublishedWindow published = backend.engine().open(window);
        Iterator<List<LinkReader.FullAccount>> pages = Contraction.keepsLinks(backend.plan())
                ? listing.apply(Contraction.linkReader(published))
                : Collections.emptyIterator();
        try (Engine.Seat _ = Exporting.begin(backend, call, Exporting.PAGE_BYTES)) {
            CsvWriter csv = new CsvWriter(Exporting.csvOf(window, reply));
            csv.row("account", "window");
            pages.forEachRemaining(
                    page -> page.forEach(full -> csv.row(full.account().toString(), Long.toString(full.window()))));
            csv.flush();
        }
    }

    void links(Call call, Reply reply) {
        components.requireJob();
        writeLinks(call, reply, backend.windowInPath(call), components::readLinks);
    }

    /**
     * Serves the links that a window has been sent so far, which are not a published result. A sender learns from them what has
     * arrived, which a verdict tells only for the very same batch.
     */
    private void linksSoFar(Call call, Reply reply) {
        components.requireJob();
        writeLinks(call, reply, call.requiredParameter("window", Numbers::parse), components::readLinksSoFar);
    }

    private void writeLinks(Call call, Reply reply, long window, BiConsumer<Long, Consumer<Rows>> reader) {
        try (Engine.Seat _ = Exporting.begin(backend, call, InputReader.heapBytes(backend.settings()))) {
            LinksCsv csv = LinksCsv.ofExport(Exporting.csvOf(window, reply));
            reader.accept(window, csv::write);
            csv.flush();
        } catch (EngineException e) {
            throw e.reason() == EngineException.Reason.NO_LONGER_KEPT ? linksExpired(backend, call, window) : e;
        }
    }

    /**
     * Returns the 410 for a window whose links have expired. Its results may still be there. A read of the latest window is told to
     * ask again instead, but only if there is a later one by now, since a restored window never has links.
     */
    static Problem linksExpired(Backend backend, Call call, long window) {
        if (call.readsLatest() && backend.latestWindow() > window) {
            return Problem.of(EngineException.overtakenRead());
        }
        return new Problem(410, "The raw links of window " + window + " have expired, and are no longer kept");
    }

    private static <T> Iterator<T> finished(ComponentsReader.Pages pages, Function<ComponentsReader.Pages, T> finish) {
        return new Iterator<>() {
            @Override
            public boolean hasNext() {
                return pages.hasNext();
            }

            @Override
            public T next() {
                return finish.apply(pages);
            }
        };
    }
}
