package dev.windlass.server.endpoints;

import dev.windlass.components.read.ComponentsReader;
import dev.windlass.components.read.Labels;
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

    void labels(Call call, Reply reply) throws IOException {
        Optional<Integer> parts = call.parameter("of", Numbers.between(1, MAX_PARTS));
        Optional<Integer> part = call.parameter("part", Numbers.between(0, parts.orElse(MAX_PARTS) - 1));
        if (part.isPresent() != parts.isPresent()) {
            throw Problem.badRequest("The parameters 'part' and 'of' go together");
        }
        LabelsFormat format = call.parameter("format", LabelsFormat::parse).orElse(LabelsFormat.CSV);
        long window = backend.windowFor(call);
        ComponentsReader.Export export = backend.reader(window).export(part.orElse(0), parts.orElse(1));
        call.reserve((long) export.rowsAtOnce() * BYTES_PER_ROW_AT_ONCE);
        switch (format) {
            case CSV -> {
                try (ReadAhead<List<byte[]>> pages = readAhead(export, LabelsCsv::spell)) {
                    LabelsCsv.write(pages, csvOf(window, reply));
                }
            }
            case PARQUET -> {
                call.reserve(LabelsParquet.HELD_BYTES);
                try (ReadAhead<Labels> pages = readAhead(export, page -> page)) {
                    LabelsParquet.write(pages, streamOf(window, LabelsParquet.MEDIA_TYPE, reply));
                }
            }
        }
    }

    private <T> ReadAhead<T> readAhead(ComponentsReader.Export export, Function<Labels, T> finish) {
        return new ReadAhead<>(export.streams().stream()
                .map(stream -> givingWay(stream, finish))
                .toList());
    }

    void merges(Call call, Reply reply) {
        long window = backend.windowInPath(call);
        LabelsCsv.writeMerges(givingWay(backend.ringReader(window).merges(), page -> page), csvOf(window, reply));
    }

    void links(Call call, Reply reply) {
        backend.requireComponents();
        long window = backend.windowInPath(call);
        LinksCsv csv = LinksCsv.ofExport(csvOf(window, reply));
        backend.engine().readInput(window, csv::write);
        csv.flush();
    }

    private <T> Iterator<T> givingWay(Iterator<Labels> pages, Function<Labels, T> finish) {
        return new GivingWay<>(pages, finish, backend.engine()::awaitIdle);
    }

    static OutputStream csvOf(long window, Reply reply) {
        return streamOf(window, "text/csv; charset=utf-8", reply);
    }

    private static OutputStream streamOf(long window, String mediaType, Reply reply) {
        reply.header("Windlass-Window", Long.toString(window));
        return reply.stream(mediaType);
    }
}
