package dev.windlass.bench.run;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.windlass.bench.check.Audit;
import dev.windlass.bench.check.Claim;
import dev.windlass.bench.check.Digest;
import dev.windlass.bench.check.FileOracle;
import dev.windlass.bench.desk.Windlass;
import dev.windlass.bench.http.BodyReader;
import dev.windlass.bench.load.Batches;
import dev.windlass.bench.load.Encoding;
import dev.windlass.bench.load.Plan;
import java.io.IOException;
import java.io.OutputStream;
import java.io.PrintWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.zip.GZIPOutputStream;

/** Times the commands that read a file, from the start of their process. */
public final class FileBenchmarks {
    private static final int LINKS_PER_WRITE = 20_000;

    /** How a generated file is written. */
    public record Form(boolean dates, boolean gzip) {}

    private FileBenchmarks() {}

    /** Sends the measured windows as one CSV file, after any preload. */
    public static void ingest(Run run, int inFlight, Form form, Path scratch) throws IOException, InterruptedException {
        run.preload(inFlight);
        Path file = write(run.plan(), form, scratch);
        try {
            long rows = run.plan().measured().stream()
                    .mapToLong(window -> window.traffic().links())
                    .sum();
            String figure = timeIngest(run, file, rows);
            run.out().println(run.check(new Audit(run.plan())));
            run.out().println(figure);
        } finally {
            Files.delete(file);
        }
    }

    /** Sends a user's file to a new cluster. */
    public static void replay(Run run, Path file) throws IOException, InterruptedException {
        FileOracle oracle = new FileOracle(file);
        run.preload(1);
        String figure = timeIngest(run, file, oracle.rows());
        oracle.judge(Windlass.labels("labels", urlOption(run)));
        run.out().println("exact: all labels of the last window");
        run.out().println(figure);
    }

    public static void components(Plan plan, int repeats, Path scratch, PrintWriter out)
            throws IOException, InterruptedException {
        Path file = write(plan, new Form(false, false), scratch);
        try {
            // Builds the product, if that is due.
            var _ = new Windlass("--version").run(BodyReader::line);
            Audit audit = new Audit(plan);
            List<Double> seconds = new ArrayList<>();
            for (int i = 0; i < repeats; i++) {
                long startNanos = System.nanoTime();
                Digest labels = Windlass.labels("components", file.toString());
                seconds.add(Run.secondsSince(startNanos));
                audit.add(new Claim.Labels("run " + i, plan.measured().getLast().number(), labels));
            }
            out.println(audit.judge());
            out.println(new Series("windlass components", seconds) + "; " + Machine.load());
        } finally {
            Files.delete(file);
        }
    }

    /** The command prints its one line when every row has a verdict, and ends when the last window is published. */
    private static String timeIngest(Run run, Path file, long rows) throws InterruptedException {
        long startNanos = System.nanoTime();
        double accepted = new Windlass("ingest", file.toString(), urlOption(run))
                .run(out -> {
                    run.progress().println(BodyReader.line(out));
                    return Run.secondsSince(startNanos);
                })
                .output();
        double published = Run.secondsSince(startNanos);
        return String.format(
                Locale.ROOT,
                "%,d rows accepted in %.1f s (%,.0f a second), published in %.1f s (%,.0f a second); %s",
                rows,
                accepted,
                rows / accepted,
                published,
                rows / published,
                Machine.load());
    }

    private static String urlOption(Run run) {
        return "--url=" + run.target().urls().getFirst();
    }

    private static Path write(Plan plan, Form form, Path scratch) throws IOException {
        Path file = Files.createTempFile(Files.createDirectories(scratch), "windlass-bench-", ".csv");
        Batches batches = new Batches(plan, Encoding.CSV, LINKS_PER_WRITE);
        try (OutputStream plain = Files.newOutputStream(file);
                OutputStream out = form.gzip() ? new GZIPOutputStream(plain, 1 << 16) : plain) {
            out.write((form.dates() ? "src,dst,time\n" : "src,dst,time_ms\n").getBytes(UTF_8));
            for (Plan.Window window : plan.measured()) {
                for (int number = 0; number < batches.count(window); number++) {
                    byte[] rows = batches.make(window, number).body();
                    out.write(form.dates() ? withDates(rows) : rows);
                }
            }
        }
        return file;
    }

    private static byte[] withDates(byte[] rows) {
        StringBuilder text = new StringBuilder();
        new String(rows, UTF_8).lines().forEach(row -> {
            int time = row.lastIndexOf(',') + 1;
            text.append(row, 0, time)
                    .append(Instant.ofEpochMilli(Long.parseLong(row.substring(time))))
                    .append('\n');
        });
        return text.toString().getBytes(UTF_8);
    }
}
