package dev.windlass.cli.remote.operations;

import dev.windlass.cli.remote.InFlightLimit;
import dev.windlass.cli.remote.RemoteCommand;
import dev.windlass.client.BackupClient;
import dev.windlass.client.WindlassClient;
import dev.windlass.client.WindlassException;
import dev.windlass.engine.backup.LayoutMark;
import dev.windlass.server.backup.BackupFolder;
import dev.windlass.server.backup.Description;
import dev.windlass.server.backup.Partitions;
import dev.windlass.text.CommandFailure;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.Optional;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** The commands that copy a published window into a folder, check that copy, and start a new cluster from it. */
@SuppressWarnings("NullAway.Init") // picocli sets the fields.
public final class BackupCommands {
    /**
     * How long a call is retried once the cluster has answered. It outlasts any failover, and the restoring of partitions that
     * follows it.
     */
    private static final Duration PATIENCE = Duration.ofMinutes(10);

    /** The most partitions that are copied at once. Each holds a few pages in this process. */
    private static final int MAX_AT_ONCE = 32;

    private BackupCommands() {}

    /** A command that moves pages between a folder and a cluster. */
    abstract static class Transfer extends RemoteCommand {
        @Option(
                names = "--parallel",
                paramLabel = "N",
                description = "How many partitions to copy at once. Default: for a backup one for each node, and"
                        + " for a restore two, up to " + MAX_AT_ONCE + ".")
        private @Nullable Integer parallel;

        abstract void transfer(BackupClient cluster, int nodes) throws IOException, InterruptedException;

        @Override
        protected final int run(WindlassClient impatient) throws InterruptedException {
            if (parallel != null && (parallel < 1 || parallel > MAX_AT_ONCE * MAX_AT_ONCE)) {
                throw new CommandFailure("--parallel takes 1 to " + MAX_AT_ONCE * MAX_AT_ONCE + ", not " + parallel);
            }
            var _ = impatient.recentStatus();
            try (WindlassClient client = connect(PATIENCE)) {
                transfer(client.backups(), client.recentStatus().nodes().size());
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
            return 0;
        }

        final Partitions partitions(int usual, String done) {
            return new Partitions(parallel == null ? Math.min(usual, MAX_AT_ONCE) : parallel, done, err());
        }
    }

    @Command(name = "backup", description = "Copy a published window of a running cluster into a folder.")
    public static final class Backup extends Transfer {
        @Parameters(paramLabel = "DIR", description = "A new or empty folder.")
        private Path folder;

        @Option(names = "--window", paramLabel = "W", description = "Any window that is kept. Default: the latest.")
        private @Nullable Long window;

        @Override
        void transfer(BackupClient cluster, int nodes) throws IOException, InterruptedException {
            Description description = CommandFailure.onBadInput(() -> Description.fromJson(cluster.describe(window)));
            new BackupFolder(folder)
                    .write(
                            description,
                            new Pages(cluster, description),
                            name -> unlessDeleted(cluster, name),
                            partitions(nodes, "Copied"));
            System.out.println("Backed up window " + description.window() + " to " + folder);
            warnOfSettings(description, err());
        }

        private record Pages(BackupClient cluster, Description description) implements BackupFolder.Source {
            @Override
            public byte[] page(int partition, long position) {
                return cluster.page(description.window(), partition, position);
            }

            /** The nodes notice a change within a partition, but not one that comes before its first page. */
            @Override
            public void requireUnchanged() {
                Description now =
                        CommandFailure.onBadInput(() -> Description.fromJson(cluster.describe(description.window())));
                if (!now.shape().equals(description.shape())) {
                    throw new CommandFailure(LayoutMark.CHANGED);
                }
            }
        }

        private static Optional<byte[]> unlessDeleted(BackupClient cluster, String watchlist) {
            try {
                return Optional.of(cluster.watchlist(watchlist));
            } catch (WindlassException e) {
                if (e.status() != 404) {
                    throw e;
                }
                return Optional.empty();
            }
        }
    }

    @Command(
            name = "restore",
            description = "Load a backup into a new cluster, such as one started with --for-backup. Safe to run again.")
    public static final class Restore extends Transfer {
        @Parameters(paramLabel = "DIR", description = "The backup's folder.")
        private Path folder;

        /**
         * Lets programs keep using the tokens that came with the backed-up cluster's credentials. It is off because such a token
         * would work again even if it was revoked after the backup. Turn it on once any such token has been revoked here too. See
         * journal/bugs/security/restore-revives-first-tokens.md.
         */
        @Option(
                names = "--keep-tokens",
                description = "Restores although the cluster has its original's credentials. First revoke here any"
                        + " first token that was revoked after the backup.")
        private boolean keepsTokens;

        @Override
        void transfer(BackupClient cluster, int nodes) throws IOException, InterruptedException {
            BackupFolder files = new BackupFolder(folder);
            BackupFolder.Verified backup = verify(files, err());
            Description description = backup.description();
            byte[] json = description.toCompactJson();
            if (keepsTokens) {
                cluster.beginRestoreKeepingTokens(backup.id(), json);
            } else {
                cluster.beginRestore(backup.id(), json);
            }
            // Many watchlists are loaded at once, since each mostly waits for disk syncs, which several can share.
            partitions(8 * nodes, "Restored")
                    .forEachWatchlist(description, list -> cluster.loadWatchlist(backup.id(), files.watchlist(list)));
            InFlightLimit pace = new InFlightLimit(Integer.MAX_VALUE);
            partitions(2 * nodes, "Restored")
                    .forEach(
                            description,
                            partition -> files.pages(partition)
                                    .send(
                                            cluster.wanted(backup.id(), partition),
                                            page -> pace.call(page.length, () -> cluster.load(backup.id(), page))));
            cluster.finishRestore(backup.id(), json);
            System.out.println("Restored window " + description.window());
            err().println("The cluster takes input from " + endOf(description)
                    + " on. Start every sender, then run 'windlass replay', and then 'windlass go-live'.");
        }
    }

    @Command(name = "verify-backup", description = "Check every byte of a backup, and print what it holds.")
    public static final class Verify implements Callable<Integer> {
        @Spec
        private CommandSpec spec;

        @Parameters(paramLabel = "DIR", description = "The backup's folder.")
        private Path folder;

        @Override
        public Integer call() throws IOException, InterruptedException {
            Description backup = verify(
                            new BackupFolder(folder), spec.commandLine().getErr())
                    .description();
            System.out.println("A whole backup of window " + backup.window() + ", which ends at " + endOf(backup));
            System.out.println("It needs a cluster with: " + backup.clusterOptions());
            return 0;
        }
    }

    private static BackupFolder.Verified verify(BackupFolder files, PrintWriter progress)
            throws IOException, InterruptedException {
        BackupFolder.Verified backup = files.verify(
                new Partitions(Math.min(Runtime.getRuntime().availableProcessors(), MAX_AT_ONCE), "Checked", progress));
        warnOfSettings(backup.description(), progress);
        return backup;
    }

    private static void warnOfSettings(Description backup, PrintWriter err) {
        if (!backup.settingWarnings().isEmpty()) {
            err.println("Warning: the nodes' options differed at the backup, so it has the values that remove least.");
            backup.settingWarnings().forEach(difference -> err.println("  " + difference));
        }
    }

    private static Instant endOf(Description backup) {
        return Instant.ofEpochMilli((backup.window() + 1) * backup.shape().windowMillis());
    }
}
