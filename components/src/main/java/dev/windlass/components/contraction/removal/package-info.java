/** Turns the retractions in the input into tombstones in the link store, and lists the links that remain. */
package dev.windlass.components.contraction.removal;
