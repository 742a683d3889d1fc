/**
 * Takes retracted links out of the forest, in one of two ways. A {@link dev.windlass.components.contraction.split.Repair} costs what it
 * cuts off. A {@link dev.windlass.components.contraction.split.Rebuild} costs the whole graph, and always works.
 */
package dev.windlass.components.contraction.split;
