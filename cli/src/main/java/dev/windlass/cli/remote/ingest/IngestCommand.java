package dev.windlass.cli.remote.ingest;

import com.google.common.util.concurrent.Uninterruptibles;
import dev.windlass.cli.remote.RemoteCommand;
import dev.windlass.cli.remote.ingest.records.RecordIngest;
import dev.windlass.cli.remote.ingest.sending.LateRows;
import dev.windlass.cli.remote.ingest.sending.Pipeline;
import dev.windlass.cli.remote.ingest.sending.WatermarkLimit;
import dev.windlass.client.ClientOptions;
import dev.windlass.client.JobClient;
import dev.windlass.client.Status;
import dev.windlass.client.WindlassClient;
import dev.windlass.client.WindlassException;
import dev.windlass.client.Window;
import dev.windlass.files.FileOptions;
import dev.windlass.files.LinkFile;
import dev.windlass.files.RecordFile;
import dev.windlass.files.SortedRows;
import dev.windlass.files.Tally;
import dev.windlass.files.export.ExportFolder;
import dev.windlass.text.CommandFailure;
import dev.windlass.text.InputColumns;
import java.io.File;
import java.io.IOException;
import java.net.HttpURLConnection;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.function.LongConsumer;
import java.util.function.Predicate;
import java.util.stream.Stream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Sends files to a running cluster. All are read first, so if one cannot be read nothing is sent. */
@Command(
        name = "ingest",
        description =
                "Send files of links, or of a job's records, as one stream in the order of time. If it is interrupted, run it again: none counts twice.",
        sortOptions = false)
@SuppressWarnings("NullAway.Init") // picocli sets the fields.
public final class IngestCommand extends RemoteCommand {
    private static final Duration PUBLISH_POLL = Duration.ofSeconds(2);

    @Parameters(paramLabel = "FILE", arity = "0..*", description = LinkFile.DESCRIPTION)
    private List<String> files = List.of();

    /**
     * Lets later links join the file's last window. It is off so that the command ends with all its links
     * published. Turn it on if another file or live traffic follows. It affects results and not speed, so nothing
     * was measured. See journal/bugs/closing/one-early-row-blocks-go-live.md for the way from a backfill to live
     * traffic.
     */
    @Option(names = "--keep-open", description = "On the manual clock, leave the last window open for more links.")
    private boolean keepOpen;

    @Option(
            names = "--patience",
            paramLabel = "D",
            defaultValue = "10m",
            description = "How long to retry a batch. Default: 10m.")
    private Duration patience;

    /**
     * Sends rows that would be taken for a changed copy of an earlier file. It is off because they would then count
     * twice. Turn it on if the file only happens to start like another. It affects results and not speed, so
     * nothing was measured. See journal/bugs/client/records-counted-twice-or-lost.md.
     */
    @Option(names = "--as-new", description = "Count all rows even if another form of the file was sent before.")
    private boolean asNew;

    /**
     * With {@code restamp}, late rows count in the first open window. It is off because their times are then no
     * longer the file's. Turn it on if it matters more that a link counts than that it keeps its time. It affects
     * results and not speed, so nothing was measured. See journal/decisions/client/restamping-a-file.md.
     */
    @Option(
            names = "--late",
            paramLabel = "WHAT",
            description =
                    "For rows whose window has closed: reject, or restamp them into the first open window. Default: reject.")
    private LateRows.Choice late = LateRows.Choice.REJECT;

    /**
     * Loads an export into a cluster with its origin's credentials. It is off because a first token that was revoked after the export
     * would then work again. Turn it on once those are revoked here too. It affects access and not speed, so nothing was measured. See
     * journal/bugs/security/move-revives-first-tokens.md.
     */
    @Option(
            names = "--keep-tokens",
            description =
                    "Loads an export although the cluster has its origin's credentials. First revoke here any first"
                            + " token that was revoked after the export.")
    private boolean keepsTokens;

    private LateRows lateRows = LateRows.rejected();
    private boolean isNamedWriter;

    /** Is set only if the files are an export. */
    private ExportFolder.Description exported;

    @Mixin
    private FileOptions options;

    @Mixin
    private TagUploads tags;

    @Override
    protected int run(WindlassClient impatient) throws InterruptedException {
        if (files.isEmpty() && !tags.areGiven()) {
            throw wrongUsage("Missing required parameter: 'FILE'. Only --tags needs none");
        }
        // Register the writer even while a restore is running, so that it is there before an admin can confirm that all
        // senders are.
        Status cluster = statusOnce(_ -> true, impatient, new Tally(err()));
        export().ifPresentOrElse(
                        folder -> prepareForExport(folder, cluster),
                        () -> refuse("files that are no export", "--keep-tokens"));
        Optional<String> name = nameOfWriter(impatient, cluster);
        isNamedWriter = name.isPresent();
        try (WindlassClient client = connect(patience);
                IngestWriter writer = name.map(own -> new IngestWriter(own, impatient, client, err()::println))
                        .orElse(null)) {
            return ingest(impatient, client, Optional.ofNullable(writer), Duration.ofMillis(cluster.windowMs()));
        }
    }

    /**
     * Returns the name under which this run registers as a writer. On the wall clock it needs none, since the client registers by
     * itself, unless it resumes a run that was killed during a replay.
     */
    private Optional<String> nameOfWriter(WindlassClient client, Status cluster) {
        if (!cluster.isOnManualClock() && !cluster.restored()) {
            return Optional.empty();
        }
        // Check the files first. The writer's name depends on them, so a mistyped path would leave a writer that no
        // later run resumes. Any cluster on the manual clock may be about to be restored.
        Stream.concat(files.stream(), tags.files().stream())
                .filter(file -> !file.equals("-") && !new File(file).exists())
                .findFirst()
                .ifPresent(file -> {
                    throw new CommandFailure(file + ": no such file or directory");
                });
        String name = IngestName.of(
                Stream.concat(files.stream(), tags.files().stream()).toList(),
                Stream.concat(optionsOfMixin("options").stream(), tags.names().stream())
                        .toList());
        return Optional.of(name)
                .filter(_ -> cluster.isOnManualClock()
                        || client.writers().list().stream()
                                .anyMatch(writer -> writer.name().equals(name)));
    }

    /**
     * Turns the client's automatic writer off if this run has a named one. No later run could resume the automatic one, so it could
     * hold a restored cluster's windows for good.
     */
    @Override
    protected ClientOptions adjust(ClientOptions given) {
        return given.withAutomaticHolds(!isNamedWriter);
    }

    private int ingest(WindlassClient impatient, WindlassClient client, Optional<IngestWriter> writer, Duration window)
            throws InterruptedException {
        JobClient.Description job = impatient.job().describe();
        Tally tally = new Tally(err());
        try {
            // The client learns the other nodes from this call, while the node in --url is known to answer. Reading the
            // files may take long.
            client.recentStatus();
            Optional<LongConsumer> watermark = writer.map(named -> named::advance);
            Optional<ExportFolder> export = export();
            WatermarkLimit watermarkLimit = export.isPresent()
                    ? sendExport(export.orElseThrow(), client, watermark.orElseThrow(), tally)
                    : job.takesLinks()
                            ? sendLinks(client, watermark, window, tally)
                            : sendRecords(client, watermark, window, job, tally);
            Status cluster = statusOnceReady(client, tally);
            lateRows.latestTime().ifPresent(watermarkLimit::noteRestamped);
            OptionalLong lastWindow = watermarkLimit.lastToClose();
            boolean closes = cluster.isOnManualClock() && !keepOpen && lastWindow.orElse(-1) >= 0;
            if (closes) {
                watermark.orElseThrow().accept(Pipeline.endOf(cluster, lastWindow.orElseThrow()));
            }
            writer.ifPresent(IngestWriter::finish);
            tally.sayDenials();
            System.out.println(tally.summary());
            tags.report();
            if (lateRows.restamped() > 0) {
                tally.say(lateRows.restamped() + " of them were late, and have got a later time.");
            }
            if (tally.refused("late") > 0) {
                tally.say(
                        late == LateRows.Choice.RESTAMP
                                ? "A link that the cluster may have, as from before the end of its backup, is not restamped."
                                : "A late link was not added by this run. An earlier run of the same file may have added it.");
            }
            explainMostlyLate(cluster, tally);
            if (closes && (tally.accepted() > 0 || tags.anyAccepted() || export.isPresent())) {
                awaitPublication(client, lastWindow.orElseThrow(), job.takesLinks(), tally);
            }
            Optional<String> stranded = watermarkLimit.adviceOnStranded();
            stranded.ifPresent(tally::say);
            return stranded.isPresent() || tags.anyRefused() ? Tally.SOME_REFUSED : tally.exitCode();
        } catch (WindlassException e) {
            tally.say("Stopped after " + tally.accepted() + " accepted links. Run the same command again to finish.");
            throw new CommandFailure(String.valueOf(e.getMessage()), e);
        }
    }

    private static void explainMostlyLate(Status cluster, Tally tally) {
        if (tally.mostlyLate().isEmpty()) {
            return;
        }
        tally.mostlyLate().forEach(tally::say);
        tally.say("A closed window takes no more links. "
                + (cluster.isOnManualClock()
                        ? "Send files that overlap in time in one command, as in 'windlass ingest FILE1 FILE2', before"
                                + " anything has closed their windows."
                        : "This cluster follows the wall clock. Send history to a new one that has --clock manual, and"
                                + " then run 'windlass go-live'."));
    }

    private WatermarkLimit sendLinks(
            WindlassClient client, Optional<LongConsumer> watermark, Duration window, Tally tally)
            throws InterruptedException {
        try (SortedRows links = LinkFile.read(files, options, LinkFile.Timing.REQUIRED, window, tally)) {
            Status cluster = statusOnceReady(client, tally);
            tags.read(options, links, client, cluster, err());
            WatermarkLimit watermarkLimit = prepareFor(client, cluster, tally);
            new Upload(client, () -> statusOnceReady(client, tally), patience, watermarkLimit, links, tally, lateRows)
                    .run(cluster, watermark, asNew, tags);
            return watermarkLimit;
        } finally {
            tags.close();
        }
    }

    private Optional<ExportFolder> export() {
        return files.stream()
                .filter(file -> new File(file).isDirectory())
                .map(file -> new ExportFolder(Path.of(file)))
                .filter(ExportFolder::isExport)
                .findFirst();
    }

    /** Checks the export and the cluster, and carries the revocations over. It comes before the writer, so a refusal leaves none. */
    private void prepareForExport(ExportFolder folder, Status cluster) {
        refuse("an export", "--late", "--as-new", "--tags");
        optionsOfMixin("options").forEach(option -> refuse("an export", option.split("=", 2)[0]));
        if (files.size() > 1) {
            throw new CommandFailure(
                    "an export is loaded by itself. Give it --keep-open, and send other files afterwards");
        }
        if (!cluster.isOnManualClock() || cluster.restored()) {
            throw new CommandFailure("an export goes into a new cluster that has --clock manual");
        }
        try (WindlassClient client = connect(patience)) {
            exported = folder.check();
            ExportLoad.carryRevocations(exported, client, keepsTokens);
        } catch (IOException e) {
            throw unreadable(folder, e);
        }
    }

    private static CommandFailure unreadable(ExportFolder folder, IOException cause) {
        return new CommandFailure("cannot read the export in " + folder.root() + ": " + cause.getMessage(), cause);
    }

    private WatermarkLimit sendExport(ExportFolder folder, WindlassClient client, LongConsumer watermark, Tally tally)
            throws InterruptedException {
        Status cluster = statusOnceReady(client, tally);
        ExportLoad load = new ExportLoad(folder, exported, client, cluster);
        WatermarkLimit watermarkLimit = WatermarkLimit.ofExport(cluster, load.lastWindow());
        ExportLoad.LinkSender sender = (links, accounts) -> new Upload(
                        client, () -> statusOnceReady(client, tally), patience, watermarkLimit, links, tally, lateRows)
                .run(cluster, Optional.of(watermark), asNew, accounts);
        try {
            load.run(sender, watermark, tally);
            return watermarkLimit;
        } catch (IOException e) {
            throw unreadable(folder, e);
        }
    }

    private WatermarkLimit sendRecords(
            WindlassClient client,
            Optional<LongConsumer> watermark,
            Duration window,
            JobClient.Description job,
            Tally tally)
            throws InterruptedException {
        refuse("a job whose records are no links", "--tags");
        RecordFile records = new RecordFile(files, options, window, InputColumns.ofTexts(job.input()), tally);
        Status cluster = statusOnceReady(client, tally);
        WatermarkLimit watermarkLimit = prepareFor(client, cluster, tally);
        new RecordIngest(client, cluster, watermarkLimit, records, asNew, lateRows).run(watermark);
        return watermarkLimit;
    }

    private WatermarkLimit prepareFor(WindlassClient client, Status cluster, Tally tally) {
        if (late == LateRows.Choice.RESTAMP) {
            lateRows = LateRows.restamping(client, cluster);
        }
        return new WatermarkLimit(cluster, System.currentTimeMillis(), keepOpen, tally::say);
    }

    /**
     * Waits until the cluster can take links. That includes the end of any restore, since until then the cluster cannot tell what
     * the backup has.
     */
    private Status statusOnceReady(WindlassClient client, Tally tally) {
        return statusOnce(status -> !status.restored() || status.published() != null, client, tally);
    }

    /**
     * Waits for a status that passes a test. It ignores one without a first open window, since such a node may also be wrong about
     * the clock.
     */
    private Status statusOnce(Predicate<Status> wanted, WindlassClient client, Tally tally) {
        long start = System.nanoTime();
        while (true) {
            Status status = client.recentStatus();
            if (status.firstOpenWindow() != null && wanted.test(status)) {
                return status;
            }
            if (System.nanoTime() - start > patience.toNanos()) {
                throw new CommandFailure("the cluster is not ready: " + status.blockedBy());
            }
            tally.progress(() -> "Waiting for the cluster: " + status.blockedBy());
            Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(100));
        }
    }

    private static void awaitPublication(WindlassClient client, long number, boolean hasComponents, Tally tally) {
        while (true) {
            try {
                Window last = client.window(number, PUBLISH_POLL).summary();
                tally.say("Window " + number + " is published"
                        + (hasComponents
                                ? ": %d accounts in %d components".formatted(last.accounts(), last.components())
                                : ""));
                return;
            } catch (WindlassException e) {
                if (e.status() == HttpURLConnection.HTTP_GONE) {
                    return;
                }
                if (e.status() != HttpURLConnection.HTTP_NOT_FOUND) {
                    throw e;
                }
                Status status = client.recentStatus();
                if (status.jobFailure() != null && !hasComponents) {
                    throw new CommandFailure(
                            "All records are safe, but the job must be fixed. " + status.jobFailure(), e);
                }
                tally.say("All links are safe. Waiting for window " + number + ": " + status.blockedBy());
            }
        }
    }
}
