package dev.windlass.checker.faults;

import dev.windlass.checker.faults.Injector.StalledException;
import dev.windlass.harness.LocalCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;

/** Takes a backup and restores it with the product's own commands, and kills a node in the middle of each. */
public record Backup(String launcher, Path folder) {
    /** Returns the window that the backup holds. If there is none, the history says why. */
    public OptionalLong take(Injector faults) throws IOException, InterruptedException {
        LocalCluster cluster = faults.cluster();
        int victim = faults.victim();
        try {
            long window = faults.await(
                    "the latest window",
                    () -> faults.status(victim)
                            .filter(status -> status.path("ready").asBoolean(false))
                            .map(status -> status.required("published").longValue()));
            var command = new ArrayList<>(command("backup", cluster));
            command.add("--window=" + window);
            int backup = cluster.processes().startNew(command, "backup");
            var _ = faults.await(
                    "the backup's first partition",
                    () -> Optional.of(true)
                            .filter(_ -> Files.exists(folder.resolve("partition-00001.pages"))
                                    || !cluster.processes().isAlive(backup)));
            boolean underWay = !Files.exists(folder.resolve("SHA256SUMS"));
            faults.kill(underWay ? "kill-in-backup" : "kill", List.of(victim), 3000);
            faults.awaitExit(backup, 0, "the backup");
            faults.awaitFullyReplicated();
            return OptionalLong.of(window);
        } catch (StalledException recorded) {
            return OptionalLong.empty();
        }
    }

    /** Returns whether the restore ended well, on the second try: the first is killed together with a node. */
    public boolean restore(Injector faults) throws IOException, InterruptedException {
        LocalCluster cluster = faults.cluster();
        try {
            int victim = faults.victim();
            int restore = cluster.processes().startNew(command("restore", cluster), "restore");
            var _ = faults.await(
                    "the restore to begin",
                    () -> faults.status(victim)
                            .filter(status -> status.path("restoring").asBoolean(false)
                                    || !cluster.processes().isAlive(restore)));
            Thread.sleep(faults.random().nextLong(500));
            faults.kill(cluster.processes().isAlive(restore) ? "kill-in-restore" : "kill", List.of(victim, restore), 0);
            faults.awaitExit(restore, 0, "the restore");
            faults.kill("kill-all", faults.allNodes(), 0);
            faults.awaitFullyReplicated();
            return true;
        } catch (StalledException recorded) {
            return false;
        }
    }

    private List<String> command(String name, LocalCluster cluster) {
        return List.of(launcher, name, folder.toString(), "--parallel=1", cluster.urlOption());
    }
}
