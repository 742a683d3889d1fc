/** Runs the real engine in a simulated world, where a seed decides every interleaving and every fault. */
package dev.windlass.simulation;
