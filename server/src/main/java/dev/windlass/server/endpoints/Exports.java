package dev.windlass.server.endpoints;

import dev.windlass.components.read.ComponentsReader;
import dev.windlass.components.read.Labels;
import dev.windlass.engine.Engine;
import dev.windlass.engine.EngineException;
import dev.windlass.engine.memory.Use;
import dev.windlass.engine.read.InputReader;
import dev.windlass.server.http.Call;
import dev.windlass.server.http.Problem;
import dev.windlass.server.http.Reply;
import dev.windlass.server.parquet.LabelsParquet;
import dev.windlass.server.text.LabelsCsv;
import dev.windlass.server.text.LabelsFormat;
import dev.windlass.server.text.LinksCsv;
import dev.windlass.server.text.Numbers;
import java.io.IOException;
import java.io.OutputStream;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;

/** Streams exports, fetching pages only as fast as the client takes them. */
record Exports(Backend backend) {
    private static final int MAX_PARTS = 65_536;

    /** A row's questions and answers, in all the copies that one round makes of them. */
    private static final int BYTES_PER_ROW_AT_ONCE = 200;

    /** A page of a store or of merges as it arrives, with what is made of it. */
    static final int PAGE_BYTES = 8 << 20;

    /** An export reads on several threads only if so many like it would fit. */
    private static final int EXPORTS_SIDE_BY_SIDE = 4;

    void labels(Call call, Reply reply) throws IOException {
        Optional<Integer> parts = call.parameter("of", Numbers.between(1, MAX_PARTS));
        Optional<Integer> part = call.parameter("part", Numbers.between(0, parts.orElse(MAX_PARTS) - 1));
        if (part.isPresent() != parts.isPresent()) {
            throw Problem.badRequest("The parameters 'part' and 'of' go together");
        }
        LabelsFormat format = call.parameter("format", LabelsFormat::parse).orElse(LabelsFormat.CSV);
        long window = backend.windowFor(call);
        long limitBytes = call.room().account().limitBytes(Use.EXPORTS);
        ComponentsReader.Export export = backend.reader(window)
                .export(part.orElse(0), parts.orElse(1), (int) (limitBytes / 2 / BYTES_PER_ROW_AT_ONCE));
        long streamBytes = (long) export.rowsAtOnce()
                * BYTES_PER_ROW_AT_ONCE
                / export.streams().size();

        int atOnce = Math.clamp(
                limitBytes / EXPORTS_SIDE_BY_SIDE / streamBytes,
                1,
                export.streams().size());
        long writerBytes = format == LabelsFormat.PARQUET ? LabelsParquet.HELD_BYTES : 0;
        try (Engine.Seat _ = begin(backend, call, atOnce * streamBytes + writerBytes)) {
            switch (format) {
                case CSV -> {
                    try (ReadAhead<List<byte[]>> pages = readAhead(export, atOnce, LabelsCsv::spell)) {
                        LabelsCsv.write(pages, csvOf(window, reply));
                    }
                }
                case PARQUET -> {
                    try (ReadAhead<Labels> pages = readAhead(export, atOnce, page -> page)) {
                        LabelsParquet.write(pages, streamOf(window, LabelsParquet.MEDIA_TYPE, reply));
                    }
                }
            }
        }
    }

    private static <T> ReadAhead<T> readAhead(ComponentsReader.Export export, int atOnce, Function<Labels, T> finish) {
        return new ReadAhead<>(
                export.streams().stream()
                        .map(stream -> finished(stream, finish))
                        .toList(),
                atOnce);
    }

    void merges(Call call, Reply reply) {
        long window = backend.windowInPath(call);
        Iterator<Labels> pages = backend.ringReader(window).merges();
        try (Engine.Seat _ = begin(backend, call, PAGE_BYTES)) {
            LabelsCsv.writeMerges(pages, csvOf(window, reply));
        }
    }

    void links(Call call, Reply reply) {
        backend.requireComponents();
        long window = backend.windowInPath(call);
        try (Engine.Seat _ = begin(backend, call, InputReader.heapBytes(backend.settings()))) {
            LinksCsv csv = LinksCsv.ofExport(csvOf(window, reply));
            backend.engine().readInput(window, csv::write);
            csv.flush();
        } catch (EngineException e) {
            throw e.reason() == EngineException.Reason.NO_LONGER_KEPT ? linksExpired(window) : e;
        }
    }

    /** The window's results may still be there. */
    static Problem linksExpired(long window) {
        return new Problem(410, "The raw links of window " + window + " have expired, and are no longer kept");
    }

    /** Gets the memory for an export's pages and its seat in the cluster, before anything is sent. */
    static Engine.Seat begin(Backend backend, Call call, long bytes) {
        call.room().expect(bytes);
        return backend.engine().takeExportSeat();
    }

    private static <T> Iterator<T> finished(Iterator<Labels> pages, Function<Labels, T> finish) {
        return new Iterator<>() {
            @Override
            public boolean hasNext() {
                return pages.hasNext();
            }

            @Override
            public T next() {
                return finish.apply(pages.next());
            }
        };
    }

    static OutputStream csvOf(long window, Reply reply) {
        return streamOf(window, "text/csv; charset=utf-8", reply);
    }

    private static OutputStream streamOf(long window, String mediaType, Reply reply) {
        reply.header("Windlass-Window", Long.toString(window));
        return reply.stream(mediaType);
    }
}
