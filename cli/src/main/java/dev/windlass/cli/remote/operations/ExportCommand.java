package dev.windlass.cli.remote.operations;

import dev.windlass.cli.remote.RemoteCommand;
import dev.windlass.client.MoveClient;
import dev.windlass.client.Retraction;
import dev.windlass.client.Retractions;
import dev.windlass.client.Status;
import dev.windlass.client.WindlassClient;
import dev.windlass.client.WindowReader;
import dev.windlass.cluster.disk.DurableFiles;
import dev.windlass.cluster.disk.OwnerOnly;
import dev.windlass.files.export.ExportFolder;
import dev.windlass.files.export.ExportTable;
import dev.windlass.server.backup.Partitions;
import dev.windlass.text.CommandFailure;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Writes a window's graph into a folder, which {@code ingest} loads into a cluster with other settings. */
@Command(
        name = "export",
        description =
                "Write a window's links, tags and deny-list into a folder of Parquet files, which ingest can load into a new cluster.")
@SuppressWarnings("NullAway.Init") // picocli sets the fields.
public final class ExportCommand extends RemoteCommand {
    private static final Duration PATIENCE = Duration.ofMinutes(10);
    private static final int PARTS_FOR_A_NODE = 2;

    /** The most files that are fetched at once. It stays below the 40 exports that a cluster runs at a time. */
    private static final int MOST_AT_ONCE = 24;

    /** How often a file is tried. One that is cut short this often has a lasting problem. */
    private static final int ATTEMPTS = 5;

    private static final int RETRACTIONS_IN_A_PAGE = 1_000;

    @Parameters(paramLabel = "DIR", description = "A new or empty folder.")
    private Path root;

    @Option(names = "--window", paramLabel = "W", description = "Any window that is kept. Default: the latest.")
    private @Nullable Long number;

    @Override
    protected int run(WindlassClient impatient) throws InterruptedException {
        int parts = PARTS_FOR_A_NODE * impatient.recentStatus().nodes().size();
        try (WindlassClient client = connect(PATIENCE)) {
            Status cluster = client.recentStatus();
            WindowReader window = chooseWindow(client, cluster);
            ExportFolder folder = createFolder();
            MoveClient.Denials denials = client.moves().denials(window.summary().end());
            folder.begin(new ExportFolder.Denials(denials.accounts(), denials.prefixes()));
            ExportTable[] tables = ExportTable.values();
            new Partitions(Math.min(parts, MOST_AT_ONCE), "Wrote", err())
                    .forEach(
                            tables.length * parts,
                            "files",
                            file -> copy(window, tables[file / parts], file % parts, parts, folder));
            DurableFiles.syncTree(root);
            MoveClient.FirstTokens tokens = client.moves().firstTokens();
            ExportFolder.Origin origin = new ExportFolder.Origin(
                    cluster.windowMs(),
                    cluster.bindKinds(),
                    cluster.caps(),
                    tokens.firstTokens(),
                    tokens.revokedTokens());
            DurableFiles.replace(
                    folder.descriptionFile(),
                    folder.describe(window.summary().window(), window.summary().end(), parts, origin));
            System.out.printf(
                    "Exported window %d to %s: %d links, %d accounts without a link and %d changes of tags%n",
                    window.summary().window(),
                    root,
                    rowsIn(folder, ExportTable.LINKS, parts),
                    rowsIn(folder, ExportTable.ACCOUNTS, parts),
                    rowsIn(folder, ExportTable.TAGS, parts));
            List<Retraction> later = notShownIn(window, client.retractions());
            if (!later.isEmpty()) {
                err().printf(
                                "%d retraction(s) came after the export began, from %s on. Make them in the new cluster too.%n",
                                later.size(), later.getLast().id());
            }
            return 0;
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /**
     * Returns the window to export, which shows every retraction that came before the command. An export holds no retractions, so the new
     * cluster would keep their links for good. Where windows close by themselves, this waits for one that does.
     */
    private WindowReader chooseWindow(WindlassClient client, Status cluster) throws InterruptedException {
        WindowReader window = number == null ? client.latest() : client.window(number, Duration.ZERO);
        List<Retraction> missing = notShownIn(window, client.retractions());
        if (missing.isEmpty()) {
            return window;
        }
        if (number != null || cluster.isOnManualClock()) {
            Retraction latest = missing.getFirst();
            throw new CommandFailure(
                    "the retraction %s is not applied in window %d, so the export would have the links that it removes. %s"
                            .formatted(
                                    latest.id(),
                                    window.summary().window(),
                                    latest.window() == null
                                            ? "Wait for it with 'windlass retractions " + latest.id() + " --wait'"
                                            : "Export window " + latest.window() + " or a later one"));
        }
        err().println("Waiting until " + missing.size() + " retraction(s) have taken effect");
        for (Retraction retraction : missing) {
            var _ = client.retractions().await(retraction.id());
        }
        return client.latest();
    }

    /** Returns the retractions, but for expiries, that have not taken effect by a window, the latest first. */
    private static List<Retraction> notShownIn(WindowReader window, Retractions retractions) {
        List<Retraction> missing = new ArrayList<>();
        String cursor = null;
        do {
            Retractions.Page page = retractions.list(RETRACTIONS_IN_A_PAGE, cursor);
            for (Retraction retraction : page.retractions()) {
                Long appliedIn = retraction.window();
                if (!retraction.expiry()
                        && (appliedIn == null || appliedIn > window.summary().window())) {
                    missing.add(retraction);
                }
            }
            cursor = page.next();
        } while (cursor != null);
        return missing;
    }

    private ExportFolder createFolder() throws IOException {
        OwnerOnly.applyToProcess();
        if (!Files.exists(root)) {
            DurableFiles.createDirectories(root);
        } else if (!Files.isDirectory(root) || !DurableFiles.list(root).isEmpty()) {
            throw new CommandFailure(root + " is not an empty folder, and an export never overwrites anything");
        }
        return new ExportFolder(root);
    }

    /** Downloads one file of the export, and starts it again if a node fails half-way through. */
    private void copy(WindowReader window, ExportTable table, int part, int parts, ExportFolder folder)
            throws IOException {
        Path file = folder.fileOf(table, part);
        for (int attempt = 1; ; attempt++) {
            try (InputStream in = window.tableOfExport(table.spelling(), part, parts);
                    OutputStream out = Files.newOutputStream(file)) {
                in.transferTo(out);
                return;
            } catch (IOException e) {
                if (attempt == ATTEMPTS || Thread.currentThread().isInterrupted()) {
                    throw new CommandFailure(
                            "cannot write " + file + ": " + e.getMessage() + ". A node's log may say more", e);
                }
                err().println("Starting " + file + " again: " + e.getMessage());
            }
        }
    }

    private static long rowsIn(ExportFolder folder, ExportTable table, int parts) throws IOException {
        long rows = 0;
        for (int part = 0; part < parts; part++) {
            rows += folder.countRows(table, part);
        }
        return rows;
    }
}
