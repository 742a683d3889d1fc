/** Runs in which the seed picks the cluster, the job, the traffic and the faults. */
package dev.windlass.simulation.random;
