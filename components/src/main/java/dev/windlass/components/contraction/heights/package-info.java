/**
 * Finds the accounts that removed links cut off a ring, at a cost that does not depend on the ring's size.
 *
 * <p>An account may have a <em>height</em>, and a link <em>down</em> to a lower account. Those links form a tree, whose lowest account is its
 * <em>anchor</em>. A removed link splits nothing if both of its ends still lead down to the same anchor. Start at {@link
 * dev.windlass.components.contraction.heights.Proof}.
 */
package dev.windlass.components.contraction.heights;
