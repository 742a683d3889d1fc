/** Clients that call the engine as real ones do, and the invariants that all their answers must keep. */
package dev.windlass.simulation.check;
