/**
 * The engine's platform on real sockets and disks.
 *
 * <p>A {@link dev.windlass.cluster.NodeConfig} says where a node and its peers are. The subpackages implement the
 * interfaces of {@link dev.windlass.engine.platform}, apart from {@code resize}, which changes the list of nodes.
 */
package dev.windlass.cluster;
