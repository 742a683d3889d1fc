/**
 * The engine's platform on real sockets and disks.
 *
 * <p>A {@link dev.windlass.cluster.NodeConfig} says where a node and its peers are. Each subpackage implements one
 * interface of {@link dev.windlass.engine.platform}.
 */
package dev.windlass.cluster;
