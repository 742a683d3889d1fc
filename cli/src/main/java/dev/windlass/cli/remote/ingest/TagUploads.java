package dev.windlass.cli.remote.ingest;

import dev.windlass.api.Rows;
import dev.windlass.cli.remote.ingest.sending.Pipeline;
import dev.windlass.cli.remote.ingest.sending.WatermarkLimit;
import dev.windlass.client.Status;
import dev.windlass.client.Tag;
import dev.windlass.client.WindlassClient;
import dev.windlass.components.contraction.tags.TagRows;
import dev.windlass.files.FileLinks;
import dev.windlass.files.FileOptions;
import dev.windlass.files.SortedRows;
import dev.windlass.files.TagFile;
import dev.windlass.files.Tally;
import dev.windlass.text.CommandFailure;
import dev.windlass.text.Excerpts;
import java.io.PrintWriter;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.PriorityQueue;
import java.util.Queue;
import picocli.CommandLine.Option;

/** The files of {@code ingest --tags}. Their batches go between those of the links, in the order of their first windows. */
final class TagUploads implements Companions, AutoCloseable {
    private static final int STEP_ROWS = 8_192;

    @Option(
            names = "--tags",
            paramLabel = "NAME=FILE",
            description =
                    "Give each account of FILE the tag NAME from its time on. FILE has the columns account and time. It may be repeated.")
    private List<String> given = new ArrayList<>();

    private final List<TagUpload> uploads = new ArrayList<>();

    private record Named(String tag, String file) {}

    private List<Named> named() {
        return given.stream()
                .distinct()
                .map(option -> {
                    String[] sides = option.split("=", 2);
                    if (sides.length < 2 || sides[1].isEmpty()) {
                        throw new CommandFailure("--tags takes NAME=FILE, not " + Excerpts.quote(option));
                    }
                    return new Named(CommandFailure.onBadInput(() -> TagRows.checkName(sides[0])), sides[1]);
                })
                .toList();
    }

    boolean areGiven() {
        return !given.isEmpty();
    }

    List<String> files() {
        return named().stream().map(Named::file).toList();
    }

    List<String> names() {
        return named().stream().map(Named::tag).sorted().toList();
    }

    /** Reads all the files, and stops the command before anything is sent if the cluster keeps no tags. */
    void read(FileOptions ofLinks, SortedRows links, WindlassClient client, Status cluster, PrintWriter err) {
        long linksTime = links.hasNext() ? cluster.startOf(links.nextWindow()) : System.currentTimeMillis();
        for (Named each : named()) {
            Tally tally = new Tally(err);
            SortedRows rows =
                    TagFile.read(each.tag, each.file, ofLinks, linksTime, Duration.ofMillis(cluster.windowMs()), tally);
            Tag tag = client.tag(each.tag);
            uploads.add(new TagUpload(
                    each.tag,
                    tag,
                    rows,
                    tally,
                    cluster,
                    client.backups().restoredWindow().orElse(-1)));
            tag.add(List.of());
        }
    }

    /**
     * Shows all rows, of links and of tags, to the {@link WatermarkLimit} before any is sent. A batch of tags may reach months past
     * the links beside it, and only the rows in between tell whether its last rows have mistaken times.
     */
    @Override
    public boolean survey(SortedRows links, WatermarkLimit watermarkLimit) {
        if (!areGiven()) {
            return false;
        }
        record Source(SortedRows rows, Rows taken) {}
        List<Source> sources = new ArrayList<>(List.of(new Source(links, new Rows(FileLinks.WIDTH))));
        uploads.forEach(upload -> sources.add(new Source(upload.rows(), new Rows(TagFile.WIDTH))));
        long total = sources.stream().mapToLong(source -> source.rows.size()).sum();
        Queue<Source> left = new PriorityQueue<>(Comparator.comparingLong(source -> source.rows.nextWindow()));
        sources.stream().filter(source -> source.rows.hasNext()).forEach(left::add);
        long lastOfLinks = -1;
        long tagsPastLinks = 0;
        for (Source next = left.poll(); next != null; next = left.poll()) {
            long window = next.rows.nextWindow();
            next.taken.truncate(0);
            next.rows.take(next.taken, STEP_ROWS);
            watermarkLimit.note(window, next.taken.size(), total);
            if (next.rows.equals(links)) {
                lastOfLinks = window;
                tagsPastLinks = 0;
            } else if (window > lastOfLinks) {
                tagsPastLinks += next.taken.size();
            }
            if (next.rows.hasNext()) {
                left.add(next);
            }
        }
        sources.forEach(source -> source.rows.rewind());
        watermarkLimit.noteEndOfLinks(lastOfLinks, tagsPastLinks);
        return true;
    }

    @Override
    public void addThrough(long window, Pipeline pipeline, WatermarkLimit watermarkLimit) throws InterruptedException {
        while (true) {
            Optional<TagUpload> next = uploads.stream()
                    .filter(upload -> upload.rows().hasNext() && upload.rows().nextWindow() <= window)
                    .min(Comparator.comparingLong(upload -> upload.rows().nextWindow()));
            if (next.isEmpty()) {
                return;
            }
            next.orElseThrow().addNextTo(pipeline, watermarkLimit);
        }
    }

    void report() {
        uploads.forEach(TagUpload::report);
    }

    boolean anyAccepted() {
        return uploads.stream().anyMatch(upload -> upload.tally().accepted() > 0);
    }

    boolean anyRefused() {
        return uploads.stream().anyMatch(upload -> upload.tally().refused() > 0);
    }

    @Override
    public void close() {
        uploads.forEach(upload -> upload.rows().close());
    }
}
