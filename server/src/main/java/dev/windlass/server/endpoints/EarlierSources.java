package dev.windlass.server.endpoints;

import dev.windlass.cluster.metadata.IdentityRecord;
import dev.windlass.server.http.Problem;
import java.util.regex.Pattern;

/**
 * Keeps a Kafka source of release 0.3.0 from losing links. It believes its group's offsets, whichever cluster got the records before
 * them, so it would skip those in a new or restored cluster.
 */
final class EarlierSources {
    private static final String PREFIX = "kafka-csv-";
    private static final Pattern KEY = Pattern.compile(PREFIX + "[0-9a-f]{8}(-[0-9a-f]{4}){3}-[0-9a-f]{12}");

    private EarlierSources() {}

    /**
     * Refuses such a source's batch with a 400, at which it stops. A cluster that is old enough may be the one that it has fed, and
     * lets it finish its batches.
     */
    static void refuseInNewCluster(String key, Backend backend) {
        if (key.startsWith(PREFIX)
                && KEY.matcher(key).matches()
                && !backend.node()
                        .identity()
                        .get()
                        .map(IdentityRecord::isFromBeforeRelease6)
                        .orElse(true)) {
            throw Problem.badRequest(
                    "This key is that of a Kafka source of release 0.3.0, which may skip links in a new or restored cluster. Run the source of this release");
        }
    }
}
