/**
 * The engine's platform interfaces, simulated. Each does the worst that its contract allows, and fails when the faults
 * of the moment would make a real one fail.
 */
package dev.windlass.simulation.platform;
