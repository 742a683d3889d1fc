package dev.windlass.server.endpoints;

import dev.windlass.cluster.metadata.IdentityRecord;
import dev.windlass.server.http.Problem;
import java.util.regex.Pattern;

/** A Kafka source of release 0.3.0 believes its group's offsets, whichever cluster got the records before them. */
final class EarlierSources {
    private static final String PREFIX = "kafka-csv-";
    private static final Pattern KEY = Pattern.compile(PREFIX + "[0-9a-f]{8}(-[0-9a-f]{4}){3}-[0-9a-f]{12}");

    private EarlierSources() {}

    /** A cluster that was upgraded may be the one that it has fed, and there it must finish its batches. It would take a 409 for passing. */
    static void refuseInNewCluster(BatchTerms terms, Backend backend) {
        if (terms.key().startsWith(PREFIX)
                && KEY.matcher(terms.key()).matches()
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
