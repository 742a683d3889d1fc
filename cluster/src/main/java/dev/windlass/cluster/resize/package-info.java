/**
 * Changes a running cluster's list of nodes.
 *
 * <p>The {@link dev.windlass.cluster.resize.Resizer} stores a step, the coordinator's node carries it out when that is
 * safe, and every node's {@link dev.windlass.cluster.resize.ListFollower} learns the outcome.
 */
package dev.windlass.cluster.resize;
