/** Runs several loops, one after the other, as one pass. */
package dev.windlass.components.contraction.stages;
