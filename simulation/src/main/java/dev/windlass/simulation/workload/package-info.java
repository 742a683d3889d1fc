/** The jobs that simulated clusters run, each with a plain sequential model of what it must publish. */
package dev.windlass.simulation.workload;
