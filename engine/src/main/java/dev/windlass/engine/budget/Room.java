package dev.windlass.engine.budget;

import java.util.Locale;

/**
 * How full a cluster would be once it has run the input that it has accepted, and has lost a node or a zone.
 *
 * @param node the one with the least room
 * @param neededBytes of that node's memory, of all disks together, or a count of rows
 * @param limitBytes the need at which writes are refused
 */
public record Room(Resource resource, int node, long neededBytes, long limitBytes) {
    private static final double WARNING_SHARE = 0.75;
    private static final double BYTES_PER_MIB = 1 << 20;

    public double share() {
        return limitBytes <= 0 ? 1 : (double) neededBytes / limitBytes;
    }

    /** Returns this room with {@code bytes} more needed. */
    public Room needing(long bytes) {
        return new Room(resource, node, neededBytes + bytes, limitBytes);
    }

    public boolean deservesWarning() {
        return share() >= WARNING_SHARE;
    }

    public String warning() {
        return "The cluster is at %.0f%% of its budget of %s. %s"
                .formatted(100 * share(), resource.name().toLowerCase(Locale.ROOT), explanation());
    }

    public String refusal() {
        return "The cluster is short of %s, and refuses writes. %s"
                .formatted(resource.name().toLowerCase(Locale.ROOT), explanation());
    }

    private String explanation() {
        String pattern = switch (resource) {
            case MEMORY ->
                "Node %d needs %.0f MiB for state, the loss of a node or zone included, and may use %.0f MiB."
                        + " Raise --memory, or add nodes";
            case DISK ->
                "Node %d has the least room. All nodes need %.0f MiB, the loss of a node or zone included, and may use %.0f MiB."
                        + " Enlarge the disks, add nodes, or shorten --keep-links";
            case ROWS ->
                "Node %d has a partition that needs %.0f rows in one table or archive, and may have %.0f."
                        + " Send the input to a new cluster with more --partitions, up to 17 billion accounts in all,"
                        + " or shorten --keep if it is old values";
            case METADATA ->
                "Node %d is a voter that needs %.0f MiB of heap for the records of ledgers and windows, and may use %.0f MiB."
                        + " Raise the voters' --memory, or shorten --keep-links and --keep";
        };
        double unit = resource == Resource.ROWS ? 1 : BYTES_PER_MIB;
        return String.format(Locale.ROOT, pattern, node, neededBytes / unit, limitBytes / unit);
    }
}
