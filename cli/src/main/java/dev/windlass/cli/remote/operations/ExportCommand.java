package dev.windlass.cli.remote.operations;

import dev.windlass.cli.remote.RemoteCommand;
import dev.windlass.client.Retraction;
import dev.windlass.client.Retractions;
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
            var _ = client.recentStatus();
            WindowReader window = number == null ? client.latest() : client.window(number, Duration.ZERO);
            requireRetractionsApplied(client.retractions(), window.summary().window());
            ExportFolder folder = createFolder();
            folder.begin(new ExportFolder.Denials(
                    client.denyList().accounts(), client.denyList().prefixes()));
            ExportTable[] tables = ExportTable.values();
            new Partitions(Math.min(parts, MOST_AT_ONCE), "Wrote", err())
                    .forEach(
                            tables.length * parts,
                            "files",
                            file -> copy(window, tables[file / parts], file % parts, parts, folder));
            DurableFiles.syncTree(root);
            DurableFiles.replace(
                    folder.descriptionFile(),
                    folder.describe(window.summary().window(), window.summary().end(), parts));
            System.out.printf(
                    "Exported window %d to %s: %d links, %d accounts without a link and %d changes of tags%n",
                    window.summary().window(),
                    root,
                    rowsIn(folder, ExportTable.LINKS, parts),
                    rowsIn(folder, ExportTable.ACCOUNTS, parts),
                    rowsIn(folder, ExportTable.TAGS, parts));
            return 0;
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /**
     * Stops the command if a retraction has not taken effect by the window. An export holds no retractions, so the new cluster would
     * keep those links for good.
     */
    private static void requireRetractionsApplied(Retractions retractions, long window) {
        String cursor = null;
        do {
            Retractions.Page page = retractions.list(RETRACTIONS_IN_A_PAGE, cursor);
            for (Retraction retraction : page.retractions()) {
                Long appliedIn = retraction.window();
                if (!retraction.expiry() && (appliedIn == null || appliedIn > window)) {
                    throw new CommandFailure(
                            "the retraction %s is not applied in window %d, so the export would have the links that it removes. %s"
                                    .formatted(
                                            retraction.id(),
                                            window,
                                            appliedIn == null
                                                    ? "Wait for it with 'windlass retractions " + retraction.id()
                                                            + " --wait'"
                                                    : "Export window " + appliedIn + " or a later one"));
                }
            }
            cursor = page.next();
        } while (cursor != null);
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
