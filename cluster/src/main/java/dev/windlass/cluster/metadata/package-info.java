/**
 * The metadata store: ZooKeeper, embedded in the voters, and a client for every node.
 *
 * <p>ZooKeeper trusts its disks, and a voter cannot tell that its own has been rolled back. So a {@link
 * dev.windlass.cluster.metadata.Voter} passes a boot gate before every start, where it takes over the newest history
 * that enough of its peers hold.
 *
 * <p>A <em>position</em> is a ZooKeeper transaction id: an epoch in the upper 32 bits and a counter in the lower 32.
 * Here every epoch begins with a snapshot at counter 0, so one number orders all histories, and a history is whole
 * exactly when its positions are consecutive.
 */
package dev.windlass.cluster.metadata;
