package dev.windlass.cli.local;

import dev.windlass.client.Status;
import dev.windlass.client.WindlassClient;
import dev.windlass.client.WindlassException;
import dev.windlass.text.CommandFailure;
import java.net.HttpURLConnection;
import java.time.Duration;
import java.util.HashSet;
import java.util.Set;

/** Follows the status of a cluster that is starting, and says now and then what it still waits for. */
final class Readiness {
    private static final Duration REMINDER_INTERVAL = Duration.ofSeconds(30);

    private final WindlassClient client;
    private final Set<Integer> haveBeenUp = new HashSet<>();
    private long remindedAtNanos = System.nanoTime();

    Readiness(WindlassClient client) {
        this.client = client;
    }

    /** Asks the cluster whether all nodes are up and take links. */
    boolean check() {
        try {
            Status status = client.status();
            status.nodes().stream().filter(Readiness::isUp).forEach(node -> haveBeenUp.add(node.id()));
            // Count the cluster as started even if it takes no links because it is full or restoring, since waiting
            // would not help.
            if ((status.ready()
                            || !status.warnings().isEmpty()
                            || client.backups().isRestoring())
                    && status.nodes().stream().allMatch(Readiness::isUp)) {
                return true;
            }
            remind(status.nodes().stream()
                    .filter(node -> !isUp(node) && node.detail() != null)
                    .map(node -> "Node " + node.id() + " " + node.detail())
                    .findFirst()
                    .orElse(status.blockedBy()));
        } catch (WindlassException e) {
            if (e.status() == HttpURLConnection.HTTP_UNAUTHORIZED) {
                throw new CommandFailure("credentials/admin.token has been revoked. Delete it to get a new one.", e);
            }
            remind(String.valueOf(e.getMessage()));
        }
        return false;
    }

    boolean hasBeenUp(int node) {
        return haveBeenUp.contains(node);
    }

    private static boolean isUp(Status.Node node) {
        return "up".equals(node.state());
    }

    private void remind(String obstacle) {
        if (System.nanoTime() - remindedAtNanos >= REMINDER_INTERVAL.toNanos()) {
            remindedAtNanos = System.nanoTime();
            System.err.println("windlass: not ready yet. " + obstacle);
        }
    }
}
