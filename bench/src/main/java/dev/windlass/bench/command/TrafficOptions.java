package dev.windlass.bench.command;

import dev.windlass.bench.load.Batches;
import dev.windlass.bench.load.Encoding;
import dev.windlass.bench.load.Plan;
import dev.windlass.bench.load.Spelling;
import dev.windlass.traffic.Shape;
import dev.windlass.traffic.Traffic;
import dev.windlass.traffic.Workload;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** What is sent. All processes of one run must be given the same values. */
final class TrafficOptions {
    @Option(
            names = "--workload",
            description = "payments, hub, bridge, merge, burst, chain-ascending, chain-descending or chain-shuffled.")
    Workload workload = Workload.PAYMENTS;

    @Option(
            names = "--special",
            paramLabel = "N=SHAPE",
            split = ",",
            description = "Gives the Nth window, from 0, another shape: hub, bridge, merge, burst, chain or payments.")
    Map<Integer, Shape> special = new LinkedHashMap<>();

    @Option(names = "--windows", paramLabel = "N", description = "Windows to measure.")
    int windows = 10;

    @Option(
            names = "--window",
            paramLabel = "DURATION",
            defaultValue = "6s",
            description = "The cluster's window length.")
    Duration window = Duration.ZERO;

    @Option(names = "--links", paramLabel = "N", description = "Links in a window.")
    int links = 2_400_000;

    @Option(names = "--preload", paramLabel = "N", description = "Accounts to load first, on the manual clock.")
    long preload;

    @Option(
            names = "--preload-links",
            paramLabel = "N",
            description = "Links in a window of the preload. Default: as --links.")
    @Nullable
    Integer preloadLinks;

    @Option(names = "--seed", description = "Chooses the links and the ids.")
    long seed = 1;

    @Option(names = "--ids", description = "integer, text (20 bytes), uuid (36) or sha256 (64).")
    Spelling spelling = Spelling.INTEGER;

    @Option(names = "--encoding", description = "binary, csv or ndjson. Default: binary, or csv for text ids.")
    @Nullable
    Encoding encoding;

    @Option(names = "--batch", paramLabel = "N", description = "Links in a request.")
    int batch = 20_000;

    /**
     * Shows what links cost that come in no order of time. It is off because live traffic is nearly in order. Turn it on, with the manual
     * clock, to stand in for an unsorted export. See journal/decisions/ingest/every-way-in.md.
     */
    @Option(names = "--shuffled", description = "Sends each window's links in no order of time. For the manual clock.")
    boolean shuffled;

    /** Returns the batches of a run whose measured windows begin at or after {@code startMs}. */
    Batches batches(long startMs) {
        require(windows > 0 && batch > 0 && window.isPositive(), "--windows, --batch and --window must be above 0");
        require(encoding != Encoding.BINARY || spelling == Spelling.INTEGER, "text ids need --encoding csv or ndjson");
        List<Shape> shapes = new ArrayList<>(workload.shapes(windows));
        special.forEach((number, shape) -> {
            require(number >= 0 && number < windows, "--special names window " + number + " of " + windows);
            require(shape != Shape.PRELOAD, "a preload comes first: use --preload");
            shapes.set(number, shape);
        });
        Traffic traffic = Traffic.of(
                workload.ids(seed),
                new Traffic.Preload(preload, preloadLinks == null ? links : preloadLinks),
                shapes,
                links);
        Encoding usual = spelling == Spelling.INTEGER ? Encoding.BINARY : Encoding.CSV;
        return new Batches(
                Plan.of(traffic, spelling, window.toMillis(), startMs),
                encoding == null ? usual : encoding,
                batch,
                shuffled);
    }

    static void require(boolean condition, String message) {
        if (!condition) {
            throw new IllegalArgumentException(message);
        }
    }
}
