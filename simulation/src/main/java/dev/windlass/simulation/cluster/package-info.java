/** Real engine nodes on simulated machines. */
package dev.windlass.simulation.cluster;
