/** Components by label propagation: every account passes the smallest label that it knows to its neighbours. */
package dev.windlass.components.propagation;
