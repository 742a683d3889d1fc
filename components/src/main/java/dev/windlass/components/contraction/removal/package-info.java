/** Takes retractions from the input to tombstones in the link store, and lists the links that they leave. */
package dev.windlass.components.contraction.removal;
